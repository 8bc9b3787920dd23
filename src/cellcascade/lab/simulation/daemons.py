"""The production components of each role, connected to a virtual node instead of sockets and directories."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cellcascade.background.jobs import run_to_completion
from cellcascade.core.service import CoreService
from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_store import load_model
from cellcascade.generation.waiting import consume_event
from cellcascade.hub.deltas.service import DeltaService
from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.hub.generations.sync import HubGenerationSync
from cellcascade.lab.simulation.checker import SimulationChecker
from cellcascade.lab.simulation.escalation_link import ESCALATE, VirtualEscalationLink, answer_datagram
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.lab.simulation.signer import SimulatedSigner
from cellcascade.lab.simulation.store import Clusters, start_virtual_store
from cellcascade.lab.simulation.workload import draw_rows
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Peer
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Model
from cellcascade.node.process import run_components
from cellcascade.storage.blob_store import BlobStore
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.telemetry.reporting import HubTelemetry, TowerTelemetry
from cellcascade.tower.api.service import DecisionService
from cellcascade.tower.deltas.sender import DeltaSender
from cellcascade.tower.deltas.training import train_delta
from cellcascade.tower.generations.sync import TowerGenerationSync

KEYRING = Keyring.from_signing_key(Ed25519PrivateKey.from_private_bytes(bytes(32)))


class SimulatedTower:
    """A tower, with a client that requests decisions and a trainer that does not measure CPU time."""

    def __init__(self, node: VirtualNode, checker: SimulationChecker, training_end_s: float) -> None:
        self._node = node
        self._context = node.context
        self._checker = checker
        self._training_end_s = training_end_s
        self._loop = loop = node.network.loop
        self._sync = TowerGenerationSync(node.context, node, KEYRING, self._prepare_generation)
        self._sender = DeltaSender(node.context, node, self._sync.is_downloading)
        self._service = DecisionService(
            node.context,
            VirtualEscalationLink(node),
            Path(),
            lambda rows: None,
            EscalationAccount(),
            lambda: int(loop.time() * 1e9),
        )
        self._active: tuple[Manifest, Model] | None = None
        self._generation_prepared = asyncio.Event()

    async def run(self) -> None:
        context, node = self._context, self._node
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(run_components(context, self._sender, self._sync, TowerTelemetry(context, node)))
            tasks.create_task(self._request_decisions())
            tasks.create_task(self._train_deltas())

    async def _prepare_generation(self, manifest: Manifest, model: Model) -> Callable[[], None]:
        switch_decisions = await self._service.prepare_generation(manifest, model)
        self._generation_prepared.set()

        def switch_generation() -> None:
            switch_decisions()
            self._active = manifest, model

        return switch_generation

    async def _request_decisions(self) -> None:
        """Request at random times, and just before each switch, so that an escalation is in flight during it."""
        random, process = self._context.random, self._node.process
        while True:
            await consume_event(
                self._generation_prepared, random.uniform(0, self._context.fleet.learning.delta_period_s)
            )
            if self._active is not None:
                rows, start_s, pause_count = (
                    draw_rows(3, random.getrandbits(32)),
                    self._loop.time(),
                    process.pause_count,
                )
                records = await self._service.request_decisions(rows.decision_types, rows.features)
                if process.is_alive:
                    latency_s = self._loop.time() - start_s if process.pause_count == pause_count else None
                    self._checker.record_decisions(self._context.node_id, rows, records, latency_s)

    async def _train_deltas(self) -> None:
        random, settings = self._context.random, self._context.fleet.learning
        await asyncio.sleep(random.uniform(0, settings.delta_period_s))
        while self._loop.time() < self._training_end_s:
            if self._active is not None:
                (manifest, model), seed = self._active, random.getrandbits(32)
                training = train_delta(model, manifest.number, manifest.lineage, draw_rows(24, seed), settings, seed)
                with contextlib.suppress(OSError):
                    await self._sender.seal_delta(run_to_completion(training), manifest.provenance.fleet_token)
            await asyncio.sleep(settings.delta_period_s)


async def run_simulated_hub(node: VirtualNode) -> None:
    context, router = node.context, node.router
    served_models: dict[int, ServedModel] = {}
    server = RequestServer(0, 1, node.network.loop.time())

    def load_served_model(manifest: Manifest) -> ServedModel:
        model = load_model(BlobStore(context.disk), manifest.hub.spec)
        served_model = ServedModel(manifest.number, manifest.feature_count, manifest.gates, model, for_hub=True)
        served_model.checksum = manifest.content_checksum
        return served_model

    async def set_generations(manifests: list[Manifest]) -> dict[int, LoadReport]:
        nonlocal served_models
        served_models = {
            manifest.number: served_models.get(manifest.number) or await asyncio.to_thread(load_served_model, manifest)
            for manifest in manifests
        }
        server.set_models(dict.fromkeys(served_models.values(), ModelCost(1e-4, 1e-6)))
        return dict.fromkeys(served_models, LoadReport(rows_per_s=1e6))

    async def answer_escalation(peer: Peer, datagram: bytes) -> bytes:
        return answer_datagram(server, datagram, node.network.loop.time())

    router.add_handler(ESCALATE, answer_escalation)
    sync = HubGenerationSync(context, node, router, KEYRING, set_generations)
    await run_components(
        context,
        sync,
        DeltaService(context, node, router, sync, SimulatedSigner()),
        HubTelemetry(context, node, router, sync.get_load_reports),
    )


async def run_simulated_core(node: VirtualNode, clusters: Clusters) -> None:
    service = CoreService(node.context, node, node.router, start_virtual_store(node, clusters), KEYRING)
    await run_components(node.context, service)
