"""Checks `delta_durability`, `exactly_once` and `staleness`."""

import math
from collections import defaultdict
from collections.abc import Mapping
from itertools import combinations, pairwise

from cellcascade.delta.codec import parse_update
from cellcascade.delta.fixed_point import compute_block_units
from cellcascade.delta.fold import recompute_tower_patch
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.records import Delta, Receipt, ReceiptEntry
from cellcascade.errors import InputError
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.manifest import Manifest
from cellcascade.lab.checker.events import DELAYING_FAULTS, Event
from cellcascade.lab.checker.history import History, get_clock_tolerance_s
from cellcascade.model.spec import ModelSpec

PROMISED_MAX_STALENESS = 3
PEER_QUERY_S = 1.0
"""A peer may learn a head this long before an admission, and still have answered the query without it."""
PEER_RECOVERY_S = 10.0
MIN_STEP = 2.0**-12
MIN_MAGNITUDE = 2.0**-26
"""The resolution of the sum. An update below it counts as zero."""


def _is_stale(base: int, head: int, jumps: Mapping[int, int]) -> bool:
    """`jumps` has the generation before each jump of numbers, by the one after it."""
    oldest = head
    for _ in range(PROMISED_MAX_STALENESS):
        oldest = jumps.get(oldest, oldest - 1)
    return base < oldest


