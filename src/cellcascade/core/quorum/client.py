"""Calls the registers of the hub machines."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Container, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import NodeId, Role
from cellcascade.generation.quorum import (
    REQUEST_REFILL,
    STORE_RECORDS,
    Answer,
    Answers,
    Coverage,
    Records,
    StoreRequest,
    merge_records,
)
from cellcascade.link.rpc import CallError, Empty, Method, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.storage.watermarked_file import Freshness

CALL_TIMEOUT_S = 2.0
MAX_STARTING_CALL_COUNT = 24
"""Hundreds at once would stall the leader's heartbeat."""
MAX_START_S = 0.1
"""After this time, an unanswered call no longer delays the next one. It may need a TLS handshake."""
MAX_CONNECTED_START_S = 0.01
"""The same for a machine that answered its last call, and so has an open channel. A held call has no early answer."""
CHECK_INTERVAL_S_PER_CALL = 0.0001
"""Each check for a quorum visits all machines, so the answers of a large fleet are collected first."""


class ForwardedRequest(msgspec.Struct, frozen=True):
    machine_id: NodeId
    request: StoreRequest


FORWARD_REQUEST = Method("quorum.forward.v1", ForwardedRequest, Answer, (Role.CORE,))
"""For a hub that reaches only the follower."""


class QuorumClient:
    """Between writes, the leading site calls only the machines that are absent, silent or not CURRENT."""

    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, is_leader: Callable[[], bool]
    ) -> None:
        self.answers: dict[str, Answer] = {}
        """The last answer of each machine whose last call succeeded."""
        self.advise_hub_upgrade: Callable[[Container[str]], str | None] = lambda hub_ids: None
        """See FormatGate. Its result replaces the advice to exclude these hubs, which can lose data."""
        self.get_reporting_ids: Callable[[], Container[str]] = lambda: context.fleet.machines_by_id
        """The nodes whose reports reach this site. The last answer of any other machine may be out of date."""
        self._context = context
        self._transport = transport
        self._is_leader = is_leader
        self._records = Records()
        """What each call carries, so that an absent machine gets it at its return."""
        self._refilled_incarnations: dict[str, int] = {}
        self._pending_counts: Counter[str] = Counter()
        self._forwarded_ids: set[str] = set()
        """The machines whose last answer came through the other site."""
        self._changed_ids: set[str] = set()
        """The machines whose last answer is known to be out of date."""
        self._tasks = asyncio.TaskGroup()
        self._start_slots = asyncio.Semaphore(MAX_STARTING_CALL_COUNT)
        router.add_handler(FORWARD_REQUEST, self._forward_request)
        router.add_handler(REQUEST_REFILL, self._handle_refill_request)

    async def run(self) -> None:
        async with self._tasks:
            while True:
                if not self._is_leader():
                    self.answers.clear()
                    self.set_records(Records())
                    await asyncio.sleep(self._context.fleet.release.heartbeat_interval_s / 4)
                    continue
                reporting_ids = self.get_reporting_ids()
                for machine_id in self._context.fleet.machines_by_id:
                    is_current = machine_id in self.answers and self.answers[machine_id].freshness is Freshness.CURRENT
                    is_known = is_current and machine_id in reporting_ids and machine_id not in self._changed_ids
                    if not (is_known or self._pending_counts[machine_id]):
                        self._changed_ids.discard(machine_id)
                        self._start_call(machine_id, StoreRequest(self._records))
                await sleep_interval(lambda: self._context.fleet.distribution.poll_interval_s)

    def refresh_answer(self, machine_id: str) -> None:
        self._changed_ids.add(machine_id)

    def call_silent_machines(self) -> None:
        """Do not wait for the timeouts of their pending calls, which may be from before their return."""
        for machine_id in self._context.fleet.machines_by_id:
            if machine_id not in self.answers:
                self._start_call(machine_id, StoreRequest(self._records))

    def get_coverage(self) -> Coverage:
        return Coverage(self._context.fleet, self.answers)

    def list_unfilled_machines(self) -> dict[str, int]:
        """Return the incarnation of each machine that is not CURRENT, and that no write has begun to refill."""
        return {
            machine_id: answer.incarnation
            for machine_id, answer in self.answers.items()
            if answer.freshness is not Freshness.CURRENT
            and self._refilled_incarnations.get(machine_id) != answer.incarnation
        }

    def set_records(self, records: Records) -> None:
        if records.promise == self._records.promise:
            self._records = merge_records(self._records, records)
        else:
            self._records, self._refilled_incarnations = records, {}

    async def store_records(
        self, request: StoreRequest, is_quorum: Callable[[Coverage], bool], unfilled: Mapping[str, int]
    ) -> Answers:
        """Return the answers of a quorum that has stored `request`, or raise RetryLaterError.

        A machine can answer, lose its disk, and copy peers that have yet to store the request. So only the machines
        count that answer a second round with the same incarnation.

        `unfilled` are the incarnations to refill. The caller must have seen them before it read what `request` has.
        """
        self.set_records(request.records)
        promise, fleet = request.records.promise, self._context.fleet

        def is_stored(machine_id: str, answer: Answer) -> bool:
            return answer.records.promise == promise and answer.has_content(request)

        def is_still_stored(machine_id: str, answer: Answer) -> bool:
            is_same = machine_id in first and first[machine_id].incarnation == answer.incarnation
            return is_same and is_stored(machine_id, answer)

        first = await self._run_round(fleet.machines_by_id, request, is_stored, is_quorum)
        if promise == self._records.promise:
            self._refilled_incarnations.update(unfilled)
        machine_ids = sorted({*first, *unfilled})
        return await self._run_round(machine_ids, replace(request, hold_s=0.0), is_still_stored, is_quorum)

    async def _run_round(
        self,
        machine_ids: Iterable[str],
        request: StoreRequest,
        is_counted: Callable[[str, Answer], bool],
        is_quorum: Callable[[Coverage], bool],
    ) -> Answers:
        """The calls to slower machines continue in the background."""
        pending = {self._start_call(machine_id, request): machine_id for machine_id in machine_ids}
        counted: dict[str, Answer] = {}
        call_count = len(pending)

        def is_hold_useless() -> bool:
            """A silent machine's call lasts two timeouts, while the others' downloads may end just after their hold."""
            if not request.hold_s or len(pending) + len(counted) == call_count:
                return False
            best_answers = dict.fromkeys(pending.values(), Answer(request.records, 0, Freshness.CURRENT)) | counted
            return not is_quorum(Coverage(self._context.fleet, best_answers))

        while not is_quorum(Coverage(self._context.fleet, counted)):
            if not pending or is_hold_useless():
                raise RetryLaterError("too few hubs have stored the core's records")
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if len(pending) > MAX_STARTING_CALL_COUNT:
                await asyncio.wait(pending, timeout=CHECK_INTERVAL_S_PER_CALL * len(pending))
            for call in [call for call in pending if call.done()]:
                if (answer := call.result()) and is_counted(pending[call], answer):
                    counted[pending[call]] = answer
                del pending[call]
        return counted

    def _start_call(self, machine_id: str, request: StoreRequest) -> asyncio.Task[Answer | None]:
        if request.records.promise == self._records.promise:
            incarnation = self._refilled_incarnations.get(machine_id, 0)
            request = replace(request, records=self._records, refilled_incarnation=incarnation)
        self._pending_counts[machine_id] += 1
        return self._tasks.create_task(self._call_in_turn(machine_id, request))

    async def _call_in_turn(self, machine_id: str, request: StoreRequest) -> Answer | None:
        async with self._start_slots:
            call = self._tasks.create_task(self._call_machine(machine_id, request))
            await asyncio.wait([call], timeout=MAX_CONNECTED_START_S if machine_id in self.answers else MAX_START_S)
        return await call

    async def _call_machine(self, machine_id: str, request: StoreRequest) -> Answer | None:
        answer, timeout_s = None, CALL_TIMEOUT_S + request.hold_s
        site_ids = sorted(self._context.fleet.site_ids, key=self._context.node_id.__ne__)
        for site_id in reversed(site_ids) if machine_id in self._forwarded_ids else site_ids:
            with contextlib.suppress(CallError):
                if site_id == self._context.node_id:
                    answer = await self._transport.call_method(machine_id, STORE_RECORDS, request, timeout_s)
                    self._forwarded_ids.discard(machine_id)
                else:
                    forwarded = ForwardedRequest(machine_id, request)
                    answer = await self._transport.call_method(site_id, FORWARD_REQUEST, forwarded, timeout_s)
                    self._forwarded_ids.add(machine_id)
                break
        self._pending_counts[machine_id] -= 1
        if answer:
            self.answers[machine_id] = answer
        else:
            self.answers.pop(machine_id, None)
        return answer

    async def _forward_request(self, peer: Peer, forwarded: ForwardedRequest) -> Answer:
        request = forwarded.request
        return await self._transport.call_method(
            forwarded.machine_id, STORE_RECORDS, request, CALL_TIMEOUT_S + request.hold_s
        )

    async def _handle_refill_request(self, peer: Peer, request: Empty) -> Empty:
        self.refresh_answer(peer.node_id)
        return Empty()
