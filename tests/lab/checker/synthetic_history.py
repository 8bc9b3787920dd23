"""A small valid history that a test edits before it is written and checked.

Generation n is committed and released at 2(n - 1) s and activated 0.5 s later. Generation 1 precedes the load.
"""

import hashlib

import msgspec
import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.client import Source
from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.fold import recompute_tower_patch
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.records import Delta, DeltaId, Receipt, ReceiptEntry
from cellcascade.generation.manifest import Manifest, ModelRef, Signed
from cellcascade.lab.checker.observer import Observation
from cellcascade.lab.checker.run import check_run
from cellcascade.lab.history import (
    DECISION_DTYPE,
    REQUEST_DTYPE,
    TRAFFIC_DTYPE,
    FaultRecord,
    HostInfo,
    RunInfo,
    SampledDecision,
    mark_shed_rows,
)
from cellcascade.lab.scenario.expectation import EXPECTATIONS_NAME, ResolvedExpectation
from cellcascade.model.format.tensors import collect_blobs, compute_spec_ref
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.training.pair import train_model_pair
from cellcascade.storage.blob_ref import compute_blob_ref

GENERATION_COUNT = 6
ROWS_PER_S = 100
LOAD_S = 12


def convert_to_ns(time_s):
    return 10**12 + round(time_s * 1e9)


