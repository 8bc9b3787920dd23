"""A worker's record of its towers, their messages and the requests that wait for them. It performs no I/O."""

import math
from dataclasses import dataclass, field

import msgspec

from cellcascade.link.datagram.envelope import IncomingRequest
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.escalation import BACKUP, FIRST, Request

_CACHED_MESSAGE_COUNT = 64
"""For each session. A copy of an evicted message is computed again."""


class Computation(msgspec.Struct, gc=False, eq=False):
    """What the copies of one message share."""

    message_id: int
    is_backup: bool
    counter: int
    """Of the request that has brought it. Only a call with that request computes it."""
    body: bytes
    """Empty once a model call has taken it, or the worker has refused it."""
    answer: bytes | None = None
    """None until the rows are computed, and empty if they were refused."""


class QueuedRequest(msgspec.Struct, gc=False, eq=False):
    envelope: IncomingRequest
    tower: "TowerState"
    model: ServedModel
    computations: list[Computation]
    row_count: int
    backup_row_count: int
    """Both count only the messages that no earlier request has brought."""
    deadline_s: float

    def is_waiting_copy(self) -> bool:
        """Return whether it has only copies, of which one still waits for a model call."""
        return not self.row_count and any(item.body and not item.is_backup for item in self.computations)


@dataclass(slots=True, eq=False)
class TowerState:
    """Of one session."""

    is_guest: bool = False
    slack_s: float = math.inf
    """The smoothed time from the arrival of a first transmission to its deadline."""
    row_count: int = 0
    shed_row_count: int = 0
    """Received and refused in the load controller's current interval."""
    rows_per_s: float = 0.0
    """Without refused rows. Smoothed over seconds, so that a quiet tower's burst does not make it a busy one."""
    active_s: float = 0.0
    cache: list[Computation | None] = field(default_factory=lambda: [None] * _CACHED_MESSAGE_COUNT)
    parts: dict[tuple[int, int], dict[int, bytes]] = field(default_factory=dict)

    def join_parts(self, request: Request) -> None:
        """Replace the part in `request` with its whole message, or with none while another part is missing."""
        messages, request.messages = request.messages[:1], []
        for message in messages:
            parts = self.parts.setdefault((message.message_id, request.part_count), {})
            parts[request.part_index % request.part_count] = message.body
            if len(parts) == request.part_count:
                message.body = b"".join([parts[index] for index in range(request.part_count)])
                request.messages.append(message)
        if len(self.parts) > _CACHED_MESSAGE_COUNT:
            del self.parts[next(iter(self.parts))]

    def add_request(self, envelope: IncomingRequest, request: Request, model: ServedModel) -> QueuedRequest:
        cache, computations = self.cache, []
        row_count = backup_row_count = 0
        for message in request.messages:
            message_id, kind = message.message_id, message.kind
            known = cache[message_id % _CACHED_MESSAGE_COUNT]
            if known is None or known.message_id != message_id or (known.is_backup and not known.answer):
                known = Computation(message_id, kind == BACKUP, envelope.counter, message.body)
                cache[message_id % _CACHED_MESSAGE_COUNT] = known
                if kind == BACKUP:
                    backup_row_count += message.row_count
                else:
                    row_count += message.row_count
                if kind == FIRST:
                    slack_s = envelope.deadline_s - envelope.arrival_s
                    self.slack_s = slack_s if self.slack_s == math.inf else 0.9 * self.slack_s + 0.1 * slack_s
            computations.append(known)
        if computations:
            self.row_count += row_count
            self.active_s = envelope.arrival_s
        return QueuedRequest(envelope, self, model, computations, row_count, backup_row_count, envelope.deadline_s)
