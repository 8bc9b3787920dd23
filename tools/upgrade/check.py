"""Upgrades a loaded fleet one node at a time, in the order of docs/upgrade.md, and then rotates its keys.

    python -m tools.upgrade.check OLD/bin/python NEW/bin/python OUTPUT_DIRECTORY

The clients stay on the old version, and the old site commits a rollback beside the upgraded one. The exit status is 1
if a phase answers under 99% of escalations on time, a request fails outside its tower's restart, an answer changes, or
an acknowledged delta or a generation is lost. A restart lasts from the SIGTERM to the first escalated answer.
"""

import argparse
import contextlib
import json
import re
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from http.client import HTTPConnection
from pathlib import Path

import numpy as np

from cellcascade.admin.core_client import CoreClient
from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.cli.options import call_core
from cellcascade.delta.records import parse_delta_id
from cellcascade.model.spec import Floats
from tests.local_fleet import LocalFleet
from tests.waiting import block_until
from tools.upgrade.expected_answers import compute_escalated_answers, load_archived_pair

SETTINGS = {"learning": {"delta_period_s": 8.0}, "release": {"generation_period_s": 8.0, "canary_duration_s": 2.0}}
HUB_IDS = ("east", "west", "central")
MIN_ON_TIME_SHARE = 0.99
METRICS_PORT = 9500
DEADLINE_S = 0.06
OLD_FLEET_FILE = "old-fleet.toml"


