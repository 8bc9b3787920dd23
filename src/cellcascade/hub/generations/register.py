"""One hub machine's part of the hubs' quorum: its durable records, and whether it may have lost any."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Literal, NamedTuple

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.generation.manifest import Signed
from cellcascade.generation.quorum import (
    REQUEST_REFILL,
    STORE_RECORDS,
    Answer,
    Records,
    StoreRequest,
    decode_release,
    is_readable,
    merge_records,
)
from cellcascade.hub.topology import check_hub_member, list_peer_ids
from cellcascade.link.rpc import CallError, Empty, Peer, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.node.notifier import Notifier
from cellcascade.storage.watermarked_file import Freshness, WatermarkedFile

FILE_NAME = "quorum"
UNREADABLE_CONDITION = "records_unreadable"
HOLD_STEP_S = 0.05


class Holdings(NamedTuple):
    """What the machine knows besides its records. See the fields of `Answer`."""

    release: Signed | None
    saved_sequence: int
    generations: tuple[int, ...]
    tower_number: int = 0


class _StoredRecords(msgspec.Struct, frozen=True):
    records: Records = Records()
    is_filled: bool = False
    """False from the loss of records until the refill. A reboot in between must not hide the loss."""
    format_version: Literal[1] = 1


class HubRegister:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, get_holdings: Callable[[], Holdings]
    ) -> None:
        self.records = Records()
        self.holdings_changed = Notifier()
        """Ends a hold before its next step."""
        self._context = context
        self._transport = transport
        self._get_holdings = get_holdings
        self._file = WatermarkedFile(context.disk, context.volatile, FILE_NAME, _StoredRecords, context.random)
        self._freshness = Freshness.OUTDATED
        self._is_loaded = False
        self._incarnation = 1 + context.random.getrandbits(62)
        self._lock = asyncio.Lock()
        router.add_handler(STORE_RECORDS, self._handle_request)

    async def run(self) -> None:
        """Refill the register from the peers, or ask the core to. It then stays CURRENT until the machine reboots."""
        while True:
            if not await self._refill_from_peers() or self._get_holdings().tower_number:
                await asyncio.gather(*map(self._request_refill, self._context.fleet.site_ids))
            await sleep_interval(lambda: self._context.fleet.distribution.poll_interval_s)

    async def _request_refill(self, site_id: str) -> None:
        with contextlib.suppress(CallError):
            await self._transport.call_method(site_id, REQUEST_REFILL, Empty())

    async def _refill_from_peers(self) -> bool:
        """Return whether the register is CURRENT. Two CURRENT peers also replace an unreadable file."""
        problem = None
        try:
            await self._load_records()
        except OSError as error:
            problem = f"the machine counts in no quorum until it can read the file or copy its peers: {error}"
        if self._freshness is not Freshness.CURRENT:
            with contextlib.suppress(CallError, OSError):
                peer_ids = list_peer_ids(self._context)
                answers = [await self._transport.call_method(key, STORE_RECORDS, StoreRequest()) for key in peer_ids]
                machines = [answer.freshness for answer in answers]
                if is_readable([*machines, self._get_freshness()] if self._is_loaded else machines):
                    async with self._lock:
                        records = merge_records(self.records, *(answer.records for answer in answers))
                        await self._save_records(records, Freshness.CURRENT)
        self._context.set_condition(UNREADABLE_CONDITION, None if self._is_loaded else problem)
        return self._freshness is Freshness.CURRENT

    async def _handle_request(self, peer: Peer, request: StoreRequest) -> Answer:
        if peer.role is Role.HUB:
            check_hub_member(self._context, peer)
            request = StoreRequest()
        await self._load_records()
        promise = request.records.promise
        async with self._lock:
            if promise.ballot and promise >= self.records.promise:
                is_refill = request.refilled_incarnation == self._incarnation
                freshness = Freshness.CURRENT if is_refill else self._get_freshness()
                await self._save_records(merge_records(self.records, request.records), freshness)
        loop = asyncio.get_running_loop()
        end_s = loop.time() + request.hold_s
        while not (answer := self._build_answer()).has_content(request):
            if loop.time() >= end_s or answer.records.promise > promise:
                break
            await self.holdings_changed.wait_until(lambda: self._build_answer().has_content(request), HOLD_STEP_S)
        return answer

    def _build_answer(self) -> Answer:
        release, sequence, generations, tower_number = self._get_holdings()
        records = self.records
        if release and release not in records.releases:
            records = merge_records(records, Records(releases=(release,)))
        version, served = self._context.revocations_version, decode_release(release).released if release else 0
        metrics, freshness = self._context.metrics, self._get_freshness()
        download_bytes = int(metrics["transfer_received_bytes"]), int(metrics["transfer_size_bytes"])
        return Answer(
            records, self._incarnation, freshness, sequence, generations, version, tower_number, served, download_bytes
        )

    def _get_freshness(self) -> Freshness:
        """Release 0.4.3 has no register. Its only record is the release, whose watermark is then unknown."""
        if self._freshness is Freshness.OUTDATED:
            release = self._get_holdings().release
            if release and not decode_release(release).hub_sets:
                return Freshness.UNKNOWN
        return self._freshness

    async def _load_records(self) -> None:
        """Read the file unless that has succeeded before, or raise OSError."""
        async with self._lock:
            if not self._is_loaded:
                stored = await asyncio.to_thread(self._read_durable_records) or _StoredRecords()
                self._freshness = self._file.freshness if stored.is_filled else Freshness.OUTDATED
                self.records, self._is_loaded = stored.records, True

    def _read_durable_records(self) -> _StoredRecords | None:
        """A process that was killed during a write may have left a file that is not durable. This blocks."""
        if (stored := self._file.read_record()) and self._file.freshness is Freshness.CURRENT:
            self._file.sync_record()
        elif stored:
            self._context.disk.sync_file(FILE_NAME)
        return stored

    async def _save_records(self, records: Records, freshness: Freshness) -> None:
        if (records, freshness) != (self.records, self._freshness):
            stored = _StoredRecords(records, is_filled=freshness >= Freshness.UNKNOWN)
            await asyncio.to_thread(self._file.write_record, stored, freshness is Freshness.CURRENT)
            if freshness is Freshness.CURRENT and self._freshness is not Freshness.CURRENT:
                self._context.log.emit_event("register_refilled")
            self.records, self._freshness, self._is_loaded = records, freshness, True
