"""Checks the promises against the events, disks and decisions of a simulated run."""

from collections import defaultdict
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np

from cellcascade.delta.fold import recompute_tower_patch
from cellcascade.delta.records import Delta, Receipt
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_store import load_model
from cellcascade.generation.signing import decode_signed
from cellcascade.lab.checker.deltas import PROMISED_MAX_STALENESS
from cellcascade.lab.checker.violations import Violations
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS, Records, Source
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import BlobStore


class SimulationChecker:
    def __init__(self, nodes: Mapping[str, VirtualNode]) -> None:
        self.violations = Violations()
        self.generations: dict[int, ModelPair] = {}
        """The committed generations that `read_archives` has found."""
        self.acknowledged_ids: set[str] = set()
        self.refused_ids: set[str] = set()
        self.folded_ids: set[str] = set()
        self.decisions: list[tuple[str, LabelledRows, Records]] = []
        self.served_generations: dict[str, int] = {}
        """The newest generation that each tower's or hub machine's current process serves."""
        self._nodes = nodes
        self._add_violation = self.violations.add_violation
        self._highest_generations: defaultdict[tuple[str, str], int] = defaultdict(int)
        """By kind of observation and node ID, across restarts."""
        self._proposed_head = 0
        self._content_hashes: dict[int, str] = {}
        self._manifest_names: set[str] = set()
        self._fresh_ids: set[str] = set()
        self._holders: defaultdict[str, set[str]] = defaultdict(set)

    def handle_event(self, event: dict[str, Any]) -> None:
        node_id, delta_id, generation = event["node"], event.get("delta_id", ""), event.get("generation", 0)
        match event["event"]:
            case "node_started":
                self.served_generations.pop(node_id, None)
            case "commit_started":
                self._proposed_head = max(self._proposed_head, generation)
            case "head_learned":
                self._highest_generations["head", node_id] = max(self._highest_generations["head", node_id], generation)
            case "generation_activated" | "generation_loaded":
                self._check_content_hash(generation, event["content_hash"])
                self.served_generations[node_id] = max(self.served_generations.get(node_id, 0), generation)
                if event["event"] == "generation_activated":
                    self._check_monotonic("activation", node_id, generation)
            case "delta_admitted":
                if self._highest_generations["head", node_id] - event["base_generation"] <= PROMISED_MAX_STALENESS:
                    self._fresh_ids.add(delta_id)
            case "delta_stored":
                data = self._nodes[node_id].disk.read_durable_file(f"deltas/{delta_id}")
                if data is not None and compute_blob_ref(data).sha256 == event["sha256"]:
                    self._holders[delta_id].add(node_id)
            case "delta_acknowledged":
                self.acknowledged_ids.add(delta_id)
                if len(holders := sorted(self._holders[delta_id])) < 2:
                    self._add_violation("delta_durability", f"{delta_id} was acknowledged with copies on {holders}")
            case "delta_refused":
                self.refused_ids.add(delta_id)
                is_fresh = self._proposed_head - event["base_generation"] <= PROMISED_MAX_STALENESS
                if event["reason"] == "invalid" or (event["reason"] == "stale" and is_fresh):
                    self._add_violation("staleness", f"{delta_id} was wrongly refused as {event['reason']}")

    def record_decisions(self, tower_id: str, rows: LabelledRows, records: Records, latency_s: float | None) -> None:
        """`latency_s` is None if the tower was paused during the request."""
        self.decisions.append((tower_id, rows, records))
        self._check_monotonic("decision", tower_id, int(records["generation"].min()))
        if latency_s is not None and latency_s * 1e9 > ESCALATED_DEADLINE_NS:
            self._add_violation("deadline", f"{tower_id} answered after {latency_s * 1e3:.1f} ms")

    def read_archives(self) -> None:
        """Check each generation that a core site has archived since the last call."""
        for node in self._nodes.values():
            for name in node.archive.list_files("manifests"):
                if name not in self._manifest_names:
                    self._manifest_names.add(name)
                    body = decode_signed(node.archive.read_file(f"manifests/{name}")).body
                    self._check_generation(msgspec.msgpack.decode(body, type=Manifest), BlobStore(node.archive))

    def check_final_state(self) -> None:
        self.read_archives()
        for delta_id in sorted(self.acknowledged_ids - self.folded_ids):
            self._add_violation("exactly_once", f"{delta_id} was acknowledged and never folded")
        for delta_id in sorted(self.acknowledged_ids | self.folded_ids):
            if delta_id in self.refused_ids:
                self._add_violation("staleness", f"{delta_id} was refused, and also acknowledged or folded")
            if delta_id not in self._fresh_ids:
                self._add_violation("staleness", f"{delta_id} was accepted without a fresh admission")
        for decision in self.decisions:
            self._check_outputs(*decision)

    def _check_monotonic(self, kind: str, node_id: str, generation: int) -> None:
        if generation < (highest := self._highest_generations[kind, node_id]):
            self._add_violation("monotonic_generation", f"{node_id}: {kind} of generation {generation} after {highest}")
        self._highest_generations[kind, node_id] = max(highest, generation)

    def _check_content_hash(self, generation: int, content_hash: str) -> None:
        if self._content_hashes.setdefault(generation, content_hash) != content_hash:
            self._add_violation("content_hash", f"generation {generation} has two content hashes")

    def _check_generation(self, manifest: Manifest, blobs: BlobStore) -> None:
        number = manifest.number
        if number in self.generations:
            self._add_violation("content_hash", f"generation {number} has two manifests")
        self._check_content_hash(number, manifest.content_hash)
        tower_model, hub_model = load_model(blobs, manifest.tower.spec), load_model(blobs, manifest.hub.spec)
        self.generations[number] = ModelPair(tower_model, hub_model, manifest.gates)
        receipt = msgspec.msgpack.decode(blobs.read_blob(manifest.receipt), type=Receipt)
        for entry in (*receipt.entries, *receipt.lost):
            if str(entry.id) in self.folded_ids:
                self._add_violation("exactly_once", f"{entry.id} was folded again in generation {number}")
            self.folded_ids.add(str(entry.id))
        if manifest.kind == "learned":
            files = [self._nodes[entry.id.tower_id].archive.files[f"deltas/{entry.id}"] for entry in receipt.entries]
            patch = recompute_tower_patch(tower_model.spec, receipt, map(msgspec.msgpack.Decoder(Delta).decode, files))
            if compute_blob_ref(patch) != manifest.tower.patch:
                self._add_violation("exactly_once", f"generation {number} is not the fold of the deltas in its receipt")

    def _check_outputs(self, tower_id: str, rows: LabelledRows, records: Records) -> None:
        for number in set(records["generation"].tolist()):
            if (pair := self.generations.get(number)) is None:
                self._add_violation("generation_match", f"{tower_id} used generation {number}, which is not archived")
                continue
            gate = ConfidenceGate(pair.tower.spec.heads, pair.gates)
            tower_logits = load_runtime(pair.tower).compute_logits(rows.features)
            hub_logits = load_runtime(pair.hub).compute_logits(rows.features)
            local = gate.evaluate_tower(tower_logits, rows.decision_types, rows.features)[0]
            hub_only = gate.compute_hub_probabilities(hub_logits, rows.decision_types)
            expected = np.where(
                (records["source"] == Source.ESCALATED)[:, None],
                gate.blend_probabilities(local, hub_only, rows.decision_types),
                local,
            )
            if not np.abs(records["probabilities"] - expected)[records["generation"] == number].max() < 1e-5:
                self._add_violation(
                    "generation_match", f"{tower_id} returned an output that is not generation {number}'s"
                )
