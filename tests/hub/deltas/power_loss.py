"""Checks acknowledged deltas across a real power loss of all machines of a hub. Pytest does not run this.

    python -m tests.hub.deltas.power_loss start DIRECTORY HUB_DATA    # Runs until the power is cut.
    python -m tests.hub.deltas.power_loss check DIRECTORY HUB_DATA

The power loss must end every process and drop the unsynced writes under HUB_DATA, but not those under DIRECTORY.
Releases are paused before it and the towers stay down after it, so only the hub's disks can supply the deltas.
"""

import contextlib
import signal
import sys
from collections import Counter
from pathlib import Path
from unittest import mock

from cellcascade.config.fleet import load_fleet
from cellcascade.lab.checker.archive import Archive
from cellcascade.lab.checker.violations import Violations
from tests.admin.running_fleet import RunningFleet
from tests.waiting import block_until

SETTINGS = {
    "learning": {"delta_period_s": 0.1},
    "release": {"generation_period_s": 2.0},
    "deltas": {"max_unfolded_per_tower": 10000},
}


class PowerLossFleet(RunningFleet):
    def __init__(self, directory, hub_data_directory):
        super().__init__(directory)
        self._hub_data_directory = hub_data_directory

    def start_node(self, node_id):
        role, _ = self.list_nodes()[node_id]
        super().start_node(node_id, "--data", self._hub_data_directory if role == "hub" else "data")


def acknowledge_deltas(fleet):
    fleet.directory.mkdir()
    with mock.patch("tests.admin.running_fleet.SETTINGS", SETTINGS):
        fleet.start_fleet()
    models = fleet.run_command("train", "--simulated", "--steps=300", "--output=models")
    fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
    fleet.run_command("pause")
    signal.pause()


def check_deltas(fleet):
    def count_folds():
        archive = Archive([fleet.directory / "archive"], Violations())
        entries = [entry for number in archive.manifests for entry in archive.list_folded(number)]
        return Counter((str(entry.id), entry.sha256) for entry in entries)

    events = fleet.read_events("delta_acknowledged")
    age_s = (fleet.directory / "log.jsonl").stat().st_mtime - events[-1]["time"]
    print(f"the last acknowledgement was {age_s:.3f} s before the end of the log")
    acknowledged = {(event["delta_id"], event["sha256"]) for event in events}
    unfolded_count = len(acknowledged - count_folds().keys())
    fleet.start_node("core")
    for machine_id in load_fleet(fleet.directory / "fleet.toml").machines_by_id:
        fleet.start_node(machine_id)
    fleet.run_command("resume")
    with contextlib.suppress(AssertionError):
        block_until(lambda: acknowledged <= count_folds().keys())
    fold_counts = count_folds()
    failure_count = sum(fold_counts[delta] != 1 for delta in acknowledged)
    print(f"{unfolded_count} acknowledged deltas were unfolded at the power loss; {failure_count} are not folded once")
    sys.exit(failure_count > 0 or unfolded_count == 0)


if __name__ == "__main__":
    command, directory, hub_data_directory = sys.argv[1:]
    with PowerLossFleet(Path(directory), hub_data_directory) as running_fleet:
        {"start": acknowledge_deltas, "check": check_deltas}[command](running_fleet)
