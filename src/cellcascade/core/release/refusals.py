"""Records a refused `publish`, which has no generation, in the audit log and in the core's state."""

import contextlib
import time

from msgspec.structs import replace

from cellcascade.core.audit import log_command
from cellcascade.core.store.replica import ConflictError, Replica
from cellcascade.generation.history import RefusedImport
from cellcascade.generation.operator_messages import PublishRequest
from cellcascade.link.rpc import CallError
from cellcascade.node.log import EventLog

MAX_REFUSAL_COUNT = 8
MAX_REASON_LENGTH = 400
_COMMIT_ATTEMPT_COUNT = 3


async def record_refusal(
    log: EventLog, replica: Replica, request: PublishRequest, operator_id: str, error: Exception
) -> None:
    """A failed commit is ignored, so that the caller still gets `error`."""
    model_hash, reason = request.content_hash, str(error)
    log_command(log, operator_id, "publish", "refused", model_hash=model_hash, label=request.label, reason=reason)
    refusal = RefusedImport(time.time(), operator_id, request.label, model_hash, reason[:MAX_REASON_LENGTH])
    with contextlib.suppress(CallError, OSError):
        for _ in range(_COMMIT_ATTEMPT_COUNT):
            base = await replica.read_snapshot()
            refusals = (refusal, *base.state.refused_imports)[:MAX_REFUSAL_COUNT]
            with contextlib.suppress(ConflictError):
                await replica.commit_state(base, replace(base.state, refused_imports=refusals))
                return
