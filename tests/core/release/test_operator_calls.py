import asyncio
import dataclasses
import itertools

import pytest

from cellcascade.core.store.etcd.member import REQUEST_TIMEOUT_S
from cellcascade.delta.records import Refusal, RefusalReason
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import ROLL_BACK, RollbackRequest
from cellcascade.generation.upload import UPLOAD_BLOB, UploadChunk
from cellcascade.lab.simulation import store as virtual_store
from cellcascade.link.rpc import RejectedError, RetryLaterError, UnreachableError
from cellcascade.storage.blob_ref import compute_blob_ref
from tests.core.support import CORE_IDS, build_batch, build_delta, build_pair
from tests.core.virtual_core import PERIOD_S, run_idle_node, run_on_core


@run_on_core()
async def test_repeated_rollbacks_walk_back_through_the_released_generations(core):
    await core.fold_deltas(build_delta(0))
    await core.client.publish_models(build_pair(1))

    assert [await core.client.roll_back(), await core.client.roll_back()] == [4, 5]
    with pytest.raises(RejectedError, match="no retained generation was released before the head"):
        await core.client.roll_back()
    assert await core.client.roll_back(to=3) == 6

    manifests = core.get_snapshot().manifests
    for number, restored in ((4, 2), (5, 1), (6, 3)):
        assert manifests[number].restores == restored
        assert manifests[number].content_hash == manifests[restored].content_hash
    assert [manifest.lineage for manifest in manifests.values()] == [1, 1, 3, 4, 5, 6]
    assert (await core.offer_deltas(build_delta(0))).folded == [build_delta(0).id]


@run_on_core(retained_generations=2)
async def test_generation_that_is_unknown_or_not_retained_is_refused(core):
    for sequence in range(3):
        await core.fold_deltas(build_delta(sequence))
    for node in core.nodes.values():
        node.context.archive = None

    for to, message in ((1, "no longer retained"), (4, "the head is 4"), (9, "the head is 4")):
        with pytest.raises(RejectedError, match=message):
            await core.client.roll_back(to)
    for number, message in ((1, "no longer retained"), (9, "does not exist")):
        with pytest.raises(InputError, match=message):
            await core.client.fetch_models(number)
    assert [info.retained for info in await core.client.list_generations()] == [True, True, True, False]


@run_on_core(retained_generations=2)
async def test_pinned_generation_stays_restorable_until_it_is_unpinned(core):
    await core.client.set_pinned(1, True)
    for sequence in range(4):
        await core.fold_deltas(build_delta(sequence))
    core.nodes[await core.get_leader_id()].process.kill()
    assert (await core.client.fetch_models(1)).tower.spec == build_pair().tower.spec
    for pinned, message in ((True, "2 is not retained"), (False, "2 is not pinned")):
        with pytest.raises(RejectedError, match=message):
            await core.client.set_pinned(2, pinned)

    await core.client.set_pinned(1, False)
    await core.fold_deltas(build_delta(4))

    assert 1 not in core.get_snapshot().state.retained


@run_on_core(retained_generations=2)
async def test_rollback_reads_an_intact_generation_from_the_archive(core):
    for sequence in range(5):
        await core.fold_deltas(build_delta(sequence))
    manifests, context = core.get_snapshot().manifests, core.nodes[await core.get_leader_id()].context
    context.archive.write_file(f"blobs/{manifests[2].tower.spec.sha256}", b"damaged")
    with pytest.raises(RejectedError, match="cannot restore it"):
        await core.client.roll_back(to=2)

    assert 1 not in core.get_snapshot().state.retained and await core.client.roll_back(to=1) == 7

    assert core.get_snapshot().released.content_hash == manifests[1].content_hash
    core.nodes[context.node_id].process.kill()
    assert (await core.client.fetch_models()).tower.spec == build_pair().tower.spec


@run_on_core()
async def test_command_commits_once_when_the_leader_dies_before_responding(core):
    for command, expected in ((core.client.publish_models(build_pair(1)), 2), (core.client.roll_back(), 3)):
        leader = core.nodes[await core.get_leader_id()]
        core.triggers["generation_committed"] = lambda node: node.process.kill()

        assert await command == expected
        assert not leader.process.is_alive
        assert (await core.get_release()).head == expected
        leader.restart()


@run_on_core()
async def test_pause_survives_a_failover_and_holds_learned_generations(core):
    await core.client.set_paused(True)
    core.nodes[await core.get_leader_id()].process.kill()
    await core.submit_batch(build_batch(build_delta(0)))
    await asyncio.sleep(3 * PERIOD_S)
    status = await core.client.get_status()
    assert (status.paused, status.release.head, status.queued_delta_count) == (True, 1, 1)

    await core.client.set_paused(False)
    await core.wait_for_head(2)

    assert [info.delta_count for info in await core.client.list_generations()] == [1, 0]


@run_on_core()
async def test_delta_report_follows_the_delta(core):
    delta, refused = build_delta(0), build_delta(1)
    await core.offer_deltas(delta, holder_ids=("m0",))
    assert (await core.client.look_up_delta(delta.id)).state == "unknown"
    await core.offer_deltas(delta, refusals=[Refusal(refused.id, RefusalReason.STALE)])
    assert (await core.client.look_up_delta(refused.id)).reason == RefusalReason.STALE
    assert (await core.client.look_up_delta(delta.id)).state == "saved"
    await core.submit_batch(build_batch(delta))
    assert (await core.client.look_up_delta(delta.id)).state == "queued"
    await core.wait_for_head(2)

    report = await core.client.look_up_delta(delta.id)

    assert (report.state, report.generation, report.machine_ids) == ("folded", 2, ("m0", "m1"))


