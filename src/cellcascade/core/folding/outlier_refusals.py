"""The deltas that hubs have refused as outliers, on the disks of both sites.

A rebuilt hub derives every other refusal again from the generations, but cannot repeat its screening.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Iterable

from cellcascade.config.fleet import Role
from cellcascade.core.polling import repeat_step
from cellcascade.delta.messages import MAX_OFFER_COUNT
from cellcascade.delta.records import DeltaId, Refusal, RefusalReason
from cellcascade.link.rpc import CallError, Empty, Method, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.record_file import read_dispensable_record, write_record

FILE_NAME = "outlier-refusals"
MAX_REFUSAL_COUNT = 40_000
"""Overflow drops the oldest. A delta is stale after four generations, so this covers 10,000 faulty towers."""
STORE_REFUSALS = Method("core.outlier_refusals.v1", list[DeltaId], Empty, (Role.CORE,))
"""An empty list asks for all of the callee's refusals. A site sends it at its start, because its disk may be new."""


class OutlierRefusals:
    def __init__(self, context: NodeContext, transport: Transport, router: Router) -> None:
        self._context = context
        self._transport = transport
        self._stored_ids: dict[DeltaId, None] | None = None
        """Oldest first; None until the file has been read."""
        self._unsent_ids: dict[DeltaId, None] = {}
        """Those that the other site has not confirmed to this process."""
        self._has_requested_copy = False
        self._lock = asyncio.Lock()
        router.add_handler(STORE_REFUSALS, self._handle_copy)

    async def run(self) -> None:
        await repeat_step(self._context, self._copy_to_other_site, "refusal_copy_failed")

    async def store_refusals(self, refusals: Iterable[Refusal]) -> None:
        """Make the outliers among `refusals` durable at this site, or raise RetryLaterError."""
        if delta_ids := [refusal.id for refusal in refusals if refusal.reason is RefusalReason.OUTLIER]:
            await self._add_ids(delta_ids)
            self._unsent_ids |= dict.fromkeys(delta_ids)

    async def list_refusals(self, delta_ids: Iterable[DeltaId]) -> list[Refusal]:
        await self._add_ids([])
        return [Refusal(key, RefusalReason.OUTLIER) for key in delta_ids if key in (self._stored_ids or ())]

    async def _add_ids(self, delta_ids: list[DeltaId]) -> None:
        """Also read the file. It counts as empty if it is unreadable, so that a bad sector stops no lookup."""
        disk = self._context.disk
        async with self._lock:
            try:
                if self._stored_ids is None:
                    loaded_ids = await asyncio.to_thread(read_dispensable_record, disk, FILE_NAME, list[DeltaId]) or []
                    self._stored_ids, self._unsent_ids = dict.fromkeys(loaded_ids), dict.fromkeys(loaded_ids)
                if not all(key in self._stored_ids for key in delta_ids):
                    kept_ids = list(self._stored_ids | dict.fromkeys(delta_ids))[-MAX_REFUSAL_COUNT:]
                    await asyncio.to_thread(write_record, disk, FILE_NAME, kept_ids)
                    self._stored_ids = dict.fromkeys(kept_ids)
                    self._unsent_ids = {key: None for key in self._unsent_ids if key in self._stored_ids}
            except OSError as error:
                raise RetryLaterError(f"{self._context.node_id} cannot write {FILE_NAME}: {error}") from error

    async def _handle_copy(self, peer: Peer, delta_ids: list[DeltaId]) -> Empty:
        await self._add_ids(delta_ids)
        if not delta_ids:
            self._unsent_ids = dict(self._stored_ids or {})
        return Empty()

    async def _copy_to_other_site(self) -> None:
        await self._add_ids([])
        delta_ids = list(itertools.islice(self._unsent_ids, MAX_OFFER_COUNT)) if self._has_requested_copy else []
        if delta_ids or not self._has_requested_copy:
            with contextlib.suppress(CallError):  # The other site is down, or runs release 0.5.0.
                for site_id in set(self._context.fleet.site_ids) - {self._context.node_id}:
                    await self._transport.call_method(site_id, STORE_REFUSALS, delta_ids)
                self._has_requested_copy = True
                for delta_id in delta_ids:
                    self._unsent_ids.pop(delta_id, None)
