import shutil

import pytest

from cellcascade.admin.deployment import UNPUBLISHED_FILE
from cellcascade.generation.epochs import BLOCK_SIZE, UNSEEN_BLOCK_COUNT
from tests.local_fleet import LocalFleet


@pytest.mark.cluster
def test_backup_restores_a_core_that_lost_its_disk_and_its_only_hub(tmp_path):
    with LocalFleet(tmp_path / "fleet") as fleet:
        fleet.initialize(["core"], {"east": ["tower"]}, {"distribution": {"poll_interval_s": 0.1}})
        fleet.start_nodes("core", "hub", "tower")
        models = fleet.run_command("train", "--simulated", "--steps=10", "--hub-widths=32", "--output=models")
        fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
        assert fleet.run_command("backup", "backup")["generations"] == [1]
        with pytest.raises(RuntimeError, match="already contains backup-index"):
            fleet.run_command("backup", "backup")
        fleet.stop_nodes("tower", "core", "east-a", "east-b", "east-c")
        shutil.rmtree(fleet.directory / "data")
        fleet.start_nodes("core")

        assert fleet.run_command("exclude", "east") == {"is_recovering": False, "awaited_hub_ids": []}
        fleet.start_nodes("hub")
        result = fleet.run_command("restore", "backup")

        assert result["generations"] == [1] and result["released"] > BLOCK_SIZE


@pytest.mark.cluster
def test_publish_repeats_no_number_after_the_loss_of_the_core_and_its_only_hub(tmp_path):
    """The tower is off, and the deployment directory is a copy from before the first `publish`."""
    with LocalFleet(tmp_path / "fleet") as fleet:
        fleet.initialize(["core"], {"east": ["tower"]}, {"distribution": {"poll_interval_s": 0.1}})
        fleet.start_nodes("core", "hub", "tower")
        models = fleet.run_command("train", "--simulated", "--steps=10", "--hub-widths=32", "--output=models")
        command = ("publish", "--tower", models["tower"], "--hub", models["hub"])
        assert fleet.run_command(*command)["generation"] == 1
        fleet.stop_nodes("tower", "core", "east-a", "east-b", "east-c")
        for name in ("data", "run"):
            shutil.rmtree(fleet.directory / name)
        (fleet.directory / UNPUBLISHED_FILE).touch()
        fleet.start_nodes("core", "hub")

        assert fleet.run_command(*command)["generation"] > UNSEEN_BLOCK_COUNT * BLOCK_SIZE
