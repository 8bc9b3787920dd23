"""Production delta senders and hub machines on the virtual network, with a stub core and a stub generation view."""

import asyncio
import dataclasses
import functools
import inspect
from types import SimpleNamespace

import msgspec
import numpy as np

from cellcascade.config.deltas import DeltaSettings
from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.config.release import ReleaseSettings
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.messages import OFFER_BATCH, REPORT_INVENTORY, SUBMIT_BATCH, InventoryStatus, Overlap
from cellcascade.delta.records import Batch, Delta, DeltaId, RefusalReason
from cellcascade.delta.upload import UPLOAD_DELTA, DeltaHeader
from cellcascade.generation.graph import GenerationGraph
from cellcascade.hub.deltas.service import DeltaService
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.lab.simulation.network import VirtualNetwork
from cellcascade.lab.simulation.signer import SimulatedSigner
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.spec import DecisionType, Head, LabelledRows
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.tower.deltas.sender import DeltaSender

PERIOD_S = 100
MACHINE_IDS = ("a", "b", "c")
UPLOAD_WITHOUT_ACKNOWLEDGEMENT = dataclasses.replace(UPLOAD_DELTA, response_type=UploadProgress[RefusalReason])
"""The call as a tower of release 0.4.3 makes it."""
SPEC = create_mlp((4, 4), (Head(DecisionType.HANDOFF, 2),), seed=0).spec


def build_content(base_generation):
    sample = LabelledRows(np.zeros(200, np.uint8), np.ones((200, 4), np.float32), np.zeros(200, np.uint8))
    return build_delta_content(base_generation, 1, np.full(SPEC.parameter_count, 0.01, np.float32), 200, sample)


def build_chunk(base_generation, sequence=0, tower_id="t0", **content_changes):
    """Return a chunk that carries a whole delta."""
    delta_id = DeltaId(tower_id, "f" * 16, sequence)
    content = msgspec.structs.replace(build_content(base_generation), **content_changes)
    data = msgspec.msgpack.encode(Delta(delta_id, content))
    return UploadChunk(DeltaHeader(delta_id, base_generation, compute_blob_ref(data)), 0, data)


class StubView:
    def __init__(self):
        self.head = 10
        self.core_contact_age_s = 0.0
        self.stored_generation = None
        self.stored = self
        self.generation_bytes = 0
        self.rolled_back = set()
        self.imports = [1]
        self.jumps = ()
        self.unlisted_jumps = ()
        self.missing_manifests = set()
        self.manifest_changes = {}
        self.is_head_canary = False

    def is_caught_up(self):
        return self.head > 0

    def get_head(self):
        return self.head

    def get_lineages(self):
        return {
            number: self.get_manifest(number).lineage for number in range(1, 1 + (self.stored_generation or self.head))
        }

    def has_unread_peer_generations(self):
        return False

    def list_offers(self):
        return {}

    def handle_known_generations(self, known, required):
        pass

    def may_lack_generations(self):
        return False

    def has_copied_peers(self):
        return True

    def get_released(self):
        return self.head - self.is_head_canary

    def is_lineage_stored(self, lineage):
        return True

    def get_jumps(self):
        return self.jumps

    def get_core_contact_age_s(self):
        return self.core_contact_age_s

    def get_manifest(self, number):
        if not 1 <= number <= self.head or number in self.missing_manifests:
            return None
        height = number - sum(
            first - last - 1 for last, first in (*self.jumps, *self.unlisted_jumps) if first <= number
        )
        lineage = max(other for other in self.imports if other <= number)
        kind = "import" if number == lineage else "learned"
        fields = {"number": number, "lineage": lineage, "height": height, "kind": kind, "restores": None}
        return SimpleNamespace(**fields | {"group_start": 0} | self.manifest_changes.get(number, {}))

    def build_graph(self):
        numbers = (number for number in range(1, self.head + 1) if self._is_committed(number))
        graph = GenerationGraph({item.number: item for item in map(self.get_manifest, numbers) if item}, {})
        graph.is_rolled_back = self.rolled_back.__contains__
        return graph

    def _is_committed(self, number):
        return not any(last < number < first for last, first in (*self.jumps, *self.unlisted_jumps))

    async def fetch_tower_spec(self, number):
        return SPEC


