"""Decides whether models that all towers have not served yet may go to more towers.

Invariant: `publish`, a queued or repeated import, `promote`, and a rollback to a generation that no tower has served
all pass `admit_models` on the snapshot that their commit replaces.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from cellcascade.config.fleet import Fleet
from cellcascade.core.policy.state import RESUMED_REQUEST_PREFIX, CoreState
from cellcascade.core.release.part_sources import check_kept_parts, check_part_sources, find_replaced_manifest
from cellcascade.core.release.trusted_rows import read_trusted_rows
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.core.validation.child_process import ResultT, run_in_child
from cellcascade.core.validation.model_checks import validate_import
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.operator_messages import PublishRequest
from cellcascade.model.spec import DecisionType, ModelPair
from cellcascade.node.context import NodeContext

_ROWS_HASH_LENGTH = 16


class Operator(NamedTuple):
    id: str
    certificate_ids: tuple[str, ...] = ()
    """See `Peer`. The core itself has none."""


class Command(NamedTuple):
    operator: Operator
    request: PublishRequest | None = None
    """Set if the command commits an import. The importer validates its pair unless `skip_validation` is set."""
    stored: Manifest | None = None
    """The committed generation whose models the command releases, if they are not new."""
    is_promotion: bool = False


class Admission:
    def __init__(self, context: NodeContext, replica: Replica) -> None:
        self._context = context
        self._replica = replica
        self._lock = asyncio.Lock()
        self._last_result: tuple[object, str | None] = None, None
        """The inputs and the error of the last check on trusted rows, which may outlast the call that repeats it."""

    async def admit_models(self, base: Snapshot, command: Command, pair: ModelPair | None = None) -> None:
        """Raise InputError if `command` may not commit on `base`. `pair` is that of `command.stored`, if loaded."""
        check_command(base.state, self._context.fleet, command)
        request, stored = command.request, command.stored
        if request:
            check_part_sources(request, find_replaced_manifest(base))
        if stored is None or base.released is None:
            return
        if (
            stored.kind == "import"
            and not has_served(base, stored.number)
            and stored.number != base.state.interrupted_import
        ):
            check_kept_parts(stored, base)
        rows_hash = get_trusted_rows_hash(base.state)
        is_checked = stored.kind == "import" and (
            stored.provenance.trusted_rows_hash == rows_hash or has_skipped_validation(base.state, stored)
        )
        if rows_hash and not is_checked and (request is None or request.skip_validation):
            async with self._lock:
                if self._last_result[0] != (inputs := (stored.number, base.released.number, rows_hash)):
                    self._last_result = inputs, await self._find_trusted_row_error(base, base.released, stored, pair)
                if error := self._last_result[1]:
                    raise InputError(f"generation {stored.number} fails on the trusted rows: {error}")

    def evaluate_models(self, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        try:
            return run_in_child(self._replica.blobs.local, function, *arguments)
        except ChildProcessError as error:  # The other site would fail likewise.
            raise InputError(f"the pair cannot be validated: {error}") from error

    async def _find_trusted_row_error(
        self, base: Snapshot, released: Manifest, stored: Manifest, pair: ModelPair | None
    ) -> str | None:
        pair, current = (
            pair or await self._replica.blobs.load_pair(stored),
            await self._replica.blobs.load_pair(released),
        )
        try:
            rows, _ = await read_trusted_rows(self._replica, base, current.schema, pair.schema)
            arguments = (
                pair,
                current,
                None,
                self._context.fleet.learning,
                rows,
                stored.kind != "import",
                tuple(DecisionType),
            )
            await asyncio.to_thread(lambda: self.evaluate_models(validate_import, *arguments))
        except InputError as error:
            return str(error)
        return None


def check_command(state: CoreState, fleet: Fleet, command: Command) -> None:
    """The checks of `admit_models` that need no model. A waiting command repeats them, so that it ends at once."""
    certificate_ids = command.operator.certificate_ids
    if any(key in fleet.revoked_certificates or key in fleet.retired_authorities for key in certificate_ids):
        raise InputError(f"the certificate of {command.operator.id} was revoked or retired before the commit")
    if command.is_promotion and state.paused:
        raise InputError("releases are paused; run `cellcascade resume` first")
    if (request := command.request) is None:
        return
    if request.request_id == state.superseded_request_id:
        raise InputError("a later `publish --skip-canary` has superseded this import")
    if request.request_id.startswith(RESUMED_REQUEST_PREFIX) and state.interrupted_import is None:
        raise InputError("a later `rollback` or `publish` has ended the import that the core was repeating")
    if request.promoted_shadow and request.promoted_shadow != state.release.get_shadow():
        raise InputError(f"a later command has ended the shadow run of generation {request.promoted_shadow}")
    if request.plan and request.plan.is_shadow and state.release.get_rollout(state.interrupted_import):
        raise InputError(
            f"the waves of generation {state.interrupted_import} have yet to start again, and a shadow run would "
            "replace them; wait for them, or publish that import again"
        )


def get_trusted_rows_hash(state: CoreState) -> str:
    return state.validation_rows.sha256[:_ROWS_HASH_LENGTH] if state.validation_rows else ""


def has_skipped_validation(state: CoreState, stored: Manifest) -> bool:
    """Release 0.5 stored no `trusted_rows_hash`, so only the record's cause has the options of its `publish`."""
    words = record.cause.split() if (record := state.get_record(stored.number)) else []
    return stored.provenance.trusted_rows_hash is None and (words[:1] != ["publish"] or "--skip-validation" in words)


def has_served(base: Snapshot, number: int) -> bool:
    """Return False if generation `number` was withheld or rejected before its release to all towers, or is a shadow."""
    if (verdict := base.state.get_verdict(number)) == "rejected":
        return any(item.replaces == number for item in base.manifests.values())
    return verdict != "withheld" and number != base.state.release.get_shadow()  # A recovery replaces its verdict.
