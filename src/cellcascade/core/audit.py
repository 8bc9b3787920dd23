"""The audit log: one `operator_command` event for each result of an operator's command."""

from typing import Literal

from cellcascade.generation import operator_messages, recovery_messages
from cellcascade.link.rpc import Peer, PermissionDeniedError, RejectedError
from cellcascade.node.log import EventLog
from cellcascade.settings.messages import WRITE_SETTINGS, WRITE_SIGNING_KEY
from cellcascade.telemetry.decision_messages import QUERY_DECISIONS

CommandResult = Literal["started", "succeeded", "refused", "denied"]

_COMMAND_NAMES = {
    operator_messages.PUBLISH.name: "publish",
    operator_messages.PROMOTE.name: "promote",
    operator_messages.END_SHADOW.name: "rollback --shadow",
    operator_messages.ROLL_BACK.name: "rollback",
    operator_messages.SET_PAUSED.name: "pause or resume",
    operator_messages.SET_PINNED.name: "pin or unpin",
    operator_messages.COMMIT_REVOCATIONS.name: "revoke",
    operator_messages.SET_VALIDATION_ROWS.name: "validation",
    recovery_messages.EXCLUDE_HUBS.name: "exclude",
    recovery_messages.READ_BACKUP_INDEX.name: "backup",
    recovery_messages.RESTORE_BACKUP.name: "restore",
    WRITE_SETTINGS.name: "push",
    WRITE_SIGNING_KEY.name: "push",
    QUERY_DECISIONS.name: "decisions",
}


def log_command(
    log: EventLog, operator_id: str, command: str, result: CommandResult = "succeeded", **fields: object
) -> None:
    level: Literal["info", "warning"] = "warning" if result in ("refused", "denied") else "info"
    log.emit_event("operator_command", level, operator=operator_id, command=command, result=result, **fields)


def log_rejection(log: EventLog, peer: Peer, method_name: str, error: RejectedError) -> None:
    """Importer logs the refusals of PUBLISH itself, because an import outlasts its calls."""
    command = _COMMAND_NAMES.get(method_name, method_name)
    if isinstance(error, PermissionDeniedError):
        log_command(log, peer.node_id, command, "denied", reason=str(error))
    elif method_name != operator_messages.PUBLISH.name:
        log_command(log, peer.node_id, command, "refused", reason=str(error))
