"""Production core nodes in virtual time, with scripted hub machines."""

import asyncio
import copy
import functools
import inspect
from unittest import mock

import msgspec

from cellcascade.admin.core_client import CoreClient
from cellcascade.core.service import CoreService
from cellcascade.core.store.replica import ConflictError
from cellcascade.delta.messages import OFFER_BATCH, SUBMIT_BATCH, BatchHeader, BatchOffer
from cellcascade.delta.records import Receipt
from cellcascade.generation.messages import READ_BLOB, BlobChunk
from cellcascade.generation.transfer import add_manifest_handler
from cellcascade.lab.simulation.daemons import KEYRING
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.lab.simulation.network import VirtualNetwork
from cellcascade.lab.simulation.store import start_virtual_store
from cellcascade.lab.stub_hub import create_stub_register
from cellcascade.link.upload import UploadChunk, upload_payload
from cellcascade.storage.blob_ref import compute_blob_ref
from tests.core.support import build_batch, build_fleet, build_pair, wait_until

PERIOD_S = 20


async def run_idle_node(node):
    await asyncio.Event().wait()


async def run_register(node):
    """A hub machine that serves only its register. A test adds the other handlers."""
    await create_stub_register(node.context, node, node.router).run()
    await run_idle_node(node)


async def run_stub_hub(node):
    """A hub machine that confirms everything, and returns no manifest or blob."""
    add_manifest_handler(node.router, lambda number: None)
    node.router.add_handler(READ_BLOB, mock.AsyncMock(return_value=BlobChunk(None)))
    await run_register(node)


class VirtualCore:
    def __init__(self, loop, fleet, run_hub):
        self.events, self.clusters, self.services, self.triggers, self.keyrings = [], {}, {}, {}, {}
        self.network = VirtualNetwork(loop, fleet, self._record_event)
        self.nodes = self.network.nodes
        for core in fleet.cores:
            self.network.add_node(core.id, self._run_core)
        for machine_id in fleet.machines_by_id:
            self.network.add_node(machine_id, run_hub)
        self.client = CoreClient(fleet, self.network.add_node("admin", run_idle_node))

    @property
    def registers(self):
        return list(self.clusters.values())[-1].registers

    async def get_leader_id(self):
        while (status := await self.client.get_status()).suspension:
            await asyncio.sleep(0.1)
        return status.leader_id

    async def get_release(self):
        return (await self.client.get_status()).release

    async def submit_batch(self, batch, site_id=None, machine_id="m0", horizon=0):
        site_id = site_id or await self.get_leader_id()
        data = msgspec.msgpack.encode(batch)

        async def send_chunk(offset, part):
            chunk = UploadChunk(BatchHeader(compute_blob_ref(data), horizon), offset, part)
            return await self.nodes[machine_id].call_method(site_id, SUBMIT_BATCH, chunk)

        return await upload_payload(send_chunk, data, len(data) // 2)

    async def offer_deltas(self, *deltas, refusals=(), holder_ids=("m0", "m1")):
        offer = BatchOffer([delta.id for delta in deltas], list(refusals), [holder_ids] * len(deltas))
        overlap = await self.nodes["m0"].call_method(await self.get_leader_id(), OFFER_BATCH, offer)
        assert self.get_snapshot().released.number in overlap.required
        return msgspec.structs.replace(overlap, required=[])

    async def fold_deltas(self, *deltas):
        """Like a hub, repeat the batch after a conflict with a background commit, and for a new leader."""
        number = (await self.get_release()).head + 1
        for _ in range(3):
            if await self._submit_to_leader(build_batch(*deltas), number):
                return
        raise AssertionError(f"three submissions did not result in generation {number}")

    async def _submit_to_leader(self, batch, number):
        """Return whether generation `number` has become final before another site has taken the lead."""
        leader_id = await self.get_leader_id()

        def has_other_leader():
            return any(event["node"] != leader_id for event in self.list_events("leadership_acquired")[-1:])

        try:
            await self.submit_batch(batch, leader_id)
        except ConflictError:
            return False
        await wait_until(lambda: self._has_head(number) or has_other_leader())
        return self._has_head(number)

    async def wait_for_commit(self, number):
        await wait_until(lambda: self.get_snapshot().state.release.head >= number)

    async def wait_for_head(self, number):
        """Wait until generation `number` is committed and, if it is a fold, final."""
        await wait_until(lambda: self._has_head(number))

    def _has_head(self, number):
        release = self.get_snapshot().state.release
        return release.head >= number and not release.pending_folds

    def get_snapshot(self):
        return max((service.replica.snapshot for service in self.services.values()), key=lambda item: item.record)

    def read_blob(self, ref):
        return next(filter(None, (node.disk.files.get(f"blobs/{ref.sha256}") for node in self.nodes.values())))

    def read_receipt(self, number):
        return msgspec.msgpack.decode(self.read_blob(self.get_snapshot().manifests[number].receipt), type=Receipt)

    def list_folded_sequences(self):
        receipts = [self.read_receipt(number) for number in self.get_snapshot().manifests]
        return sorted(entry.id.sequence for receipt in receipts for entry in receipt.entries)

    def list_events(self, name):
        return [event for event in self.events if event["event"] == name]

    def _record_event(self, event):
        self.events.append(event)
        if trigger := self.triggers.pop(event["event"], None):
            trigger(self.nodes[event["node"]])

    async def _run_core(self, node):
        keyring = self.keyrings.setdefault(node.context.node_id, copy.copy(KEYRING))
        service = CoreService(node.context, node, node.router, start_virtual_store(node, self.clusters), keyring)
        self.services[node.context.node_id] = service
        await service.run()


def run_on_core(run_hub=run_stub_hub, is_published=True, **fleet_options):
    """Run a coroutine test in virtual time. Its first argument is a VirtualCore, by default with generation 1."""
    fleet = build_fleet(**{"generation_period_s": PERIOD_S, **fleet_options})

    def decorate_test(test):
        async def run_test(loop, arguments):
            core = VirtualCore(loop, fleet, run_hub)
            if is_published:
                assert await core.client.publish_models(build_pair()) == 1
            await test(core, **arguments)

        @functools.wraps(test)
        def run_loop(**arguments):
            loop = VirtualLoop(arguments.get("seed", 0))
            loop.run_coroutine(run_test(loop, arguments))

        run_loop.__signature__ = inspect.Signature(list(inspect.signature(test).parameters.values())[1:])
        return run_loop

    return decorate_test