class SyntheticHistory:
    def __init__(self, select_folded=lambda number, deltas: deltas[-1:], select_listed=None, build_receipt=Receipt):
        """The selectors return the deltas that a generation's patch contains, and those that its receipt lists."""
        self._build_receipt = build_receipt
        machines = tuple(HubMachine(id=f"m{index}", host="localhost", port=7400 + 20 * index) for index in range(3))
        self.fleet = Fleet(
            format_version=1,
            cores=(CoreNode(id="core", host="localhost"),),
            hubs=(Hub("hub", machines),),
            towers=(Tower(id="tower", hub="hub"),),
        )
        self.files, self.events, self.faults, self.models, self.manifests = {}, [], [], {}, {}
        self.traffic = {"tower.tower": [(second, 100_000, 100_000) for second in range(LOAD_S)]}
        self.expectations = []
        workload = RadioSimulator()
        self.rows = workload.draw_training_rows(LOAD_S * ROWS_PER_S, 0)
        self.pair = train_model_pair(
            self.rows, workload.heads, 16, hub_widths=(8,), escalation_share=0.2, step_count=40
        )
        for node in ("core", "m0", "m1", "m2", "tower"):
            self.add_event(-5, node, "node_started")
        deltas = []
        self._add_generation(1, -3, [], [])
        for number in range(2, GENERATION_COUNT + 1):
            deltas.append(self._add_delta(number - 1, 2 * number - 3))
            listed = (select_listed or select_folded)(number, deltas)
            self._add_generation(number, 2 * number - 2, select_folded(number, deltas), listed)
        self._add_decisions()

    def add_event(self, time_s, node, event, **fields):
        self.events.append({"time_s": time_s, "node": node, "event": event, **fields})

    def find_events(self, event, **fields):
        return [item for item in self.events if {"event": event, **fields}.items() <= item.items()]

    def add_fault(self, kind, node_id, start_s, end_s):
        start_ns, end_ns = convert_to_ns(start_s), convert_to_ns(end_s)
        self.faults.append(FaultRecord(kind=kind, node_ids=[node_id], start_ns=start_ns, end_ns=end_ns))

    def add_copy(self, number, source, parent, time_s, is_rollback=True):
        """Commit `number` after generation `parent`: a rollback to `source`, or a repetition of its fold."""
        parent_hash = hashlib.sha256(msgspec.msgpack.encode(self.manifests[parent])).hexdigest()
        manifest = msgspec.structs.replace(self.manifests[source], number=number, parent_hash=parent_hash)
        if is_rollback:
            receipt = self._add_blob(msgspec.msgpack.encode(Receipt()))
            manifest = msgspec.structs.replace(manifest, kind="rollback", restores=source, receipt=receipt)
        self.manifests[number] = manifest
        self._commit_manifest(manifest, time_s)

    def find_row(self, source):
        """Return the first row of generation 3 that has `source`."""
        return int(np.flatnonzero((self.decisions["source"] == source) & (self.decisions["generation"] == 3))[0])

    def edit_row(self, original_source, latency_ms=None, **fields):
        row = self.find_row(original_source)
        if latency_ms is not None:
            fields["received_ns"] = self.requests["scheduled_ns"][row] + round(latency_ms * 1e6)
        for name, value in fields.items():
            self.decisions[name][row] = value
        if self.decisions["source"][row] != Source.ESCALATED:
            self.probabilities[row] = self.local_probabilities[row]
            self.decisions["action"][row] = fields.get("action", self.probabilities[row].argmax())

    def check(self, directory, **run_fields):
        def encode_lines(records):
            return b"".join(msgspec.json.encode(record) + b"\n" for record in records)

        events = [{**event, "monotonic_ns": convert_to_ns(event["time_s"])} for event in self.events]
        observations = [
            Observation(event["node"], event["monotonic_ns"], event["monotonic_ns"] + 10**7, event["state"])
            for event in events
            if "state" in event
        ]
        samples = [
            SampledDecision(row, features.tobytes(), self.probabilities[row].tolist())
            for row, features in enumerate(self.rows.features)
        ]
        host = HostInfo(
            start_ns=convert_to_ns(0),
            load_end_ns=convert_to_ns(LOAD_S),
            end_ns=convert_to_ns(100),
            ready_seconds=1,
            process_count=5,
            hub_cpu_seconds=2,
            tower_cpu_seconds=1,
            cpu_quotas="cgroup v2",
            link_mode="virtual",
        )
        host_files = {
            **{f"archive/{name}": data for name, data in self.files.items()},
            "host.json": msgspec.json.encode(host),
            "logs/all.jsonl": b"a library warning\n" + encode_lines(events),
            "faults.jsonl": encode_lines(self.faults),
            "observations.jsonl": encode_lines(observations),
            "samples/tower.jsonl": encode_lines(samples),
            "samples/tower.shed.bin": self.rows.features[
                self.decisions["row_index"][mark_shed_rows(self.decisions)]
            ].tobytes(),
            "requests/tower.bin": self.requests.tobytes(),
            "decisions/tower.bin": self.decisions.tobytes(),
        }
        for link_name, records in self.traffic.items():
            timed = [(convert_to_ns(time_s), up_bytes, down_bytes) for time_s, up_bytes, down_bytes in records]
            host_files[f"links/{link_name}.0.bin"] = np.array(timed, TRAFFIC_DTYPE).tobytes()
        files = {
            **{f"hosts/0/{name}": data for name, data in host_files.items()},
            EXPECTATIONS_NAME: encode_lines(ResolvedExpectation(item, {"tower"}) for item in self.expectations),
            "fleet.toml": msgspec.toml.encode(self.fleet),
            "run.json": msgspec.json.encode(
                RunInfo(scenario_name="synthetic", seed=0, convergence_limit_s=10, **run_fields)
            ),
        }
        for name, data in files.items():
            (directory / "history" / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / "history" / name).write_bytes(data)
        return check_run(directory)

    def _add_blob(self, data):
        ref = compute_blob_ref(data)
        self.files[f"blobs/{ref.sha256}"] = bytes(data)
        return ref

    def _add_delta(self, base, time_s):
        update = np.random.default_rng(base).normal(0, 0.02, self.pair.tower.spec.parameter_count).astype(np.float32)
        delta = Delta(DeltaId("tower", "0" * 16, base), build_delta_content(base, 1, update, 100, self.rows))
        encoded = self.files[f"deltas/{delta.id}"] = msgspec.msgpack.encode(delta)
        fields = {"delta_id": str(delta.id), "sha256": hashlib.sha256(encoded).hexdigest(), "base_generation": base}
        self.add_event(time_s, "m0", "delta_admitted", **fields)
        self.add_event(time_s + 0.1, "m0", "delta_stored", state="intact", **fields)
        self.add_event(time_s + 0.2, "m1", "delta_stored", state="intact", **fields)
        self.add_event(time_s + 0.3, "tower", "delta_acknowledged", **fields)
        return delta, ReceiptEntry(delta.id, fields["sha256"], "hub", ("m0", "m1"), 10, 5.0)

    def _add_generation(self, number, time_s, folded, listed):
        model, patch_ref, parent = self.pair.tower, None, self.manifests.get(number - 1)
        if parent:
            receipt = self._build_receipt([entry for _, entry in folded])
            patch = recompute_tower_patch(model.spec, receipt, [delta for delta, _ in folded])
            model, patch_ref = apply_patch(self.models[number - 1], patch), self._add_blob(patch)
        for data in (collect_blobs(model) | collect_blobs(self.pair.hub)).values():
            self._add_blob(data)
        self.models[number] = model
        manifest = self.manifests[number] = Manifest(
            number=number,
            parent_hash=parent and hashlib.sha256(msgspec.msgpack.encode(parent)).hexdigest(),
            kind="learned" if parent else "import",
            lineage=1,
            tower=ModelRef(compute_spec_ref(model.spec), patch_ref, parent and parent.tower.spec),
            hub=ModelRef(compute_spec_ref(self.pair.hub.spec)),
            feature_count=32,
            gates=self.pair.gates,
            receipt=self._add_blob(msgspec.msgpack.encode(self._build_receipt([entry for _, entry in listed]))),
        )
        self._commit_manifest(manifest, time_s)

    def _commit_manifest(self, manifest, time_s):
        number = manifest.number
        self.files[f"manifests/{number}"] = msgspec.msgpack.encode(Signed(msgspec.msgpack.encode(manifest), b""))
        fields = {"generation": number, "content_hash": manifest.content_hash}
        for name in ("commit_started", "generation_committed", "generation_released"):
            self.add_event(time_s, "core", name, stage="all", **fields)
        for machine_id in self.fleet.machines_by_id:
            self.add_event(time_s + 0.1, machine_id, "head_learned", **fields)
            self.add_event(time_s + 0.2, machine_id, "generation_loaded", **fields)
        gates = [gate.summarize_for_log() for gate in manifest.gates]
        fields |= {"gates": gates, "spec_sha256": manifest.tower.spec.sha256, "state": "intact"}
        self.add_event(time_s + 0.5, "tower", "generation_activated", **fields)

    def _add_decisions(self):
        times_s = np.arange(len(self.rows)) / ROWS_PER_S
        features, types = self.rows.features, self.rows.decision_types
        self.requests, self.decisions = np.zeros(len(times_s), REQUEST_DTYPE), np.zeros(len(times_s), DECISION_DTYPE)
        self.requests["scheduled_ns"] = [convert_to_ns(time_s) for time_s in times_s]
        self.requests["decision_type"], self.requests["label"] = types, self.rows.labels
        generations = np.maximum((times_s - 0.505) // 2 + 1, 1).astype(int)
        logits = np.stack([compute_all_logits(model, features) for model in self.models.values()])
        gate = ConfidenceGate(self.pair.tower.spec.heads, self.pair.gates)
        local, confidence, is_low = gate.evaluate_tower(
            logits[generations - 1, np.arange(len(times_s))], types, features
        )
        escalated = gate.compute_hub_probabilities(compute_all_logits(self.pair.hub, features, for_hub=True), types)
        self.local_probabilities = local
        self.probabilities = np.where(is_low[:, None], gate.blend_probabilities(local, escalated, types), local)
        self.decisions["row_index"] = np.arange(len(times_s))
        self.decisions["received_ns"] = self.requests["scheduled_ns"] + np.where(is_low, 25_000_000, 2_000_000)
        self.decisions["generation"] = generations
        self.decisions["source"] = np.where(is_low, Source.ESCALATED, Source.LOCAL)
        self.decisions["action"] = self.probabilities.argmax(axis=1)
        self.decisions["tower_confidence"] = confidence