@run_on_core()
async def test_import_is_validated_against_recent_samples(core):
    await core.fold_deltas(build_delta(0, sample_row_count=600))
    weak_pair = build_pair(0, escalation_share=0.6)

    with pytest.raises(RejectedError, match="max_import_escalation_share"):
        await core.client.publish_models(weak_pair)
    with pytest.raises(RejectedError, match="expected one gate"):
        await core.client.publish_models(dataclasses.replace(weak_pair, gates=()), skip_validation=True)
    assert await core.client.publish_models(weak_pair, skip_validation=True) == 3


@run_on_core()
async def test_concurrent_imports_each_get_a_generation(core):
    progress = []
    numbers = await asyncio.gather(
        core.client.publish_models(build_pair(1), progress=lambda done, total: progress.append(done / total)),
        core.client.publish_models(build_pair(2)),
    )

    assert sorted(numbers) == [2, 3]
    assert (await core.client.fetch_models(numbers[1])).hub.spec == build_pair(2).hub.spec
    assert progress == sorted(progress) and progress[0] < progress[-1] == 1


@run_on_core()
async def test_only_operators_command_and_only_announced_blobs_are_stored(core):
    for node in (core.nodes["m0"], core.network.add_node("t0", run_idle_node)):
        with pytest.raises(RejectedError, match="may not call"):
            await node.call_method("east", ROLL_BACK, RollbackRequest("request", 1))
    with pytest.raises(RetryLaterError, match="no pending commit or import"):
        await core.nodes["admin"].call_method("east", UPLOAD_BLOB, UploadChunk(compute_blob_ref(b"x"), 0, b"x"))


@run_on_core()
async def test_long_operation_outlasts_a_second_fault(core):
    durations_s = [0, 100, 0, 0]

    async def transfer(site_id):
        if durations_s:
            await asyncio.sleep(durations_s.pop(0))
            raise RetryLaterError("the site restarts")
        return "done"

    assert await core.client.run_on_leader(transfer) == "done"


@run_on_core()
async def test_slow_rollback_is_replicated_once_and_outlasts_the_timeout(core, monkeypatch):
    await core.client.publish_models(build_pair(1))
    blobs, proposals = core.services[await core.get_leader_id()].replica.blobs, []
    replicate_proposal = blobs.replicate_proposal

    async def replicate_slowly(proposal):
        proposals.append(proposal)
        await asyncio.sleep(50)
        await replicate_proposal(proposal)

    monkeypatch.setattr(blobs, "replicate_proposal", replicate_slowly)

    assert await core.client.roll_back() == 3 and len(proposals) == 1


@run_on_core(core_ids=("east",))
async def test_lost_receipt_does_not_hide_an_older_delta(core):
    for sequence in range(2):
        await core.fold_deltas(build_delta(sequence))
    core.nodes["east"].disk.corrupt_file(f"blobs/{core.get_snapshot().head.receipt.sha256}", core.network.loop.random)
    core.nodes["east"].restart()

    reports = [await core.client.look_up_delta(build_delta(sequence).id) for sequence in range(2)]

    assert [(report.state, report.generation) for report in reports] == [("folded", 2), ("folded", None)]


@run_on_core()
async def test_rollback_whose_attempts_fail_slowly_reports_their_cause(core, monkeypatch):
    await core.client.publish_models(build_pair(1))

    async def fail_slowly(proposal):
        await asyncio.sleep(9)
        raise UnreachableError("no source has the blob")

    monkeypatch.setattr(core.services[await core.get_leader_id()].replica.blobs, "replicate_proposal", fail_slowly)

    async with asyncio.timeout(90):
        with pytest.raises(RejectedError, match="no source has the blob"):
            await core.client.roll_back()


@run_on_core()
async def test_slow_rollback_succeeds_after_a_failed_attempt(core, monkeypatch):
    await core.client.publish_models(build_pair(1))
    blobs, errors = core.services[await core.get_leader_id()].replica.blobs, [UnreachableError("the peer restarted")]
    replicate_proposal = blobs.replicate_proposal

    async def fail_once(proposal):
        await asyncio.sleep(50)
        if errors:
            raise errors.pop()
        await replicate_proposal(proposal)

    monkeypatch.setattr(blobs, "replicate_proposal", fail_once)

    assert await core.client.roll_back() == 3


@run_on_core(leader_timeout_s=30)
async def test_rollback_outlasts_a_loss_of_quorum_that_is_shorter_than_the_leader_timeout(core, monkeypatch):
    monkeypatch.setattr(virtual_store, "TIMEOUT_S", REQUEST_TIMEOUT_S + 0.1)
    await core.client.publish_models(build_pair(1))
    core.network.blocked_pairs.update(itertools.permutations(CORE_IDS, 2))
    asyncio.get_running_loop().call_later(15, core.network.blocked_pairs.clear)

    assert await core.client.roll_back() == 3