class DeltaCluster:
    def __init__(self, loop):
        hubs = [
            Hub(hub_id, tuple(HubMachine(id=machine_id, host="unused") for machine_id in machine_ids))
            for hub_id, machine_ids in (("hub", MACHINE_IDS), ("other-hub", "xyz"))
        ]
        fleet = Fleet(
            format_version=1,
            cores=(CoreNode(id="core", host="unused"),),
            hubs=tuple(hubs),
            towers=tuple(Tower(id=f"t{index}", hub="hub") for index in range(3)),
            release=ReleaseSettings(generation_period_s=PERIOD_S),
        )
        self.events, self.batches, self.refusals, self.senders = [], [], [], {}
        self.core_head = 10
        self.core_horizon = 0
        self.retaining_tower_ids = []
        self.offered_ids = []
        self.offered_holder_ids = []
        self.upload_duration_s = 0
        self.offer_duration_s = 0
        self.is_downloading = False
        self.views = {machine_id: StubView() for machine_id in MACHINE_IDS}
        self.network = VirtualNetwork(loop, fleet, self.events.append)
        self.nodes = self.network.nodes
        self.network.add_node("core", self._run_core)
        for machine_id in MACHINE_IDS:
            self.network.add_node(machine_id, self._run_machine)
        for tower in fleet.towers:
            self.network.add_node(tower.id, self._run_tower)

    def set_head(self, head):
        for view in self.views.values():
            view.head = head

    def set_settings(self, **settings):
        self.set_fleet(deltas=DeltaSettings(**settings))

    def set_fleet(self, **changes):
        self.network.fleet = msgspec.structs.replace(self.network.fleet, **changes)
        for node in self.nodes.values():
            node.context.fleet = self.network.fleet

    def isolate_machine(self, machine_id):
        for peer_id in MACHINE_IDS:
            self.network.blocked_pairs.update([(machine_id, peer_id), (peer_id, machine_id)])

    async def send_chunk(self, machine_id, chunk, tower_id=None):
        tower = self.nodes[tower_id or chunk.header.id.tower_id]
        return await tower.call_method(machine_id, UPLOAD_WITHOUT_ACKNOWLEDGEMENT, chunk, timeout_s=10)

    async def send_header(self, machine_id, chunk):
        return await self.send_chunk(machine_id, UploadChunk(chunk.header))

    def list_holders(self, chunk):
        name = f"deltas/{chunk.header.id}"
        return [key for key in MACHINE_IDS if self.nodes[key].disk.read_durable_file(name) == chunk.data]

    def list_folded_ids(self):
        return [entry.id for batch in self.batches for entry in batch.entries]

    def list_events(self, name):
        return [event for event in self.events if event["event"] == name]

    async def _run_machine(self, node):
        await DeltaService(node.context, node, node.router, self.views[node.context.node_id], SimulatedSigner()).run()

    async def _run_tower(self, node):
        self.senders[node.context.node_id] = sender = DeltaSender(node.context, node, lambda: self.is_downloading)
        await sender.run()

    async def _run_core(self, node):
        """Fold each batch at once, without rejecting duplicates, so that tests see any duplicate submission."""
        partial_batches = {}

        async def handle_offer(peer, offer):
            if self.offer_duration_s:
                await asyncio.sleep(self.offer_duration_s)
            self.refusals += offer.refusals
            self.offered_ids += offer.delta_ids
            self.offered_holder_ids += offer.holder_ids
            folded_ids = [delta_id for delta_id in offer.delta_ids if delta_id in self.list_folded_ids()]
            refusals = [refusal for refusal in self.refusals if refusal.id in offer.delta_ids]
            return Overlap(folded_ids, required=[self.core_head], refusals=refusals)

        async def handle_chunk(peer, chunk):
            partial_batches[peer] = data = partial_batches.get(peer, b"")[: chunk.offset] + chunk.data
            if compute_blob_ref(data) != chunk.header.batch:
                return UploadProgress(len(data))
            await asyncio.sleep(self.upload_duration_s)
            self.batches.append(msgspec.msgpack.decode(data, type=Batch))
            return UploadProgress(result=Overlap())

        async def handle_inventory(peer, inventory):
            self.core_horizon = max(self.core_horizon, inventory.horizon)
            awaited_ids = self.retaining_tower_ids if inventory.first_head else []
            return InventoryStatus(self.core_horizon, required=[self.core_head], awaited_tower_ids=awaited_ids)

        node.router.add_handler(REPORT_INVENTORY, handle_inventory)
        node.router.add_handler(OFFER_BATCH, handle_offer)
        node.router.add_handler(SUBMIT_BATCH, handle_chunk)


def run_on_cluster(test):
    """Run the coroutine function `test` in virtual time, with a recovered DeltaCluster as its first argument."""

    async def run_test(loop, arguments):
        cluster = DeltaCluster(loop)
        await asyncio.sleep(5)
        await test(cluster, **arguments)

    @functools.wraps(test)
    def run_loop(**arguments):
        loop = VirtualLoop(seed=0)
        loop.run_coroutine(run_test(loop, arguments))

    run_loop.__signature__ = inspect.Signature(list(inspect.signature(test).parameters.values())[1:])
    return run_loop
