"""Connects the components of a tower."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from pathlib import Path

import msgspec

from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.signing import decode_signed
from cellcascade.link.datagram.tower_link import TowerLink
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.identity.keyring import get_deployment_id
from cellcascade.link.rpc import Router
from cellcascade.model.format.rows import decode_rows, encode_rows
from cellcascade.model.spec import Model
from cellcascade.node.context import NodeContext
from cellcascade.node.directories import NodeDirectories
from cellcascade.node.process import Component, run_isolated, trim_heap
from cellcascade.settings.store import SettingsStore
from cellcascade.settings.sync import SettingsSync
from cellcascade.telemetry.certificate_monitor import CertificateMonitor
from cellcascade.telemetry.endpoints import HttpEndpoints, HttpListenerState
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.telemetry.http_connection import HttpConnectionState
from cellcascade.telemetry.query_signature import QueryVerifier
from cellcascade.telemetry.reporting import TowerTelemetry
from cellcascade.tower.api.connection_state import LateFrames, NativeConnectionState, NativeListenerState
from cellcascade.tower.api.inference_api import InferenceApi
from cellcascade.tower.api.service import DecisionService
from cellcascade.tower.decisions.input_monitor import InputMonitor
from cellcascade.tower.decisions.shadow import ShadowScorer
from cellcascade.tower.deltas.reservoir import OutcomeSample
from cellcascade.tower.deltas.sender import DeltaSender
from cellcascade.tower.deltas.tower_model import TowerModel, create_tower_model
from cellcascade.tower.deltas.training import TowerTrainer
from cellcascade.tower.generations.sync import ACTIVATION_FILE, TowerGenerationSync
from cellcascade.tower.log.responder import QueryResponder
from cellcascade.tower.log.writer import DecisionLog


class RecentDecisions(msgspec.Struct, tag=True):
    block: bytes
    """Empty after the last block. Release 0.5.0 omits that message."""


class UntrainedOutcomes(msgspec.Struct, tag=True):
    rows: bytes
    outcome_count: int = 0
    """The number of outcomes of which `rows` is a sample. Release 0.5.0 omits it and `first_generation`."""
    first_generation: int = 0


SocketState = NativeListenerState | NativeConnectionState | HttpListenerState | HttpConnectionState
TowerState = SocketState | LateFrames | RecentDecisions | UntrainedOutcomes
SendState = Callable[[TowerState, int | None], None]
"""Passes a state, and a duplicate of its socket's descriptor, to the next process."""

_BLOCK_INTERVAL_S = 0.002
"""Spreads the copying, because both processes share a CPU quota."""
_SEAL_TIMEOUT_S = 9.0
"""After this long, the successor gets the outcomes of a delta that is still being written."""


