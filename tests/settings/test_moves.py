"""Moves of towers between three hubs. The tests set each tower's parent, which generation polls would select."""

import asyncio
import shutil
from unittest import mock

import pytest

from cellcascade.admin import push
from cellcascade.admin.deployment import open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.admin.push import HubInUseError
from cellcascade.admin.tower_changes import plan_hub_move
from cellcascade.errors import InputError
from cellcascade.generation.messages import POLL_HUB
from cellcascade.link.rpc import Peer, RejectedError, RetryLaterError
from cellcascade.settings.encoding import decode_settings
from cellcascade.settings.messages import READ_TOWER_SETTINGS, WRITE_SETTINGS
from tests.local_fleet import format_host
from tests.settings.settings_fleet import run_fleet
from tests.waiting import wait_until

HUB_IDS = ("east", "west", "north")
EAST_IDS = ("east-a", "east-b", "east-c")
TOWER_IDS = ("mobile", "fixed")


async def stop_nodes(fleet, node_ids, missing_ids=()):
    for node_id in node_ids:
        await fleet.stop_node(node_id)
    await fleet.wait_for_reports(missing_ids)


async def leave_one_machine(fleet):
    """Restart the last one, because a trial would otherwise await the peers that it has just been in contact with."""
    await stop_nodes(fleet, EAST_IDS, missing_ids=TOWER_IDS)
    fleet.start_node("east-a")
    await fleet.wait_for_reports()


def select_standby_as_parent(fleet):
    for tower_id in TOWER_IDS:
        fleet.contexts[tower_id].is_parent_standby = True


def get_placement(fleet, node_id, tower_id):
    settings = fleet.contexts[node_id].fleet
    return settings.towers_by_id[tower_id].hub, settings.standby_hub_ids.get(tower_id)


def retire_hub(fleet, hub_id, target_ids=(), is_destroyed=False, force=False):
    return fleet.push(operation=lambda push, _: push.retire_hub(hub_id, target_ids, is_destroyed, force))


@pytest.mark.parametrize("is_forced", [False, True])
async def test_a_single_machine_passes_on_a_move_only_by_force(tmp_path, is_forced):
    async with run_fleet(tmp_path, standby_hub=False) as fleet:
        await leave_one_machine(fleet)
        with open_deployment(fleet.fleet_path) as deployment:
            deployment.rehome_tower("mobile", "west")
            forced_ids = {"mobile"} if is_forced else set()
            for package in build_packages(deployment, deployment.fleet, 1, {"mobile": {"east"}}, forced_ids=forced_ids):
                await fleet.call_core("a", WRITE_SETTINGS, package)
        await wait_until(lambda: fleet.contexts["fixed"].settings_version == 1, 60)
        if not is_forced:
            with pytest.raises(RetryLaterError, match="awaits a second machine"):
                await fleet.syncs["east-a"]._read_package(Peer("mobile", fleet.stores["mobile"].role), "east")
            assert fleet.stores["mobile"].get_version() == 0
            fleet.start_node("east-b")
        await wait_until(lambda: fleet.stores["mobile"].get_version() == 1, 60)
        assert fleet.contexts["east-b"].settings_version == (0 if is_forced else 1)


async def test_a_hub_passes_on_a_move_only_after_the_core_has_committed_it(tmp_path):
    async with run_fleet(tmp_path, standby_hub=False) as fleet:
        commit_moves = mock.AsyncMock(return_value=False)
        for machine_id in EAST_IDS:
            fleet.contexts[machine_id].commit_moves = commit_moves
        pushing = asyncio.create_task(fleet.push(lambda deployment: deployment.rehome_tower("mobile", "west")))
        await wait_until(lambda: fleet.contexts["fixed"].settings_version == 1 and commit_moves.await_count > 2, 60)
        assert fleet.stores["mobile"].get_version() == 0
        commit_moves.assert_awaited_with(1)
        commit_moves.return_value = True
        await pushing
        assert get_placement(fleet, "mobile", "mobile") == ("west", None)


