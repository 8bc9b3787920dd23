"""An import does not silently undo a later import or rollback."""

import asyncio

import pytest

from cellcascade.generation.provenance import PARTS, PartSource, Provenance
from cellcascade.link.rpc import RejectedError
from cellcascade.model.spec import ModelPair
from tests.core.support import build_delta, build_pair
from tests.core.virtual_core import run_on_core

TOWER, HUB = "tower handoff", "hub handoff"


def describe_source(core, part, number, *, is_kept=False):
    manifest = core.get_snapshot().manifests[number]
    return PartSource(part, number, manifest.provenance.get_origins(manifest.lineage)[part], is_kept)


def mix_pair(tower_seed, hub_seed):
    return ModelPair(build_pair(tower_seed).tower, build_pair(hub_seed).hub, build_pair().gates)


async def publish_pair(core, pair, *sources, skip_canary=True, label=""):
    return await core.client.publish_models(pair, True, skip_canary, sources=sources, label=label)


@run_on_core()
async def test_export_is_refused_only_after_another_import_has_replaced_its_part(core):
    tower, hub = (describe_source(core, part, 1) for part in (TOWER, HUB))
    await core.fold_deltas(build_delta(1))
    assert await publish_pair(core, mix_pair(1, 0), tower, describe_source(core, HUB, 2, is_kept=True)) == 3
    with pytest.raises(RejectedError, match="export of generation 1, but generation 3 has replaced it"):
        await publish_pair(core, mix_pair(2, 0), tower)
    assert await publish_pair(core, mix_pair(1, 2), hub, describe_source(core, TOWER, 3, is_kept=True)) == 4


@run_on_core()
async def test_repeated_publish_of_the_same_files_undoes_nothing(core):
    sources = [describe_source(core, part, 1) for part in PARTS]
    assert [await publish_pair(core, build_pair(1), *sources) for _ in range(2)] == [2, 3]


@run_on_core()
async def test_rollback_invalidates_the_exports_that_it_discards_and_revives_the_others(core):
    await core.fold_deltas(build_delta(1))
    first, learned = (describe_source(core, TOWER, number) for number in (1, 2))
    imported = describe_source(core, TOWER, await publish_pair(core, build_pair(1)))
    assert await core.client.roll_back(1) == 4
    await publish_pair(core, mix_pair(0, 2), describe_source(core, TOWER, 4, is_kept=True))
    for source in (learned, imported):
        with pytest.raises(RejectedError, match="rollback in generation 4 has discarded it"):
            await publish_pair(core, build_pair(3), source)
    assert await publish_pair(core, build_pair(3), first) == 6


@run_on_core()
async def test_only_one_of_two_concurrent_partial_imports_commits(core):
    kept_tower, kept_hub = (describe_source(core, part, 1, is_kept=True) for part in (TOWER, HUB))
    commands = publish_pair(core, mix_pair(1, 0), kept_hub), publish_pair(core, mix_pair(0, 2), kept_tower)
    results = await asyncio.gather(*commands, return_exceptions=True)
    assert 2 in results and sum("Repeat the command" in str(result) for result in results) == 1
    assert core.get_snapshot().head.number == 2


@run_on_core(tower_count=25)
async def test_import_without_a_canary_does_not_silently_end_the_trial_of_another(core):
    source = describe_source(core, TOWER, 1)
    await publish_pair(core, build_pair(1), skip_canary=False)
    assert core.get_snapshot().released.number == 1
    with pytest.raises(RejectedError, match="generation 2 has replaced it"):
        await publish_pair(core, build_pair(2), source)


@pytest.mark.parametrize("restores", [1, 2])
@run_on_core(tower_count=25)
async def test_queued_import_is_checked_against_the_result_of_the_trial(core, restores):
    source = describe_source(core, TOWER, 1)
    await publish_pair(core, build_pair(1))
    await core.client.roll_back(1)
    await publish_pair(core, build_pair(3), skip_canary=False)
    command = asyncio.create_task(publish_pair(core, build_pair(2), source, skip_canary=False))
    await asyncio.sleep(5)
    assert core.get_snapshot().state.queued_import
    await core.client.roll_back(restores)
    if restores == 1:
        assert await command == 6
    else:
        with pytest.raises(RejectedError, match="generation 2 has replaced it"):
            await command
    await asyncio.sleep(10)
    assert core.get_snapshot().state.queued_import is None


@run_on_core()
async def test_label_follows_the_weights(core):
    await publish_pair(core, build_pair(1), label="v2")
    await core.fold_deltas(build_delta(1, lineage=2))
    await publish_pair(core, build_pair(2))
    await core.client.roll_back(3)
    labels = [item.manifest.provenance.label for item in await core.client.list_generations()]
    assert labels == ["v2", "", "v2", "v2", ""]


def test_discarded_ranges_are_bounded_and_still_cover_every_discarded_generation():
    provenance = Provenance()
    for number in range(10, 400, 10):
        provenance = provenance.add_rollback(1, number - 2, number)
    assert len(provenance.discarded_ranges) == 8 and provenance.get_origins(390) == dict.fromkeys(PARTS, 1)
    for number in range(9, 399, 10):
        assert any(low < number < high for low, high in provenance.discarded_ranges)
