"""Checks a simulated run: deltas and generations with the lab's checkers, and decisions in virtual time."""

from collections import defaultdict
from collections.abc import Mapping
from typing import Any

import numpy as np

from cellcascade.config.fleet import Hub
from cellcascade.core.recovery.hub_recovery import MIN_SKIPPED_GENERATIONS
from cellcascade.generation.manifest import Manifest
from cellcascade.lab.checker.deltas import DeltaChecker
from cellcascade.lab.checker.generations import GenerationChecker
from cellcascade.lab.simulation.history import SimulatedHistory
from cellcascade.lab.simulation.network import VirtualNetwork
from cellcascade.model.format.tensors import decode_spec
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS, Records, Source


class SimulationChecker:
    def __init__(self, network: VirtualNetwork) -> None:
        self._history = SimulatedHistory(network.fleet, network.nodes)
        self.violations, self.archive = self._history.violations, self._history.archive
        self.acknowledged_ids: set[str] = set()
        self.refused_ids: set[str] = set()
        self.folded_ids: set[str] = set()
        self.decisions: list[tuple[str, LabelledRows, Records]] = []
        self.served_generations: dict[str, int] = {}
        """The newest generation that each tower's or hub machine's current process serves."""
        self._loop = network.loop
        self._add_violation = self.violations.add_violation
        self._decision_generations: defaultdict[str, int] = defaultdict(int)
        self._served_hashes: dict[int, str] = {}
        self._learned_head = self._proposed_generation = 0
        self._learned_heads_at_proposal: dict[tuple[str, int, str], int] = {}
        self._excluded_hub_ids: set[str] = set()
        self._lost_lineages: set[int] = set()
        """The lineages that no hub stored on two machines when the core recovered."""
        self._nodes = network.nodes
        self._reported_loss_count = 0

    def handle_event(self, event: dict[str, Any]) -> None:
        self._history.record_event(event, self._loop.time())
        node_id, generation = event["node"], event.get("generation", 0)
        match event["event"]:
            case "node_started":
                self.served_generations.pop(node_id, None)
            case "head_learned":
                self._learned_head = max(self._learned_head, generation)
            case "commit_started":
                self._learned_heads_at_proposal[node_id, generation, event["content_hash"]] = self._learned_head
                if generation > max(MIN_SKIPPED_GENERATIONS, self._proposed_generation + 1):
                    self._lost_lineages |= self._list_unstored_lineages()
                self._proposed_generation = generation
            case "generation_committed":
                if generation <= self._learned_heads_at_proposal[node_id, generation, event["content_hash"]]:
                    self._add_violation("content_hash", f"generation {generation} was issued again")
            case "generation_activated" | "generation_loaded":
                self._served_hashes[generation] = event["content_hash"]
                self.served_generations[node_id] = max(self.served_generations.get(node_id, 0), generation)
            case "delta_acknowledged":
                self.acknowledged_ids.add(event["delta_id"])
            case "delta_refused":
                self.refused_ids.add(event["delta_id"])
            case "operator_command" if event["command"] == "exclude":
                self._excluded_hub_ids.update(event["hubs"])
            case "updates_lost":
                self._reported_loss_count += event["delta_count"]

    def record_decisions(self, tower_id: str, rows: LabelledRows, records: Records, latency_s: float | None) -> None:
        """`latency_s` is None if the tower was paused during the request."""
        self.decisions.append((tower_id, rows, records))
        generation, highest = int(records["generation"].min()), self._decision_generations[tower_id]
        if generation < highest:
            self._add_violation("monotonic_generation", f"{tower_id} used generation {generation} after {highest}")
        self._decision_generations[tower_id] = max(highest, generation)
        if latency_s is not None and latency_s * 1e9 > ESCALATED_DEADLINE_NS:
            self._add_violation("deadline", f"{tower_id} answered after {latency_s * 1e3:.1f} ms")

    def read_head(self) -> int | None:
        """Update `folded_ids`, and return the core's head; None while the core has no current state."""
        archive = self.archive
        head = archive.read_chain(self._history.fleet, self._served_hashes)
        folded_ids = [str(entry.id) for number in archive.manifests for entry in archive.list_folded(number)]
        self.folded_ids = set(folded_ids)
        if len(self.folded_ids) < len(folded_ids):  # This ends the run early; the final check names the deltas.
            self._add_violation("exactly_once", "a delta is in two generations")
        return head

    def list_excused_ids(self) -> set[str]:
        """Return the deltas that were lost with the core's disks, and that the core must report as lost.

        These are the deltas of a lineage whose weights no hub held, and those that an excluded hub had deleted.
        """
        entries = [entry for receipt in self.archive.receipts.values() for entry in receipt.lost]
        lineages = {str(entry.id): self.archive.read_delta(entry).content.lineage for entry in entries}
        lost_ids = {delta_id for delta_id, lineage in lineages.items() if lineage in self._lost_lineages}
        return lost_ids - self.folded_ids | self._list_excluded_ids()

    def check_final_state(self) -> None:
        self.read_head()
        self._history.build_index()
        deltas, generations = DeltaChecker(self._history), GenerationChecker(self._history)
        deltas.check_durability()
        deltas.check_staleness()
        for delta_id in self.list_excused_ids():
            deltas.acknowledgements.pop(delta_id, None)
        deltas.check_fold_counts()
        deltas.recompute_generations()
        generations.check_content_hashes()
        generations.check_monotonicity()
        is_remembered = len(self.archive.manifests) < self._history.fleet.deltas.verdict_retention_generations
        if is_remembered and self._reported_loss_count < len(excluded_ids := self._list_excluded_ids()):
            self._add_violation("exactly_once", f"only {self._reported_loss_count} of {excluded_ids} are reported lost")
        load_model = self.archive.load_model
        pairs = {
            number: ModelPair(load_model(manifest.tower.spec), load_model(manifest.hub.spec), manifest.gates)
            for number, manifest in self.archive.manifests.items()
        }
        for decision in self.decisions:
            self._check_outputs(pairs, *decision)

    def _list_unstored_lineages(self) -> set[int]:
        def is_stored(manifest: Manifest, hub: Hub) -> bool:
            specs = (manifest.tower.spec, manifest.hub.spec)
            refs = [*specs, *(ref for spec in specs for ref in decode_spec(self.archive.read_blob(spec)).list_blobs())]
            disks = (self._nodes[machine.id].disk for machine in hub.machines)
            return sum(all(f"blobs/{ref.sha256}" in disk.files for ref in refs) for disk in disks) >= 2

        hubs = [hub for hub in self._history.fleet.hubs if hub.id not in self._excluded_hub_ids]
        manifests = self.archive.proposals.values()
        served = [item for item in manifests if self._served_hashes.get(item.number) == item.content_hash]
        stored_lineages = {item.lineage for item in served for hub in hubs if is_stored(item, hub)}
        return {item.lineage for item in manifests} - stored_lineages

    def _list_excluded_ids(self) -> set[str]:
        receipts, lost_numbers = self.archive.receipts, self.archive.lost_numbers
        entries = [(number, entry) for number, item in receipts.items() for entry in (*item.entries, *item.lost)]
        excluded_ids = {str(entry.id) for _, entry in entries if entry.hub_id in self._excluded_hub_ids}
        surviving_ids = {str(entry.id) for number, entry in entries if number not in lost_numbers}
        return excluded_ids & self.acknowledged_ids - surviving_ids

    def _check_outputs(
        self, pairs: Mapping[int, ModelPair], tower_id: str, rows: LabelledRows, records: Records
    ) -> None:
        for number in set(records["generation"].tolist()):
            if (pair := pairs.get(number)) is None:
                self._add_violation("generation_match", f"{tower_id} used generation {number}, which is not archived")
                continue
            gate = ConfidenceGate(pair.tower.spec.heads, pair.gates)
            tower_logits = load_runtime(pair.tower).compute_logits(rows.features)
            hub_logits = load_runtime(pair.hub).compute_logits(rows.features)
            local = gate.evaluate_tower(tower_logits, rows.decision_types, rows.features)[0]
            hub = gate.compute_hub_probabilities(hub_logits, rows.decision_types)
            escalated = gate.blend_probabilities(local, hub, rows.decision_types)
            expected = np.where((records["source"] == Source.ESCALATED)[:, None], escalated, local)
            if not np.abs(records["probabilities"] - expected)[records["generation"] == number].max() < 1e-5:
                self._add_violation(
                    "generation_match", f"{tower_id} returned an output that is not generation {number}'s"
                )
