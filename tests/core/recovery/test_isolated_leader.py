"""Only a site that reaches the hubs can read their generations back, so the towers' reports must move the lead."""

import asyncio
import contextlib

from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import CallError
from cellcascade.telemetry.messages import REPORT_TOWER, NodeReport
from tests.core.recovery.support import disconnect_machines
from tests.core.support import CORE_IDS, MACHINE_IDS, build_pair
from tests.core.virtual_core import run_on_core


async def report_to_hub(tower):
    for uptime_s in range(1000):
        with contextlib.suppress(CallError):
            await tower.call_method("m0", REPORT_TOWER, NodeReport(1, 1000 * uptime_s, ()))
        await asyncio.sleep(1)


@run_on_core(run_simulated_hub)
async def test_core_recovers_although_its_first_leader_reaches_no_hub(core):
    await asyncio.sleep(5)
    core.network.add_node("t0", report_to_hub)
    for node in map(core.nodes.get, CORE_IDS):
        node.power_off()
        node.disk.restore_files({})
    core.triggers["leadership_acquired"] = lambda leader: disconnect_machines(
        core, MACHINE_IDS, [leader.context.node_id]
    )
    for core_id in CORE_IDS:
        core.nodes[core_id].restart()
    await asyncio.sleep(60)

    assert not core.triggers
    await core.client.set_paused(True)
    assert (await core.client.fetch_models()).hub.spec == build_pair().hub.spec
