import asyncio
import dataclasses

import pytest

from cellcascade.delta.content import build_delta_content
from cellcascade.delta.records import Delta
from cellcascade.link.rpc import RejectedError
from cellcascade.model.format.rows import allocate_rows, encode_rows
from cellcascade.model.format.tensors import get_trainable_vector
from cellcascade.model.training.pair import train_model_pair
from tests.core.support import build_batch, build_delta, build_pair, build_rows
from tests.core.virtual_core import run_on_core

TRUSTED_ROWS = encode_rows(build_rows(2000, 99))


def build_swapped_rows(seed):
    rows = build_rows(2000, seed)
    return dataclasses.replace(rows, labels=1 - rows.labels)


def build_harmful_delta(sequence):
    content = build_delta_content(1, 1, -get_trainable_vector(build_pair().tower), 100, build_swapped_rows(sequence))
    return Delta(build_delta(sequence).id, content)


@run_on_core()
async def test_validation_set_survives_a_failover_and_gates_imports_until_it_is_cleared(core):
    swapped = train_model_pair(build_swapped_rows(0), build_pair().tower.spec.heads, 4, hub_widths=(8,), step_count=50)
    with pytest.raises(RejectedError, match="7 features; expected 4"):
        await core.client.set_validation_rows(encode_rows(allocate_rows(2000, 7)))
    await core.client.set_validation_rows(TRUSTED_ROWS)
    await core.fold_deltas(build_delta(0))
    await asyncio.sleep(2)
    core.nodes[await core.get_leader_id()].process.kill()

    with pytest.raises(RejectedError, match="trusted"):
        await core.client.publish_models(swapped)

    await core.client.set_validation_rows(None)
    with pytest.raises(RejectedError, match="on synthetic rows"):
        await core.client.publish_models(swapped)
    random_rows = dataclasses.replace(build_rows(2000, 0), labels=build_rows(2000, 1).labels)
    unrelated = train_model_pair(random_rows, build_pair().tower.spec.heads, 4, hub_widths=(8,), step_count=50)
    assert await core.client.publish_models(unrelated) == (await core.get_release()).released


@run_on_core(generation_period_s=4, retained_generations=2)
async def test_rounds_with_swapped_labels_are_committed_but_not_released_and_learning_continues(core):
    await core.client.set_validation_rows(TRUSTED_ROWS)
    for sequence in range(10):
        await core.submit_batch(build_batch(build_harmful_delta(sequence)))
        await core.wait_for_head(3 + 2 * sequence)
    history = (await core.client.get_status()).history
    assert [record.verdict for record in history if record.kind == "learned"] == ["rejected"] * 10

    await core.fold_deltas(build_delta(10))
    await asyncio.sleep(1)  # Another core node may read a commit before the leader logs it.

    assert [event["generation"] for event in core.list_events("generation_released")] == [*range(1, 22, 2), 22]
    assert all(build_delta(sequence).id in core.get_snapshot().ledger for sequence in range(11))


@run_on_core(tower_count=25)
async def test_withheld_round_with_swapped_labels_is_neither_released_later_nor_built_on_again(core):
    await core.fold_deltas(build_harmful_delta(0))
    await core.wait_for_head(3)  # No canary has traffic.
    await core.client.set_validation_rows(TRUSTED_ROWS)

    await core.fold_deltas(build_delta(1, sample_row_count=0))
    await core.wait_for_head(5)
    await core.fold_deltas(build_delta(2, sample_row_count=0))

    snapshot = core.get_snapshot()
    assert [snapshot.state.get_verdict(number) for number in (2, 4)] == ["withheld", "rejected"]
    assert (snapshot.state.release.canary, snapshot.head.tower.patch_base) == (6, snapshot.manifests[1].tower.spec)
    assert snapshot.released.content_hash == snapshot.manifests[1].content_hash
