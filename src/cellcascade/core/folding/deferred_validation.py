"""Validates an import that was committed without labelled rows, as soon as hubs submit some.

An import that replaces a suspect one is suspect too, unless it passes the comparison that the other one fails: on the
same rows, and with the same generation. A comparison of the two imports would pass any that keeps the fault.
"""

import asyncio

from msgspec.structs import replace

from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.core.policy.state import CoreState
from cellcascade.core.policy.verdicts import extend_suspects, select_refuted_imports
from cellcascade.core.release.rollback import commit_rollback, interrupt_later_import
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.core.validation.child_process import run_in_child
from cellcascade.core.validation.model_checks import ServedModelResult, validate_served_import
from cellcascade.errors import InputError
from cellcascade.generation.history import Verdict
from cellcascade.generation.manifest import Manifest
from cellcascade.link.rpc import CallError
from cellcascade.model.spec import ModelPair
from cellcascade.node.context import NodeContext

_DISCARDED_VERDICTS = ("rejected", "withheld", "rolled_back", "replaced")


class DeferredValidator:
    def __init__(self, context: NodeContext, replica: Replica, intake: BatchIntake) -> None:
        self._context = context
        self._replica = replica
        self._intake = intake
        self._attempts: dict[int, object] = {}
        """By import, what identifies the samples of its last validation that had no result."""
        self._suspicions: dict[int, str] = {}
        """By import, why it would fail if the outcomes of one tower sufficed."""

    def discard_attempts(self) -> None:
        """Call this while the site does not lead."""
        self._attempts.clear()
        self._suspicions.clear()
        self._context.set_condition("import_suspect", None)

    async def validate_imports(self) -> None:
        """An import that a later one has replaced is still checked, because a rollback can restore it.

        The oldest goes first, so that the failure of a later one does not restore it.
        """
        numbers = sorted(self._replica.snapshot.state.unvalidated_imports)
        self._attempts = {number: attempt for number, attempt in self._attempts.items() if number in numbers}
        for number in numbers:
            if number in (base := self._replica.snapshot).state.unvalidated_imports:
                await self._validate_import(base, number)
        state = self._replica.snapshot.state
        self._suspicions = {key: text for key, text in self._suspicions.items() if key in state.unvalidated_imports}
        explanation = None
        if suspect := state.suspect_ancestors.get(state.release.released):
            text = self._suspicions.get(suspect, "the outcomes of one tower contradict it")
            explanation = f"generation {suspect}: {text}; no second tower has confirmed or refuted that"
        self._context.set_condition("import_suspect", explanation)

    async def _validate_import(self, base: Snapshot, number: int) -> None:
        state = base.state
        later_verdicts = _find_later_imports(state, number)
        if (manifest := _find_hub_model(base, number)) is None:  # An archive or a backup may return it.
            remaining = {key: baseline for key, baseline in state.unvalidated_imports.items() if key != number}
            inactive = tuple(sorted({*state.inactive_validations, number}))
            state = replace(state, unvalidated_imports=remaining, inactive_validations=inactive)
            await self._replica.commit_state(base, state)
            return
        is_superseded = any(
            verdict != "in_trial" and state.unvalidated_imports.get(key) is None
            for key, verdict in later_verdicts.items()
        )
        if is_superseded and state.unvalidated_imports[number] is not None:
            unvalidated = state.unvalidated_imports | {number: None}  # No automatic rollback can restore it any more.
            await self._replica.commit_state(base, replace(state, unvalidated_imports=unvalidated))
            return
        replaced_suspect = _find_replaced_suspect(base, number)
        attempt = state.samples, self._intake.count_queued_deltas(), replaced_suspect
        if "in_trial" in later_verdicts.values() or attempt == self._attempts.get(number) or not any(attempt[:2]):
            return
        self._attempts[number], is_suspect = attempt, number in state.suspect_ancestors.values()
        pair, baseline = await self._replica.blobs.load_pair(manifest), state.unvalidated_imports[number]
        if baseline is None and is_suspect:  # No failure restores it, but only a comparison can end the suspicion.
            baseline = _select_predecessor(state, number)
        try:
            result = await self._evaluate_pair(base, pair, number, baseline)
        except InputError as error:
            del self._attempts[number]
            await self._reject_import(base, number, str(error))
            return
        suspicion, shares_fault = result.suspicion, None
        if replaced_suspect and not suspicion:
            shares_fault = await self._repeat_comparison(base, pair, replaced_suspect)
        if shares_fault:
            suspicion = f"the outcomes of one tower contradict import {replaced_suspect}, and do not clear this one"
        if result.is_valid and not suspicion and not base.is_comparison_deferred(state.unvalidated_imports[number]):
            state = _remove_import(state, number)
        elif suspicion:
            self._suspicions[number] = suspicion
            state = state if is_suspect else _mark_suspect(base, number)
        elif shares_fault is False:
            state = _clear_suspect(state, number)
        if state is not base.state:
            del self._attempts[number]  # The commit may fail.
            await self._replica.commit_state(base, state)
            self._attempts[number] = attempt

    async def _repeat_comparison(self, base: Snapshot, pair: ModelPair, suspect: int) -> bool | None:
        """Return whether `pair` may fail the comparison that the import `suspect` fails, or None without its rows."""
        try:
            result = await self._evaluate_pair(base, pair, suspect, _select_predecessor(base.state, suspect))
        except InputError:
            return True
        return result.is_disputed

    async def _evaluate_pair(
        self, base: Snapshot, pair: ModelPair, first_generation: int, baseline: int | None
    ) -> ServedModelResult:
        """Return `validate_served_import` on the samples since `first_generation`."""
        fleet, queued_samples = self._context.fleet, self._intake.list_queued_samples()
        samples, reference = await self._replica.read_samples(base), await self._load_baseline(base, baseline)
        arguments = pair, first_generation, samples, queued_samples, fleet.learning, len(fleet.towers), reference
        try:
            return await asyncio.to_thread(
                lambda: run_in_child(self._replica.blobs.local, validate_served_import, *arguments)
            )
        except ChildProcessError as error:  # The rows of one tower can cause that.
            return ServedModelResult(False, f"the reported outcomes cannot be evaluated: {error}")

    async def _load_baseline(self, base: Snapshot, baseline: int | None) -> ModelPair | None:
        """Return the pair of generation `baseline`, if the core still has it."""
        if baseline is None or baseline not in base.state.retained:
            return None
        try:
            return await self._replica.blobs.load_pair(base.manifests[baseline])
        except CallError as error:
            if not self._replica.blobs.is_loss(error):
                raise
            return None

    async def _reject_import(self, base: Snapshot, number: int, reason: str) -> None:
        baseline, state = base.state.unvalidated_imports[number], _remove_import(base.state, number)
        state = replace(state, refuted_imports=base.state.refuted_imports)  # A failure is no refutation.
        if baseline is not None and number > state.release.released:  # The released generation has its own checks.
            baseline = state.release.released
        elif baseline in state.failed_ancestors:
            baseline = _select_predecessor(state, number) or baseline
        if baseline is not None and baseline in state.retained and not _find_later_imports(state, number):
            state = state.update_record(number, verdict="rejected", reason=reason)
            cause = f"generation {number} was rejected"
            await commit_rollback(
                self._replica, interrupt_later_import(base.replace_state(state), baseline), baseline, cause
            )
        else:
            state = _replace_baselines(base, state, number, baseline)
            await self._replica.commit_state(base, state.update_record(number, verdict="unhealthy", reason=reason))
        self._context.log.emit_event("deferred_validation_failed", "warning", generation=number, reason=reason)


