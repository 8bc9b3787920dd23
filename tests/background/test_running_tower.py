import psutil
import pytest

from cellcascade.lab.cluster.resources import is_process_running
from tests.admin.running_fleet import RunningFleet
from tests.waiting import block_until

pytestmark = pytest.mark.cluster


def test_tower_keeps_deciding_and_learning_after_its_background_process_dies_with_jobs(tmp_path):
    with RunningFleet(tmp_path / "fleet") as fleet:
        fleet.start_fleet()
        paths = fleet.run_command("train", "--simulated", "--steps=50", "--tower-widths=768,768", "--output=models")
        fleet.run_command("publish", "--tower", paths["tower"], "--hub", paths["hub"], "--tower-precision=int8")
        fleet.wait_for_decision("fixed", lambda result: result.generation >= 2)
        tower = psutil.Process(fleet.processes["fixed"].pid)
        (child,) = tower.children()
        child.suspend()
        for _ in range(3):
            fleet.wait_for_event("delta_sealed", "mobile")
        fleet.wait_for_decision("fixed", lambda result: result.generation >= 2)
        child.kill()
        fleet.wait_for_event("delta_sealed", "fixed")
        fleet.wait_for_event("generation_activated", "fixed")
        assert [event["exit_code"] for event in fleet.read_events("background_process_exited")] == [-9]
        assert not [result for result in fleet.results["fixed"] if isinstance(result, Exception)]
        (child,) = tower.children()
        tower.kill()
        block_until(lambda: not is_process_running(child.pid))
