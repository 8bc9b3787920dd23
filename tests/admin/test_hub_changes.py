"""Hubs are moved and retired on real daemons under load. No file is copied to a tower."""

import json
import shutil
import subprocess
from subprocess import PIPE

import pytest

from cellcascade.client import Source
from cellcascade.config.fleet import load_fleet
from tests.admin.running_fleet import SETTINGS, RunningFleet
from tests.local_fleet import LocalFleet, format_host
from tests.waiting import block_until

pytestmark = pytest.mark.cluster

TOWER_IDS = ("mobile", "fixed")
EAST_IDS = ("east-a", "east-b", "east-c")


@pytest.fixture
def fleet(tmp_path):
    with RunningFleet(tmp_path / "fleet") as fleet:
        fleet.initialize(["core"], {"east": TOWER_IDS, "west": [], "north": []}, SETTINGS)
        fleet.start_nodes("core", "hub", "tower")
        fleet.publish_models()
        block_until(fleet.count_folds)
        yield fleet
        for tower_id in TOWER_IDS:
            fleet.wait_for_event("delta_acknowledged", tower_id)
            fleet.wait_for_decision(tower_id, lambda decision: decision.source is Source.ESCALATED)
        fleet.check_promises()


def hold_acknowledged_deltas(fleet):
    """Stop the core until each tower has a delta that only `east` has saved."""
    fleet.stop_nodes("core")
    for tower_id in TOWER_IDS * 2:
        fleet.wait_for_event("delta_acknowledged", tower_id)


def destroy_east(fleet):
    hold_acknowledged_deltas(fleet)
    for machine_id in EAST_IDS:
        fleet.processes[machine_id].kill()
    fleet.start_node("core")
    block_until(lambda: count_standby_states(fleet, "east") == {"active": 2})


def count_standby_states(fleet, hub_id):
    hubs = fleet.run_command("status")["fleet"]["hubs"]
    return next(hub["towers"]["standby_counts"] for hub in hubs if hub["id"] == hub_id)


def count_connected_towers(fleet):
    return {hub["id"]: hub["towers"]["connected_count"] for hub in fleet.run_command("status")["fleet"]["hubs"]}


def test_a_running_hub_is_retired_after_its_last_fold(fleet):
    fleet.run_command("pause")  # No fold, so the hub cannot drain.
    for tower_id in TOWER_IDS * 2:
        fleet.wait_for_event("delta_acknowledged", tower_id)
    command = [*fleet.command, "fleet", "retire-hub", "east", "--to=north", "--json"]
    process = fleet.enter_context(subprocess.Popen(command, cwd=fleet.directory, stdout=PIPE, stderr=PIPE, text=True))
    fleet.callback(process.kill)
    assert any("every acknowledged delta is folded" in line for line in process.stderr)
    assert "east-a" in fleet.list_nodes()

    fleet.run_command("resume")

    result = json.loads(process.communicate()[0])
    fleet.stop_nodes(*EAST_IDS)
    assert (result["confirmed_count"], result["disconnected_ids"]) == (9, [])
    assert count_connected_towers(fleet) == {"west": 0, "north": 2}
    block_until(lambda: count_standby_states(fleet, "north") == {"ready": 2})
    block_until(lambda: fleet.read_events("hub_set_changed")[-1]["hub_sets"] == [["north", "west"]])


def test_a_destroyed_hub_is_retired(fleet):
    destroy_east(fleet)
    towers = fleet.run_command("status", "standby_active")["towers"]
    assert sorted(tower["id"] for tower in towers) == sorted(TOWER_IDS)
    assert all(tower["standby_round_trip_ms"] for tower in towers)

    result = fleet.run_command("fleet", "retire-hub", "east", "--destroyed", "--to=north")

    assert (result["confirmed_count"], result["stranded_ids"]) == (9, [])
    assert count_connected_towers(fleet) == {"west": 0, "north": 2}
    block_until(lambda: fleet.read_events("delta_readmitted"))
    block_until(lambda: fleet.read_events("hub_set_changed")[-1]["hub_sets"] == [["north", "west"]])


def test_a_destroyed_hub_moves_to_a_new_site(fleet):
    destroy_east(fleet)
    fleet.run_command(
        "fleet", "move-hub", "east", *(f"--host={format_host(index)}" for index in (90, 91, 92)), "--push"
    )
    for machine_id in EAST_IDS:
        fleet.copy_files(machine_id)
        fleet.start_node(machine_id, "--data=new-data", "--run-directory=new-run")
    block_until(lambda: count_standby_states(fleet, "east") == {"ready": 2})


def test_towers_move_to_their_standbys_and_the_inventory_brings_them_back(fleet):
    fleet.run_command("fleet", "move-hub", "east", "--push")
    assert count_connected_towers(fleet)["east"] == 0
    fleet.run_command("fleet", "apply", fleet.directory.with_suffix(".csv"), "--yes", "--push")
    assert count_connected_towers(fleet) == {"east": 2, "west": 0, "north": 0}
    block_until(lambda: count_standby_states(fleet, "east") == {"ready": 2})


def test_a_tower_that_is_restored_from_before_its_move_gets_its_settings_through_a_former_hub(fleet):
    """The tower moves to the one hub that it did not use, and gives up its standby."""
    tower_id, image = TOWER_IDS[0], fleet.directory / "image"
    shutil.copytree(credentials := fleet.directory / "nodes" / tower_id, image, ignore=shutil.ignore_patterns(".tmp"))
    (new_hub_id,) = {"west", "north"} - {load_fleet(fleet.directory / "fleet.toml").standby_hub_ids[tower_id]}
    with fleet.edit_fleet_file() as document:
        document["towers"][0].update(hub=new_hub_id, standby_hub=False, rehome_count=1)
    version = LocalFleet.run_command(fleet, "fleet", "push")["version"] + 1  # Copies no files.
    node_count = len(fleet.list_nodes())
    block_until(
        lambda: [event["version"] for event in fleet.read_events("settings_confirmed")].count(version) == node_count
    )
    fleet.stop_nodes(tower_id)
    fleet.results[tower_id].clear()  # Requests fail while the tower is stopped.
    shutil.rmtree(credentials)
    image.rename(credentials)
    confirmation_count = len(fleet.read_events("settings_confirmed", tower_id))

    LocalFleet.start_node(fleet, tower_id)

    block_until(lambda: len(fleet.read_events("settings_confirmed", tower_id)) > confirmation_count)
    assert {event["tower"] for event in fleet.read_events("tower_referred")} == {tower_id}
    assert fleet.read_events("settings_confirmed", tower_id)[-1]["version"] == version
