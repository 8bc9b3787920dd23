"""One hub and its towers in virtual time, below a scripted core. Every event is checked as it is logged."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.core.policy.state import CoreState
from cellcascade.core.registry_service import add_registry_handlers
from cellcascade.core.release.packing import pack_model
from cellcascade.delta.codec import encode_update
from cellcascade.delta.patch import apply_patch
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import FLEET_FORMAT, Manifest, ModelRef, Package, Release
from cellcascade.generation.messages import CORE_WATCH_S, POLL_CORE, READ_BLOB, WATCH_CORE, CoreRelease
from cellcascade.generation.model_store import load_model, save_model
from cellcascade.generation.registry_messages import COMMIT_MOVES
from cellcascade.generation.signing import compute_manifest_hash, sign_record
from cellcascade.generation.transfer import add_blob_handler, add_manifest_handler
from cellcascade.hub.generations.sync import HubGenerationSync
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.lab.simulation.network import VirtualNetwork
from cellcascade.lab.workload.lookup_table import add_lookup_table
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Empty, Transport
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.onnx.weight_grids import find_weight_grids
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.spec import DecisionType, Gate, Head
from cellcascade.node.notifier import Notifier
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import BlobStore
from cellcascade.tower.generations.sync import TowerGenerationSync

KEYRING = Keyring.from_signing_key(Ed25519PrivateKey.from_private_bytes(bytes(32)))
MACHINE_IDS = ("hub-a", "hub-b", "hub-c")
TOWER_IDS = ("tower-0", "tower-1")
HEADS = (Head(DecisionType.HANDOFF, 2),)
MODEL_BYTES = 40_000
TOWER_BYTES_PER_S = 1000
"""A tower downloads a snapshot in about 40 s."""
UPLINK_SHARE_BYTES_PER_S = 4000


class ScriptedCore:
    def __init__(self):
        self.model_bytes = MODEL_BYTES
        self.min_generation = 1
        self.moves_version = 0
        self.max_poll_interval_s = 0.0
        self.disk = VirtualDisk()
        self.blobs = BlobStore(self.disk)
        self.chain = ManifestChain(KEYRING)
        self.release = Release(sequence=0, head=0, released=0)
        self.signed_release = None
        self.release_changed = Notifier()
        self.tower_registry = CoreState().tower_registry

    @property
    def snapshot(self):
        """With the next two methods, this stands in for the core's Replica."""
        release = msgspec.structs.replace(self.release, moves_version=self.moves_version)
        state = CoreState(release=release, min_generation=self.min_generation, tower_registry=self.tower_registry)
        return SimpleNamespace(state=state)

    async def read_snapshot(self):
        return self.snapshot

    async def commit_state(self, base, state):
        self.tower_registry = state.tower_registry

    async def run(self, node):
        async def handle_poll(peer, poll):
            return CoreRelease(self.signed_release, None, self.max_poll_interval_s)

        async def handle_watch(peer, sequence):
            await self.release_changed.wait_until(lambda: self.release.sequence > sequence, CORE_WATCH_S)
            return self.release.sequence

        async def commit_moves(peer, version):
            self.moves_version = max(self.moves_version, version)
            return Empty()

        node.router.add_handler(WATCH_CORE, handle_watch)
        node.router.add_handler(POLL_CORE, handle_poll)
        add_registry_handlers(node.context, node.router, self, SimpleNamespace(check_can_commit=lambda: None))
        node.router.add_handler(COMMIT_MOVES, commit_moves)
        add_blob_handler(node.router, self.blobs)
        add_manifest_handler(node.router, self.chain.signed_manifests.get)

    def publish_import(self, canary_rank_limit=0):
        number = self.release.head + 1
        models = [create_mlp((4, 4), HEADS, 2 * number + index) for index in range(2)]
        models = [
            add_lookup_table(model, self.model_bytes, True, 2 * number + index) for index, model in enumerate(models)
        ]
        return self._commit("import", [ModelRef(save_model(self.blobs, model)) for model in models], canary_rank_limit)

    def publish_packed_import(self, tower, change_package=bytes):
        """Replace the tower model. A package need not save MIN_SAVED_BYTES, because the links here are slow."""
        parent = self.chain.manifests[self.release.head]
        with mock.patch("cellcascade.core.release.packing.MIN_SAVED_BYTES", 0):
            packed = pack_model(tower, find_weight_grids(tower), load_model(self.blobs, parent.tower.spec))
        packages = [Package(self.blobs.write_blob(change_package(data)), key) for key, data in packed.packages.items()]
        ref = ModelRef(save_model(self.blobs, packed.model), packages=tuple(packages))
        return self._commit("import", [ref, ModelRef(parent.hub.spec)], 0)

    def publish_learned(self, canary_rank_limit=0):
        parent, refs = self.chain.manifests[self.release.head], []
        for base_ref in (parent.tower.spec, parent.hub.spec):
            base = load_model(self.blobs, base_ref)
            generator = np.random.default_rng([parent.number, len(refs)])
            patch = encode_update(generator.standard_normal(base.spec.parameter_count, np.float32))
            spec_ref = save_model(self.blobs, apply_patch(base, patch))
            refs.append(ModelRef(spec_ref, self.blobs.write_blob(patch), base_ref))
        return self._commit("learned", refs, canary_rank_limit)

    def roll_back(self, restores):
        manifest = self.chain.manifests[restores]
        return self._commit("rollback", [ModelRef(manifest.tower.spec), ModelRef(manifest.hub.spec)], 0, restores)

    def release_generation(self, number, canary_rank_limit=0):
        previous = self.release
        self.release = Release(
            sequence=previous.sequence + 1,
            head=number,
            released=previous.released if canary_rank_limit else number,
            canary=number if canary_rank_limit else None,
            canary_rank_limit=canary_rank_limit,
            min_generation=self.min_generation,
            fleet_format=FLEET_FORMAT,
            rollback_target=None
            if self.chain.build_graph().is_rolled_back(previous.released)
            else previous.released or None,
        )
        self.signed_release = sign_record(self.release, KEYRING)
        self.release_changed.notify_waiters()

    def _commit(self, kind, refs, canary_rank_limit, restores=None):
        number = self.release.head + 1
        manifest = Manifest(
            number=number,
            parent_hash=compute_manifest_hash(self.chain.signed_manifests[number - 1]) if number > 1 else None,
            kind=kind,
            lineage=number if kind == "import" else self.chain.manifests[restores or number - 1].lineage,
            restores=restores,
            tower=refs[0],
            hub=refs[1],
            feature_count=4,
            gates=(Gate(DecisionType.HANDOFF, 0.1, 1.0, 1.0),),
            receipt=self.blobs.write_blob(b"receipt"),
            ledger=self.blobs.write_blob(f"ledger {number}".encode()),
        )
        self.chain.add_manifest(sign_record(manifest, KEYRING))
        self.release_generation(number, canary_rank_limit)
        return number


