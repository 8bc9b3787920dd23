"""A ledger that descends from one of release 0.2 lists other branches' deltas, also after that manifest has expired."""

import pytest

from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store import replica as replica_module
from cellcascade.generation.manifest import Manifest
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.test_hub_model_imports import lose_core_disks
from tests.core.support import build_delta, build_pair
from tests.core.virtual_core import run_on_core


async def roll_back_to_first_generation(core, is_automatic):
    """Return the new manifest. An automatic rollback stays in lineage 1."""
    replica = core.services["east"].replica
    if is_automatic:
        return await commit_rollback(replica, await replica.read_snapshot(), 1, "its successor was unhealthy")
    number = await core.client.roll_back(1)
    return core.get_snapshot().manifests[number]


@pytest.mark.parametrize("is_automatic", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), retained_generations=2, is_published=False)
async def test_only_copy_of_a_delta_is_read_back_after_the_manifest_of_its_source_has_expired(
    core, monkeypatch, is_automatic
):
    monkeypatch.setattr(replica_module, "RECENT_MANIFEST_COUNT", 4)
    with monkeypatch.context() as patch:
        patch.setattr(replica_module, "Manifest", lambda **fields: Manifest(**fields | {"has_exact_ledger": False}))
        await core.client.publish_models(build_pair())
    replica = core.services["east"].replica
    base = await replica.read_snapshot()
    assert not base.head.has_exact_ledger
    await core.client.set_pinned(1, True)
    await core.client.publish_models(build_pair(1), True, True)
    copy = await roll_back_to_first_generation(core, is_automatic)
    await core.client.set_pinned(copy.number, True)
    await core.fold_deltas(delta := build_delta(0, copy.lineage))
    second_copy = await roll_back_to_first_generation(core, is_automatic)
    await core.fold_deltas(build_delta(1, second_copy.lineage))
    await core.client.set_pinned(1, False)
    base, holder, tip = await replica.read_snapshot(), copy.number + 1, second_copy.number + 1
    await replica.commit_state(base, base.replace_branch_tips([holder, tip]).state.update_release())  # As if archived.
    for seed in range(2, 14):
        await core.client.publish_models(build_pair(seed), True, True)
    base = await replica.read_snapshot()
    assert base.state.branch_tips[:2] == (holder, tip) and base.manifests.keys().isdisjoint({1, second_copy.number})
    assert delta.id in await replica.read_ledger(base, base.manifests[tip])

    await lose_core_disks(core)

    assert {holder, tip} <= set(core.get_snapshot().state.branch_tips)
