"""Connects the components of a tower."""

from collections.abc import Callable
from pathlib import Path

from cellcascade.generation.manifest import Manifest
from cellcascade.link.datagram.tower_link import TowerLink
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.rpc import Router
from cellcascade.model.spec import Model
from cellcascade.node.context import NodeContext
from cellcascade.node.process import drain_before_cancel, run_components
from cellcascade.settings.store import SettingsStore
from cellcascade.settings.sync import SettingsSync
from cellcascade.telemetry.certificate_monitor import CertificateMonitor
from cellcascade.telemetry.endpoints import HttpEndpoints
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.telemetry.reporting import TowerTelemetry
from cellcascade.tower.api.inference_api import InferenceApi
from cellcascade.tower.api.service import DecisionService
from cellcascade.tower.deltas.sender import DeltaSender
from cellcascade.tower.deltas.tower_model import TowerModel
from cellcascade.tower.deltas.training import TowerTrainer
from cellcascade.tower.generations.sync import TowerGenerationSync
from cellcascade.tower.log.responder import QueryResponder
from cellcascade.tower.log.writer import DecisionLog


async def run_tower(
    context: NodeContext, credentials: Credentials, settings: SettingsStore, run_directory: Path
) -> None:
    """Run until cancelled, then answer the requests in progress before the link closes."""
    account = EscalationAccount()
    link = TowerLink(context, credentials)
    sender = DeltaSender(context, link, lambda: sync.is_downloading())
    trainer = TowerTrainer(context, sender.seal_delta)
    service = DecisionService(context, link, run_directory / f"{context.node_id}.sock", trainer.add_outcomes, account)

    async def prepare_generation(manifest: Manifest, model: Model) -> Callable[[], None]:
        switch_decisions = await service.prepare_generation(manifest, model)

        def switch_generation() -> None:
            switch_decisions()
            if isinstance(service.active, TowerModel):
                trainer.set_generation(manifest, model, service.active)

        return switch_generation

    telemetry = TowerTelemetry(context, link, trainer.get_scores, account, lambda: trainer.scorer.comparisons)
    sync = TowerGenerationSync(context, link, credentials.keyring, prepare_generation)
    service.replay.load_baseline = sync.load_baseline
    service.replay.on_earlier_model = trainer.scorer.set_baseline
    trainer.list_requests = service.replay.recent_rows.list_features
    decision_log = DecisionLog(context, service.history)
    responder = QueryResponder(context, link, decision_log)
    telemetry.on_queries = responder.set_queries
    await drain_before_cancel(
        run_components(
            context,
            link,
            sender,
            trainer,
            service,
            service.replay,
            service.history,
            decision_log,
            responder,
            sync,
            telemetry,
            SettingsSync(context, link, Router(), settings),
            CertificateMonitor(context, credentials),
            HttpEndpoints(
                context,
                InferenceApi(context, service).list_routes(),
                telemetry.list_samples,
                read_clock=service.arrival_clock,
            ),
        ),
        service.drain,
    )
