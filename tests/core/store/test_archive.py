import asyncio

import pytest

from cellcascade.core.store import archiver
from cellcascade.errors import InputError
from tests.core.support import build_delta, build_pair
from tests.core.virtual_core import run_on_core
from tests.waiting import wait_until


def list_site_contexts(core):
    return [node.context for node in core.nodes.values() if node.context.node_id in node.context.fleet.site_ids]


async def expire_first_generations(core):
    for sequence in range(5):
        await core.fold_deltas(build_delta(sequence))
    assert not {1, 2} & set(core.get_snapshot().state.retained)
    return core.get_snapshot().manifests


@pytest.mark.parametrize("damage", ["none", "no archive", "corrupt blob", "missing blob", "killed"])
@run_on_core(retained_generations=2)
async def test_export_reads_a_generation_from_the_archive_of_either_site(core, damage):
    manifests = await expire_first_generations(core)
    leader = core.nodes[await core.get_leader_id()]
    blob_name = f"blobs/{build_pair().hub.spec.list_blobs()[0].sha256}"
    if damage == "no archive":
        leader.context.archive = None
    elif damage == "corrupt blob":
        leader.context.archive.write_file(blob_name, bytes(leader.context.archive.get_size(blob_name)))
    elif damage == "missing blob":
        leader.context.archive.delete_file(blob_name)
    elif damage == "killed":
        leader.process.kill()

    pair = await core.client.fetch_models(1)

    assert pair.gates == manifests[1].gates
    for model, expected in ((pair.tower, build_pair().tower), (pair.hub, build_pair().hub)):
        assert all((model.tensors[name] == tensor).all() for name, tensor in expected.tensors.items())


@run_on_core(retained_generations=2)
async def test_export_names_the_reason_of_each_site(core):
    manifests = await expire_first_generations(core)
    first, second = list_site_contexts(core)
    first.archive = None
    second.archive.delete_file(f"blobs/{manifests[2].tower.spec.sha256}")

    with pytest.raises(InputError, match="generation 2 is no longer retained") as error:
        await core.client.fetch_models(2)

    assert f"{first.node_id} cannot supply it: it runs without --archive" in str(error.value)
    assert manifests[2].tower.spec.sha256 in str(error.value)


@run_on_core()
async def test_condition_appears_while_the_archive_has_room_for_weeks_of_growth(core):
    await core.fold_deltas(build_delta(0))
    await asyncio.sleep(10)
    context, other = list_site_contexts(core)
    used_bytes = sum(map(len, context.archive.files.values()))
    context.archive.capacity_bytes = archiver.MIN_FREE_BYTES + 40 * used_bytes
    await asyncio.sleep(10)
    assert "archive_space_low" not in context.conditions

    context.archive.capacity_bytes = archiver.MIN_FREE_BYTES + 10 * used_bytes
    await wait_until(lambda: "archive_space_low" in context.conditions)
    assert "archive_space_low" not in other.conditions

    context.archive.capacity_bytes *= 2
    await wait_until(lambda: "archive_space_low" not in context.conditions)
