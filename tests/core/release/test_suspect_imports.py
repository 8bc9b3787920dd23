"""An import that the outcomes of one tower contradict is neither called healthy nor rolled back on them alone."""

import asyncio
import dataclasses

import numpy as np
import pytest

from cellcascade.generation.operator_messages import LIST_GENERATIONS, GenerationQuery
from cellcascade.model.format.rows import select_rows
from cellcascade.model.training.evaluation import PairAnswers
from tests.core.release.test_baselines import start_verified_fleet
from tests.core.release.test_trials import scale_hub_logits, shift_logits, wait_for_verdict
from tests.core.support import SITE_IDS, build_batch, build_delta, build_pair, build_rows, wait_until
from tests.core.virtual_core import run_on_core


async def publish_unvalidated(core, pair):
    await start_verified_fleet(core)
    await wait_for_verdict(core, await core.client.publish_models(pair, skip_validation=True))


async def fold_samples(core, *deltas):
    await core.fold_deltas(*deltas)
    await wait_for_verdict(core, core.get_snapshot().head.number)


async def list_verdicts(core):
    """Return the verdicts that operators see, oldest first."""
    verdicts = [record.verdict for record in (await core.client.get_status()).history]
    listing = await core.nodes["admin"].call_method(
        await core.get_leader_id(), LIST_GENERATIONS, GenerationQuery(None, 64)
    )
    assert [item.record.verdict for item in listing.generations] == verdicts
    return verdicts[::-1]


async def get_suspicion(core):
    return core.nodes[await core.get_leader_id()].context.conditions.get("import_suspect", "")


@run_on_core()
async def test_suspect_import_and_its_descendants_are_unverified_and_no_rollback_target(core):
    await publish_unvalidated(core, scale_hub_logits(-1))
    await fold_samples(core, build_delta(0, 2))
    assert await list_verdicts(core) == ["healthy"] * 3

    await fold_samples(core, build_delta(1, 2, 500, "t0"))
    assert "generation 2: the hub model is wrong" in await get_suspicion(core)
    for site_id in SITE_IDS:
        core.nodes[site_id].restart()
    await asyncio.sleep(5)
    await fold_samples(core, build_delta(2, 2))

    assert await list_verdicts(core) == ["healthy"] + ["unverified"] * 4
    assert core.get_snapshot().released.lineage == 2 and "generation 2" in await get_suspicion(core)
    await core.client.roll_back()
    await asyncio.sleep(1)
    assert core.get_snapshot().released.restores == 1 and not await get_suspicion(core)
    await wait_for_verdict(core, await core.client.roll_back(4))
    await asyncio.sleep(1)
    assert (await list_verdicts(core))[-1] == "unverified" and await get_suspicion(core)


@run_on_core()
async def test_healthy_import_with_the_outcomes_of_one_tower_is_not_suspect(core):
    await publish_unvalidated(core, build_pair(1))

    await fold_samples(core, build_delta(0, 2, 500, "t0"))

    assert await list_verdicts(core) == ["healthy"] * 3 and not await get_suspicion(core)


@run_on_core()
async def test_second_tower_confirms_a_suspicion(core):
    await publish_unvalidated(core, scale_hub_logits(-1))
    await fold_samples(core, build_delta(0, 2, 500, "t0"))

    await core.submit_batch(build_batch(build_delta(1, 2, 100, "t1")))
    await asyncio.sleep(2)

    assert core.get_snapshot().released.restores == 1 and not await get_suspicion(core)
    assert (await list_verdicts(core))[1] == "rejected"


@run_on_core()
async def test_other_towers_refute_a_suspicion(core):
    pair = build_pair(1)
    await publish_unvalidated(core, pair)
    await fold_samples(core, build_delta(0, 2, tower_id="t0", rows=select_contradicting_rows(pair)))
    assert await list_verdicts(core) == ["healthy", "unverified", "unverified"]

    await fold_samples(core, *(build_delta(index, 2, 200, f"t{index}") for index in (1, 2)))

    assert await list_verdicts(core) == ["healthy"] * 4 and not await get_suspicion(core)
    assert core.get_snapshot().state.release.rollback_target == 3


