"""Validates the hub model of an import that was committed without labelled rows, as soon as hubs submit some."""

import asyncio

from msgspec.structs import replace

from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import CoreState, Snapshot
from cellcascade.core.validation.model_checks import validate_served_hub_model
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.node.context import NodeContext

_DISCARDED_VERDICTS = ("rejected", "withheld", "rolled_back", "replaced")


class DeferredValidator:
    def __init__(self, context: NodeContext, replica: Replica, intake: BatchIntake) -> None:
        self._context = context
        self._replica = replica
        self._intake = intake
        self._attempts: dict[int, object] = {}
        """By import, what identifies the samples of its last validation that had no result."""

    async def validate_imports(self) -> None:
        """An import that a later one has replaced is still checked, because a rollback can restore it."""
        numbers = sorted(self._replica.snapshot.state.unvalidated_imports, reverse=True)
        self._attempts = {number: attempt for number, attempt in self._attempts.items() if number in numbers}
        for number in numbers:
            if number in (base := self._replica.snapshot).state.unvalidated_imports:
                await self._validate_import(base, number)

    async def _validate_import(self, base: Snapshot, number: int) -> None:
        state = base.state
        later_verdicts = {
            record.verdict for record in state.history if record.kind == "import" and record.generation > number
        }.difference(_DISCARDED_VERDICTS)
        if (manifest := _find_hub_model(base, number)) is None:
            await self._replica.commit_state(base, _remove_import(state, number))
            return
        if later_verdicts - {"in_trial"} and state.unvalidated_imports[number] is not None:
            unvalidated = state.unvalidated_imports | {number: None}  # A failure must not roll the later import back.
            await self._replica.commit_state(base, replace(state, unvalidated_imports=unvalidated))
            return
        attempt = state.samples, self._intake.count_queued_deltas()
        if "in_trial" in later_verdicts or attempt in (self._attempts.get(number), (None, 0)):
            return
        self._attempts[number], queued_samples = attempt, self._intake.list_queued_samples()
        pair = await self._replica.blobs.load_pair(manifest)
        samples, settings = await self._replica.read_samples(base), self._context.fleet.learning
        try:
            is_valid = await asyncio.to_thread(
                validate_served_hub_model,
                pair,
                number,
                samples,
                queued_samples,
                settings,
                len(self._context.fleet.towers),
            )
        except InputError as error:
            del self._attempts[number]
            await self._reject_import(base, number, str(error))
            return
        if is_valid:
            del self._attempts[number]
            await self._replica.commit_state(base, _remove_import(state, number))

    async def _reject_import(self, base: Snapshot, number: int, reason: str) -> None:
        baseline, state = base.state.unvalidated_imports[number], _remove_import(base.state, number)
        if baseline is not None and baseline in state.retained:
            state = state.update_record(number, verdict="rejected", reason=reason)
            cause = f"generation {number} was rejected"
            await commit_rollback(self._replica, base.replace_state(state), baseline, cause)
        else:
            await self._replica.commit_state(base, state.update_record(number, verdict="unhealthy", reason=reason))
        self._context.log.emit_event("deferred_validation_failed", "warning", generation=number, reason=reason)


def _find_hub_model(base: Snapshot, number: int) -> Manifest | None:
    """Return the import `number`, or its oldest retained descendant."""
    retained = (base.manifests[key] for key in base.state.retained)
    return next((manifest for manifest in retained if number in (manifest.number, manifest.lineage)), None)


def _remove_import(state: CoreState, number: int) -> CoreState:
    remaining = {key: baseline for key, baseline in state.unvalidated_imports.items() if key != number}
    return replace(state, unvalidated_imports=remaining)
