"""Answers the queries that the responses to a tower's reports bring, one at a time, within the sync budget."""

import asyncio
from collections import deque
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from cellcascade.background.jobs import run_long_job
from cellcascade.errors import InputError
from cellcascade.link.rpc import CallError, Transport
from cellcascade.link.upload import UploadChunk, upload_payload
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.telemetry.decision_messages import UPLOAD_ANSWER, AnswerHeader, DecisionAnswer, DecisionQuery
from cellcascade.tower.log.search import search_log
from cellcascade.tower.log.writer import CONDITION, DecisionLog

FLUSH_TIMEOUT_S = 10.0
_SEARCH_CPU_SHARE = 0.5
_UPLOAD_TIMEOUT_S = 5.0


class QueryResponder:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        log: DecisionLog,
        admit_search: Callable[[DecisionQuery], bool],
    ) -> None:
        self._admit_search = admit_search
        self._refusals = FailureLog(context.log, "decision_query_refused")
        self._context = context
        self._transport = transport
        self._log = log
        self._offers: list[tuple[str, DecisionQuery]] = []
        """The queries of the last response, each with the machine that sent it."""
        self._offered = asyncio.Event()
        self._answered_ids = deque[int](maxlen=64)
        self._unsent: tuple[int, DecisionAnswer] | None = None
        """A query's ID and its answer. An upload resumes at its offset only if the payload is the same."""

    def set_queries(self, machine_id: str, queries: list[DecisionQuery]) -> None:
        """A site offers a query until it has the answer, so one whose upload fails is repeated."""
        self._offers = [(machine_id, query) for query in queries]
        if queries:
            self._offered.set()

    async def run(self) -> None:
        while await self._offered.wait():
            self._offered.clear()
            while self._offers:
                machine_id, query = self._offers.pop(0)
                if query.id in self._answered_ids:
                    continue
                try:
                    if self._unsent is None or self._unsent[0] != query.id:
                        if not self._admit_search(query):  # After a restart, the site signs it again.
                            problem = f"query {query.id} has no valid signature, or has been repeated"
                            self._refusals.record_failure(InputError(problem), machine=machine_id)
                            continue
                        self._unsent = query.id, await self._build_answer(query)
                    await self._upload_answer(machine_id, query, self._unsent[1])
                    self._unsent = None
                    self._answered_ids.append(query.id)
                except CallError as error:
                    self._context.log.emit_event("decision_query_failed", "warning", error=str(error))

    async def _build_answer(self, query: DecisionQuery) -> DecisionAnswer:
        context, settings = self._context, self._context.fleet.decision_log
        if not settings.max_size_mb:
            return DecisionAnswer(error="it keeps no decision log, because decision_log.max_size_mb is 0")
        if not await self._log.wait_for_flush(FLUSH_TIMEOUT_S):  # A search would stall the background process too.
            return DecisionAnswer(error=f"its disk or background process did not respond within {FLUSH_TIMEOUT_S:g} s")
        query = replace(query, includes_inputs=query.includes_inputs and settings.store_inputs)
        unsaved_counts = list(self._log.unsaved_counts.values())
        try:
            answer = await run_long_job(_SEARCH_CPU_SHARE, search_log, context.disk, query, unsaved_counts)
        except (OSError, InputError) as error:
            return DecisionAnswer(error=f"it cannot read its decision log: {error}")
        answer.problem = context.conditions.get(CONDITION, "")
        answer.tower_time_ms = int(1000 * context.get_unix_time_s())
        return answer

    async def _upload_answer(self, machine_id: str, query: DecisionQuery, answer: DecisionAnswer) -> None:
        payload = msgspec.msgpack.encode(answer)
        header = AnswerHeader(query.id, self._context.node_id, await asyncio.to_thread(compute_blob_ref, payload))
        await upload_payload(
            lambda offset, data: self._transport.call_method(
                machine_id, UPLOAD_ANSWER, UploadChunk(header, offset, data), _UPLOAD_TIMEOUT_S
            ),
            payload,
            self._transport.chunk_bytes,
        )
