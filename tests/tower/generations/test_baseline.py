"""Which stored generation a tower compares with the one in trial."""

import asyncio

from msgspec.structs import replace

from cellcascade.generation.recovery_record import RecoveryRecord
from cellcascade.generation.signing import sign_record
from cellcascade.model.format.tensors import compute_spec_ref
from tests.generation.sync_cluster import KEYRING, use_cluster


async def load_baseline(cluster, active, previous, **recovery):
    core = cluster.core
    core.release = replace(core.release, sequence=core.release.sequence + 1, recovery=RecoveryRecord(**recovery))
    core.signed_release = sign_record(core.release, KEYRING)
    core.release_changed.notify_waiters()
    await asyncio.sleep(5)
    stored = await cluster.nodes["tower-0"].sync.load_baseline(active, previous)
    assert stored is None or compute_spec_ref(stored[1].spec) == stored[0].tower.spec
    return stored and stored[0].number


@use_cluster
async def test_restarted_tower_loads_the_baseline_from_its_disk_until_the_trial_has_passed(cluster):
    await cluster.wait_for_towers(cluster.core.publish_import(), 120)
    cluster.restart_node("tower-0")
    cluster.downloaded_bytes.clear()

    assert await load_baseline(cluster, 2, 0, trial_baseline=1) == 1
    assert await load_baseline(cluster, 2, 0) == 1  # After --skip-canary.
    assert await load_baseline(cluster, 2, 1, trial_baseline=1) is None
    assert await load_baseline(cluster, 2, 0, healthy=(2,)) is None
    assert not cluster.downloaded_bytes["tower-0"]


@use_cluster
async def test_restarted_canary_loads_the_released_generation(cluster):
    await cluster.wait_for_towers(cluster.core.publish_import(canary_rank_limit=2**63), 120)
    cluster.restart_node("tower-0")

    assert await load_baseline(cluster, 2, 0, healthy=(1,)) == 1
