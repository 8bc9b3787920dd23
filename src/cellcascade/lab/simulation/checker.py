"""Checks a simulated run: deltas and generations with the lab's checkers, and decisions in virtual time."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from cellcascade.generation.epochs import select_epoch
from cellcascade.lab.checker.deltas import DeltaChecker
from cellcascade.lab.checker.generations import GenerationChecker
from cellcascade.lab.simulation.command_checker import CommandChecker
from cellcascade.lab.simulation.history import SimulatedHistory
from cellcascade.lab.simulation.network import VirtualNetwork
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS, Records, Source
from cellcascade.tower.generations.sync import ACTIVATION_FILE


class SimulationChecker:
    def __init__(self, network: VirtualNetwork) -> None:
        self._history = SimulatedHistory(network.fleet, network.nodes)
        self.violations, self.archive = self._history.violations, self._history.archive
        self.acknowledged_ids: set[str] = set()
        self.refused_ids: set[str] = set()
        self.saved_ids: set[str] = set()
        """The deltas that a hub has acknowledged, even if their tower has not received that response."""
        self.folded_ids: set[str] = set()
        self.unordered_numbers: set[int] = set()
        """The generations of an epoch below an earlier one that an exclusion has hidden from its recovery."""
        self._restored_ids: set[str] = set()
        """The towers whose disk has lost its record of the last activation."""
        self._unbounded_ids: set[str] = set()
        """Those of them that then started without a watermark. Only they may go back to one of `unordered_numbers`."""
        self.commands = CommandChecker()
        self.decisions: list[tuple[str, LabelledRows, Records]] = []
        self.activations: list[tuple[str, int, float]] = []
        """The tower, the generation and the time of each."""
        self.served_generations: dict[str, int] = {}
        """The newest generation that each tower's or hub machine's current process serves."""
        self._loop, self._nodes = network.loop, network.nodes
        self._erased_ids: set[str] = set()
        """The deltas whose payload or acknowledgement a fault has erased from their tower."""
        self._destroyed_ids: set[str] = set()
        """The deltas that a destroyed site held, and that no hub has saved since."""
        self._uncopied_ids: set[str] = set()
        """The deltas that have been in both sets at once."""
        self._add_violation = self.violations.add_violation
        self._decision_generations: defaultdict[str, int] = defaultdict(int)
        self._served_hashes: dict[int, str] = {}
        self._committed_numbers: set[int] = set()
        self._highest_heads: defaultdict[str, int] = defaultdict(int)
        """By hub machine."""
        self._excluded_ids: set[str] = set()
        """The machines of the excluded hubs, until an epoch is above all of their generations."""
        self._excluded_hub_ids: set[str] = set()
        self._heads_at_proposal: dict[tuple[int, int], int] = {}
        """By generation and base version. Of concurrent attempts, a loser may start after hubs have seen the winner."""
        self._retained_at_proposal: dict[int, tuple[int, ...]] = {}

    def handle_event(self, event: dict[str, Any]) -> None:
        self._history.record_event(event, self._loop.time())
        node_id, generation = event["node"], event.get("generation", 0)
        if event["event"] == "watermark_unavailable" and node_id in self._restored_ids:
            self._unbounded_ids.add(node_id)
        elif event["event"] in ("core_state_confirmed", "core_state_recovered", "hub_set_changed"):
            self._record_epoch(node_id)
        elif event["event"] == "generation_activated":
            self.activations.append((node_id, generation, self._loop.time()))
        match event["event"]:
            case "node_started":
                self.served_generations.pop(node_id, None)
            case "head_learned":
                self._highest_heads[node_id] = max(self._highest_heads[node_id], generation)
            case "operator_command" if event["command"] == "exclude" and "hubs" in event:
                self._excluded_hub_ids.update(event["hubs"])
                hubs = filter(None, map(self._nodes[node_id].context.fleet.hubs_by_id.get, event["hubs"]))
                self._excluded_ids.update(machine.id for hub in hubs for machine in hub.machines)
            case "core_state_confirmed" | "core_state_recovered":
                self._excluded_ids = {key for key in self._excluded_ids if self._highest_heads[key] > event["epoch"]}
            case "commit_started":
                self._heads_at_proposal.setdefault(
                    (generation, event["base_version"]), self._find_lower_bound(generation)
                )
                if (state := self.archive.read_state(self._history.fleet)) and state.next_generation == generation:
                    self._retained_at_proposal[generation] = state.retained
                in_trial = state.release.released if state and state.trial_baseline else 0
                self.commands.record_proposal(generation, is_revocable=event.get("restores") == in_trial)
            case "generation_committed":
                if generation in self._committed_numbers:
                    self._add_violation("content_hash", f"generation {generation} was issued again")
                if generation <= (head := self._heads_at_proposal[generation, event["base_version"]]):
                    self._add_violation("content_hash", f"generation {generation} was issued after {head}")
                self._committed_numbers.add(generation)
                self._served_hashes[generation] = event["content_hash"]
            case "generation_activated" | "generation_loaded":
                self._served_hashes[generation] = event["content_hash"]
                self.served_generations[node_id] = max(self.served_generations.get(node_id, 0), generation)
            case "delta_acknowledged":
                self.acknowledged_ids.add(event["delta_id"])
            case "delta_saved":
                self.saved_ids.add(event["delta_id"])
                self._destroyed_ids.discard(event["delta_id"])
            case "disk_damaged" if node_id in self._history.fleet.towers_by_id:  # The event precedes the damage.
                self._loop.call_soon(self._record_erased_files, node_id, dict(self._nodes[node_id].disk.files))
            case "machine_destroyed":
                self._destroyed_ids.update(self._nodes[node_id].disk.list_files("deltas"))
                self._uncopied_ids |= self._destroyed_ids & self._erased_ids
            case "delta_refused":
                self.refused_ids.add(event["delta_id"])

    def _record_epoch(self, site_id: str) -> None:
        if state := self.archive.read_state(self._history.fleet):
            absent_ids = self._excluded_hub_ids.difference(state.release.hub_sets[0])
            lacks_hub = not absent_ids.isdisjoint(self._nodes[site_id].context.fleet.hubs_by_id)
            self.commands.record_epoch(self._loop.time(), state.min_generation, lacks_excluded_hub=lacks_hub)

    def record_decisions(self, tower_id: str, rows: LabelledRows, records: Records, latency_s: float | None) -> None:
        """`latency_s` is None if the tower was paused during the request."""
        self.decisions.append((tower_id, rows, records))
        generation, highest = int(records["generation"].min()), self._decision_generations[tower_id]
        if generation < highest and not self._may_go_back(tower_id, generation):
            self._add_violation("monotonic_generation", f"{tower_id} used generation {generation} after {highest}")
        self._decision_generations[tower_id] = max(highest, generation)
        if latency_s is not None and latency_s * 1e9 > ESCALATED_DEADLINE_NS:
            self._add_violation("deadline", f"{tower_id} answered after {latency_s * 1e3:.1f} ms")

    def read_head(self) -> int | None:
        """Update `folded_ids`, and return the core's head; None while the core has no current state."""
        archive = self.archive
        head = archive.read_chain(self._history.fleet, self._served_hashes)
        restorable = archive.list_ancestors(self._history.list_restorable_generations()) & archive.receipts.keys()
        self.folded_ids = self._list_delta_ids(restorable)
        served = archive.list_ancestors([head] if head else [])
        if len(self._list_delta_ids(served)) < sum(len(archive.receipts[number].entries) for number in served):
            self._add_violation("exactly_once", "the head contains a delta twice")  # This ends the run early.
        return head

    def list_decided_ids(self) -> set[str]:
        return self.acknowledged_ids | self.saved_ids | self.refused_ids | self.folded_ids

    def has_core_read_back(self) -> bool:
        state = self.archive.read_state(self._history.fleet)
        return state is not None and state.get_read_back() is None

    def list_lost_ids(self) -> set[str]:
        return self._uncopied_ids - self.folded_ids

    def count_excused_cases(self) -> dict[str, int]:
        """Count what breaks a promise within one of its documented limits."""
        return {
            "excused_no_copy": len(self.list_lost_ids() & self.acknowledged_ids),
            "excused_excluded_commands": self.commands.count_waived_commands(),
            "excused_unordered": len(self.unordered_numbers),
        }

    def _record_erased_files(self, tower_id: str, old_files: Mapping[str, bytes]) -> None:
        files = self._nodes[tower_id].disk.files
        if files.get(ACTIVATION_FILE) != old_files.get(ACTIVATION_FILE):
            self._restored_ids.add(tower_id)
        paths = (name.rpartition("/") for name, data in old_files.items() if files.get(name) != data)
        self._erased_ids.update(name for directory, _, name in paths if directory in ("outbox", "acknowledgements"))
        self._uncopied_ids |= self._destroyed_ids & self._erased_ids

    def count_archived_deltas(self) -> int:
        """Return the number of deltas that are only in archived branches beyond `release.retained_branches`."""
        return len(self.folded_ids - self._list_delta_ids(self.archive.list_ancestors(self.archive.state.retained)))

    def check_final_state(self) -> None:
        self.read_head()
        self._history.build_index(self.list_lost_ids(), self._may_go_back)
        deltas, generations = DeltaChecker(self._history), GenerationChecker(self._history)
        deltas.check_durability()
        deltas.check_staleness()
        deltas.check_fold_counts()
        deltas.recompute_generations()
        generations.check_content_hashes()
        generations.check_monotonicity()
        for number in self.archive.manifests.keys() & self._retained_at_proposal:
            held = self.archive.list_ancestors(self._retained_at_proposal[number])
            if repeated_ids := self._list_delta_ids([number]) & self._list_delta_ids(held):
                self._add_violation(
                    "exactly_once", f"generation {number} refolds {min(repeated_ids)}, which was not lost"
                )
        load_model = self.archive.load_model
        pairs = {
            number: ModelPair(load_model(manifest.tower.spec), load_model(manifest.hub.spec), manifest.gates)
            for number, manifest in self.archive.manifests.items()
        }
        for decision in self.decisions:
            self._check_outputs(pairs, *decision)

    def _may_go_back(self, tower_id: str, number: int) -> bool:
        return number in self.unordered_numbers and tower_id in self._unbounded_ids

    def _find_lower_bound(self, number: int) -> int:
        """Return the highest head that a hub has learned, except in later blocks that an exclusion has hidden."""
        heads, split_blocks = self._highest_heads, set(map(select_epoch, self.commands.split_epochs))
        hidden_ids = self._excluded_ids | {key for key, head in heads.items() if select_epoch(head) in split_blocks}
        if unseen_ids := {key for key in hidden_ids if heads[key] >= select_epoch(number)}:
            self.unordered_numbers.add(number)
        return max((head for key, head in heads.items() if key not in unseen_ids), default=0)

    def _list_delta_ids(self, numbers: Iterable[int]) -> set[str]:
        return {str(entry.id) for number in numbers for entry in self.archive.receipts[number].entries}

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
