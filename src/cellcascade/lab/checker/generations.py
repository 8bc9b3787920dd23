"""Checks `content_hash`, `monotonic_generation` and `convergence`, and measures rollouts."""

import math
from bisect import bisect_left
from collections.abc import Collection
from itertools import accumulate, pairwise

from cellcascade.delta.patch import apply_patch
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.lab.checker.events import DELAYING_FAULTS, DISCONNECTING_FAULTS, Event
from cellcascade.lab.checker.history import History
from cellcascade.lab.report.fields import GenerationRow
from cellcascade.model.format.tensors import compute_spec_ref


class GenerationChecker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._add_violation = history.violations.add_violation
        fleet, index = history.fleet, history.index
        self._activations = {
            node_id: index.get_events("generation_activated", node_id) for node_id in fleet.towers_by_id
        }
        self._loads = {node_id: index.get_events("generation_loaded", node_id) for node_id in fleet.machines_by_id}
        self._arrivals = self._activations | self._loads
        self._running_maxima = {
            node_id: list(accumulate((event.generation for event in events), max))
            for node_id, events in self._arrivals.items()
        }
        releases = reversed(index.get_events("generation_released"))
        self._release_times_s = {event.generation: event.time_s for event in releases if event.stage == "all"}
        # A site that is killed just after a commit logs neither it nor the release. The hubs' logs then date both.
        commits = reversed(index.get_events("generation_committed") + index.get_events("head_learned"))
        self._commit_times_s = {event.generation: event.time_s for event in commits}
        for number, manifest in history.archive.manifests.items():
            if manifest.kind == "rollback" and number in self._commit_times_s:
                self._release_times_s.setdefault(number, self._commit_times_s[number])

    def check_content_hashes(self) -> None:
        for number, manifest in self._history.archive.manifests.items():
            try:
                self._check_content(manifest)
            except InputError as error:
                self._add_violation("content_hash", f"generation {number}: {error}")
        for name in ("generation_committed", "generation_loaded", "generation_activated"):
            for event in self._history.index.get_events(name):
                if difference := self._find_difference(event):
                    self._add_violation("content_hash", f"{event.node}: {name} {event.generation}: {difference}")

    def check_monotonicity(self) -> None:
        for tower_id, events in self._activations.items():
            for earlier, later in pairwise(events):
                if later.generation < earlier.generation:
                    message = f"{tower_id} activated {later.generation} after {earlier.generation}"
                    self._add_violation("monotonic_generation", f"{message}, at {later.time_s:.3f} s")

    def check_convergence(self) -> None:
        """Each site must reach each release before its path to the core has been free of faults for the limit."""
        limit_s = self._history.run.convergence_limit_s
        for node_id, arrivals in self._arrivals.items():
            start_s = max(self._history.index.get_events("node_started", node_id)[-1].time_s, 0)
            serving_s = next((event.time_s for event in arrivals if event.time_s >= start_s), math.inf)
            if start_s and self._measure_longest_fault_free_s(node_id, start_s, serving_s) > limit_s:
                message = f"{node_id} restarted at {start_s:.1f} s and had a generation at {serving_s:.1f} s"
                self._add_violation("convergence", message)
            for number, released_s in sorted(self._release_times_s.items()):
                arrival_s = self._find_arrival_s(node_id, number)
                if self._measure_longest_fault_free_s(node_id, max(released_s, 0), arrival_s) > limit_s:
                    message = f"generation {number} was released at {released_s:.1f} s"
                    self._add_violation("convergence", f"{message} and reached {node_id} at {arrival_s:.1f} s")
                    break

    def list_generations(self, tower_ids: Collection[str]) -> list[GenerationRow]:
        """Describe the rollout of each generation to `tower_ids`."""
        pairs = {(event.generation, event.node) for event in self._history.index.get_events("generation_activated")}
        events = self._history.index.get_events("verdict_changed")
        verdicts = {event.generation: (event.verdict, event.reason or "") for event in events}
        return [
            GenerationRow(
                number,
                manifest.kind,
                len(self._history.archive.receipts[number].entries),
                self._release_times_s.get(number),
                self._measure_rollout_s(number, tower_ids),
                sum((number, tower_id) in pairs for tower_id in tower_ids) / len(tower_ids),
                self._commit_times_s.get(number),
                *verdicts.get(number, ("in_trial", "")),
            )
            for number, manifest in self._history.archive.manifests.items()
        ]

    def _check_content(self, manifest: Manifest) -> None:
        """Hash every file of the generation, and derive its models from the generation that it claims as source."""
        archive = self._history.archive
        for ref in (manifest.tower, manifest.hub):
            archive.load_model(ref.spec)
        source = archive.find_source(manifest)
        if source and manifest.kind == "rollback" and manifest.content_hash != source.content_hash:
            raise InputError(f"its content differs from that of generation {source.number}, which it restores")
        if source and manifest.kind == "learned":
            for ref, base in ((manifest.tower, source.tower), (manifest.hub, source.hub)):
                model = archive.load_model(base.spec)
                patched = apply_patch(model, archive.read_blob(ref.patch)) if ref.patch else model
                if compute_spec_ref(patched.spec) != ref.spec:
                    raise InputError("its parent and its patch do not reproduce its hash")

    def _find_difference(self, event: Event) -> str | None:
        manifest = self._history.archive.manifests.get(event.generation)
        if manifest is None:
            return "the core never committed it"
        if event.content_hash != manifest.content_hash:
            return f"content hash is {event.content_hash}; expected {manifest.content_hash}"
        if event.event != "generation_activated":
            return None
        gates = tuple(gate.summarize_for_log() for gate in manifest.gates)
        if (event.gates, event.spec_sha256) != (gates, manifest.tower.spec.sha256):
            return "the gates or the model differ from the manifest"
        if not self._history.is_confirmed_on_disk(event, self._find_arrival_s(event.node, event.generation + 1)):
            return "the files on the tower's disk do not have the model's hashes"
        return None

    def _find_arrival_s(self, node_id: str, number: int) -> float:
        """Return when the site first ran generation `number` or a later one; infinity if it never did."""
        events, position = self._arrivals[node_id], bisect_left(self._running_maxima[node_id], number)
        return events[position].time_s if position < len(events) else math.inf

    def _measure_longest_fault_free_s(self, node_id: str, start_s: float, end_s: float) -> float:
        if end_s - start_s <= self._history.run.convergence_limit_s:
            return end_s - start_s
        fleet = self._history.fleet
        site_ids = (core.id for core in fleet.cores if not core.witness)
        path_ids = {node_id, *site_ids, *(machine.id for machine in fleet.get_hub(node_id).machines)}
        longest_s = 0.0
        for fault in self._history.index.faults:
            if fault.kind in DELAYING_FAULTS and fault.start_s < end_s and not path_ids.isdisjoint(fault.node_ids):
                longest_s, start_s = max(longest_s, fault.start_s - start_s), max(start_s, fault.end_s)
        return max(longest_s, end_s - start_s)

    def _measure_rollout_s(self, number: int, tower_ids: Collection[str]) -> float | None:
        """Return None for a generation that was released before the load, or never."""
        if (released_s := self._release_times_s.get(number, -1.0)) < 0:
            return None
        durations_s = [
            max(arrival_s - released_s, 0)
            for tower_id in tower_ids
            if (arrival_s := self._find_arrival_s(tower_id, number)) < math.inf
            and not self._history.index.has_fault(tower_id, DISCONNECTING_FAULTS, released_s, arrival_s)
        ]
        return max(durations_s, default=None)


def find_longest_rollout_s(rows: list[GenerationRow], is_rollback: bool) -> float | None:
    durations_s = (row.rollout_seconds for row in rows if (row.kind == "rollback") == is_rollback)
    return max((seconds for seconds in durations_s if seconds is not None), default=None)
