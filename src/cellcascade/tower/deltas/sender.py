"""Uploads the deltas in a tower's outbox until each is refused, or its fold is final.

The tower asks its home hub about each acknowledged delta, and offers one again if the hub lacks it.
"""

import asyncio
import itertools
from collections.abc import Callable

import msgspec

from cellcascade.delta.records import DeltaContent, RefusalReason
from cellcascade.delta.upload import (
    CHECK_DELTAS,
    LIST_INCARNATIONS,
    MAX_CHECKED_DELTA_COUNT,
    RESUBMIT_DELTA,
    UPLOAD_DELTA,
    CopyState,
    DeltaIdList,
    DeltaProgress,
)
from cellcascade.generation.waiting import consume_event
from cellcascade.link.rpc import CallError, Empty, Transport, UnreachableError
from cellcascade.link.upload import UploadChunk, upload_payload
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.tower.deltas.outbox import Outbox, OutboxEntry

DOWNLOAD_POLL_INTERVAL_S = 0.25
CHECKS_PER_PERIOD = 4
PEER_CALLS_PER_CHUNK = 4
"""A hub machine may wait for this many consecutive calls to its peers before it answers a chunk."""


class DeltaSender:
    def __init__(self, context: NodeContext, transport: Transport, is_downloading: Callable[[], bool]) -> None:
        self._context = context
        self._is_downloading = is_downloading
        self._transport = transport
        self._outbox = Outbox(context)
        self._upload_requested = asyncio.Event()
        self._fleet_changed = context.create_fleet_event()
        self._machine_index = context.random.getrandbits(16)
        self._failure_count = 0

    async def seal_delta(self, content: DeltaContent, fleet_token: str | None = None) -> None:
        """Queue `content` durably for upload. Raise OSError if the disk is full."""
        await self._outbox.seal_delta(content, fleet_token)
        self._upload_requested.set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._upload_deltas())
            tasks.create_task(self._check_acknowledged_deltas())

    async def _check_acknowledged_deltas(self) -> None:
        """Ask the machines in turn, because one may have an old table.

        New settings may move the tower, so they make it offer each delta again at once.
        """
        context, failures = self._context, FailureLog(self._context.log, "delta_check_failed")
        for check_index in itertools.count(context.random.getrandbits(16)):
            fleet = context.fleet
            delay_s = fleet.release.generation_period_s / CHECKS_PER_PERIOD
            try:
                await self._check_deltas(check_index)
                failures.record_success()
            except CallError as error:
                failures.record_failure(error)
                delay_s = min(delay_s, fleet.deltas.max_retry_delay_s)
            await consume_event(self._fleet_changed, delay_s * context.random.uniform(0.5, 1))
            if context.fleet is not fleet:
                for entry in self._outbox.entries:
                    self._request_resubmission(entry)

    def _request_resubmission(self, entry: OutboxEntry) -> None:
        if entry.is_at_hub:
            entry.is_at_hub, entry.attempt_count, entry.incarnations = False, 0, ()
            self._upload_requested.set()

    async def _check_deltas(self, check_index: int) -> None:
        await self._outbox.save_acknowledgements()
        if entries := [entry for entry in self._outbox.entries if entry.is_at_hub][-MAX_CHECKED_DELTA_COUNT:]:
            machines = self._context.fleet.get_hub(self._context.node_id).machines
            machine_id = machines[check_index % len(machines)].id
            request = DeltaIdList([entry.header.id for entry in entries])
            states = await self._transport.call_method(machine_id, CHECK_DELTAS, request)
            for entry, state in zip(entries, states, strict=False):
                if state is CopyState.FOLDED:
                    await self._outbox.remove_entry(entry, "released")
                elif state is CopyState.MISSING:
                    self._request_resubmission(entry)

    async def _upload_deltas(self) -> None:
        failures = FailureLog(self._context.log, "delta_upload_failed")
        while True:
            try:
                if not self._outbox.is_loaded:
                    await self._outbox.load_entries()
                while not self._outbox.list_unsent_entries():
                    retry_delay_s = self._context.fleet.deltas.max_retry_delay_s
                    await consume_event(self._upload_requested, retry_delay_s if self._outbox.read_errors else None)
                    await self._outbox.retry_unreadable_files()
                await self._send_next_delta()
                self._failure_count = 0
                failures.record_success()
            except (CallError, OSError) as error:
                failures.record_failure(error)
                await self._back_off()

    async def _back_off(self) -> None:
        settings = self._context.fleet.deltas
        delay_s = min(settings.max_retry_delay_s, settings.min_retry_delay_s * 2 ** min(self._failure_count, 32))
        self._machine_index += 1
        self._failure_count += 1
        await asyncio.sleep(delay_s * self._context.random.uniform(0.25, 1))

    async def _send_next_delta(self) -> None:
        hub = self._context.fleet.get_hub(self._context.node_id)
        # After every machine has failed on one delta, try the next, so that an undecided delta blocks no other.
        entry = min(self._outbox.list_unsent_entries(), key=lambda entry: entry.attempt_count // len(hub.machines))
        if entry.hub_id != hub.id and entry.header.acknowledgement is None:
            await self._outbox.remove_entry(entry, "discarded", reason="rehomed")
            return
        machine_id = hub.machines[self._machine_index % len(hub.machines)].id
        if entry.incarnations is None:
            response = await self._transport.call_method(machine_id, LIST_INCARNATIONS, Empty())
            entry.incarnations = response.incarnations
        entry.attempt_count += 1
        bytes_sent_before = entry.payload_bytes_sent
        try:
            await self._upload_delta(machine_id, entry)
        except UnreachableError:
            if entry.payload_bytes_sent == bytes_sent_before:
                raise
            await self._upload_delta(machine_id, entry)  # Only this machine can resume the partial upload.

    async def _upload_delta(self, machine_id: str, entry: OutboxEntry) -> None:
        timeout_s = PEER_CALLS_PER_CHUNK * self._context.fleet.deltas.peer_timeout_s
        is_resubmission = entry.header.acknowledgement is not None
        method = RESUBMIT_DELTA if is_resubmission else UPLOAD_DELTA
        progress = DeltaProgress()

        async def send_chunk(offset: int, data: bytes) -> DeltaProgress:
            nonlocal progress
            if offset:
                await self._yield_to_download()
            entry.payload_bytes_sent += len(data)
            header = entry.header if data else msgspec.structs.replace(entry.header, incarnations=entry.incarnations)
            progress = await self._transport.call_method(
                machine_id, method, UploadChunk(header, offset, data), timeout_s
            )
            return progress

        await send_chunk(0, b"")
        if progress.next_offset is not None:
            try:
                payload = await self._outbox.read_payload(entry)
            except OSError as error:
                await self._outbox.defer_entry(entry, error)
                return
            if payload is None:
                await self._outbox.remove_entry(entry, "discarded", reason="unreadable")
                return
            self._context.log.emit_event("transfer_started", size_bytes=len(payload))
            await upload_payload(send_chunk, payload, self._transport.chunk_bytes, progress.next_offset)
        if acknowledgement := progress.acknowledgement:
            if acknowledgement.core_time and (earlier := entry.header.acknowledgement):
                acknowledgement = msgspec.structs.replace(acknowledgement, core_time=earlier.core_time)
            await self._outbox.acknowledge_entry(entry, acknowledgement)
        elif (reason := progress.result) is None:
            await self._outbox.remove_entry(entry, "released" if is_resubmission else "acknowledged")
        else:
            outcome = "discarded" if is_resubmission or reason is RefusalReason.EXPIRED else "refused"
            await self._outbox.remove_entry(entry, outcome, reason=reason.value)

    async def _yield_to_download(self) -> None:
        """Leave the link to a generation's download, but send often enough that the hub keeps the partial upload."""
        loop = asyncio.get_running_loop()
        resume_s = loop.time() + self._context.fleet.deltas.upload_idle_timeout_s / 3
        while self._is_downloading() and loop.time() < resume_s:
            await asyncio.sleep(DOWNLOAD_POLL_INTERVAL_S)
