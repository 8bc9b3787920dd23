"""Continues the imports and releases that a restart, a failover or the loss of the core's disks has interrupted."""

from msgspec.structs import replace

from cellcascade.core.polling import repeat_step
from cellcascade.core.recovery.continuation import find_lost_rollback
from cellcascade.core.release.admission import Operator
from cellcascade.core.release.importer import Importer, format_resumed_request_id
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import PublishRequest
from cellcascade.link.rpc import CallError
from cellcascade.node.context import NodeContext

MAX_START_COUNT = 5
"""A queued import that ends the process which validates it must not do so at every start."""


class PendingImports:
    def __init__(self, context: NodeContext, replica: Replica, leadership: Leadership, importer: Importer) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._importer = importer
        self._counted_id: str | None = None

    async def run(self) -> None:
        await repeat_step(self._context, self._start_import, "import_failed")

    async def _start_import(self) -> None:
        base, state, blobs = self._replica.snapshot, self._replica.snapshot.state, self._replica.blobs
        if not self._leadership.can_commit() or self._importer.is_importing():
            return
        if number := next((key for key in state.lost_generations if key in state.retained), None):
            state.check_final(number)
            await self._release_returned_generation(base, number)
            return
        if base.released and state.interrupted_import and state.interrupted_import in state.retained:
            await blobs.fetch_generation(manifest := base.manifests[state.interrupted_import])
            request_id = format_resumed_request_id(state)
            # It has been validated, or was published without validation. The deferred validation checks it again.
            request = PublishRequest(request_id, manifest.tower.spec, manifest.hub.spec, manifest.gates, True, False)
            request = replace(request, label=manifest.provenance.label)
            if self._importer.start_import(
                request, Operator(f"the core, which repeats the trial of {manifest.number}")
            ):
                return
        if (queued := state.queued_import) and queued.request.request_id != self._counted_id:
            is_dropped = queued.start_count >= MAX_START_COUNT
            counted = None if is_dropped else replace(queued, start_count=queued.start_count + 1)
            await self._replica.commit_state(base, replace(state, queued_import=counted))
            self._counted_id = queued.request.request_id
            if is_dropped:
                raise InputError(f"dropped the queued import after {MAX_START_COUNT} restarts; publish it again")
        elif queued:
            try:
                for ref in queued.blobs:
                    await blobs.fetch_blob(ref)
            except CallError as error:
                if blobs.is_loss(error):
                    await self._replica.commit_state(base, replace(state, queued_import=None))
                raise
            if not self._importer.start_import(queued.request, Operator(queued.operator_id, queued.certificate_ids)):
                await self._replica.commit_state(base, replace(state, queued_import=None))

    async def _release_returned_generation(self, base: Snapshot, number: int) -> None:
        """Only an operator's command changes the lineage. Within one, the core keeps what it has learned since."""
        lost = base.state.lost_generations
        state = replace(base.state, lost_generations=lost[: lost.index(number)])
        if state.interrupted_import == base.manifests[number].lineage:
            state = replace(state, interrupted_import=None, interrupted_baseline=None)
        if base.released and base.released.lineage == base.manifests[number].lineage:
            await self._replica.commit_state(base, state.update_release())
        else:
            cause, lost_rollback = "a lost release returned", find_lost_rollback(base, state.release.released, number)
            await commit_rollback(self._replica, base.replace_state(state), number, cause, lost_rollback=lost_rollback)
