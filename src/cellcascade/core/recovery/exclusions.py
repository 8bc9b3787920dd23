"""The hubs that an operator has excluded from the open recovery. The core cannot commit them before it ends."""

import asyncio
import contextlib
import hashlib
from collections.abc import Iterable

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.core.recovery.hub_reports import SITE_TIMEOUT_S
from cellcascade.core.store.interface import Record
from cellcascade.link.rpc import CallError, Empty, Method, Peer, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.record_file import read_dispensable_record, write_record

FILE_NAME = "exclusions"
ENDED_FILE_NAME = "exclusions.ended"
"""In the watermark directory: the epoch of the last exclusion that ended. A restored disk may still have that one."""


class ExclusionRecord(msgspec.Struct, frozen=True):
    state_sha256: str = ""
    """The state from which the recovery started. The exclusion does not apply to another recovery."""
    hub_ids: tuple[str, ...] = ()
    epoch: int | None = None
    """The store's epoch in which it applies. In another one, a second recovery may have started from the same state."""


READ_EXCLUSIONS = Method("core.exclusions.v1", Empty, ExclusionRecord, (Role.CORE,))


class Exclusions:
    def __init__(self, context: NodeContext, transport: Transport, router: Router) -> None:
        self._context = context
        self._transport = transport
        self._record = read_dispensable_record(context.disk, FILE_NAME, ExclusionRecord) or ExclusionRecord()
        ended_epoch = read_dispensable_record(context.watermark, ENDED_FILE_NAME, int)
        if ended_epoch is not None and (self._record.epoch or 0) <= ended_epoch:
            self._record = ExclusionRecord()
        self._lock = asyncio.Lock()
        router.add_handler(READ_EXCLUSIONS, self._handle_read)

    def list_hub_ids(self, stale: Record) -> set[str]:
        return _select_hub_ids(self._record, stale) if self._record.epoch == stale.epoch else set()

    async def add_hubs(self, stale: Record, hub_ids: Iterable[str]) -> None:
        excluded_ids = tuple(sorted(self.list_hub_ids(stale).union(hub_ids)))
        await self._save_record(ExclusionRecord(hashlib.sha256(stale.value).hexdigest(), excluded_ids, stale.epoch))

    async def clear_hubs(self, current: Record) -> None:
        """Keep an exclusion for `current`: after a restart, only a hub's report shows that its recovery is open."""
        if (record := self._record).hub_ids and not _select_hub_ids(record, current):
            await self._save_record(ExclusionRecord())
            with contextlib.suppress(OSError):
                await asyncio.to_thread(write_record, self._context.watermark, ENDED_FILE_NAME, record.epoch or 0)

    async def renew_hubs(self, stale: Record) -> None:
        """Apply an earlier epoch's exclusion if every site holds it. The site that ends a recovery deletes its own."""
        if self._record.epoch != stale.epoch and (hub_ids := _select_hub_ids(self._record, stale)):
            for record in await self._read_other_records():
                hub_ids &= _select_hub_ids(record, stale)
            if hub_ids:
                await self.add_hubs(stale, hub_ids)

    async def copy_from_other_site(self, stale: Record) -> None:
        for record in await self._read_other_records():
            if record.epoch == stale.epoch and (hub_ids := _select_hub_ids(record, stale)):
                await self.add_hubs(stale, hub_ids)

    async def _read_other_records(self) -> list[ExclusionRecord]:
        """The record of a site that does not answer is empty."""
        records = []
        for site_id in self._context.fleet.site_ids:
            if site_id != self._context.node_id:
                try:
                    records.append(await self._transport.call_method(site_id, READ_EXCLUSIONS, Empty(), SITE_TIMEOUT_S))
                except CallError:
                    records.append(ExclusionRecord())
        return records

    async def _save_record(self, record: ExclusionRecord) -> None:
        if record != self._record:
            self._record = record
            async with self._lock:
                with contextlib.suppress(OSError):  # It still applies until this process ends.
                    await asyncio.to_thread(write_record, self._context.disk, FILE_NAME, self._record)

    async def _handle_read(self, peer: Peer, request: Empty) -> ExclusionRecord:
        return self._record


def _select_hub_ids(record: ExclusionRecord, stale: Record) -> set[str]:
    return (
        set(record.hub_ids)
        if record.hub_ids and record.state_sha256 == hashlib.sha256(stale.value).hexdigest()
        else set()
    )
