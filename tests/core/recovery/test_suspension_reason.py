"""The reason that a recovering core gives for its suspension."""

import asyncio

from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RetryLaterError
from tests.core.recovery.support import restore_disks
from tests.core.support import wait_until
from tests.core.virtual_core import run_on_core


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_repeated_attempt_keeps_the_error_of_the_last_one(core, monkeypatch):
    reasons = []

    async def fail_attempt(*arguments):
        reasons.append((await core.client.get_status()).suspension)
        raise RetryLaterError("no second clock")

    await asyncio.sleep(5)
    monkeypatch.setattr(HubRecovery, "recover_state", fail_attempt)
    restore_disks(core)
    await wait_until(lambda: len(reasons) >= 2)

    assert ["no second clock" in reason for reason in reasons[:2]] == [False, True]
