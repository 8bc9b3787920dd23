"""The core recalls the refusal of an outlier, which a rebuilt hub cannot derive again."""

import asyncio

import pytest

from cellcascade.delta.messages import OFFER_BATCH, BatchOffer
from cellcascade.delta.records import Refusal, RefusalReason
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RetryLaterError
from tests.core.support import build_delta
from tests.core.virtual_core import run_on_core

REFUSAL = Refusal(build_delta(0).id, RefusalReason.OUTLIER)


async def send_offer(core, offer):
    return await core.nodes["m0"].call_method(await core.get_leader_id(), OFFER_BATCH, offer)


@pytest.mark.parametrize("fault", ["restart", "loss of the leader", "loss of each site in turn"])
@run_on_core()
async def test_refusal_outlasts_the_process_that_received_it(core, fault):
    await send_offer(core, BatchOffer([], [REFUSAL]))
    if fault == "restart":
        for site_id in core.network.fleet.site_ids:
            core.nodes[site_id].lose_power()
            core.nodes[site_id].restart()
    else:
        await asyncio.sleep(5)
        leader_id = await core.get_leader_id()
        if fault == "loss of each site in turn":
            (follower_id,) = set(core.network.fleet.site_ids) - {leader_id}
            core.nodes[follower_id].power_off()
            core.nodes[follower_id].disk.restore_files({})
            core.nodes[follower_id].restart()
            await asyncio.sleep(30)
        core.nodes[leader_id].power_off()
    await asyncio.sleep(30)

    assert (await send_offer(core, BatchOffer([REFUSAL.id, build_delta(1).id]))).refusals == [REFUSAL]


@run_on_core(core_ids=("east",))
async def test_site_confirms_no_refusal_that_it_cannot_store(core):
    core.nodes["east"].disk.is_full = True
    with pytest.raises(RetryLaterError, match="cannot write outlier-refusals"):
        await send_offer(core, BatchOffer([], [REFUSAL]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the sites' disks store the refusal")
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_refusal_outlasts_the_disks_of_the_core(core):
    await send_offer(core, BatchOffer([], [REFUSAL]))
    core.nodes["east"].power_off()
    core.nodes["east"].disk.restore_files({})
    core.nodes["east"].restart()
    await asyncio.sleep(30)

    assert (await send_offer(core, BatchOffer([REFUSAL.id]))).refusals == [REFUSAL]
