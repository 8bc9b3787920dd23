"""No acknowledged delta leaves the retained generations, unless it is archived or the operator lets it expire."""

import asyncio

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.core.folding.backoff import UNDELAYED_REJECTION_COUNT
from cellcascade.core.store.state_codec import MAX_DETAILED_HISTORY_BYTES, limit_history
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.records import Delta
from cellcascade.generation.history import SCORED_MODELS
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.model.format.tensors import get_trainable_vector
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.scores import HeadScore
from tests.core.release.test_validation_set import TRUSTED_ROWS, build_swapped_rows
from tests.core.support import CORE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


def build_harmful_delta(sequence):
    """Each gives other weights."""
    weights = get_trainable_vector(build_pair().tower)
    update = -weights * np.random.default_rng(sequence).uniform(0.5, 1.5, len(weights)).astype(np.float32)
    return Delta(build_delta(sequence).id, build_delta_content(1, 1, update, 100, build_swapped_rows(sequence)))


async def restart_without_archives(core):
    for node in map(core.nodes.get, CORE_IDS):
        node.archive = node.context.archive = None
        node.restart()
    return core.nodes[await core.get_leader_id()].context


async def submit_rejected_rounds(core, count):
    await core.client.set_validation_rows(TRUSTED_ROWS)
    for sequence in range(count):
        await core.submit_batch(build_batch(build_harmful_delta(sequence)))
        await asyncio.sleep(2 * PERIOD_S)


async def list_delta_states(core, count):
    return [(await core.client.look_up_delta(build_delta(sequence).id)).state for sequence in range(count)]


@run_on_core(retained_generations=2, retained_branches=4)
async def test_round_that_needs_another_branch_is_held_until_the_limit_rises(core):
    context = await restart_without_archives(core)
    await submit_rejected_rounds(core, 4)
    assert "the limit is 4, and learning stops there" in context.conditions["branch_limit"]

    for sequence in (4, 5):
        await core.submit_batch(build_batch(build_harmful_delta(sequence)))
        await asyncio.sleep(2 * PERIOD_S)

    assert await list_delta_states(core, 6) == ["folded"] * 5 + ["queued"]
    assert {2, 4, 6, 8, 10} <= set(core.get_snapshot().state.retained)
    assert "are held" in context.conditions["branch_limit"]
    await core.client.set_validation_rows(None)
    await core.client.roll_back(to=2)
    await core.submit_batch(build_batch(build_delta(6, lineage=12)))  # It extends a tip.
    await wait_until(lambda: build_delta(6).id in core.get_snapshot().ledger)

    context.fleet = replace(context.fleet, release=replace(context.fleet.release, retained_branches=16))
    await wait_until(lambda: build_delta(5).id in core.get_snapshot().ledger)
    assert "branch_limit" not in context.conditions


@pytest.mark.parametrize("expected", ["archived", "expired"])
def test_oldest_branch_leaves_if_it_is_archived_or_may_expire(expected):
    @run_on_core(retained_generations=2, retained_branches=2, expire_branches=expected == "expired")
    async def run_test(core):
        if expected == "expired":
            await restart_without_archives(core)
        await submit_rejected_rounds(core, 5)

        assert await list_delta_states(core, 5) == [expected] * 2 + ["folded"] * 3
        assert "branch_limit" not in core.nodes[await core.get_leader_id()].context.conditions
        if expected == "archived":
            await core.client.set_validation_rows(None)
            await core.client.roll_back(to=2)
            assert await list_delta_states(core, 1) == ["folded"]

    run_test()


@pytest.mark.parametrize(("core_ids", "expected"), [(("east",), "expired"), (CORE_IDS, "unknown")])
def test_deleted_branch_is_not_reported_as_archived_after_an_archive_is_added(core_ids, expected):
    @run_on_core(core_ids=core_ids, retained_generations=2, retained_branches=2, expire_branches=True)
    async def run_test(core):
        core.network.has_core_archive = False
        for node in map(core.nodes.get, core_ids):
            node.archive = VirtualDisk()
            node.restart()
        await submit_rejected_rounds(core, 4)
        replica = core.services[await core.get_leader_id()].replica
        base = await replica.read_snapshot()
        await replica.commit_state(base, replace(base.state, expired_branch_count=0))  # Release 0.3 kept no count.
        core.network.has_core_archive = True
        for node in map(core.nodes.get, core_ids):
            node.restart()
        await asyncio.sleep(10)

        await core.submit_batch(build_batch(build_harmful_delta(4)))
        await asyncio.sleep(2 * PERIOD_S)

        assert await list_delta_states(core, 5) == [expected, "archived"] + ["folded"] * 3

    run_test()


@run_on_core()
async def test_period_doubles_after_consecutive_rejections_until_an_operator_acts(core):
    await core.client.set_validation_rows(TRUSTED_ROWS)
    times_s = []
    for sequence in range(UNDELAYED_REJECTION_COUNT + 4):
        if sequence == UNDELAYED_REJECTION_COUNT + 3:
            await core.client.set_paused(False)
        await core.submit_batch(build_batch(build_harmful_delta(sequence)))
        await wait_until(lambda number=3 + 2 * sequence: core.get_snapshot().head.number == number, timeout_s=200)
        times_s.append(asyncio.get_running_loop().time())

    assert [round((times_s[index] - times_s[index - 1]) / PERIOD_S) for index in range(-4, 0)] == [1, 2, 4, 1]


@run_on_core()
async def test_state_with_the_most_records_and_classes_keeps_its_accuracies_within_the_limit_of_etcd(core):
    snapshot = core.get_snapshot()
    scores = tuple(HeadScore(decision_type, 1.0, (2**40,) * 255, (2**39,) * 255) for decision_type in DecisionType)
    record = replace(snapshot.state.history[0], reason="x" * 1000, **{f"{key}_scores": scores for key in SCORED_MODELS})
    history = tuple(replace(record, generation=number) for number in range(1, 601))

    state = replace(snapshot.state, history=limit_history(history, MAX_DETAILED_HISTORY_BYTES))

    assert len(msgspec.msgpack.encode(state)) < 600_000 and state.history[-1] == history[-1]
    assert {item.summarize_quality()["hub"].accuracy for item in state.history} == {0.5}