def _find_later_imports(state: CoreState, number: int) -> dict[int, Verdict]:
    """Return the verdicts of the imports after `number` that all towers have got, and that no rollback discarded."""
    later = (record for record in state.history if number < record.generation <= state.release.released)
    records = (record for record in later if record.kind == "import")
    return {record.generation: record.verdict for record in records if record.verdict not in _DISCARDED_VERDICTS}


def _select_predecessor(state: CoreState, number: int) -> int | None:
    return state.select_healthiest(key for key in state.released_generations if key < number)


def _find_replaced_suspect(base: Snapshot, number: int) -> int | None:
    """Return the first of the consecutive suspect imports that the import `number` has replaced, if any."""
    manifest = base.manifests.get(number)
    suspect = base.state.suspect_ancestors.get(manifest.replaces) if manifest else None
    if suspect is None or suspect >= number or suspect not in base.state.unvalidated_imports:
        return None
    return _find_replaced_suspect(base, suspect) or suspect


def _replace_baselines(base: Snapshot, state: CoreState, failed_lineage: int, baseline: int | None) -> CoreState:
    """Return `state` in which a failed import restores `baseline` instead of a generation of `failed_lineage`."""
    failed_numbers = {key for key, manifest in base.manifests.items() if manifest.lineage == failed_lineage}
    changes = {
        key: baseline for key, value in state.unvalidated_imports.items() if baseline and value in failed_numbers
    }
    return replace(state, unvalidated_imports=state.unvalidated_imports | changes)


def _find_hub_model(base: Snapshot, number: int) -> Manifest | None:
    """Return the import `number`, or its oldest retained descendant."""
    retained = (base.manifests[key] for key in base.state.retained)
    return next((manifest for manifest in retained if number in (manifest.number, manifest.lineage)), None)


def _remove_import(state: CoreState, number: int) -> CoreState:
    remaining = {key: baseline for key, baseline in state.unvalidated_imports.items() if key != number}
    return _clear_suspect(replace(state, unvalidated_imports=remaining), number)


def _clear_suspect(state: CoreState, number: int) -> CoreState:
    return _replace_suspects(state, {key: old for key, old in state.suspect_ancestors.items() if old != number})


def _mark_suspect(base: Snapshot, number: int) -> CoreState:
    """Return the state in which the import `number`, its copies and its descendants are suspect."""
    suspects = extend_suspects(base.state.suspect_ancestors | {number: number}, base.manifests)
    return _replace_suspects(base.state, suspects)


def _replace_suspects(state: CoreState, suspects: dict[int, int]) -> CoreState:
    """Return `state` with `suspects`, and with the rollback target that follows from them."""
    if suspects == state.suspect_ancestors:
        return state
    refuted = select_refuted_imports((*state.refuted_imports, *state.suspect_ancestors.values()), suspects)
    state = replace(state, suspect_ancestors=suspects, refuted_imports=refuted)
    target = state.select_healthiest(state.released_generations[:-1])
    return state if target in (None, state.release.rollback_target) else state.update_release(rollback_target=target)