class DeltaChecker:
    def __init__(self, history: History) -> None:
        self._history = history
        self._add_violation = history.violations.add_violation
        self.acknowledgements = self._group_events("delta_acknowledged")
        self.refusals = self._group_events("delta_refused")
        self.folds: dict[str, list[tuple[int, str]]] = {}
        """The generation and the hash of each receipt entry, by delta ID."""
        for number in history.archive.manifests:
            for entry in history.archive.receipts[number].entries:
                self.folds.setdefault(str(entry.id), []).append((number, entry.sha256))

    def check_durability(self) -> None:
        stores = self._group_events("delta_stored")
        commits = self._history.index.get_events("commit_started")
        commit_times_s = {event.generation: event.time_s for event in reversed(commits)}
        for delta_id, (acknowledgement, *_) in self.acknowledgements.items():
            folds = self.folds.get(delta_id, [])
            folded_s = min((commit_times_s.get(number, math.inf) for number, _ in folds), default=math.inf)
            machine_ids = {
                store.node
                for store in stores.get(delta_id, [])
                if store.sha256 == acknowledgement.sha256
                and store.time_s <= acknowledgement.time_s + get_clock_tolerance_s(store, acknowledgement)
                and self._history.is_confirmed_on_disk(store, folded_s)
            }
            if len(machine_ids) < 2:
                self._add_violation("delta_durability", f"{delta_id} was acknowledged with copies on {[*machine_ids]}")

    def check_fold_counts(self) -> None:
        """Follow each delta through the tree of weights, whose edges `recompute_generations` verifies."""
        archive = self._history.archive
        restorable = archive.list_ancestors(self._history.list_restorable_generations())
        for delta_id in sorted(self.acknowledgements.keys() | self.folds.keys()):
            folds, events = self.folds.get(delta_id, []), self.acknowledgements.get(delta_id, [])
            numbers, problem = [number for number, _ in folds], None
            if events and restorable.isdisjoint(numbers):
                problem = "no generation that can be restored contains it"
            elif any(first in archive.list_ancestors([last]) for first, last in combinations(numbers, 2)):
                problem = "the same weights contain it twice"
            elif not all(archive.has_recovery_between(*pair) for pair in pairwise(numbers)):
                problem = "the core lost no state between the folds"
            elif len(restorable.intersection(numbers)) > 1:
                problem = "more than one of them can be restored"
            elif any(event.sha256 != sha256 for event in events for _, sha256 in folds):
                problem = "with other bytes than were acknowledged"
            if problem:
                self._add_violation("exactly_once", f"{delta_id} is in generations {numbers}: {problem}")

    def recompute_generations(self) -> int:
        """Rebuild each learned generation's patch from the towers' raw deltas; return how many match bit for bit."""
        archive, match_count = self._history.archive, 0
        for number, manifest in archive.manifests.items():
            receipt = archive.receipts[number]
            if manifest.kind != "learned":
                if receipt.entries:
                    self._add_violation("exactly_once", f"{manifest.kind} generation {number} claims to fold deltas")
                continue
            try:
                self._check_fold(manifest, receipt)
                match_count += 1
            except InputError as error:
                self._add_violation("exactly_once", f"generation {number}: {error}")
        return match_count

    def _check_fold(self, manifest: Manifest, receipt: Receipt) -> None:
        """Raise InputError unless each delta of `receipt` moved its own lineage's weights to the archived ones."""
        archive = self._history.archive
        if (source := archive.find_source(manifest)) is None:
            raise InputError(f"its patches apply to no earlier generation of lineage {manifest.lineage}")
        parent = archive.load_model(source.tower.spec)
        deltas = (self._read_contribution(entry, manifest, parent.spec) for entry in receipt.entries)
        patch = recompute_tower_patch(parent.spec, receipt, deltas)
        if manifest.tower.patch is None or patch != bytes(archive.read_blob(manifest.tower.patch)):
            raise InputError("its patch is not the fold of the deltas in its receipt")
        if receipt.step < MIN_STEP:
            raise InputError(f"its step of {receipt.step:g} discards the updates; expected at least {MIN_STEP:g}")
        if apply_patch(parent, patch).spec != archive.load_model(manifest.tower.spec).spec:
            raise InputError(f"its weights are not those of generation {source.number} plus its patch")

    def _read_contribution(self, entry: ReceiptEntry, manifest: Manifest, spec: ModelSpec) -> Delta:
        archive = self._history.archive
        delta = archive.read_delta(entry)
        base = archive.manifests.get(delta.content.base_generation)
        if (lineage := base.lineage if base else delta.content.lineage) != manifest.lineage:
            raise InputError(f"{entry.id} has lineage {lineage}; expected {manifest.lineage}")
        update = parse_update(delta.content.update, spec.parameter_count)
        if update.magnitudes.max(initial=0) >= MIN_MAGNITUDE and not compute_block_units(update, entry).any():
            raise InputError(f"the weight and the clip norm of {entry.id} reduce its update to zero")
        return delta

    def check_staleness(self) -> None:
        """Judge each delta at its first admission. A hub takes it again, at any age, only with an acknowledgement."""
        admissions, jumps = self._group_events("delta_admitted"), self._find_jumps()
        for number, start in self._find_groups().items():
            jumps[number] = jumps.get(start, start - 1)
        saves, valid_numbers = self._group_events("delta_saved"), self._list_valid_generations()
        for delta_id, (readmission, *_) in self._group_events("delta_readmitted").items():
            if not any(
                save.time_s <= readmission.time_s + get_clock_tolerance_s(save, readmission)
                for save in saves.get(delta_id, [])
            ):
                self._add_violation("staleness", f"{delta_id} was admitted again before any hub had saved it")
        for delta_id in sorted(self.acknowledgements.keys() | self.folds.keys()):
            is_folded = any(number in valid_numbers for number, _ in self.folds.get(delta_id, []))
            if delta_id in self.refusals and (is_folded or delta_id in self.acknowledgements):
                self._add_violation("staleness", f"{delta_id} was refused, and also acknowledged or folded")
            if delta_id not in admissions:
                self._add_violation("staleness", f"{delta_id} was accepted without an admission")
                continue
            base = (self.acknowledgements.get(delta_id) or admissions[delta_id])[0].base_generation
            head = min(map(self._find_known_head, admissions[delta_id]))
            if _is_stale(base, head, jumps):
                self._add_violation("staleness", f"{delta_id} has base {base} and was admitted at head {head}")
        for delta_id, (refusal, *_) in self.refusals.items():
            if not self._is_justified(refusal):
                message = f"{delta_id} has base {refusal.base_generation} and was wrongly refused as {refusal.reason}"
                self._add_violation("staleness", message)

    def _list_valid_generations(self) -> set[int]:
        """Return all generations but the void ones: lost before they were final, and in no model that a tower ran."""
        history = self._history
        events = (
            event for name in ("fold_finalized", "generation_activated") for event in history.index.get_events(name)
        )
        return history.archive.list_ancestors(
            {*history.list_restorable_generations(), *(item.generation for item in events)}
        )

    def _find_jumps(self) -> dict[int, int]:
        """Return the generation before each jump of numbers, by the one after it. No claim of the core is used.

        A commit counts as a generation unless the core lost it before any hub had learned it.
        """
        index, manifests = self._history.index, self._history.archive.manifests
        numbers = {event.generation for event in index.get_events("head_learned")}
        hashes = self._history.archive.numbers_by_hash
        for number in sorted({*manifests, *(item.generation for item in index.get_events("commit_started"))})[::-1]:
            if number + 1 in numbers:
                numbers.add(number)
            if (
                number in numbers
                and number in manifests
                and (parent := hashes.get(manifests[number].parent_hash or ""))
            ):
                numbers.add(parent)
        return {
            first: last
            for last, first in pairwise(sorted(numbers))
            if first - last > PROMISED_MAX_STALENESS and first > BLOCK_SIZE
        }

    def _find_groups(self) -> dict[int, int]:
        """Return the start of each generation that shares the height of the folds before it.

        A manifest's claim counts only if all of them are folds of different lineages, and no tower has run one.
        """
        index, groups = self._history.index, {}
        served = {event.generation for event in index.get_events("generation_activated")}
        for number in {event.generation for event in index.get_events("commit_started")}:
            if (manifest := self._history.archive.find_manifest(number)) and manifest.group_start:
                numbers = range(manifest.group_start, number + 1)
                members = filter(None, map(self._history.archive.find_manifest, numbers))
                lineages = {item.lineage for item in members if item.kind == "learned" and item.number not in served}
                if len(lineages) == len(numbers):
                    groups[number] = manifest.group_start
        return groups

    def _is_justified(self, refusal: Event) -> bool:
        """Compare the reason with the generations so far. The lab's towers send no invalid delta."""
        commits, manifests = self._history.index.get_events("commit_started"), self._history.archive.manifests
        base = refusal.base_generation
        heads = {
            item.generation for item in commits if item.time_s <= refusal.time_s + get_clock_tolerance_s(item, refusal)
        }
        head = max(heads, default=0)
        later = [manifest for number, manifest in manifests.items() if base < number <= head]
        match refusal.reason:
            case "stale":
                # Any other jump follows a loss of state, and may hide generations.
                confirmations = self._history.index.get_events("jump_confirmed")
                jumps = {event.generation: min(event.base_generation, event.generation - 1) for event in confirmations}
                known_jumps = self._find_jumps()  # These also count lost generations that a hub had learned.
                learned_heads = heads & {event.generation for event in self._history.index.get_events("head_learned")}
                return any(_is_stale(base, number, jumps) for number in heads) or any(
                    _is_stale(base, number, known_jumps) for number in learned_heads
                )
            case "rolled_back":
                return any((manifest.restores or base) < base for manifest in later)
            case "replaced":
                return base in manifests and any(manifest.lineage != manifests[base].lineage for manifest in later)
        return False

    def _find_known_head(self, admission: Event) -> int:
        """Return the highest head that the machine had ever learned, or that a peer in a fault-free hub knew."""
        index, time_s = self._history.index, admission.time_s
        machine_ids = [machine.id for machine in self._history.fleet.get_hub(admission.node).machines]
        has_fault = any(
            index.has_fault(item, DELAYING_FAULTS, time_s - PEER_RECOVERY_S, time_s) for item in machine_ids
        )
        cutoffs_s = {} if has_fault else dict.fromkeys(machine_ids, time_s - PEER_QUERY_S)
        return max(
            (
                event.generation
                for machine_id, cutoff_s in (cutoffs_s | {admission.node: time_s}).items()
                for event in index.get_events("head_learned", machine_id)
                if event.time_s < cutoff_s
            ),
            default=0,
        )

    def _group_events(self, name: str) -> dict[str, list[Event]]:
        events = defaultdict(list)
        for event in self._history.index.get_events(name):
            events[event.delta_id].append(event)
        return dict(events)