async def test_a_move_is_refused_without_a_write_quorum_of_hubs(tmp_path):
    async with run_fleet(tmp_path, standby_hub="west", hub_ids=HUB_IDS) as fleet:
        await stop_nodes(fleet, ("west-a", "west-b", "north-a", "north-b"))
        with pytest.raises(InputError, match=r"nothing was sent.*fewer than half of the hubs.*--force"):
            await fleet.push(lambda deployment: deployment.rehome_tower("mobile", "west"))


@pytest.mark.parametrize("has_watermark", [False, True])
async def test_a_move_that_no_hub_can_record_is_refused_unless_it_is_forced_and_the_tower_has_a_watermark(
    tmp_path, has_watermark
):
    def add_watermark(deployment):
        deployment.change_towers({"mobile": {"watermark_directory": "/nvram"}})

    async with run_fleet(tmp_path, standby_hub=False) as fleet:
        if has_watermark:
            await fleet.push(add_watermark)
        await leave_one_machine(fleet)
        with pytest.raises(InputError, match=r"nothing was sent: the hub or standby of mobile changes.*--force"):
            await fleet.push(lambda deployment: deployment.rehome_tower("mobile", "west"))
        for change in [] if has_watermark else [lambda deployment: None, add_watermark]:
            with pytest.raises(InputError, match="--force moves only a tower with a watermark_directory"):
                await fleet.push(change, force=True)
        if has_watermark:
            await fleet.push(force=True)
        assert get_placement(fleet, "mobile", "mobile") == ("west" if has_watermark else "east", None)


async def test_a_watermark_from_an_interrupted_push_permits_no_forced_move(tmp_path, monkeypatch):
    async def interrupt_push(self, fleet, *arguments):
        await stop_nodes(nodes, EAST_IDS, missing_ids=TOWER_IDS)
        await self._send_fleet(fleet)
        raise InterruptedError

    async with run_fleet(tmp_path, standby_hub=False) as nodes:
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(push.Push, "_distribute_fleet", interrupt_push)
            await nodes.push(lambda deployment: deployment.change_towers({"mobile": {"watermark_directory": "/nvram"}}))
        with pytest.raises(InputError, match="--force moves only a tower with a watermark_directory"):
            await nodes.push(lambda deployment: deployment.rehome_tower("mobile", "west"), force=True)


async def test_a_watermark_that_the_home_hub_would_miss_is_refused(tmp_path):
    async with run_fleet(tmp_path, standby_hub="west") as fleet:
        await leave_one_machine(fleet)
        with pytest.raises(InputError, match="mobile can get a watermark_directory only while two machines"):
            await fleet.push(lambda deployment: deployment.change_towers({"mobile": {"watermark_directory": "/nvram"}}))


@pytest.mark.parametrize(
    ("settings", "expected_placement"),
    [({"hub": "north", "standby_hub": False}, ("north", None)), ({"standby_hub": "north"}, ("east", "north"))],
)
async def test_the_former_standby_records_and_forwards_a_change_while_the_home_hub_is_down(
    tmp_path, settings, expected_placement
):
    async with run_fleet(tmp_path, standby_hub="west", hub_ids=HUB_IDS) as fleet:
        select_standby_as_parent(fleet)
        await stop_nodes(fleet, (*EAST_IDS, "fixed"))
        await fleet.push(lambda deployment: deployment.change_towers(dict.fromkeys(TOWER_IDS, settings)))
        assert get_placement(fleet, "mobile", "mobile") == expected_placement
        await wait_until(lambda: fleet.contexts["west-a"].settings_version == 2, 60)
        former_towers = fleet.contexts["west-a"].fleet.towers_by_id
        assert "mobile" not in former_towers and former_towers["fixed"].rehome_count > 0

        fleet.start_node("fixed")
        fleet.contexts["fixed"].is_parent_standby = True
        await wait_until(lambda: fleet.contexts["fixed"].settings_version == 2, 60)
        assert get_placement(fleet, "fixed", "fixed") == expected_placement


