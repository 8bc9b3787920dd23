"""Times each recovery on real daemons under load: `python -m tests.core.recovery.drill NEW_DIRECTORY`."""

import contextlib
import shutil
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from cellcascade.lab.checker.archive import Archive
from cellcascade.lab.checker.violations import Violations
from tests.admin.running_fleet import RunningFleet

CORE_IDS = ("site-a", "site-b", "witness")
EAST_IDS, WEST_IDS = ([f"{hub_id}-{name}" for name in "abc"] for hub_id in ("east", "west"))
SETTINGS = {"learning": {"delta_period_s": 1.0}, "release": {"generation_period_s": 4.0}}


class Drill(RunningFleet):
    def kill_nodes(self, *node_ids, is_reboot=False):
        for node_id in node_ids:
            self.processes[node_id].kill()
            self.processes[node_id].wait()
            if is_reboot:
                shutil.rmtree(self.directory / "run" / node_id)

    def restart_nodes(self, *node_ids):
        for node_id in node_ids:
            self.start_node(node_id)

    @contextlib.contextmanager
    def pause_nodes(self, *node_ids):
        """Calls to a paused node time out, which is slower than the refusal of a dead one."""
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal.SIGSTOP)
        yield
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal.SIGCONT)

    def wait_for_generations(self, count):
        for _ in range(count):
            self.wait_for_event("generation_activated", "fixed")

    def restart_pairs(self, is_reboot):
        for absent_id, restarted_ids in (("east-a", ["east-b"]), ("east-c", ["east-a", "east-b"])):
            with self.pause_nodes(absent_id):
                self.kill_nodes(*restarted_ids, is_reboot=is_reboot)
                with print_duration(f"acknowledgement and batch without {absent_id}; {restarted_ids=} {is_reboot=}"):
                    self.restart_nodes(*restarted_ids)
                    self.wait_for_event("delta_acknowledged", "fixed")
                    self.wait_for_event("batch_submitted", restarted_ids[0])
            self.wait_for_generations(2)
        for absent_id, restarted_ids in (("site-a", ["witness"]), ("witness", ["site-a", "site-b"])):
            with self.pause_nodes(absent_id):
                self.kill_nodes(*restarted_ids, is_reboot=is_reboot)
                with print_duration(f"rollback without {absent_id}; {restarted_ids=} {is_reboot=}"):
                    self.restart_nodes(*restarted_ids)
                    self.run_command("rollback")
            self.wait_for_event("etcd_started", absent_id)
            self.wait_for_generations(2)

    def restore_core(self, is_excluded):
        """Restore all core disks while `east`, which alone has seen the later generations, is disconnected."""
        data, copies = self.directory / "data", self.directory / f"copies-{is_excluded}"
        with self.pause_nodes(*WEST_IDS):
            with self.pause_nodes(*CORE_IDS):
                for core_id in CORE_IDS:
                    shutil.copytree(data / core_id, copies / core_id, ignore=shutil.ignore_patterns("etcd"))
            self.wait_for_generations(3)
            self.kill_nodes(*CORE_IDS, is_reboot=True)
        with self.pause_nodes(*EAST_IDS):
            for core_id in CORE_IDS:
                shutil.rmtree(data / core_id)
                (copies / core_id).rename(data / core_id)
            self.restart_nodes(*CORE_IDS)
            time.sleep(12)
            assert "waiting for east:" in str(self.run_command("status"))
            if is_excluded:
                with print_duration("exclude"):
                    self.run_command("exclude", "east")
        with print_duration(f"next generation after the hub returns; {is_excluded=}"):
            self.wait_for_generations(1)
        self.wait_for_generations(3)

    def check_history(self):
        acknowledged_ids = {event["delta_id"] for event in self.read_events("delta_acknowledged")}
        self.wait_for_generations(4)
        archive = Archive([self.directory / "archive"], violations := Violations())
        retained = [item["number"] for item in self.run_command("generations", "--limit=256") if item["retained"]]

        def count_folds(numbers):
            return Counter(
                str(entry.id) for key in archive.list_ancestors(numbers) for entry in archive.receipts[key].entries
            )

        retained = archive.manifests.keys() & retained
        lost_count = len(acknowledged_ids - count_folds(retained).keys())
        print(f"{len(acknowledged_ids)} acknowledged, {lost_count} in no retained generation", flush=True)
        assert not violations.examples and not lost_count
        assert all(count == 1 for number in retained for count in count_folds([number]).values())


@contextlib.contextmanager
def print_duration(description):
    start_s = time.monotonic()
    yield
    print(f"{time.monotonic() - start_s:5.1f} s  {description}", flush=True)


if __name__ == "__main__":
    with Drill(Path(sys.argv[1]).absolute()) as drill:
        drill.initialize(CORE_IDS, {"east": ["fixed"], "west": ["mobile"]}, SETTINGS)
        drill.start_nodes("core", "hub", "tower")
        models = drill.run_command("train", "--simulated", "--steps=300", "--hub-widths=32", "--output=models")
        drill.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
        drill.wait_for_generations(3)
        with print_duration("backup"):
            backup = drill.run_command("backup", "backup")
        for is_reboot in (False, True):
            drill.restart_pairs(is_reboot)
        for is_excluded in (False, True):
            drill.restore_core(is_excluded)
            drill.check_history()
        with print_duration(f"restore of {backup}, and rollback to generation 1"):
            drill.run_command("restore", "backup")
            number = drill.run_command("rollback", "--to", "1")["generation"]
            drill.wait_for_decision("fixed", lambda decision: getattr(decision, "generation", 0) >= number)
