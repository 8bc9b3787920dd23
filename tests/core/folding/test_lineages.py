import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.core.folding.round_committer import RoundCommitter
from cellcascade.delta.fold import recompute_tower_patch
from cellcascade.delta.patch import apply_patch
from cellcascade.generation.manifest import FLEET_FORMAT
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RetryLaterError
from tests.core.recovery.support import find_generation, upload_delta
from tests.core.support import CORE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


async def assert_folded(core, delta, number, parent):
    """Assert that generation `number` can be restored, and that its tower model is `parent` plus `delta`."""
    report = await core.client.look_up_delta(delta.id)
    assert (report.state, report.generation) == ("folded", number)
    expected = apply_patch(parent, recompute_tower_patch(parent.spec, core.read_receipt(number), [delta]))
    assert (await core.client.fetch_models(number)).tower.spec == expected.spec != parent.spec
    return expected


def list_released(core):
    return [event["generation"] for event in core.list_events("generation_released")]


@run_on_core()
async def test_delta_of_a_replaced_lineage_is_folded_into_its_own_weights_and_served_after_a_rollback_to_them(core):
    await core.client.set_paused(True)
    await core.submit_batch(build_batch(build_delta(0)))
    await core.client.publish_models(build_pair(1, feature_count=3), skip_validation=True)
    await core.client.set_paused(False)
    await core.wait_for_head(4)

    tower = await assert_folded(core, build_delta(0), 3, build_pair().tower)
    assert core.get_snapshot().head.restores == 2
    assert await core.client.roll_back(to=3) == 5
    await core.fold_deltas(build_delta(1, lineage=5))
    await assert_folded(core, build_delta(1), 6, tower)
    assert list_released(core) == [1, 2, 4, 5, 6]


@run_on_core()
async def test_rounds_of_two_lineages_in_one_period_need_no_rollback(core):
    await core.client.publish_models(build_pair(1))
    await core.submit_batch(build_batch(build_delta(1, lineage=2)))
    await core.submit_batch(build_batch(build_delta(0)))
    await core.wait_for_head(4)

    await assert_folded(core, build_delta(0), 3, build_pair().tower)
    await assert_folded(core, build_delta(1, lineage=2), 4, build_pair(1).tower)
    assert list_released(core) == [1, 2, 4]


@run_on_core()
async def test_other_site_follows_a_withheld_generation_with_a_rollback(core):
    await core.client.publish_models(build_pair(1))
    core.triggers["generation_committed"] = lambda node: node.process.kill()
    await core.submit_batch(build_batch(build_delta(0)))

    await core.wait_for_head(4)

    assert core.get_snapshot().released.restores == 2 and len(core.list_events("leadership_acquired")) == 2


@run_on_core()
async def test_delta_from_before_a_rollback_never_changes_the_restored_weights(core):
    await core.fold_deltas(build_delta(0))
    abandoned = (await core.client.fetch_models(2)).tower
    await core.client.roll_back()
    await core.submit_batch(build_batch(build_delta(1)))
    await core.wait_for_head(5)

    await assert_folded(core, build_delta(1), 4, abandoned)
    assert (await core.client.fetch_models()).tower.spec == build_pair().tower.spec


@run_on_core(retained_generations=2, generation_period_s=4)
async def test_replaced_weights_outlast_the_retained_generations(core):
    await core.client.publish_models(build_pair(1), skip_canary=True)
    for sequence in range(1, 9):
        await core.fold_deltas(build_delta(sequence, lineage=2))
    await core.fold_deltas(build_delta(0))
    await assert_folded(core, build_delta(0), 11, build_pair().tower)