@pytest.mark.parametrize("is_model_wrong", [True, False], ids=["wrong_model", "false_labels"])
@run_on_core()
async def test_outcomes_of_one_tower_report_a_hub_model_and_leave_the_rollback_to_the_operator(core, is_model_wrong):
    pair = scale_hub_logits(-1) if is_model_wrong else build_pair(1)
    rows = build_rows(500, seed=9) if is_model_wrong else select_contradicting_rows(pair)
    await publish_unvalidated(core, pair)

    await fold_samples(core, build_delta(0, 2, tower_id="t0", rows=rows))

    assert core.get_snapshot().released.lineage == 2
    assert await list_verdicts(core) == ["healthy", "unverified", "unverified"]
    assert "generation 2: the hub model is wrong" in await get_suspicion(core)
    await core.client.roll_back()
    assert core.get_snapshot().released.restores == 1


async def replace_suspect_import(core, pairs, is_suspect_first, skip_canary):
    """Publish a biased pair and then `pairs`, and let one tower report outcomes. Return the last import's number."""
    await publish_unvalidated(core, shift_logits(3))
    if is_suspect_first:
        await core.submit_batch(build_batch(build_delta(0, 2, 300, "t0")))
        await wait_until(lambda: 2 in core.get_snapshot().state.suspect_ancestors)
    for pair in pairs:
        await wait_for_verdict(core, number := await core.client.publish_models(pair, True, skip_canary))
    if not is_suspect_first:
        await core.submit_batch(build_batch(build_delta(0, number, 300, "t0")))
    await asyncio.sleep(5)
    return number


def get_shown_verdict(core, number):
    return core.get_snapshot().state.apply_suspicions().get_verdict(number)


ORDERS = pytest.mark.parametrize(("is_suspect_first", "skip_canary"), [(False, False), (True, False), (True, True)])


@ORDERS
@pytest.mark.parametrize("shifts", [(3,), (3.01, 3.02)])
@run_on_core()
async def test_import_that_keeps_a_fault_is_suspect_until_a_second_tower_fails_it(
    core, shifts, is_suspect_first, skip_canary
):
    number = await replace_suspect_import(core, map(shift_logits, shifts), is_suspect_first, skip_canary)
    assert get_shown_verdict(core, number) == "unverified" and f"generation {number}" in await get_suspicion(core)
    assert core.get_snapshot().state.release.rollback_target == 1

    await core.submit_batch(build_batch(*(build_delta(index, number, 300, f"t{index}") for index in (1, 2))))
    await wait_until(lambda: core.get_snapshot().state.unvalidated_imports.keys() <= {1})

    assert get_shown_verdict(core, 2) == "unhealthy"
    assert get_shown_verdict(core, number) == ("unhealthy" if skip_canary else "rejected")
    assert (core.get_snapshot().released.restores == 1) == (not skip_canary)


@ORDERS
@run_on_core()
async def test_import_that_corrects_a_suspect_one_is_healthy_on_the_same_outcomes(core, is_suspect_first, skip_canary):
    number = await replace_suspect_import(core, [shift_logits(0.001)], is_suspect_first, skip_canary)

    assert [get_shown_verdict(core, key) for key in (2, number)] == ["unverified", "healthy"]
    assert not await get_suspicion(core)


@run_on_core()
async def test_import_inherits_a_suspicion_in_its_commit_and_keeps_it_without_rows(core):
    await replace_suspect_import(core, [shift_logits(3.01)], is_suspect_first=True, skip_canary=False)
    for site_id in SITE_IDS:  # This discards the queued samples.
        core.nodes[site_id].restart()

    number = await core.client.publish_models(shift_logits(3.02), skip_validation=True)

    assert number in core.get_snapshot().state.suspect_ancestors
    await wait_for_verdict(core, number)
    assert get_shown_verdict(core, number) == "unverified" and await get_suspicion(core)


def select_contradicting_rows(pair):
    """Return rows on which the two models differ, labelled with the tower model's class."""
    rows = build_rows(50000, seed=9)
    tower, hub = (PairAnswers(pair, rows).probabilities[name].argmax(axis=1) for name in ("tower", "hub"))
    return select_rows(dataclasses.replace(rows, labels=tower.astype(np.uint8)), np.flatnonzero(tower != hub)[:300])
