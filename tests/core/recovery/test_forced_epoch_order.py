"""Recoveries that hear no hub issue different numbers, but nothing orders them."""

import asyncio

import pytest

from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import copy_disks, disconnect_machines, exclude_hub, restore_disks
from tests.core.support import MACHINE_IDS, wait_until
from tests.core.virtual_core import run_on_core


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a forced recovery knows no epoch of an excluded hub")
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_forced_recovery_releases_a_generation_above_the_one_that_the_excluded_hub_serves(core):
    """A rebooted tower takes the core's release as its lower bound, so a lower number lets it go back."""
    await asyncio.sleep(5)
    disks, metrics = copy_disks(core), core.nodes["m0"].context.metrics
    for _ in range(8):
        disconnect_machines(core, MACHINE_IDS)
        restore_disks(core, disks)
        await exclude_hub(core, "hub")
        released = (await core.get_release()).released
        assert released > metrics["generation"]
        disconnect_machines(core, [])
        await wait_until(lambda released=released: metrics["generation"] >= released)
