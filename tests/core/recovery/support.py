"""Faults and queries for tests of the core with simulated hubs."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.admin.core_client import UnconfirmedError
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.upload import LIST_INCARNATIONS, UPLOAD_DELTA, DeltaHeader
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.link.rpc import Empty
from cellcascade.link.upload import UploadChunk
from cellcascade.model.format.tensors import get_trainable_vector
from cellcascade.storage.blob_ref import compute_blob_ref
from tests.core.support import CORE_IDS, MACHINE_IDS, wait_until
from tests.core.virtual_core import run_idle_node

OTHER_MACHINE_IDS = ("m3", "m4", "m5")
TOPOLOGIES = pytest.mark.parametrize("core_ids", [("east",), CORE_IDS])
TWO_HUBS = ("hub", "other")


def copy_disks(core):
    return {core_id: dict(core.nodes[core_id].disk.files) for core_id in core.services}


def restore_disks(core, disks=None):
    for core_id in core.services:
        core.nodes[core_id].power_off()
        core.nodes[core_id].disk.restore_files(disks[core_id] if disks else {})
        core.nodes[core_id].restart()


def destroy_machines(core, machine_ids, is_replaced=True):
    for node in map(core.nodes.get, machine_ids):
        node.power_off()
        node.disk.restore_files({})
        node.watermark.restore_files({})
        if is_replaced:
            node.restart()


async def destroy_core_and_hub(core):
    for node_id in (*core.services, *MACHINE_IDS):
        core.nodes[node_id].power_off()
    await asyncio.sleep(1)  # A message in flight would give a record to the new nodes.
    destroy_machines(core, MACHINE_IDS)
    restore_disks(core)


def disconnect_machines(core, machine_ids, core_ids=CORE_IDS):
    core.network.blocked_pairs.clear()
    for machine_id in machine_ids:
        core.network.blocked_pairs.update(pair for key in core_ids for pair in ((machine_id, key), (key, machine_id)))


def cut_links(core, links):
    core.network.blocked_pairs.update(pair for link in links for pair in (link, link[::-1]))


def move_raft_leader(core, core_id):
    cluster = list(core.clusters.values())[-1]
    cluster.leader = cluster.members[core_id]


async def commit_unconfirmed(command):
    """Await an operator's `command` that the core commits, and that no quorum of hubs confirms."""
    with pytest.raises(UnconfirmedError, match="not yet stored by a quorum of hubs"):
        await command


async def send_first_offer(core, delta, machine_id):
    """Like a tower, first ask for the incarnations, which prove that the hub has lost no verdict on `delta`."""
    tower_id, data = delta.id.tower_id, msgspec.msgpack.encode(delta)
    tower = core.nodes.get(tower_id) or core.network.add_node(tower_id, run_idle_node)
    incarnations = (await tower.call_method(machine_id, LIST_INCARNATIONS, Empty())).incarnations
    header = DeltaHeader(delta.id, delta.content.base_generation, compute_blob_ref(data), incarnations)
    return await tower.call_method(machine_id, UPLOAD_DELTA, UploadChunk(header, 0, data))


async def upload_delta(core, delta, machine_id="m0"):
    progress = await send_first_offer(core, delta, machine_id)
    assert (progress.next_offset, progress.result) == (None, None)


async def count_folds(core, delta, pair, generation=None):
    """Return the multiple of the update of `delta` by which `generation` differs from the tower model of `pair`."""
    base = get_trainable_vector(pair.tower)
    update = get_trainable_vector(apply_patch(pair.tower, delta.content.update)) - base
    change = get_trainable_vector((await core.client.fetch_models(generation)).tower) - base
    return round(float(change @ update / (update @ update)), 1)


async def find_generation(core, delta):
    await wait_until(lambda: delta.id in core.get_snapshot().ledger, timeout_s=200)
    await wait_until(lambda: not core.get_snapshot().state.release.pending_folds)
    report = await core.client.look_up_delta(delta.id)
    assert report.state == "folded" and report.generation
    return report.generation


async def exclude_hub(core, hub_id):
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion([hub_id]))
    await core.get_leader_id()


async def get_condition(core, name):
    await asyncio.sleep(5)
    return core.nodes[await core.get_leader_id()].context.conditions.get(name)


def set_expiry(core, is_enabled):
    fleet = core.network.fleet
    core.network.fleet = replace(fleet, release=replace(fleet.release, expire_branches=is_enabled))
    for site_id in fleet.site_ids:
        core.nodes[site_id].context.fleet = core.network.fleet


def has_deltas(core):
    return any(core.nodes[machine_id].disk.list_files("deltas") for machine_id in MACHINE_IDS)