async def test_a_hub_is_retired_only_after_it_has_drained(tmp_path, monkeypatch):
    async with run_fleet(tmp_path, hub_ids=HUB_IDS) as fleet:
        with pytest.raises(InputError, match="two machines of hub east report"):
            await retire_hub(fleet, "east", is_destroyed=True)
        with monkeypatch.context() as patch, pytest.raises(HubInUseError, match="every acknowledged delta is folded"):
            patch.setattr(push, "DRAINED_REPORT_TIMEOUT_S", 2)
            await retire_hub(fleet, "east", ["north"])
        assert "east" in fleet.fleet_path.read_text() and get_placement(fleet, "fixed", "fixed")[0] == "north"

        for machine_id in EAST_IDS:
            fleet.contexts[machine_id].has_unfolded_deltas = lambda: False
        result = await retire_hub(fleet, "east")

        assert (result.confirmed_count, result.disconnected_ids) == (11, [])
        assert [get_placement(fleet, key, key) for key in TOWER_IDS] == [("north", "west")] * 2
        assert "east" not in fleet.fleet_path.read_text() and not (tmp_path / "hubs" / "east.toml").exists()
        assert len(fleet.contexts["a"].fleet.revoked_certificates) == 6 and fleet.confirmed_versions
        with pytest.raises(InputError, match="the fleet has no hub 'east'"):
            await retire_hub(fleet, "east")


async def test_retiring_a_destroyed_hub_names_the_towers_that_no_hub_reaches(tmp_path, monkeypatch):
    monkeypatch.setattr(push, "DRAINED_REPORT_TIMEOUT_S", 2)
    async with run_fleet(tmp_path, hub_ids=HUB_IDS) as fleet:
        await fleet.push(lambda deployment: deployment.change_towers({"fixed": {"standby_hub": False}}))
        await stop_nodes(fleet, (*EAST_IDS, "mobile"), missing_ids=["fixed"])
        with pytest.raises(InputError, match="retire-hub east --destroyed") as error:
            await retire_hub(fleet, "east", ["north"])
        assert not isinstance(error.value, HubInUseError)

        result = await retire_hub(fleet, "east", is_destroyed=True)

        assert (result.disconnected_ids, result.stranded_ids) == (["mobile"], ["fixed"])
        fleet.start_node("mobile")
        fleet.contexts["mobile"].is_parent_standby = True
        await wait_until(lambda: get_placement(fleet, "mobile", "mobile") == ("north", "west"), 60)


async def test_a_hub_gets_new_machines_only_after_the_old_ones_have_stopped(tmp_path):
    hosts = {machine_id: format_host(90 + index) for index, machine_id in enumerate(EAST_IDS)}
    async with run_fleet(tmp_path) as fleet:
        with pytest.raises(InputError, match="east-a, east-b, east-c still report"):
            await fleet.push(lambda deployment: deployment.replace_machines(hosts))
        select_standby_as_parent(fleet)
        await stop_nodes(fleet, EAST_IDS)
        await fleet.push()
        assert {machine.id: machine.host for machine in fleet.contexts["mobile"].fleet.hubs[0].machines} == hosts


async def test_a_reverted_move_returns_the_towers_to_their_hub(tmp_path):
    async with run_fleet(tmp_path, trial_s=5, standby_hub="west", hub_ids=HUB_IDS) as fleet:
        await stop_nodes(fleet, ("north-a", "north-b", "north-c"))
        with pytest.raises(InputError, match="was reverted"):
            await fleet.push(
                lambda deployment: deployment.change_towers(plan_hub_move(deployment.fleet, "east", ["north"]))
            )
        await wait_until(lambda: fleet.contexts["mobile"].settings_version == 2, 60)
        assert get_placement(fleet, "mobile", "mobile") == get_placement(fleet, "west-a", "mobile") == ("east", "west")


