"""A deployment from `cellcascade init`, with real daemons, under continuous client load."""

import threading
from collections import Counter, defaultdict

import msgspec

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.client import NotReadyError
from cellcascade.delta.records import Receipt
from cellcascade.generation.manifest import Manifest, Signed
from tests.local_fleet import LocalFleet
from tests.waiting import block_until

SETTINGS = {
    "learning": {"delta_period_s": 1.0},
    "release": {"generation_period_s": 2.0},
    "distribution": {"poll_interval_s": 0.3},
    "telemetry": {"report_interval_s": 0.5},
}


class RunningFleet(LocalFleet):
    """Two hubs, `east` and `west`, and one core site. The towers `mobile` and `fixed` start at `east`."""

    def __init__(self, directory):
        super().__init__(directory)
        self.results = defaultdict(list)
        """Each tower's decisions and exceptions, from its first decision on."""

    def start_fleet(self):
        self.initialize(["core"], {"east": ["mobile", "fixed"], "west": []}, SETTINGS)
        self.start_nodes("core", "hub", "tower")

    def publish_models(self):
        models = self.run_command("train", "--simulated", "--steps=300", "--hub-widths=32", "--output=models")
        self.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])

    def count_folds(self):
        """Return how many archived receipts list each delta ID."""
        archive, counts = self.directory / "archive", Counter()
        for path in (archive / "manifests").iterdir():
            signed = msgspec.msgpack.decode(path.read_bytes(), type=Signed)
            manifest = msgspec.msgpack.decode(signed.body, type=Manifest)
            receipt = msgspec.msgpack.decode((archive / "blobs" / manifest.receipt.sha256).read_bytes(), type=Receipt)
            counts.update(str(entry.id) for entry in receipt.entries)
        return counts

    def check_promises(self):
        """No request failed, no generation decreased, and each acknowledged delta is folded once."""
        for results in self.results.values():
            assert not [result for result in results if isinstance(result, Exception)]
            generations = [decision.generation for decision in results]
            assert generations == sorted(generations)
        acknowledged_ids = {event["delta_id"] for event in self.read_events("delta_acknowledged")}
        block_until(lambda: acknowledged_ids <= self.count_folds().keys())
        assert set(self.count_folds().values()) == {1}
        assert not self.read_events("node_failed")

    def run_command(self, *arguments):
        """After a `fleet` command that does not push, copy the files to the nodes."""
        result = super().run_command(*arguments)
        if arguments[0] == "fleet" and {"--push", "retire-hub"}.isdisjoint(arguments):
            for node_id in self.list_nodes():
                self.copy_files(node_id)
        return result

    def start_node(self, node_id, *options):
        super().start_node(node_id, *options)
        if self.list_nodes()[node_id][0] == "tower":
            stop_requested = threading.Event()
            thread = threading.Thread(target=self._send_load, args=(node_id, stop_requested))
            thread.start()
            self.callback(thread.join)
            self.callback(stop_requested.set)

    def wait_for_decision(self, tower_id, predicate):
        previous_count = len(self.results[tower_id])
        block_until(lambda: any(map(predicate, self.results[tower_id][previous_count:])))

    def _send_load(self, tower_id, stop_requested):
        results, simulator = self.results[tower_id], RadioSimulator()
        with self.connect_tower(tower_id) as client:
            while not stop_requested.wait(0.1):
                rows = simulator.draw_evaluation_rows(30, seed=len(results))
                try:
                    results += client.request_decisions(rows.decision_types, rows.features)
                    client.report_outcomes(rows.decision_types, rows.features, rows.labels)
                except (OSError, NotReadyError) as error:
                    if results:
                        results.append(error)
