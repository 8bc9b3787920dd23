"""The suspicion of an import outlasts the core's disks."""

import asyncio

import pytest

from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.test_command_survival import RecoveryFleet, lose_state
from tests.core.release.test_suspect_imports import fold_samples, list_verdicts
from tests.core.release.test_trials import scale_hub_logits, wait_for_verdict
from tests.core.support import build_delta
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("is_state_lost", [False, True])
@run_on_core(run_simulated_hub)
async def test_suspect_import_is_not_called_healthy(core, is_state_lost):
    RecoveryFleet(core)
    await wait_for_verdict(core, 1)
    await wait_for_verdict(core, await core.client.publish_models(scale_hub_logits(-1), skip_validation=True))
    await fold_samples(core, build_delta(0, 2, 500, "t0"))

    if is_state_lost:
        await lose_state(core)
    await asyncio.sleep(10)

    assert core.get_snapshot().released.lineage == 2
    assert (await list_verdicts(core))[-1] != "healthy"