class Tower:
    """Each component waits for the resource that it needs, which a predecessor may still use."""

    def __init__(
        self,
        context: NodeContext,
        credentials: Credentials,
        settings: SettingsStore,
        directories: NodeDirectories,
        run_directory: Path,
    ) -> None:
        self.context, self.directories, self._settings = context, directories, settings
        self.may_use_link, self.may_use_sockets, self.may_use_disk = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self.has_generation = asyncio.Event()
        self.model_bytes = 0
        """Of the active generation."""
        self._preloaded: tuple[TowerModel, Callable[[], None]] | None = None
        """With the function that activates it."""
        account, socket_path = EscalationAccount(), run_directory / f"{context.node_id}.sock"
        self.link = link = TowerLink(context, credentials)
        self.sync = sync = TowerGenerationSync(context, link, credentials.keyring, self._prepare_generation)
        sender = DeltaSender(context, link, sync.is_downloading)
        self._trainer = trainer = TowerTrainer(context, sender.seal_delta)
        self.service = service = DecisionService(context, link, socket_path, trainer.add_outcomes, account)
        telemetry = TowerTelemetry(context, link, trainer.get_scores, account, lambda: trainer.scorer.comparisons)
        routes = InferenceApi(context, service).list_routes()
        self.endpoints = HttpEndpoints(
            context,
            routes,
            telemetry.list_samples,
            read_clock=service.arrival_clock,
            schedule_poll=service.schedule_poll,
        )
        service.replay.load_baseline = sync.load_baseline
        service.replay.on_earlier_model = trainer.scorer.set_baseline
        trainer.list_requests = service.replay.recent_rows.list_features
        self._decision_log = decision_log = DecisionLog(context, service.history)
        verifier = QueryVerifier(context.node_id, credentials.keyring, telemetry.get_boot_id, sync.get_fleet_format)
        responder = QueryResponder(context, link, decision_log, verifier.admit_search)
        telemetry.on_queries = responder.set_queries
        monitor = InputMonitor(context, link, service.replay.recent_rows, lambda: service.active)
        telemetry.get_drifted_inputs = lambda: monitor.drifted_inputs
        shadow = ShadowScorer(
            context, service.replay.recent_rows, lambda: service.active, sync.get_shadow, sync.read_model
        )
        trainer.scorer.on_sample, telemetry.get_shadow_scores = shadow.set_outcomes, lambda: shadow.scores
        self._disk_components: list[Component] = [
            sender,
            trainer,
            service.replay,
            sync,
            telemetry,
            CertificateMonitor(context, credentials),
        ]
        self._isolated_components: list[Component] = [decision_log, responder, monitor, shadow]
        self._settings_sync = SettingsSync(context, link, Router(), settings)
        self._must_check_credentials = False

    async def run(self) -> None:
        async def run_component(component: Component, permission: asyncio.Event) -> None:
            await permission.wait()
            await component.run()

        async def run_isolated_component(component: Component) -> None:
            await self.may_use_disk.wait()
            await run_isolated(self.context, type(component).__name__, component.run)

        async def run_settings_sync() -> None:
            await self.may_use_disk.wait()
            await run_isolated(self.context, "SettingsStore", self._load_changed_credentials)
            await self._settings_sync.run()

        async with asyncio.TaskGroup() as tasks:
            for early_component in (self.link, self.service.history):
                tasks.create_task(run_component(early_component, self.may_use_link))
            for listener in (self.service, self.endpoints):
                tasks.create_task(run_component(listener, self.may_use_sockets))
            for component in self._disk_components:
                tasks.create_task(run_component(component, self.may_use_disk))
            for component in self._isolated_components:
                tasks.create_task(run_isolated_component(component))
            tasks.create_task(run_settings_sync())

    async def open_directories(self) -> None:
        """For a successor whose predecessor has exited."""
        self._must_check_credentials = True
        deployment_id = get_deployment_id(self._settings.credentials.keyring.verify_keys)
        await asyncio.to_thread(self.directories.open_for_writing, self.context, deployment_id)
        await self._load_changed_credentials()

    async def _load_changed_credentials(self) -> None:
        """This must succeed before the settings sync starts, whose next write would otherwise undo a revocation."""
        if self._must_check_credentials and self.directories.have_credentials_changed():
            self._settings.credentials.merge_stored_keys()
            self._settings.load_stored_state()
        self._must_check_credentials = False

    async def preload_stored_generation(self) -> None:
        """Load at full speed what the tower is about to resume. The generation sync deals with any failure."""
        with contextlib.suppress(Exception):
            await self.preload_generation(decode_signed(self.context.watermark.read_file(ACTIVATION_FILE)))

    async def preload_generation(self, signed: Signed) -> None:
        """This blocks the event loop, and activates nothing."""
        self._preloaded = None
        manifest, model = self.sync.preload_generation(signed)
        loaded_model = create_tower_model(manifest, model)
        trim_heap()
        self._preloaded = loaded_model, await self._prepare_generation(manifest, model, loaded_model)

    def get_active_generation(self) -> int:
        return self.service.active.generation if self.service.active else 0

    def get_preloaded_generation(self) -> int:
        return self._preloaded[0].generation if self._preloaded else 0

    def probe_workers(self) -> list[tuple[str, int]]:
        """Return the workers that have confirmed the preloaded generation so far."""
        if self._preloaded and self.may_use_link.is_set():
            self.service.probe_workers(self._preloaded[0])
        return self.service.list_ready_workers()

    def take_over_decisions(self, has_arrival_clock: bool) -> None:
        """Serve the preloaded generation, which the predecessor has activated."""
        if self._preloaded:
            self._preloaded[1]()
        if has_arrival_clock:
            self.service.arrival_clock.start()
        self.service.history.start_restoring()
        self._decision_log.has_predecessor = True
        self.may_use_sockets.set()

    def record_commit(self) -> None:
        """A successor serves from now on."""
        self.sync.is_superseded = self._decision_log.has_successor = True
        self.service.history.suspend_expiry()

    def share_listeners(self, send_state: SendState) -> None:
        if listener := self.service.listener.listener:
            send_state(NativeListenerState(self.service.arrival_clock.get_accept_bound_ns()), listener.fileno())
        self.endpoints.share_listeners(send_state)

    async def release_connections(self, send_state: SendState, has_successor: bool) -> None:
        """Without a successor, which forwards late responses, a native connection first gets all of its own."""
        service = self.service
        await asyncio.gather(
            service.listener.release_connections(send_state, lambda: has_successor or not service.has_pending_rows()),
            self.endpoints.release_connections(send_state),
        )

    def release_outcomes(self, send_state: SendState) -> None:
        """Call this after the last decision."""
        _send_sample(send_state, self._trainer.take_outcomes())

    async def release_decisions(self, send_state: SendState) -> None:
        """Pass on the decisions that may still get an outcome, and then the outcomes of a delta that was not sealed."""
        unsealed = asyncio.create_task(self._trainer.take_unsealed_outcomes(_SEAL_TIMEOUT_S))
        for block in self.service.history.encode_window():
            send_state(RecentDecisions(block), None)
            await asyncio.sleep(_BLOCK_INTERVAL_S)
        send_state(RecentDecisions(b""), None)
        _send_sample(send_state, await unsealed)

    def adopt_state(self, state: TowerState, descriptor: int | None) -> None:
        match state:
            case LateFrames():
                self.service.listener.write_late_frames(state)
            case RecentDecisions(b""):
                self.service.history.finish_restoring()
            case RecentDecisions(block):
                self.service.history.restore_block(block)
            case UntrainedOutcomes(data, outcome_count, first_generation):
                rows, first_generation = decode_rows(data), first_generation or self.get_active_generation()
                self._trainer.add_sample(OutcomeSample(rows, outcome_count or len(rows), first_generation))
            case _:
                self._adopt_socket(socket.socket(fileno=descriptor), state)

    def _adopt_socket(self, adopted: socket.socket, state: SocketState) -> None:
        adopted.setblocking(False)
        match state:
            case NativeListenerState():
                self.service.listener.listener, self.service.listener.adopted_empty_ns = adopted, state.empty_ns
            case NativeConnectionState():
                self.service.listener.adopt_connection(adopted, state)
            case HttpListenerState():
                self.endpoints.adopt_listener(adopted, state)
            case HttpConnectionState():
                self.endpoints.add_connection(adopted).restore_state(state)

    async def _prepare_generation(
        self, manifest: Manifest, model: Model, loaded_model: TowerModel | None = None
    ) -> Callable[[], None]:
        preloaded, self._preloaded = self._preloaded, None
        if self.service.active and self.service.active.generation == manifest.number:
            return lambda: None
        if preloaded and preloaded[0].generation == manifest.number:
            return preloaded[1]
        switch_decisions = await self.service.prepare_generation(manifest, model, loaded_model)

        def switch_generation() -> None:
            switch_decisions()
            self.model_bytes = sum(array.nbytes for array in model.tensors.values())
            self.has_generation.set()
            if isinstance(self.service.active, TowerModel):
                self._trainer.set_generation(manifest, model, self.service.active)

        return switch_generation


def _send_sample(send_state: SendState, sample: OutcomeSample | None) -> None:
    if sample:
        send_state(UntrainedOutcomes(encode_rows(sample.rows), sample.outcome_count, sample.first_generation), None)
