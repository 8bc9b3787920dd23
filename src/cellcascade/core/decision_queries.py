"""Holds an operator's query of a decision log until the tower has uploaded its answer. Any site serves it."""

import asyncio
from dataclasses import dataclass, field

import msgspec

from cellcascade.core.audit import log_command
from cellcascade.core.fleet_status import DISCONNECT_INTERVAL_COUNT, FleetStatus
from cellcascade.errors import InputError
from cellcascade.generation.manifest import QUORUM_FLEET_FORMAT
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Peer, RetryLaterError, Router
from cellcascade.link.upload import UploadProgress
from cellcascade.node.context import NodeContext
from cellcascade.node.notifier import Notifier
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.telemetry.decision_messages import (
    FORWARD_ANSWER,
    MAX_ANSWER_BYTES,
    QUERY_DECISIONS,
    AnswerChunk,
    AnswerProgress,
    DecisionQuery,
)
from cellcascade.telemetry.messages import HubReport
from cellcascade.telemetry.query_signature import sign_query

MAX_QUERY_COUNT = 16
HOLD_S = 1.0
ABANDONED_S = 5.0
"""A query ends when its operator has not called for this long."""
MAX_SILENCE_S = 60.0


@dataclass
class _OpenQuery:
    query: DecisionQuery
    operator_id: str
    called_s: float
    progress_s: float
    content: BlobRef | None = None
    data: bytearray = field(default_factory=bytearray)
    error: str = ""

    def is_finished(self) -> bool:
        return bool(self.error) or (self.content is not None and len(self.data) >= self.content.size_bytes)


class DecisionQueries:
    def __init__(self, context: NodeContext, router: Router, fleet_status: FleetStatus, keyring: Keyring) -> None:
        self._keyring = keyring
        self._context = context
        self._fleet_status = fleet_status
        self._queries: dict[int, _OpenQuery] = {}
        self._changed = Notifier()
        self._start_s = asyncio.get_running_loop().time()
        fleet_status.list_queries = self._list_queries
        router.add_handler(QUERY_DECISIONS, self._handle_query)
        router.add_handler(FORWARD_ANSWER, self._handle_chunk)

    async def _handle_query(self, peer: Peer, query: DecisionQuery) -> bytes:
        now_s, fleet, tower_id = asyncio.get_running_loop().time(), self._context.fleet, query.tower_id
        if tower_id not in fleet.towers_by_id:
            raise InputError(f"the fleet has no tower {tower_id!r}; `cellcascade status QUERY` finds IDs")
        self._delete_abandoned_queries()
        if (entry := self._queries.get(query.id)) is None:
            if sum(not item.is_finished() for item in self._queries.values()) >= MAX_QUERY_COUNT:
                raise RetryLaterError(f"{MAX_QUERY_COUNT} decision queries are running; try again later")
            entry = self._queries[query.id] = _OpenQuery(query, peer.node_id, now_s, now_s)
            fields = {name: value for name, value in msgspec.structs.asdict(query).items() if name != "signature"}
            log_command(self._context.log, peer.node_id, "decisions", "started", **fields)
        if (entry.query, entry.operator_id) != (query, peer.node_id):
            raise InputError(f"another query has the ID {query.id}")
        entry.called_s = now_s
        if not entry.is_finished():
            entry.error = self._describe_silence(entry, now_s)
        if not await self._changed.wait_until(entry.is_finished, HOLD_S):
            return b""
        if entry.error:
            raise RetryLaterError(entry.error)
        return bytes(entry.data)

    def _describe_silence(self, entry: _OpenQuery, now_s: float) -> str:
        tower_id, status = entry.query.tower_id, self._fleet_status
        disconnect_s = DISCONNECT_INTERVAL_COUNT * self._context.fleet.telemetry.report_interval_s
        if tower_id not in status.get_connected_nodes() and now_s > self._start_s + disconnect_s:
            reports = status.get_known_nodes().get(tower_id)
            silence_s = now_s - (reports.received_s if reports else self._start_s)
            return f"tower {tower_id} is offline: no report has come through any hub in the last {silence_s:.0f} s"
        if now_s > entry.progress_s + MAX_SILENCE_S + disconnect_s:
            return f"tower {tower_id} reports, but has sent no part of its answer for {now_s - entry.progress_s:.0f} s"
        return ""

    def _list_queries(self, machine_id: str, report: HubReport) -> list[DecisionQuery]:
        """Return the queries for the towers and guests of the machine's hub, and end those that cannot pass."""
        self._delete_abandoned_queries()
        queries = []
        for entry in self._queries.values():
            if entry.is_finished() or not self._is_tower_of_machine(tower_id := entry.query.tower_id, machine_id):
                continue
            if reports := self._fleet_status.get_known_nodes().get(tower_id):
                queries.append(sign_query(entry.query, reports.boot_id, self._keyring))
            if tower_id in report.towers:  # An old machine removes the tower's format, so the machine is checked first.
                for node_id, item in ((machine_id, report.machine), (tower_id, report.towers[tower_id])):
                    if item.fleet_format < QUORUM_FLEET_FORMAT and not entry.error:
                        path = f", through which {tower_id} reports," if node_id == machine_id else ""
                        entry.error = f"{node_id}{path} runs {item.software_version}, which has no decision queries"
                        self._changed.notify_waiters()
        return queries

    async def _handle_chunk(self, peer: Peer, chunk: AnswerChunk) -> AnswerProgress:
        header, entry = chunk.header, self._queries.get(chunk.header.query_id)
        if entry is None or entry.is_finished():
            return UploadProgress()
        if header.tower_id != entry.query.tower_id or not self._is_tower_of_machine(header.tower_id, peer.node_id):
            raise InputError(f"{peer.node_id} cannot answer a query for {entry.query.tower_id}")
        if not chunk.offset + len(chunk.data) <= header.content.size_bytes <= 2 * MAX_ANSWER_BYTES:
            raise InputError(f"the answer exceeds its stated size or {2 * MAX_ANSWER_BYTES} bytes")
        if header.content != entry.content:  # The tower has searched again after a failed upload.
            entry.content, entry.data = header.content, bytearray()
        if chunk.offset == len(entry.data):
            entry.data += chunk.data
            entry.progress_s = asyncio.get_running_loop().time()
        self._changed.notify_waiters()
        return UploadProgress(None if entry.is_finished() else len(entry.data))

    def _is_tower_of_machine(self, tower_id: str, machine_id: str) -> bool:
        fleet = self._context.fleet
        hub_id = fleet.get_hub(machine_id).id
        return fleet.is_tower_of_hub(tower_id, hub_id) or fleet.is_guest_of_hub(tower_id, hub_id)

    def _delete_abandoned_queries(self) -> None:
        oldest_s = asyncio.get_running_loop().time() - ABANDONED_S
        self._queries = {key: entry for key, entry in self._queries.items() if entry.called_s > oldest_s}
