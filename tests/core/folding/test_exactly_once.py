import asyncio
import contextlib
import dataclasses
import random

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store.leadership import Heartbeat
from cellcascade.core.store.replica import ConflictError
from cellcascade.delta.fold import recompute_tower_patch
from cellcascade.delta.messages import SUBMIT_BATCH, BatchHeader, Overlap
from cellcascade.delta.records import MAX_STALENESS
from cellcascade.link.rpc import CallError, RejectedError, RetryLaterError
from cellcascade.link.upload import UploadChunk
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from tests.core.support import CORE_IDS, MACHINE_IDS, SITE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


def assert_patch_matches(core, number, deltas):
    expected = recompute_tower_patch(build_pair().tower.spec, core.read_receipt(number), deltas)
    assert core.read_blob(core.get_snapshot().manifests[number].tower.patch) == expected


@run_on_core()
async def test_overlapping_batch_is_discarded_whole_and_its_ids_are_named(core):
    first, second, third = map(build_delta, range(3))
    assert await core.submit_batch(build_batch(first)) == Overlap()
    assert await core.submit_batch(build_batch(first, second), machine_id="m1") == Overlap(queued=[first.id])
    assert await core.submit_batch(build_batch(third), machine_id="m2") == Overlap()
    await core.wait_for_head(2)

    assert await core.submit_batch(build_batch(first, second)) == Overlap(folded=[first.id])
    assert await core.offer_deltas(first, second, third) == Overlap(folded=[first.id, third.id])
    assert_patch_matches(core, 2, [first, third])
    await asyncio.sleep(3 * PERIOD_S)
    assert (await core.get_release()).head == 2


@run_on_core()
async def test_leader_partitioned_before_its_swap_cannot_commit_over_its_successor(core):
    core.triggers["commit_started"] = lambda node: core.network.blocked_pairs.update(
        (node.context.node_id, peer_id) for peer_id in CORE_IDS
    )
    old_leader_id = await core.get_leader_id()
    base = core.get_snapshot()
    await core.submit_batch(build_batch(build_delta(0)))
    await wait_until(lambda: len(core.list_events("leadership_acquired")) == 2)
    await core.fold_deltas(build_delta(0), build_delta(1))
    core.network.blocked_pairs.clear()

    replica = core.services[old_leader_id].replica
    with pytest.raises(ConflictError):  # Either the swap fails, or the successor's commit ends the pins before it.
        await commit_rollback(replica, base, 1, "test")
    with pytest.raises(ConflictError, match="another commit replaced"):
        await replica.commit_state(base, base.state)
    await asyncio.sleep(2 * PERIOD_S)
    assert core.list_folded_sequences() == [0, 1]


@run_on_core()
async def test_round_of_a_deposed_leader_is_not_folded_when_it_leads_again(core):
    old_leader = core.nodes[await core.get_leader_id()]
    await core.submit_batch(build_batch(build_delta(0)))
    old_leader.process.pause()
    await core.fold_deltas(build_delta(0))
    core.nodes[await core.get_leader_id()].process.kill()
    await asyncio.sleep(1)
    heartbeat = core.registers["leader"]
    core.registers["leader"] = replace(
        heartbeat, value=msgspec.msgpack.encode(Heartbeat(old_leader.context.node_id, 0))
    )
    old_leader.process.resume()
    await asyncio.sleep(2 * PERIOD_S)

    assert "another commit folded" in core.list_events("commit_failed")[-1]["error"]
    assert core.list_folded_sequences() == [0]


@run_on_core()
async def test_late_commit_of_a_deposed_leader_does_not_void_the_round_of_its_successor(core):
    old_leader = core.nodes[await core.get_leader_id()]
    await core.submit_batch(build_batch(build_delta(0)))
    old_leader.disk.before_change = old_leader.process.pause  # Its next write is that of the new generation.
    await wait_until(lambda: len(core.list_events("leadership_acquired")) == 2)
    old_leader.disk.before_change = None
    await core.submit_batch(build_batch(build_delta(0), build_delta(1)))
    old_leader.process.resume()
    await asyncio.sleep(PERIOD_S)

    assert core.list_folded_sequences() == [0, 1]


