"""Connects the components of a hub machine's control process."""

from pathlib import Path

from cellcascade.hub.deltas.service import DeltaService
from cellcascade.hub.escalation.worker_pool import WorkerPool
from cellcascade.hub.generations.sync import HubGenerationSync
from cellcascade.hub.query_relay import add_answer_handler
from cellcascade.link.datagram.hub_link import HubLink
from cellcascade.link.http.server import HttpServer
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.identity.node_signer import CertificateSigner
from cellcascade.link.rpc import Router
from cellcascade.node.context import NodeContext
from cellcascade.node.process import drain_before_cancel, run_components
from cellcascade.settings.store import SettingsStore
from cellcascade.settings.sync import SettingsSync
from cellcascade.telemetry.certificate_monitor import CertificateMonitor
from cellcascade.telemetry.endpoints import HttpEndpoints
from cellcascade.telemetry.peer_inputs import PeerInputService
from cellcascade.telemetry.reporting import HubTelemetry


async def run_hub(
    context: NodeContext, credentials: Credentials, settings: SettingsStore, data_directory: Path
) -> None:
    router = Router()
    link = HubLink(context, credentials, router)
    PeerInputService(context, router)
    workers = WorkerPool(context, link, data_directory, lambda: sync.get_released())
    async with HttpTransport(context, credentials) as transport:
        sync: HubGenerationSync = HubGenerationSync(
            context, transport, router, credentials.keyring, workers.set_generations
        )
        telemetry = HubTelemetry(context, transport, router, sync.get_load_reports)
        add_answer_handler(transport, router, telemetry)
        node = run_components(
            context,
            link,
            workers,
            sync,
            DeltaService(context, transport, router, sync, CertificateSigner(credentials)),
            telemetry,
            SettingsSync(context, transport, router, settings),
            CertificateMonitor(context, credentials),
            HttpServer(context, credentials, router),
            HttpEndpoints(context),
        )
        await drain_before_cancel(node, workers.drain)
