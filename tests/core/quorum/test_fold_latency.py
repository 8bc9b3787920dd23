"""Counts the waits, calls and hashes between a fold's commit and the moment when it is final."""

import asyncio
from unittest import mock

import msgspec
import pytest

from cellcascade.core.policy.state import CoreState
from cellcascade.core.quorum.finalizer import FoldFinalizer
from cellcascade.core.release import selection
from cellcascade.generation.manifest import Release
from cellcascade.generation.messages import READ_BLOB, BlobRequest
from cellcascade.generation.quorum import MAX_HOLD_S, STORE_RECORDS
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.link.rpc import RetryLaterError
from tests.core.recovery.support import disconnect_machines
from tests.core.support import build_batch, build_delta, build_fleet, wait_until
from tests.core.virtual_core import run_on_core, run_stub_hub

HUB_IDS = ("hub", *(f"hub{index}" for index in range(39)))


def record_times(core, *event_names):
    times_s, loop = {}, asyncio.get_running_loop()
    for name in event_names:
        core.triggers[name] = lambda node, name=name: times_s.update({name: loop.time()})
    return times_s


async def measure_finalization_s(core):
    times_s = record_times(core, "generation_committed", "fold_finalized")
    await core.submit_batch(build_batch(build_delta(0)))
    await wait_until(lambda: "fold_finalized" in times_s)
    return times_s["fold_finalized"] - times_s["generation_committed"]


@run_on_core(run_stub_hub, hub_ids=HUB_IDS, generation_period_s=2)
async def test_fold_needs_one_quorum_write_whose_calls_do_not_wait_for_each_other(core):
    send_request, held_call_counts = VirtualNode.send_request, []

    async def count_call(self, peer_id, name, body, *arguments):
        if name == STORE_RECORDS.name and core.get_snapshot().state.release.pending_folds:
            held_call_counts.append(msgspec.msgpack.decode(body)["hold_s"] > 0)
        return await send_request(self, peer_id, name, body, *arguments)

    await asyncio.sleep(3)
    with mock.patch.object(VirtualNode, "send_request", count_call):
        duration_s = await measure_finalization_s(core)

    assert duration_s < 0.15 and sum(held_call_counts) == 3 * len(HUB_IDS)


@run_on_core(run_simulated_hub)
async def test_fold_is_final_before_the_hubs_have_its_receipt_and_they_still_fetch_that(core):
    send_request, loop = VirtualNode.send_request, asyncio.get_running_loop()

    async def delay_receipt(self, peer_id, name, body, *arguments):
        receipt = core.get_snapshot().head.receipt
        if name == READ_BLOB.name and msgspec.msgpack.decode(body, type=BlobRequest).sha256 == receipt.sha256:
            await asyncio.sleep(2)
            raise RetryLaterError("the site is busy")
        return await send_request(self, peer_id, name, body, *arguments)

    await asyncio.sleep(5)
    with mock.patch.object(VirtualNode, "send_request", delay_receipt):
        assert await measure_finalization_s(core) < 1
        await asyncio.sleep(30)
    name, start_s = f"blobs/{core.get_snapshot().head.receipt.sha256}", loop.time()
    await wait_until(lambda: all(name in core.nodes[key].disk.files for key in ("m0", "m1", "m2")))
    assert loop.time() - start_s < 15


@run_on_core()
async def test_finalization_that_meets_another_commit_is_repeated_at_once(core):
    finalize_fold, versions = FoldFinalizer._finalize_fold, []

    async def finalize_after_other_commit(self, number):
        base = self._replica.snapshot
        if not versions:
            versions.append(base.record.version)
            await self._replica.commit_state(base, base.state)
            await self._replica.commit_state(base, base.state)
        await finalize_fold(self, number)

    await asyncio.sleep(5)
    with mock.patch.object(FoldFinalizer, "_finalize_fold", finalize_after_other_commit):
        assert await measure_finalization_s(core) < 0.4


@pytest.mark.parametrize(("serving_step", "min_serving_count"), [(3, 50), (None, 0)])
def test_large_fleet_is_ranked_once_although_fewer_than_half_of_its_towers_are_busy(serving_step, min_serving_count):
    fleet = build_fleet(tower_count=9000)
    serving_ids = set(list(fleet.towers_by_id)[::serving_step]) if serving_step else set()
    state = CoreState(release=Release(sequence=1, head=2, released=1))

    with mock.patch.object(selection, "rank_towers", wraps=selection.rank_towers) as rank_towers:
        release = selection.start_canary_stage(state, fleet, serving_ids).release

    assert rank_towers.call_count == 1
    assert sum(release.get_target(tower_id) == 2 for tower_id in serving_ids) >= min_serving_count


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS[:3])
async def test_download_that_outlasts_the_hold_does_not_wait_for_the_calls_to_a_lost_hub(core):
    send_request, loop = VirtualNode.send_request, asyncio.get_running_loop()
    download_s = MAX_HOLD_S + 0.5

    async def delay_ledger(self, peer_id, name, body, *arguments):
        ledger = core.get_snapshot().head.ledger
        if name == READ_BLOB.name and msgspec.msgpack.decode(body, type=BlobRequest).sha256 == ledger.sha256:
            await asyncio.sleep(commit_times_s.setdefault(ledger, loop.time()) + download_s - loop.time())
        return await send_request(self, peer_id, name, body, *arguments)

    commit_times_s = {}
    await asyncio.sleep(5)
    disconnect_machines(core, ["m6", "m7", "m8"])
    with mock.patch.object(VirtualNode, "send_request", delay_ledger):
        assert download_s < await measure_finalization_s(core) < download_s + 1