@run_on_core()
async def test_round_is_committed_although_a_command_had_its_blobs_collected(core, monkeypatch):
    blobs = core.services[await core.get_leader_id()].replica.blobs

    async def replicate_after_command(proposal):
        monkeypatch.undo()
        await core.client.set_pinned(1, True)
        await asyncio.sleep(2)
        await blobs.replicate_proposal(proposal)

    monkeypatch.setattr(blobs, "replicate_proposal", replicate_after_command)
    await core.fold_deltas(build_delta(0))

    assert core.list_folded_sequences() == [0] and not core.list_events("commit_failed")


@run_on_core()
async def test_pending_deltas_apply_after_an_import_that_replaces_only_the_hub_model(core):
    queued, saved = build_delta(0), build_delta(1)
    await core.submit_batch(build_batch(queued))
    await core.client.publish_models(dataclasses.replace(build_pair(), hub=build_pair(1).hub))
    await core.fold_deltas(saved)

    assert_patch_matches(core, 3, [queued, saved])


@run_on_core()
async def test_import_of_a_tower_model_beyond_the_staleness_limit_starts_a_lineage(core):
    for sequence in range(MAX_STALENESS + 1):
        await core.fold_deltas(build_delta(sequence))
    number = await core.client.publish_models(build_pair())
    assert core.get_snapshot().head.lineage == number


@run_on_core()
async def test_invalid_batches_are_refused_and_leave_the_round_intact(core):
    leader_id, batch = await core.get_leader_id(), build_batch(build_delta(1))
    await core.submit_batch(build_batch(build_delta(0)))
    for invalid, message in [
        ("text", "invalid batch"),
        (replace(batch, entries=batch.entries * 2), "lists a delta twice"),
        (replace(batch, total=batch.total[:-1]), "sum"),
        (replace(batch, total=b""), "sum"),
        (build_batch(build_delta(1), hub_id="other", machine_ids=("m3", "m4")), "only the deltas of hub hub"),
    ]:
        with pytest.raises(RejectedError, match=message):
            await core.submit_batch(invalid)
    with pytest.raises(RejectedError, match="the limit for the tower models"):
        await core.nodes["m0"].call_method(
            leader_id, SUBMIT_BATCH, UploadChunk(BatchHeader(BlobRef("0" * 64, 1 << 40)), 0, b"x")
        )
    data = msgspec.msgpack.encode(batch)
    with pytest.raises(RetryLaterError, match="different hash"):
        await core.nodes["m0"].call_method(
            leader_id, SUBMIT_BATCH, UploadChunk(BatchHeader(compute_blob_ref(data)), 0, data[::-1])
        )

    await core.wait_for_head(2)
    assert_patch_matches(core, 2, [build_delta(0)])


@pytest.mark.parametrize("seed", range(6))
@run_on_core(generation_period_s=3, retained_generations=256)
async def test_each_delta_is_folded_once_under_random_faults(core, seed):
    generator, deltas = random.Random(seed), [build_delta(sequence, sample_row_count=1) for sequence in range(30)]

    async def submit_until_folded(machine_id):
        pending = list(deltas)
        while pending:
            await asyncio.sleep(generator.uniform(0, 2))
            with contextlib.suppress(CallError):
                batch = build_batch(*pending[: generator.randint(1, 3)])
                overlap = await core.submit_batch(batch, generator.choice(SITE_IDS), machine_id)
                pending = [delta for delta in pending if delta.id not in overlap.folded]

    def stop_node(leader):
        is_first_leader = len(core.list_events("leadership_acquired")) == 1
        node = leader if is_first_leader else core.nodes[generator.choice(CORE_IDS)]
        core.network.loop.call_soon(generator.choice([node.lose_power, node.process.pause]))

    async def inject_faults():
        for _ in range(12):
            core.triggers["commit_started"] = stop_node
            await asyncio.sleep(generator.uniform(3, 12))
            core.triggers.clear()
            for node in map(core.nodes.get, CORE_IDS):
                node.process.resume() if node.process.is_alive else node.restart()

    await asyncio.gather(inject_faults(), *map(submit_until_folded, MACHINE_IDS))

    assert core.list_folded_sequences() == list(range(30))
    assert len(core.list_events("leadership_acquired")) > 1
    for number in list(core.get_snapshot().manifests)[1:]:
        assert_patch_matches(core, number, [deltas[entry.id.sequence] for entry in core.read_receipt(number).entries])
