"""A ledger that descends from one of release 0.2 lists other branches' deltas, also after that manifest has expired."""

import pytest
from msgspec.structs import replace

from cellcascade.core.recovery.duplicates import drop_duplicate_branch, find_duplicate_generations
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store import replica as replica_module
from cellcascade.generation.signing import sign_record
from cellcascade.lab.simulation.daemons import KEYRING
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
@run_on_core(core_ids=("east",), retained_generations=2)
async def test_ledger_proves_no_second_fold_after_the_manifest_of_its_source_has_expired(
    core, monkeypatch, is_automatic
):
    monkeypatch.setattr(replica_module, "RECENT_MANIFEST_COUNT", 4)
    replica = core.services["east"].replica
    base = await replica.read_snapshot()
    old = replace(base.head, has_exact_ledger=False)
    base.manifests[1], base.signed_manifests[1] = old, sign_record(old, KEYRING)
    await replica.commit_snapshot(base)
    await core.client.set_pinned(1, True)
    await core.client.publish_models(build_pair(1), True, True)
    copy = await roll_back_to_first_generation(core, is_automatic)
    await core.client.set_pinned(copy.number, True)
    await core.fold_deltas(delta := build_delta(0, copy.lineage))
    second_copy = await roll_back_to_first_generation(core, is_automatic)
    await core.fold_deltas(build_delta(1, second_copy.lineage))
    await core.client.set_pinned(1, False)
    for seed in range(2, 14):
        await core.client.publish_models(build_pair(seed), True, True)
    base, holder, tip = await replica.read_snapshot(), copy.number + 1, second_copy.number + 1
    assert base.state.branch_tips == (holder, tip) and base.manifests.keys().isdisjoint({1, second_copy.number})
    assert delta.id in await replica.read_ledger(base, base.manifests[tip])
    recovered = replace(base.state, min_generation=100)
    lost = replace(recovered, retained=(tip,)).update_release(branch_tips=(tip,))

    assert not await find_duplicate_generations(replica, base.replace_state(lost), [holder])
    assert await drop_duplicate_branch(replica, base.replace_state(recovered)) is None
