"""Real daemons: a core that is restored from before the revocation of an operator, while the hub with it is absent."""

import shutil

import pytest

from tests.local_fleet import LocalFleet
from tests.waiting import block_until

EAST_IDS, WEST_IDS = ([f"{hub_id}-{name}" for name in "abc"] for hub_id in ("east", "west"))


def read_error_of_old_operator(fleet):
    """The operator has a fleet file and credentials, but no `authority/`."""
    with pytest.raises(RuntimeError) as error:
        fleet.run_command("status", "--fleet=laptop/fleet.toml", "--credentials=laptop/credentials/old")
    return " ".join(str(error.value).split())


def count_recoveries(fleet):
    return len(fleet.read_events("core_state_recovered") + fleet.read_events("core_state_confirmed"))


@pytest.mark.cluster
def test_a_restored_core_never_serves_a_revoked_operator(tmp_path):
    with LocalFleet(tmp_path / "fleet") as fleet:
        directory, image = fleet.directory, tmp_path / "image"
        fleet.initialize(["core"], {"east": ["tower"], "west": []}, {"distribution": {"poll_interval_s": 0.2}})
        fleet.start_nodes("core", "hub")
        fleet.run_command("pause")
        fleet.run_command("fleet", "add-operator", "old", "--push")
        shutil.copytree(directory / "credentials" / "old", directory / "laptop" / "credentials" / "old")
        shutil.copy(directory / "fleet.toml", directory / "laptop")
        fleet.run_command("status", "--fleet=laptop/fleet.toml", "--credentials=laptop/credentials/old")
        fleet.stop_nodes("core", *WEST_IDS)
        for name in ("nodes/core", "data/core"):
            shutil.copytree(directory / name, image / name)
        fleet.start_node("core")
        fleet.run_command("resume")
        fleet.run_command("fleet", "revoke", "old", "--push")
        fleet.stop_nodes("core", *EAST_IDS)
        for name in ("nodes/core", "data/core", "run/core"):
            shutil.rmtree(directory / name)
        shutil.copytree(image, directory, dirs_exist_ok=True)

        for node_id in ("core", *WEST_IDS):
            fleet.start_node(node_id)
        assert "may lack revocations" in read_error_of_old_operator(fleet)

        recovery_count = count_recoveries(fleet)
        for node_id in EAST_IDS:
            fleet.start_node(node_id)
        block_until(lambda: count_recoveries(fleet) > recovery_count)
        assert "is revoked" in read_error_of_old_operator(fleet)