async def test_an_open_move_to_a_lost_hub_does_not_fail_a_later_push(tmp_path):
    hosts = {f"north-{name}": format_host(90 + index) for index, name in enumerate("abc")}
    changes = {"mobile": {"hub": "north", "standby_hub": "east"}}
    async with run_fleet(tmp_path, trial_s=5, standby_hub="west", hub_ids=HUB_IDS) as fleet:
        await stop_nodes(fleet, ["mobile"])
        await fleet.push(lambda deployment: deployment.change_towers(changes))
        await stop_nodes(fleet, hosts)
        fleet.start_node("mobile")
        context = fleet.contexts["mobile"]

        async def select_parent():
            while True:
                await asyncio.sleep(0.2)
                context.is_parent_standby = context.fleet.get_hub("mobile").id == "north"

        selection = asyncio.create_task(select_parent())
        try:
            await wait_until(lambda: "settings_reverted" in context.conditions and context.has_reverted_move, 60)
            await fleet.wait_for_reports()
            result = await fleet.push(lambda deployment: deployment.replace_machines(hosts))
        finally:
            selection.cancel()

        assert result.disconnected_ids == list(hosts) and context.settings_version >= result.version
        assert get_placement(fleet, "mobile", "mobile") == ("north", "east") and not context.has_reverted_move


async def test_a_hub_admits_an_unlisted_tower_only_for_its_settings(tmp_path):
    async with run_fleet(tmp_path, standby_hub=False) as fleet:
        await fleet.push(lambda deployment: deployment.rehome_tower("mobile", "west"))
        context, sync = fleet.contexts["east-a"], fleet.syncs["east-a"]
        await wait_until(lambda: "mobile" not in context.fleet.towers_by_id and context.request_referral("mobile"), 30)
        peer = Peer("mobile", fleet.stores["mobile"].role)

        package = await sync._read_package(peer, "east")

        assert decode_settings(package).hub_id == "west" and list(package.certificates) == ["mobile"]
        with pytest.raises(RetryLaterError, match="list no tower with ID mobile"):
            sync._referrals._check_caller(peer, POLL_HUB.name)


async def test_the_core_refers_neither_a_removed_tower_nor_one_whose_move_is_unrecorded(tmp_path):
    async with run_fleet(tmp_path, standby_hub=False) as fleet:
        await stop_nodes(fleet, (*TOWER_IDS, *EAST_IDS))
        await fleet.push(
            lambda deployment: [deployment.rehome_tower("mobile", "west"), deployment.remove_tower("fixed")]
        )
        for tower_id, message in (("mobile", "has not recorded its open move"), ("fixed", "has no settings of")):
            with pytest.raises(RejectedError, match=message):
                await fleet.call_core("a", READ_TOWER_SETTINGS, tower_id, "west-a")


async def test_tower_from_before_its_last_move_is_referred_once_its_open_move_is_committed(tmp_path):
    async with run_fleet(tmp_path, standby_hub=False, hub_ids=HUB_IDS) as fleet:
        directory = tmp_path / "nodes" / "mobile"
        image = shutil.copytree(directory, tmp_path / "image", ignore=shutil.ignore_patterns(".tmp"))
        await fleet.push(lambda deployment: deployment.rehome_tower("mobile", "west"))
        await stop_nodes(fleet, ["mobile"])
        result = await fleet.push(lambda deployment: deployment.change_towers({"mobile": {"standby_hub": "north"}}))
        commit_moves = mock.AsyncMock(return_value=False)
        for machine_id in EAST_IDS:
            fleet.contexts[machine_id].commit_moves = commit_moves
        shutil.rmtree(directory)
        image.rename(directory)
        fleet.start_node("mobile")
        await wait_until(lambda: commit_moves.await_count > 1, 30)
        assert fleet.stores["mobile"].get_version() == 0
        commit_moves.assert_awaited_with(result.version)
        commit_moves.return_value = True
        await wait_until(lambda: get_placement(fleet, "mobile", "mobile") == ("west", "north"), 60)
