"""An import that failed its deferred validation does not count as validated after the loss of the core's disks."""

import asyncio

import pytest

from cellcascade.core.policy import state as state_module
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.test_command_survival import lose_state
from tests.core.recovery.test_lost_suspicion import (
    leave_import,
    list_healthy_generations,
    publish_unvalidated,
    save_state,
)
from tests.core.release.test_suspect_imports import fold_samples
from tests.core.release.test_trials import scale_hub_logits, wait_for_verdict
from tests.core.support import build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core

MEDIA = pytest.mark.parametrize("medium", ["old_disk", "backup"])


async def fail_import_after_save(core, medium, is_replaced):
    """Save a state in which import 2 and its fold 3 are healthy, and return the function that restores it."""
    await publish_unvalidated(core, scale_hub_logits(-1))
    await fold_samples(core, build_delta(0, 2, 0))
    restore_state = await save_state(core, medium)
    if is_replaced:
        await wait_for_verdict(core, await core.client.publish_models(build_pair(2), skip_validation=True))
    await core.submit_batch(build_batch(*(build_delta(index, 2, 500, f"t{index}") for index in (1, 2))))
    await wait_until(lambda: core.list_events("deferred_validation_failed"))
    await asyncio.sleep(60)
    return restore_state


@pytest.mark.parametrize("is_replaced", [False, True])
@MEDIA
@run_on_core(run_simulated_hub)
async def test_failed_import_keeps_its_verdict(core, medium, is_replaced):
    restore_state = await fail_import_after_save(core, medium, is_replaced)
    verdict = core.get_snapshot().state.get_verdict(2)

    await restore_state()

    state = core.get_snapshot().state
    assert state.get_verdict(2) == verdict == ("unhealthy" if is_replaced else "rejected")
    assert state.failed_ancestors[3] == 2 and state.release.rollback_target not in (2, 3)
    assert not {2, 3} & await list_healthy_generations(core)


@MEDIA
@run_on_core(run_simulated_hub)
async def test_rollback_resumes_a_validation_whose_failure_no_release_lists(core, medium, monkeypatch):
    """As after the failure has expired, or after a release of an earlier version."""
    monkeypatch.setattr(state_module, "RELEASED_FAILED_COUNT", 0)
    restore_state = await fail_import_after_save(core, medium, False)
    await core.client.publish_models(build_pair(2), True, True)
    assert not core.get_snapshot().state.release.recovery.failed_ancestors
    await restore_state()

    await core.client.roll_back(3)

    assert 2 in core.get_snapshot().state.unvalidated_imports


async def prune_import(core, has_expired):
    """Make the hubs drop the manifest of import 2, by later imports or by jumps of numbers."""
    await leave_import(core)
    if has_expired:
        for seed in range(state_module.RECENT_RECORD_COUNT):
            await core.client.publish_models(build_pair(seed + 4), True, True)
    else:
        for _ in range(2):
            await lose_state(core)
            await leave_import(core)


@pytest.mark.parametrize("has_expired", [False, True])
@MEDIA
@run_on_core(run_simulated_hub)
async def test_failed_import_keeps_its_verdict_without_its_manifest(core, medium, has_expired):
    restore_state = await fail_import_after_save(core, medium, True)
    await prune_import(core, has_expired)

    await restore_state()

    assert core.get_snapshot().state.get_verdict(2) in ("unhealthy", "rejected")
    assert not {2, 3} & await list_healthy_generations(core)
    number = await core.client.roll_back(3)
    assert dict(core.get_snapshot().state.release.recovery.failed_ancestors)[number] == 2


@pytest.mark.parametrize("has_expired", [False, True])
@MEDIA
@run_on_core(run_simulated_hub)
async def test_suspect_import_stays_suspect_without_its_manifest(core, medium, has_expired):
    await publish_unvalidated(core, scale_hub_logits(-1))
    await fold_samples(core, build_delta(0, 2, 0))
    restore_state = await save_state(core, medium)
    await fold_samples(core, build_delta(1, 2, 500, "t0"))
    await prune_import(core, has_expired)

    await restore_state()

    assert not {2, 3} & await list_healthy_generations(core)
    number = await core.client.roll_back(3)
    assert dict(core.get_snapshot().state.release.recovery.suspect_ancestors)[number] == 2


@MEDIA
@run_on_core(run_simulated_hub)
async def test_rollback_resumes_an_open_validation_without_its_manifest(core, medium):
    await publish_unvalidated(core, scale_hub_logits(-1))
    restore_state = await save_state(core, medium)
    await prune_import(core, False)
    await restore_state()

    await core.client.roll_back(2)

    assert 2 in core.get_snapshot().state.unvalidated_imports
