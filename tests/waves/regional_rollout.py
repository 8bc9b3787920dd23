"""Two imports on real daemons, with 30 towers in three regions."""

import contextlib
import dataclasses
import tempfile
import threading
from collections import defaultdict
from pathlib import Path

import numpy as np

from cellcascade.client import NotReadyError
from cellcascade.model.format.files import write_model_pair
from cellcascade.model.spec import DecisionType, Head, LabelledRows
from cellcascade.model.training.pair import train_model_pair
from tests.admin.running_fleet import RunningFleet
from tests.local_fleet import LocalFleet
from tests.waiting import block_until

TOWER_IDS = {region: [f"{region}-{index}" for index in range(10)] for region in ("west", "east", "north")}
ALL_IDS = {tower_id for tower_ids in TOWER_IDS.values() for tower_id in tower_ids}
SETTINGS = {
    "learning": {"delta_period_s": 4.0},
    "release": {"generation_period_s": 6.0},
    "distribution": {"poll_interval_s": 0.5},
    "telemetry": {"report_interval_s": 1.0},
}


def draw_rows(row_count, seed, is_north):
    """The label follows the first feature, with noise. The last feature tells the northern rows from the others."""
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((row_count, 4), np.float32)
    features[:, 3] += 6 * is_north
    labels = features[:, 0] + 0.2 * generator.standard_normal(row_count) > 0
    return LabelledRows(np.zeros(row_count, np.uint8), features, labels.astype(np.uint8))


def train_pair(seed, is_weak_in_north=False, is_inverted=False):
    is_north = np.arange(6000) % 3 == 0
    rows = draw_rows(len(is_north), seed, is_north)
    rows.labels[:] ^= is_inverted
    if is_weak_in_north:
        rows.labels[is_north] = np.arange(is_north.sum()) % 2
    options = {"tower_widths": (16,), "hub_widths": (32,), "escalation_share": 0.05, "step_count": 400, "seed": seed}
    pair = train_model_pair(rows, [Head(DecisionType.HANDOFF, 2)], 4, **options)
    return dataclasses.replace(pair, gates=train_pair(seed).gates) if is_weak_in_north else pair


class RegionalFleet(RunningFleet):
    """Each region has a hub. Northern clients report no outcomes, so the core cannot validate a model for them."""

    start_node = LocalFleet.start_node

    def start_fleet(self, dashboard_port=0):
        self.initialize(["core"], TOWER_IDS, SETTINGS)
        with self.edit_fleet_file() as document:
            document["cores"][0].update(http_host=document["cores"][0]["host"], http_port=dashboard_port)
        rows = (f"{tower_id},{region},{region}" for region, tower_ids in TOWER_IDS.items() for tower_id in tower_ids)
        (self.directory / "towers.csv").write_text("\n".join(["id,hub,region", *rows]))
        self.run_command("fleet", "apply", "towers.csv", "--yes")
        self.start_nodes("core", "hub", "tower")
        stop_requested = threading.Event()
        for tower_ids in TOWER_IDS.values():
            thread = threading.Thread(target=self._send_regional_load, args=(tower_ids, stop_requested))
            thread.start()
            self.callback(thread.join)
        self.callback(stop_requested.set)

    def publish_pair(self, pair, *options):
        tower_path, hub_path = write_model_pair(pair, Path(tempfile.mkdtemp(dir=self.directory)), "safetensors")
        return self.run_command("publish", "--tower", tower_path, "--hub", hub_path, *options)["generation"]

    def wait_for_core(self, read_value):
        """Return the first true result of `read_value` on the core's part of `status`."""
        return block_until(lambda: read_value(self.run_command("status")["core"]), 120)

    def wait_for_verdict(self, number):
        def find_record(core):
            return next(item for item in core["history"] if item["generation"] == number)

        return self.wait_for_core(lambda core: (record := find_record(core))["verdict"] != "in_trial" and record)

    def list_answering_towers(self, number):
        return {key for key in ALL_IDS if any(item.generation == number for item in self.results[key])}

    def _send_regional_load(self, tower_ids, stop_requested):
        clients, request_counts = {}, defaultdict(int)
        with contextlib.ExitStack() as stack:
            while not stop_requested.wait(0.3):
                for tower_id in tower_ids:
                    request_counts[tower_id] += 1
                    seed, is_north = [request_counts[tower_id], *tower_id.encode()], tower_id in TOWER_IDS["north"]
                    rows, results = draw_rows(20, seed, is_north), self.results[tower_id]
                    try:
                        client = clients[tower_id] = clients.get(tower_id) or stack.enter_context(
                            self.connect_tower(tower_id)
                        )
                        results += client.request_decisions(rows.decision_types, rows.features)
                        if not is_north:
                            client.report_outcomes(rows.decision_types, rows.features, rows.labels)
                    except (OSError, NotReadyError) as error:
                        if results:
                            results.append(error)


def run_rollouts(fleet):
    """Check each step on a started `fleet`, and yield its name and generation while the fleet stays in it."""
    fleet.publish_pair(train_pair(1))
    block_until(lambda: all(fleet.results[tower_id] for tower_id in ALL_IDS), 120)

    shadow = fleet.publish_pair(train_pair(2), "--shadow", "region=west")

    def read_shadow_result(core):
        result = core["rollout"]["shadow"]
        has_learned = any(
            item["kind"] == "learned" and shadow < item["generation"] <= core["release"]["released"]
            for item in core["history"]
        )
        return has_learned and result["reporting_count"] == 10 and result["types"][0]["interval"] and result["types"][0]

    scores = fleet.wait_for_core(read_shadow_result)
    assert 0 < scores["changed_share"] < 0.1
    assert -0.05 < scores["interval"][0] < scores["cost_difference"] < scores["interval"][1] < 0.05
    fleet.wait_for_core(lambda core: any(item["comparison"] for item in core["history"]))  # The core has enough rows.
    yield "shadow", shadow

    number = fleet.run_command("promote", "region=west")["generation"]
    fleet.wait_for_core(lambda core: core["rollout"]["state"] == "held")
    yield "held", number
    block_until(lambda: fleet.list_answering_towers(number) >= set(TOWER_IDS["west"]))
    assert fleet.list_answering_towers(number) == set(TOWER_IDS["west"])

    fleet.run_command("promote")
    assert fleet.wait_for_verdict(number)["verdict"] == "healthy"
    block_until(lambda: fleet.list_answering_towers(number) == ALL_IDS)
    yield "promoted", number

    weak = fleet.publish_pair(train_pair(3, is_weak_in_north=True), "--canary", "region=west")
    record = fleet.wait_for_verdict(weak)
    assert record["verdict"] == "rejected" and record["reason"].startswith("in region=north"), record["reason"]
    block_until(lambda: all(fleet.results[tower_id][-1].generation > weak for tower_id in ALL_IDS))
    assert not fleet.list_answering_towers(shadow)
    yield "rejected", weak
