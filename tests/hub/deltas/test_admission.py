import asyncio

import msgspec
import pytest

from cellcascade.delta.records import Refusal, RefusalReason
from cellcascade.delta.sample import Sample, SampleOrigin, decode_sample, encode_sample
from cellcascade.delta.upload import LIST_INCARNATIONS
from cellcascade.link.rpc import Empty, RejectedError, RetryLaterError
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.storage.blob_ref import compute_blob_ref
from tests.hub.deltas.delta_cluster import MACHINE_IDS, PERIOD_S, build_chunk, build_content, run_on_cluster

ACKNOWLEDGED = UploadProgress()
ADMITTED = UploadProgress(next_offset=0)


@run_on_cluster
async def test_staleness_3_is_admitted_and_4_is_refused_before_the_payload(cluster):
    assert await cluster.send_header("a", build_chunk(7)) == ADMITTED
    stale = build_chunk(6, sequence=1)
    assert await cluster.send_header("a", stale) == UploadProgress(result=RefusalReason.STALE)
    await asyncio.sleep(PERIOD_S)
    assert cluster.refusals == [Refusal(stale.header.id, RefusalReason.STALE)]


@run_on_cluster
async def test_staleness_is_judged_once_at_admission(cluster):
    chunk = build_chunk(7)
    await cluster.send_header("a", chunk)
    cluster.set_head(20)
    assert await cluster.send_chunk("a", chunk) == ACKNOWLEDGED
    for machine_id in MACHINE_IDS:
        assert await cluster.send_header(machine_id, chunk) == ACKNOWLEDGED


@run_on_cluster
async def test_staleness_uses_the_newest_head_that_any_machine_knows(cluster):
    cluster.views["c"].head = 11
    assert (await cluster.send_header("a", build_chunk(7))).result is RefusalReason.STALE


def jump_to_100(cluster, machine_ids):
    for machine_id in machine_ids:
        cluster.views[machine_id].head, cluster.views[machine_id].jumps = 100, ((10, 100),)


@run_on_cluster
async def test_machine_that_has_not_learned_of_a_jump_refuses_only_what_its_own_head_makes_stale(cluster):
    jump_to_100(cluster, "bc")
    with pytest.raises(RetryLaterError, match="whether the numbers jumped"):
        await cluster.send_header("a", build_chunk(8))
    assert (await cluster.send_header("a", build_chunk(6, sequence=1))).result is RefusalReason.STALE
    assert await cluster.send_chunk("b", build_chunk(8)) == ACKNOWLEDGED
    assert await cluster.send_header("a", build_chunk(8)) == ACKNOWLEDGED


@run_on_cluster
async def test_machine_admits_nothing_across_a_jump_without_each_later_manifest(cluster):
    jump_to_100(cluster, MACHINE_IDS)
    cluster.views["a"].stored_generation, cluster.views["a"].missing_manifests = 9, {10}
    with pytest.raises(RetryLaterError, match=r"lacks the manifests of generations \[10\]"):
        await cluster.send_header("a", build_chunk(9))


@run_on_cluster
async def test_periods_without_core_contact_add_to_the_generations_across_a_jump(cluster):
    jump_to_100(cluster, MACHINE_IDS)
    cluster.views["a"].core_contact_age_s = 2.5 * PERIOD_S
    assert await cluster.send_header("a", build_chunk(10)) == ADMITTED
    with pytest.raises(RetryLaterError, match="may be stale"):
        await cluster.send_header("a", build_chunk(9, sequence=1))


@run_on_cluster
async def test_hub_without_core_contact_counts_each_period_as_a_generation(cluster):
    cluster.views["a"].core_contact_age_s = 2.5 * PERIOD_S
    assert await cluster.send_header("a", build_chunk(9)) == ADMITTED
    with pytest.raises(RetryLaterError, match="may be stale"):
        await cluster.send_header("a", build_chunk(8, sequence=1))
    assert (await cluster.send_header("a", build_chunk(6, sequence=2))).result is RefusalReason.STALE


@run_on_cluster
async def test_machine_that_has_not_learned_the_head_admits_nothing(cluster):
    cluster.set_head(0)
    with pytest.raises(RetryLaterError, match="has not learned"):
        await cluster.send_header("a", build_chunk(1))


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"kind": "import", "lineage": 9}, RefusalReason.REPLACED),
        ({"kind": "rollback", "restores": 7}, RefusalReason.ROLLED_BACK),
        ({"kind": "rollback", "restores": 8}, None),
        ({"kind": "learned", "lineage": 2}, None),
    ],
)
@run_on_cluster
async def test_repeated_offer_is_refused_although_a_rollback_has_undone_the_cause(cluster, changes, reason):
    """Generation 9 has `changes`, and the head restores generation 8. The hub has no verdict on either delta."""
    cluster.views["a"].manifest_changes = {9: changes, 10: {"kind": "rollback", "restores": 8}}
    assert (await cluster.send_header("a", build_chunk(8))).result is reason

    incarnations = (await cluster.nodes["t0"].call_method("a", LIST_INCARNATIONS, Empty())).incarnations
    first_offer = UploadChunk(msgspec.structs.replace(build_chunk(8, sequence=1).header, incarnations=incarnations))
    assert await cluster.send_chunk("a", first_offer) == ADMITTED