class RateLimitedTransport(Transport):
    """Delays and counts READ_BLOB responses, except those on the hub's LAN."""

    def __init__(self, node, bytes_per_s, downloaded_bytes):
        self.chunk_bytes = 1024
        self._node = node
        self._bytes_per_s = bytes_per_s
        self._downloaded_bytes = downloaded_bytes
        self._lock = node.link_lock = asyncio.Lock()

    async def send_request(self, peer_id, name, body, priority, timeout_s):
        response = await self._node.send_request(peer_id, name, body, priority, timeout_s)
        node_id = self._node.context.node_id
        if name == READ_BLOB.name and not {node_id, peer_id} <= set(MACHINE_IDS):
            async with self._lock:
                await asyncio.sleep(len(response) / self._bytes_per_s)
            self._downloaded_bytes[node_id] += len(response)
        return response


class SyncCluster:
    def __init__(self, loop):
        self.loop = loop
        self.core = ScriptedCore()
        self.downloaded_bytes = Counter()
        self.load_delays_s = Counter()
        self.max_loaded_count = 100
        self.unloadable = set()
        """Pairs of a node ID and a generation that the node's model runtime rejects."""
        self.active = {}
        """The generation that each tower's current process runs, or None."""
        self.loaded = {}
        self.events = []
        self._highest_activated = Counter()
        fleet = Fleet(
            format_version=1,
            cores=(CoreNode(id="core", host="core"),),
            hubs=(Hub("hub", tuple(HubMachine(id=node_id, host=node_id) for node_id in MACHINE_IDS)),),
            towers=tuple(Tower(id=node_id, hub="hub") for node_id in TOWER_IDS),
        )
        self.network = VirtualNetwork(loop, fleet, self._check_event)
        self.nodes = self.network.nodes
        self.network.add_node("core", self.core.run)
        for node_id in MACHINE_IDS:
            self.network.add_node(node_id, self._run_machine)
        for node_id in TOWER_IDS:
            self.network.add_node(node_id, self._run_tower)

    def partition_nodes(self, node_ids, peer_ids=("core", *MACHINE_IDS, *TOWER_IDS)):
        for node_id in node_ids:
            for peer_id in peer_ids:
                self.network.blocked_pairs.update([(node_id, peer_id), (peer_id, node_id)])

    def update_towers(self, node_ids, towers):
        for node_id in node_ids:
            self.network.fleet = self.nodes[node_id].context.fleet = msgspec.structs.replace(
                self.network.fleet, towers=towers
            )

    def heal_partitions(self):
        self.network.blocked_pairs.clear()

    def restart_node(self, node_id, files=None, keep_watermark=True):
        """Cut the node's power and start it again, with `files` as its disk if they are given."""
        node = self.nodes[node_id]
        node.lose_power()
        if files is not None:
            node.disk.restore_files(files)
        if not keep_watermark:
            node.watermark.restore_files({})
        self.active.pop(node_id, None)
        self.loaded.pop(node_id, None)
        node.restart()

    async def wait_until(self, predicate, timeout_s):
        deadline = self.loop.time() + timeout_s
        while not predicate():
            assert self.loop.time() < deadline, f"timeout after {timeout_s} s: {self.active=}, {self.loaded=}"
            await asyncio.sleep(0.1)

    async def wait_for_towers(self, number, timeout_s, tower_ids=TOWER_IDS):
        await self.wait_until(lambda: all(self.active.get(node_id) == number for node_id in tower_ids), timeout_s)

    async def wait_for_machines(self, number, timeout_s):
        await self.wait_until(lambda: all(number in self.loaded.get(node_id, ()) for node_id in MACHINE_IDS), timeout_s)

    async def advance_generations(self, count, tower_ids=TOWER_IDS):
        for _ in range(count):
            await self.wait_for_towers(self.core.publish_learned(), 10, tower_ids)

    async def _run_machine(self, node):
        node_id = node.context.node_id

        async def set_generations(manifests):
            await asyncio.sleep(self.load_delays_s[node_id])
            reports = {manifest.number: load_generation(manifest) for manifest in manifests}
            numbers = sorted(reports, key=self.loaded.get(node_id, ()).__contains__, reverse=True)
            reports |= dict.fromkeys(numbers[self.max_loaded_count :], LoadReport("std::bad_alloc"))
            self.loaded[node_id] = {number for number, report in reports.items() if not report.error}
            return reports

        def load_generation(manifest):
            try:
                load_model(BlobStore(node.disk), manifest.hub.spec)
            except OSError as error:
                return LoadReport(str(error))
            return LoadReport("unsupported operator" if (node_id, manifest.number) in self.unloadable else None)

        transport = RateLimitedTransport(node, UPLINK_SHARE_BYTES_PER_S, self.downloaded_bytes)
        node.view = HubGenerationSync(node.context, transport, node.router, KEYRING, set_generations)
        await node.view.run()

    async def _run_tower(self, node):
        async def prepare_generation(manifest, model):
            assert compute_spec_ref(model.spec) == manifest.tower.spec
            for tensor in model.spec.tensors:
                assert compute_blob_ref(model.tensors[tensor.name].tobytes()) == tensor.blob
            if (node.context.node_id, manifest.number) in self.unloadable:
                raise RuntimeError("unsupported operator")

            def switch_generation():
                signed = self.core.chain.signed_manifests[manifest.number]
                assert node.watermark.read_durable_file("activation") == msgspec.msgpack.encode(signed)
                self.active[node.context.node_id] = manifest.number

            return switch_generation

        transport = RateLimitedTransport(node, TOWER_BYTES_PER_S, self.downloaded_bytes)
        node.sync = TowerGenerationSync(node.context, transport, KEYRING, prepare_generation)
        await node.sync.run()

    def list_events(self, name):
        return [event for event in self.events if event["event"] == name]

    def _check_event(self, event):
        self.events.append(event)
        if event["event"] in ("generation_activated", "generation_loaded"):
            assert event["content_hash"] == self.core.chain.manifests[event["generation"]].content_hash
        if event["event"] == "generation_activated":
            assert event["generation"] >= self._highest_activated[event["node"]], event
            self._highest_activated[event["node"]] = event["generation"]


def run_on_cluster(scenario, seed=1):
    """Run the coroutine function `scenario` on a cluster whose towers have activated generation 1."""

    async def run_scenario():
        cluster = SyncCluster(loop)
        await cluster.wait_for_towers(cluster.core.publish_import(), 60)
        cluster.downloaded_bytes.clear()
        await scenario(cluster)

    loop = VirtualLoop(seed)
    loop.run_coroutine(run_scenario())


def use_cluster(scenario):
    """Turn `scenario` into a test function."""
    return lambda: run_on_cluster(scenario)