class Upgrade:
    def __init__(self, fleet: LocalFleet, options: argparse.Namespace) -> None:
        self.fleet = fleet
        self.options = options
        self.core_ids = ["north", "south", "witness"][: options.core_count]
        self.tower_ids = {
            hub: [f"{hub}-t{index}" for index in range(options.towers_per_hub)] for hub in HUB_IDS[: options.hub_count]
        }
        self.rows = RadioSimulator().draw_evaluation_rows(1010, seed=0)
        self.phase_starts_s: dict[str, float] = {}
        self.restarts_s: dict[str, tuple[float, float]] = {}
        self.violations: Counter[str] = Counter()
        self.escalated_answers: dict[tuple[int, bool], Floats] = {}

    def start_phase(self, name: str) -> None:
        print(name, file=sys.stderr)
        self.phase_starts_s[name] = time.monotonic()

    def read_generation(self, tower_id: str) -> int:
        """Wait for the tower's next answered request, and return its generation."""
        start_s = time.monotonic()
        requests = block_until(
            lambda: [item for item in self.read_requests(tower_id, 1) if item[0] > start_s and item[3]]
        )
        return requests[0][3][0][1]

    def read_requests(self, tower_id: str, last_count: int = 0) -> list:
        lines = (self.fleet.directory / f"{tower_id}.jsonl").read_text().split("\n")[:-1]
        return list(map(json.loads, lines[-last_count:]))

    def list_tower_ids(self) -> list[str]:
        return [tower_id for tower_ids in self.tower_ids.values() for tower_id in tower_ids]

    def wait_for_generation(self, number: int) -> None:
        block_until(lambda: min(map(self.read_generation, self.list_tower_ids())) >= number, 120)

    def start_old_fleet(self) -> None:
        fleet, rows = self.fleet, self.rows
        fleet.initialize(self.core_ids, self.tower_ids, SETTINGS)
        with fleet.edit_fleet_file() as document:
            for core in document["cores"]:
                core.update(http_host=core["host"], http_port=METRICS_PORT)
        fleet.start_nodes("core", "hub", "tower")
        models = fleet.run_command("train", "--simulated", "--steps=1000", "--output=models")
        fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
        np.savez(fleet.directory / "rows.npz", types=rows.decision_types, features=rows.features, labels=rows.labels)
        for tower_id in self.list_tower_ids():
            command = [self.options.old, Path(__file__).with_name("send_load.py"), f"run/{tower_id}.sock", "rows.npz"]
            with (fleet.directory / f"{tower_id}.jsonl").open("w") as output:
                fleet.callback(fleet.enter_context(subprocess.Popen(command, cwd=fleet.directory, stdout=output)).kill)
        self.wait_for_generation(1)
        self.start_phase("old version")
        self.wait_for_generation(2)

    def upgrade_nodes(self) -> None:
        fleet = self.fleet
        fleet.run_command("pause")
        generations = fleet.run_command("generations")
        self.wait_for_generation(generations[0]["number"])
        self.start_phase("upgrade")
        fleet.command = (self.options.new, "-m", "cellcascade")
        shutil.copy(fleet.directory / "fleet.toml", fleet.directory / OLD_FLEET_FILE)
        fleet.run_command("fleet", "migrate")
        timely_ids, late_ids = [], []
        for index, (hub, tower_ids) in enumerate(self.tower_ids.items()):
            half = len(tower_ids) // 2
            node_ids = late_ids if index == 2 else timely_ids  # The core needs more than half of the hubs.
            node_ids += [f"{hub}-a", *tower_ids[:half], f"{hub}-b", *tower_ids[half:], f"{hub}-c"]
        for node_id in timely_ids:
            self.upgrade_node(node_id)
        for node_id in reversed(self.core_ids):
            if node_id == self.core_ids[0]:
                self.roll_back_with_old_version()
            self.upgrade_node(node_id)
            block_until(lambda node_id=node_id: len(self.core_ids) == 1 or self.has_quorum(node_id))
        hashes = {item["number"]: item["content_hash"] for item in fleet.run_command("generations")}
        self.violations["lost generations"] = sum(
            hashes.get(old["number"]) != old["content_hash"] for old in generations
        )
        fleet.run_command("resume")
        self.start_phase("new version")
        self.wait_for_generation(max(hashes) + 1)
        self.publish_int8_model()
        self.violations["early formats"] = len(fleet.read_events("fleet_format_raised")) if late_ids else 0
        for node_id in late_ids:
            self.upgrade_node(node_id)
        block_until(lambda: fleet.read_events("fleet_format_raised"), 120)

    def publish_int8_model(self) -> None:
        """Upgraded towers take its package and old ones its tensors. Both give the same answers, and learn on it."""
        fleet = self.fleet
        models = fleet.run_command("train", "--simulated", "--steps=1000", "--tower-widths=256,256", "--output=int8")
        options = "--tower-precision=int8", "--skip-validation", "--skip-canary"
        result = fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"], *options)
        self.wait_for_generation(result["generation"] + 1)
        transfer = result["transfer"]["tower"]
        sizes = [event["size_bytes"] for event in fleet.read_events("transfer_started", self.list_tower_ids()[0])]
        self.violations["unused packages"] = not (transfer["is_rounded"] and transfer["size_bytes"] in sizes)

    def roll_back_with_old_version(self) -> None:
        fleet = self.fleet
        new_command, fleet.command = fleet.command, (self.options.old, "-m", "cellcascade")
        number = fleet.run_command("rollback", f"--fleet={OLD_FLEET_FILE}")["generation"]
        fleet.command = new_command
        self.wait_for_generation(number)

    def upgrade_node(self, node_id: str) -> None:
        fleet, start_s = self.fleet, time.monotonic()
        ready_event = {"core": "node_started", "hub": "generation_loaded"}.get(fleet.list_nodes()[node_id][0])
        fleet.stop_nodes(node_id)
        event_count = len(fleet.read_events(ready_event, node_id))
        fleet.copy_files(node_id)
        fleet.start_node(node_id)
        if ready_event:
            block_until(lambda: len(fleet.read_events(ready_event, node_id)) > event_count)
            return
        started_s = time.monotonic()

        def list_escalation_times() -> list[float]:
            requests = (item for item in self.read_requests(node_id) if item[0] > started_s)
            return [sent_s for sent_s, *_, answers in requests if any(answer[0] == "ESCALATED" for answer in answers)]

        self.restarts_s[node_id] = (start_s - DEADLINE_S, block_until(list_escalation_times)[0])

    def has_quorum(self, core_id: str) -> bool:
        host = self.fleet.read_fleet_file()["cores"][self.core_ids.index(core_id)]["host"]
        with contextlib.suppress(OSError), contextlib.closing(HTTPConnection(host, METRICS_PORT, 5)) as connection:
            connection.request("GET", "/metrics")
            return bool(re.search(rb"store_has_quorum\S* 1", connection.getresponse().read()))
        return False

    def rotate_keys(self) -> None:
        self.start_phase("key rotation")
        for arguments in (["push"], ["rotate", "ca"], ["rotate", "signing-key"], ["retire-keys"]):
            start_s, result = time.monotonic(), self.fleet.run_command("fleet", *arguments)
            print(f"  fleet {' '.join(arguments)}: {time.monotonic() - start_s:.1f} s", file=sys.stderr)
            self.violations["unconfirmed nodes"] += len(result["disconnected_ids"]) + len(result["problems"])
        self.wait_for_generation(self.fleet.run_command("rollback", "--to=1")["generation"])

    def check_deltas(self) -> None:
        """Ask about every delta that was acknowledged before the last node was upgraded."""
        end_ns = self.phase_starts_s["new version"] * 1e9
        events = [event for event in self.fleet.read_events("delta_acknowledged") if event["monotonic_ns"] < end_ns]

        async def count_unfolded_deltas(client: CoreClient) -> int:
            reports = [await client.look_up_delta(parse_delta_id(event["delta_id"])) for event in events]
            return sum(report.state != "folded" for report in reports)

        assert events, "no delta was acknowledged before the end of the upgrade"
        self.violations["unfolded deltas"] = call_core(self.fleet.directory / "fleet.toml", None, count_unfolded_deltas)
        self.violations["crashes"] = len(self.fleet.read_events("node_failed"))

    def recompute_answer(self, generation: int, index: int, is_reduced: bool) -> Floats:
        """Return the probabilities that the archived `generation` gives to row `index` if it is escalated."""
        if (key := (generation, is_reduced)) not in self.escalated_answers:
            pair = load_archived_pair(self.fleet.directory / "archive", generation)
            self.escalated_answers[key] = compute_escalated_answers(pair, self.rows, is_reduced)
        return self.escalated_answers[key][index]

    def check_requests(self) -> dict[str, dict[str, float]]:
        """Return the outcome counts of each phase, and its lowest on-time share.

        A late confident row counts among the confident rows, and also as a missed escalation.
        """
        confident_rows = {
            (generation, index)
            for tower_id in self.list_tower_ids()
            for _, _, first, answers in self.read_requests(tower_id)
            for index, (source, generation, _, _) in enumerate(answers, first)
            if source == "LOCAL"
        }
        confident_outcomes = defaultdict(Counter)
        outcomes, first_answers = defaultdict(Counter), {}
        for tower_id in self.list_tower_ids():
            (restart_s, ready_s), newest = self.restarts_s[tower_id], 0
            for sent_s, latency_s, first, answers in self.read_requests(tower_id):
                phases = [name for name, start_s in self.phase_starts_s.items() if start_s <= sent_s]
                if not phases or restart_s <= sent_s < ready_s:
                    continue
                self.violations["failed requests"] += not answers
                for index, (source, generation, probabilities, reason) in enumerate(answers, first):
                    is_escalated = source == "ESCALATED"
                    is_reduced = is_escalated and reason == "REDUCED_PRECISION"
                    expected = [first_answers.setdefault((generation, index, is_escalated, is_reduced), probabilities)]
                    if is_escalated:  # The two versions may have answered the row only at different precisions.
                        expected.append(self.recompute_answer(generation, index, is_reduced)[: len(probabilities)])
                    self.violations["changed answers"] += not np.abs(np.subtract(expected, probabilities)).max() <= 1e-4
                    self.violations["lower generations"] += generation < newest
                    newest = generation
                    if reason == "LOCAL_DEADLINE" and (generation, index) in confident_rows:
                        confident_outcomes[phases[-1]]["late"] += 1
                        outcomes[phases[-1]]["late_confident"] += 1
                    elif source == "LOCAL":
                        confident_outcomes[phases[-1]]["on_time"] += 1
                    else:
                        timing = "on_time" if latency_s <= DEADLINE_S else "late"
                        outcomes[phases[-1]][timing if source == "ESCALATED" else reason.lower()] += 1
        return {
            name: {"share": min(map(compute_on_time_share, (outcomes[name], confident_outcomes[name])))}
            | dict(outcomes[name])
            for name in self.phase_starts_s
        }