@run_on_cluster
async def test_rolled_back_and_replaced_bases_are_refused(cluster):
    cluster.views["a"].rolled_back = {9}
    cluster.views["a"].imports = [1, 8]
    assert (await cluster.send_header("a", build_chunk(9))).result is RefusalReason.ROLLED_BACK
    assert (await cluster.send_header("a", build_chunk(7, sequence=1))).result is RefusalReason.REPLACED


@run_on_cluster
async def test_delta_of_the_released_lineage_is_admitted_while_an_import_is_in_trial(cluster):
    view, chunk = cluster.views["a"], build_chunk(9)
    view.imports, view.is_head_canary = [1, 10], True
    assert await cluster.send_chunk("a", chunk) == ACKNOWLEDGED


@pytest.mark.parametrize("changes", [{"update": b"junk"}, {"sample": b"junk"}, {"lineage": 2}, {"row_count": -1}])
@run_on_cluster
async def test_invalid_payload_is_refused_permanently(cluster, changes):
    chunk = build_chunk(10, **changes)
    assert (await cluster.send_chunk("a", chunk)).result is RefusalReason.INVALID
    assert (await cluster.send_header("b", chunk)).result is RefusalReason.INVALID
    assert cluster.list_holders(chunk) == []


@run_on_cluster
async def test_mutated_payloads_are_refused_or_folded(cluster):
    cluster.set_settings(max_unfolded_per_tower=1000)
    random, acknowledged_ids = cluster.network.loop.random, []
    for sequence in range(300):
        chunk = build_chunk(10, sequence)
        data = bytearray(chunk.data)
        data[random.randrange(200)] = random.randrange(256)
        header = msgspec.structs.replace(chunk.header, payload=compute_blob_ref(data))
        if await cluster.send_chunk("a", UploadChunk(header, 0, bytes(data))) == ACKNOWLEDGED:
            acknowledged_ids.append(header.id)
    await asyncio.sleep(PERIOD_S)
    assert 0 < len(acknowledged_ids) < 150
    assert sorted(cluster.list_folded_ids()) == acknowledged_ids


@run_on_cluster
async def test_oversized_delta_is_refused_before_the_payload(cluster):
    cluster.set_settings(max_delta_bytes=100)
    assert (await cluster.send_header("a", build_chunk(10))).result is RefusalReason.INVALID


@run_on_cluster
async def test_damaged_upload_gets_no_verdict(cluster):
    chunk = build_chunk(10)
    with pytest.raises(RejectedError, match="does not have SHA-256"):
        await cluster.send_chunk("a", UploadChunk(chunk.header, 0, chunk.data + b"x"))
    assert await cluster.send_chunk("a", chunk) == ACKNOWLEDGED


@run_on_cluster
async def test_tower_cannot_use_another_towers_id_or_reuse_its_own(cluster):
    with pytest.raises(RejectedError, match="t1 may not upload"):
        await cluster.send_chunk("a", build_chunk(1), tower_id="t1")
    assert await cluster.send_chunk("a", build_chunk(10)) == ACKNOWLEDGED
    with pytest.raises(RejectedError, match="another payload"):
        await cluster.send_chunk("b", build_chunk(9))


@run_on_cluster
async def test_concurrent_uploads_are_limited_and_idle_ones_expire(cluster):
    cluster.set_settings(max_concurrent_uploads=2, upload_idle_timeout_s=5)
    chunks = [build_chunk(10, tower_id=f"t{index}") for index in range(3)]
    for chunk in chunks[:2] * 2:
        assert await cluster.send_header("a", chunk) == ADMITTED
    with pytest.raises(RetryLaterError, match="serving 2 uploads"):
        await cluster.send_header("a", chunks[2])
    stale = build_chunk(1, sequence=1, tower_id="t2")
    assert (await cluster.send_header("a", stale)).result is RefusalReason.STALE
    await asyncio.sleep(5)
    assert await cluster.send_header("a", chunks[2]) == ADMITTED


@run_on_cluster
async def test_unfolded_deltas_are_limited_per_tower(cluster):
    cluster.set_settings(max_unfolded_per_tower=1)
    await cluster.send_chunk("a", build_chunk(10))
    with pytest.raises(RetryLaterError, match="1 unfolded deltas of t0"):
        await cluster.send_header("a", build_chunk(10, sequence=1))
    assert await cluster.send_header("a", build_chunk(10, tower_id="t1")) == ADMITTED


@run_on_cluster
async def test_delta_is_acknowledged_only_while_two_machines_store_its_lineage(cluster):
    chunk = build_chunk(10, lineage=10)
    for view in cluster.views.values():
        view.imports, view.stored_generation = [1, 10], 9
    for machine_id in "ab":
        with pytest.raises(RetryLaterError):
            await cluster.send_chunk("a", chunk)
        cluster.views[machine_id].stored_generation = 10
    assert await cluster.send_chunk("a", chunk) == UploadProgress()
    assert cluster.views["b"].list_pending_lineages() == {10}


@pytest.mark.parametrize(
    ("origin", "result"),
    [
        (SampleOrigin("t0", 200, 10), None),
        (SampleOrigin("t1", 200, 10), RefusalReason.INVALID),
        (SampleOrigin("t0", 200, 11), RefusalReason.INVALID),
    ],
)
@run_on_cluster
async def test_sample_must_name_its_own_tower_and_a_generation_that_it_has_run(cluster, origin, result):
    sample = encode_sample(Sample(origin, decode_sample(build_content(10).sample).rows), None)
    assert (await cluster.send_chunk("a", build_chunk(10, sample=sample))).result is result
