"""Settings and reports of towers whose parent is their standby. The tests set the parent, which polls would select."""

import asyncio

from tests.settings.settings_fleet import run_fleet
from tests.waiting import wait_until

HOME_IDS = ("east-a", "east-b", "east-c")
TOWER_IDS = ("mobile", "fixed")


async def test_reports_and_settings_pass_through_the_standby(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        for node_id in HOME_IDS:
            await fleet.stop_node(node_id)
        await fleet.wait_for_reports(missing_ids=TOWER_IDS)
        for tower_id in TOWER_IDS:
            fleet.contexts[tower_id].is_parent_standby = True
        await fleet.wait_for_reports()
        assert fleet.statuses["a"].get_connected_nodes()["mobile"].newest.is_parent_standby

        with fleet.edit_fleet_file() as document:
            document["links"] = {"tower_budget_mbps": 3.0}
        await fleet.push(force=True)

        for context in map(fleet.contexts.get, TOWER_IDS):
            assert (context.settings_version, context.fleet.links.tower_budget_mbps) == (1, 3.0)
            assert context.fleet.get_hub(context.node_id).id == "east"


async def test_contact_with_the_standby_does_not_pass_a_trial_that_began_at_the_home_hub(tmp_path):
    async with run_fleet(tmp_path, trial_s=4) as fleet:
        context, store = fleet.contexts["mobile"], fleet.stores["mobile"]
        push = asyncio.create_task(fleet.push())
        await wait_until(lambda: store.awaited_roles, 60)
        context.is_parent_standby = True
        for node_id in HOME_IDS:
            await fleet.stop_node(node_id)
        await wait_until(lambda: not store.needs_trial(), 30)
        assert "settings_reverted" in context.conditions
        push.cancel()
        await asyncio.gather(push, return_exceptions=True)
