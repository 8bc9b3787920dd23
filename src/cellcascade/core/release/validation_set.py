"""Stores the operator's trusted validation rows in the core's state."""

import asyncio

from msgspec.structs import replace

from cellcascade.core.audit import log_command
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import Proposal
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.core.validation.model_checks import check_trusted_rows
from cellcascade.errors import InputError
from cellcascade.generation.commands import VALIDATION
from cellcascade.generation.operator_messages import SET_VALIDATION_ROWS, PublishProgress, ValidationRowsRequest
from cellcascade.link.rpc import Peer, Router
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef

MAX_VALIDATION_BYTES = 64 << 20


class ValidationSetService:
    def __init__(self, context: NodeContext, router: Router, replica: Replica, leadership: Leadership) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        router.add_handler(SET_VALIDATION_ROWS, self._handle_request)

    async def _handle_request(self, peer: Peer, request: ValidationRowsRequest) -> PublishProgress:
        self._leadership.check_can_commit()
        base, blobs, rows = await self._replica.read_snapshot(), self._replica.blobs, request.rows
        if base.state.get_request_result(request.request_id) is None:
            if rows is not None:
                if rows.size_bytes > MAX_VALIDATION_BYTES:
                    raise InputError(f"the rows take {rows.size_bytes} bytes; the limit is {MAX_VALIDATION_BYTES}")
                await blobs.pin_import(request.request_id, [rows])
                if missing := await blobs.list_missing([rows]):
                    return PublishProgress(missing=missing)
                await self._check_and_replicate(base, rows)
            state = replace(base.state, validation_rows=rows).add_request(request.request_id, VALIDATION)
            await self._replica.commit_state(base, state)
            blobs.unpin_import(request.request_id)
        log_command(self._context.log, peer.node_id, "validation clear" if rows is None else "validation set")
        return PublishProgress(base.state.release.head)

    async def _check_and_replicate(self, base: Snapshot, rows: BlobRef) -> None:
        blobs, proposal = self._replica.blobs, Proposal(base.record.version, frozenset([rows]))
        if base.released is None:
            raise InputError("the core has no generation yet; publish a model pair first")
        await asyncio.to_thread(check_trusted_rows, await blobs.read_blob(rows), await blobs.load_pair(base.released))
        await blobs.pin_proposal(proposal)
        await blobs.replicate_proposal(proposal)
