"""The core daemon: a site or the witness."""

import contextlib
import gc
import time
from pathlib import Path

from cellcascade.core.channel_keeper import ChannelKeeper
from cellcascade.core.dashboard.server import Dashboard
from cellcascade.core.decision_queries import DecisionQueries
from cellcascade.core.heap_trimmer import HeapTrimmer
from cellcascade.core.http_server import CoreHttpServer
from cellcascade.core.service import CoreService
from cellcascade.core.settings_service import CoreSettingsService
from cellcascade.core.store.checkpoint import CheckpointFile
from cellcascade.core.store.etcd.member import EtcdMember
from cellcascade.core.store.etcd.process import find_etcd, open_socket_directory
from cellcascade.core.store.etcd.supervisor import EtcdSupervisor
from cellcascade.core.store.etcd.tunnel import PeerTunnel, compute_swap_time_s
from cellcascade.core.store.interface import Store
from cellcascade.core.store.local import LocalStore
from cellcascade.core.store.watermark_disk import WatermarkDisk
from cellcascade.errors import InputError
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import SIGNING_KEY_FILE, Credentials
from cellcascade.link.rpc import Router
from cellcascade.node.context import NodeContext
from cellcascade.node.process import Component, run_components
from cellcascade.settings.store import SettingsStore
from cellcascade.storage.file_disk import FileDisk
from cellcascade.telemetry.certificate_monitor import CertificateMonitor
from cellcascade.telemetry.endpoints import HttpEndpoints

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
YOUNG_GC_THRESHOLD = 50_000
"""With the default, the objects of pending calls survive into the old generation, and cause full collections."""
YOUNG_GC_OBJECTS_PER_MACHINE = 250
"""The objects of a machine's pending calls. Below this, each burst of calls causes a collection that frees nothing."""


async def run_core(
    context: NodeContext, credentials: Credentials, settings: SettingsStore, data_directory: Path
) -> None:
    """Run until cancelled. `data_directory` is the root of `context.disk`."""
    if credentials.keyring.signing_key is None and context.node_id in context.fleet.site_ids:
        raise InputError(f"the credentials of core node {context.node_id} lack {SIGNING_KEY_FILE}")
    if isinstance(context.volatile, FileDisk):
        context.volatile = watermark = WatermarkDisk(context.volatile.root)
        if watermark.clear_restored_stamp():
            context.log.emit_event("watermark_restored", "warning", directory=str(watermark.root))
    gc.set_threshold(max(YOUNG_GC_THRESHOLD, YOUNG_GC_OBJECTS_PER_MACHINE * len(context.fleet.machines_by_id)))
    router = Router()
    server = CoreHttpServer(context, credentials, router)
    components: list[Component] = [HeapTrimmer(), server, CertificateMonitor(context, credentials)]
    store: Store
    async with contextlib.AsyncExitStack() as stack:
        transport = await stack.enter_async_context(HttpTransport(context, credentials))
        file = CheckpointFile(context, BOOT_ID_PATH.read_text().strip())
        await file.import_old_store(context, data_directory)
        if len(context.fleet.cores) == 1:
            store = LocalStore(file, time.time())
        else:
            find_etcd()
            socket_directory = stack.enter_context(open_socket_directory(data_directory / "etcd" / "sockets"))
            log_directory = data_directory / "etcd" / "data"
            member = EtcdMember(
                context.node_id,
                context.fleet.cores_by_id,
                log_directory,
                socket_directory,
                lambda size_bytes: compute_swap_time_s(context.fleet, size_bytes),
            )
            stack.push_async_callback(member.aclose)
            supervisor = EtcdSupervisor(context, transport, router, member, file, time.time)
            store = supervisor.store
            components += [PeerTunnel(context, credentials, socket_directory), supervisor]
        service = CoreService(context, transport, router, store, credentials.keyring)
        service.fleet_status.get_report_delay_s = server.get_report_delay_s
        settings_service = CoreSettingsService(
            context, transport, router, settings, service.fleet_status, service.has_confirmed_revocations
        )
        settings_service.get_state = lambda: service.replica.snapshot.state
        components.append(settings_service)
        if context.fleet.cores_by_id[context.node_id].witness:
            components.append(HttpEndpoints(context))
        else:
            DecisionQueries(context, router, service.fleet_status, credentials.keyring)
            components.append(Dashboard(context, service.fleet_status, service.get_status))
            components.append(ChannelKeeper(context, transport))
        await run_components(context, service, *components)