def compute_on_time_share(outcome_counts: Counter[str]) -> float:
    return outcome_counts["on_time"] / max(outcome_counts.total(), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ("old", "new", "output_directory"):
        parser.add_argument(name, type=lambda text: Path(text).absolute())
    parser.add_argument("--core-count", type=int, choices=(1, 3), default=3)
    parser.add_argument("--hub-count", type=int, choices=(1, 2, 3), default=3)
    parser.add_argument("--towers-per-hub", type=int, default=2)
    parser.add_argument("--min-on-time-share", type=float, default=MIN_ON_TIME_SHARE)
    options = parser.parse_args()
    with LocalFleet(options.output_directory, (options.old, "-m", "cellcascade")) as fleet:
        upgrade = Upgrade(fleet, options)
        upgrade.start_old_fleet()
        upgrade.upgrade_nodes()
        upgrade.rotate_keys()
        upgrade.check_deltas()
        on_time = upgrade.check_requests()
    restart_s = max(end_s - start_s for start_s, end_s in upgrade.restarts_s.values())
    report = {"on_time": on_time, "violations": upgrade.violations, "max_tower_restart_s": restart_s}
    print(json.dumps(report, default=int))
    is_on_time = all(phase["share"] >= options.min_on_time_share for phase in on_time.values())
    sys.exit(0 if is_on_time and not upgrade.violations.total() else 1)


if __name__ == "__main__":
    main()
