"""Every generation gets a fallback model of its own tower model."""

import dataclasses

from msgspec.structs import replace

from cellcascade.model.format.rows import allocate_rows
from cellcascade.model.training.distillation import attach_fallback_models
from tests.core.support import build_delta, build_pair
from tests.core.virtual_core import run_on_core


async def has_own_fallback(core, number):
    replica = core.services[await core.get_leader_id()].replica
    pair = await replica.blobs.load_pair(core.get_snapshot().manifests[number])
    return bool(attach_fallback_models(pair, allocate_rows(0, 4)).gates[0].fallback)


@run_on_core()
async def test_imports_and_learned_generations_get_a_fallback_model(core):
    await core.fold_deltas(build_delta(0, sample_row_count=200))
    pair = build_pair(1)
    for fallback in (b"", b"damaged", build_pair(2).gates[0].fallback):
        gates = (replace(pair.gates[0], fallback=fallback),)
        await core.client.publish_models(dataclasses.replace(pair, gates=gates), skip_canary=True)

    assert [await has_own_fallback(core, number) for number in range(1, 6)] == [True] * 5
    manifests = core.get_snapshot().manifests
    assert manifests[2].kind == "learned" and manifests[2].gates[0].fallback != manifests[1].gates[0].fallback


@run_on_core(is_published=False)
async def test_first_import_without_any_rows_gets_a_fallback_model(core):
    pair = build_pair()
    await core.client.publish_models(dataclasses.replace(pair, gates=(replace(pair.gates[0], fallback=b""),)))

    assert await has_own_fallback(core, 1)