@run_on_core()
async def test_state_of_format_version_1_keeps_its_generations_and_lineages(core):
    await core.client.publish_models(build_pair(1))
    await asyncio.sleep(2)
    snapshot = core.get_snapshot()
    for service in core.services.values():
        ref = service.replica.blobs.local.write_blob(
            msgspec.msgpack.encode([[signed.body, signed.signature] for signed in snapshot.signed_manifests.values()])
        )
    state = {"format_version": 1, "release": [1, 9, 2, 2, None, 0, 1, 0], "manifests": ref, "samples": None}
    state |= {"retained": [1, 2], "release_history": [1, 2], "paused": False, "requests": []}
    core.registers["state"] = replace(
        snapshot.record, version=snapshot.record.version + 9, value=msgspec.msgpack.encode(state)
    )
    await asyncio.sleep(1)
    for core_id in CORE_IDS:
        core.nodes[core_id].process.kill()
        core.nodes[core_id].restart()
    await asyncio.sleep(3)  # The first commit needs the report of each core node's version.

    await wait_until(lambda: core.get_snapshot().state.min_generation > 1)
    number = core.get_snapshot().state.next_generation
    await core.fold_deltas(build_delta(0))
    await core.wait_for_head(number + 1)

    await assert_folded(core, build_delta(0), number, build_pair().tower)
    assert await core.client.roll_back() == number + 2 and core.get_snapshot().head.restores == 1


async def queue_replaced_lineages(core, lineage_count):
    """Pause, and leave one delta queued in each of `lineage_count` replaced lineages. Return the served lineage."""
    await core.client.set_paused(True)
    for lineage in range(1, lineage_count + 1):
        await core.submit_batch(build_batch(build_delta(lineage, lineage=lineage)))
        await core.client.publish_models(build_pair(lineage), True, True)
    return lineage_count + 1


@pytest.mark.parametrize("lineage_count", [3, 12])
@run_on_core()
async def test_all_replaced_lineages_and_the_served_one_are_folded_in_one_period(core, lineage_count):
    served = await queue_replaced_lineages(core, lineage_count)
    await core.submit_batch(build_batch(build_delta(served, lineage=served)))
    await core.client.set_paused(False)

    await asyncio.sleep(PERIOD_S + 5)

    snapshot = core.get_snapshot()
    assert core.list_folded_sequences() == list(range(1, served + 1))
    assert (snapshot.released.number, snapshot.released.height) == (2 * served, served + 2)


@pytest.mark.parametrize("lineage_count", [3, 10])
@run_on_core(run_simulated_hub)
async def test_folds_of_replaced_lineages_do_not_make_a_delta_stale_within_one_period(core, lineage_count):
    served = await queue_replaced_lineages(core, lineage_count)
    await asyncio.sleep(5)
    in_training = build_delta(served, lineage=served)
    await core.client.set_paused(False)
    await core.wait_for_head(served + 1)
    await asyncio.sleep(PERIOD_S / 2)
    await core.wait_for_head(2 * served)

    await upload_delta(core, in_training)

    assert await find_generation(core, in_training)


@run_on_core()
async def test_one_replaced_lineage_is_folded_per_period_while_a_hub_would_count_each_fold(core):
    await queue_replaced_lineages(core, 3)
    with mock.patch("cellcascade.core.store.snapshot.FLEET_FORMAT", FLEET_FORMAT + 1):
        await core.client.set_paused(False)
        await core.wait_for_head(5)
        await asyncio.sleep(PERIOD_S / 2)

    assert core.list_folded_sequences() == [1]


@run_on_core()
async def test_discarded_round_of_a_replaced_lineage_does_not_delay_the_other_lineages(core):
    served = await queue_replaced_lineages(core, 2)
    await core.submit_batch(build_batch(build_delta(served, lineage=served)))
    await asyncio.sleep(PERIOD_S)
    fold_round = RoundCommitter._fold_round

    async def fail_second_lineage(self, base, parent, batch_sum):
        if parent.lineage == 2:
            raise RetryLaterError("no core node returned the weights")
        await fold_round(self, base, parent, batch_sum)

    with mock.patch.object(RoundCommitter, "_fold_round", fail_second_lineage):
        await core.client.set_paused(False)
        await asyncio.sleep(PERIOD_S / 2)

    assert core.list_folded_sequences() == [1, served]
