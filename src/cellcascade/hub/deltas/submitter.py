"""Merges saved deltas and submits them to the core until it reports them as folded.

Every machine of a hub does this, because the core rejects duplicates. Staggered delays make duplicates rare.
"""

import asyncio
from collections import deque
from collections.abc import Iterable

import msgspec

from cellcascade.delta.merge import BatchBuilder
from cellcascade.delta.messages import (
    MAX_BATCH_DELTA_COUNT,
    MAX_OFFER_COUNT,
    OFFER_BATCH,
    REPORT_INVENTORY,
    SUBMIT_BATCH,
    BatchHeader,
    BatchOffer,
    Inventory,
    InventoryStatus,
    Overlap,
)
from cellcascade.delta.records import Delta, DeltaId, Refusal, RefusalReason
from cellcascade.delta.upload import DeltaHeader
from cellcascade.generation.jumps import list_admissible_bases
from cellcascade.generation.view import GenerationView
from cellcascade.hub.coalescer import Coalescer
from cellcascade.hub.deltas.replica import DeltaReplica
from cellcascade.hub.deltas.store import DeltaStore
from cellcascade.hub.deltas.verdicts import Origin
from cellcascade.link.relay import CoreRoutes
from cellcascade.link.rpc import CallError, RetryLaterError, Transport
from cellcascade.link.upload import UploadChunk, UploadProgress, upload_payload
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import compute_blob_ref

HORIZON_CONDITION = "horizon_held"
MAX_UNSENT_REFUSAL_COUNT = 4096
MIN_DEFAULT_TAKEOVER_DELAY_S = 15.0
MIN_NEW_OFFER_INTERVAL_S = 9.0
"""An offer of only new deltas serves `delta show`. Each batch follows an offer of all deltas."""
SUBMIT_TIMEOUT_S = 30.0
"""The core answers the last chunk after it has added the batch, which may wait behind the batches of other hubs."""


class DeltaSubmitter:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        view: GenerationView,
        store: DeltaStore,
        replica: DeltaReplica,
    ) -> None:
        self.refusals: deque[Refusal] = deque(maxlen=MAX_UNSENT_REFUSAL_COUNT)
        """Refusals that are not yet forwarded to the core. Overflow drops the oldest."""
        self._context = context
        self._direct_transport = self._transport = transport
        self._view = view
        self._store = store
        self._replica = replica
        self._unqueued_since_s: dict[DeltaId, float] = {}
        """For each accepted delta that the core lacks and can take: when this machine first saw that."""
        self._offered_ids: set[DeltaId] = set()
        """The deltas for which the core's last answer still counts."""
        self._unsaved_ids: set[DeltaId] = set()
        """The deltas that had fewer than two holders when they were offered. They are offered again with two."""
        self._answer_source = ("", 0, False)
        self._answers_expire_s = self._next_offer_s = 0.0
        self._inventory = Inventory(0)
        self._status = InventoryStatus()
        """The core's response to `_inventory`."""
        self.lookups = Coalescer(self._look_up_deltas)
        """Returns what the core has of the concurrent callers' deltas."""

    async def _look_up_deltas(self, headers: list[DeltaHeader]) -> Overlap:
        own_id = self._context.fleet.get_hub(self._context.node_id).id
        hub_ids = sorted({header.acknowledgement.hub_id if header.acknowledgement else own_id for header in headers})
        offer = BatchOffer([header.id for header in headers], origin_hub_ids=hub_ids)
        return await self._send_offer(offer) or Overlap(is_complete=False)

    async def forward_refusal(self, refusal: Refusal) -> None:
        """Screening cannot be repeated after the loss of the hub, so the core must first store an outlier's refusal."""
        if refusal.reason is not RefusalReason.OUTLIER:
            self.refusals.append(refusal)
        elif await self._send_offer(BatchOffer([], [refusal])) is None:
            raise RetryLaterError(f"the core has not stored the verdict on {refusal.id}")

    async def _send_offer(self, offer: BatchOffer) -> Overlap | None:
        for site_id, transport in (routes := self._list_routes()):
            try:
                return await transport.call_method(site_id, OFFER_BATCH, offer)
            except CallError as error:
                routes.record_error(site_id, error)
        return None

    async def run(self) -> None:
        await self._replica.loaded.wait()
        loop, failures = asyncio.get_running_loop(), FailureLog(self._context.log, "batch_submission_failed")
        working_route: tuple[str, bool] | None = None
        while True:
            start_s = loop.time()
            await sleep_interval(self._get_offer_interval_s)
            for site_id, transport in (routes := self._list_routes()):
                self._transport, route = transport, (site_id, transport is self._direct_transport)
                try:
                    await self._offer_deltas(site_id)
                    if self._is_batch_due():
                        for builder, horizon in await self._merge_deltas():
                            await self._submit_batch(site_id, builder, horizon)
                    failures.record_success()
                    working_route = route
                    break
                except (CallError, OSError) as error:
                    failures.record_failure(error, site=site_id)
                    routes.record_error(site_id, error)
                    if working_route in (None, route):  # The direct routes of a relayed hub fail every time.
                        self._postpone_takeover(start_s)
                        self._answers_expire_s = start_s = loop.time()
                        working_route = None

    def _get_offer_interval_s(self) -> float:
        fleet = self._context.fleet
        return max(fleet.deltas.offer_interval_s, fleet.release.generation_period_s / 100)

    def _list_routes(self) -> CoreRoutes:
        return CoreRoutes(self._direct_transport, self._context.fleet, self._answer_source[0])

    async def _report_inventory(self, site_id: str, is_due: bool) -> None:
        """Offer the stored generations until the core knows them, and merge the hub's horizon with the core's."""
        verdicts, stored, head = self._store.verdicts, self._view.stored, self._view.get_head()
        lineages = sorted({*self._store.lineages.values(), *self._store.awaited_lineages.values()})
        # An acknowledged delta may be on only one of the peers, so a single current table proves nothing.
        verdicts.lower_first_head(max(self._replica.list_peer_first_heads()))
        if head and self._view.is_caught_up():
            verdicts.lower_first_head(head)
        lost_base = max([verdicts.first_head, *self._replica.list_lost_bases()])
        inventory = Inventory(
            verdicts.folded.horizon, stored.list_offers(), lineages, stored.may_lack_generations(), lost_base
        )
        is_blocked = self._status.blocked_lineages or (self._status.min_base_generation and inventory.lineages)
        if not (is_due or is_blocked or inventory != self._inventory):
            return
        status = await self._transport.call_method(site_id, REPORT_INVENTORY, inventory)
        self._inventory, self._status = inventory, status
        stored.handle_known_generations(status.known, status.required)
        stored.lineage_heads = status.lineage_heads
        verdicts.raise_horizon(status.horizon)
        self._replica.min_base_generation = status.min_base_generation
        max_horizon = head - self._context.fleet.deltas.verdict_retention_generations
        max_horizon = min([max_horizon, *list_admissible_bases(head, (), self._view.build_graph().manifests)])
        if status.awaited_tower_ids == []:
            verdicts.lower_first_head(0)
            self._replica.unretained_base = lost_base
        is_raise_due = max_horizon >= status.min_generation  # Skipped generation numbers do not count.
        if is_raise_due and not verdicts.first_head:
            self._replica.max_horizon = max_horizon
        explanation = (
            f"the hub forgets no delta ID until towers such as {', '.join(status.awaited_tower_ids or ())} report that "
            f"they retain no delta up to generation {lost_base}; connect them, or remove them from the fleet"
        )
        is_late = is_raise_due and status.awaited_tower_ids and max_horizon > lost_base
        self._context.set_condition(HORIZON_CONDITION, explanation if is_late else None)

    def _postpone_takeover(self, failure_start_s: float) -> None:
        """Exclude a failed attempt from the takeover delay, or all three machines would submit after a core outage."""
        now_s = asyncio.get_running_loop().time()
        due_since_s = now_s - self._get_batch_interval_s()
        for delta_id, since_s in self._unqueued_since_s.items():
            if since_s < due_since_s:
                self._unqueued_since_s[delta_id] = min(since_s + now_s - failure_start_s, due_since_s)

    async def _offer_deltas(self, site_id: str) -> None:
        """Ask the core which accepted deltas it has, and record the answer.

        Most offers name only new deltas. Repeating every ID each time would saturate the core of a large fleet.
        """
        verdicts, now_s = self._store.verdicts, asyncio.get_running_loop().time()
        head, is_due = self._view.get_head(), now_s >= self._answers_expire_s or self._is_batch_due()
        await self._report_inventory(site_id, is_due or (site_id, head) != self._answer_source[:2])
        source = (site_id, head, self._replica.are_generations_replicated(self._status.required))
        if source != self._answer_source or is_due:
            self._offered_ids.clear()
            self._answer_source, self._answers_expire_s = source, now_s + self._get_batch_interval_s()
            self._next_offer_s = now_s
        accepted_ids = verdicts.list_accepted_ids()
        self._unsaved_ids.intersection_update(accepted_ids)
        self._offered_ids -= {key for key in self._unsaved_ids if len(self._replica.list_holders(key)) >= 2}
        new_ids = [key for key in accepted_ids if key not in self._offered_ids and now_s >= self._next_offer_s]
        if new_ids:
            self._next_offer_s = now_s + MIN_NEW_OFFER_INTERVAL_S
        known_ids = self._offered_ids - self._unqueued_since_s.keys()
        for start in range(0, max(len(new_ids), len(self.refusals)), MAX_OFFER_COUNT):
            offer = await self._build_offer(new_ids[start : start + MAX_OFFER_COUNT])
            overlap = await self._transport.call_method(site_id, OFFER_BATCH, offer)
            folded_ids = [*overlap.folded, *self._list_ids_below_horizons(offer.delta_ids, overlap.horizons)]
            known_ids.update(folded_ids, overlap.queued)
            # A core that loses all its disks recovers only the generations that a hub stores.
            if self._replica.are_generations_replicated(overlap.required):
                for delta_id in folded_ids:
                    verdicts.mark_folded(delta_id)
            for _ in offer.refusals:
                self.refusals.popleft()
        self._offered_ids = self._offered_ids.intersection(accepted_ids).union(new_ids)
        known_ids.update(key for key in accepted_ids if self._store.lineages.get(key) in self._status.blocked_lineages)
        min_base = self._status.min_base_generation
        known_ids.update(key for key in accepted_ids if min_base and verdicts.get_entry(key).get_true_base() < min_base)
        self._unqueued_since_s = {
            key: self._unqueued_since_s.get(key, now_s) for key in accepted_ids if key not in known_ids
        }
        for key in self._unsaved_ids.intersection(self._unqueued_since_s):  # No takeover delay runs until it is saved.
            self._unqueued_since_s[key] = max(self._unqueued_since_s[key], now_s - self._get_batch_interval_s())

    def _get_origins(self, delta_ids: Iterable[DeltaId]) -> dict[DeltaId, Origin]:
        return {key: origin for key in delta_ids if (origin := self._store.verdicts.get_entry(key).origin)}

    def _list_ids_below_horizons(self, delta_ids: list[DeltaId], horizons: dict[str, int]) -> list[DeltaId]:
        """Return the deltas that count as folded, because the hubs that acknowledged them have passed their bases."""
        origins = self._get_origins(delta_ids)
        return [key for key, origin in origins.items() if origin.base_generation < horizons.get(origin.hub_id, 0)]

    async def _build_offer(self, delta_ids: list[DeltaId]) -> BatchOffer:
        holder_ids = [self._replica.list_holders(delta_id) for delta_id in delta_ids]
        if not await self._store.flush_verdicts():
            holder_ids = [tuple(key for key in keys if key != self._context.node_id) for keys in holder_ids]
        self._unsaved_ids.difference_update(delta_ids)
        self._unsaved_ids.update(key for key, keys in zip(delta_ids, holder_ids, strict=True) if len(keys) < 2)
        origin_hub_ids = sorted({origin.hub_id for origin in self._get_origins(delta_ids).values()})
        return BatchOffer(delta_ids, list(self.refusals)[:MAX_OFFER_COUNT], holder_ids, origin_hub_ids)

    def _get_batch_interval_s(self) -> float:
        return self._context.fleet.release.generation_period_s / self._context.fleet.deltas.batches_per_period

    def _is_batch_due(self) -> bool:
        fleet, node_id = self._context.fleet, self._context.node_id
        rank = sum(peer.is_live and peer_id < node_id for peer_id, peer in self._replica.get_peers().items())
        default_takeover_delay_s = max(MIN_DEFAULT_TAKEOVER_DELAY_S, fleet.release.generation_period_s / 20)
        delay_s = self._get_batch_interval_s() + rank * (fleet.deltas.takeover_delay_s or default_takeover_delay_s)
        latest_s = asyncio.get_running_loop().time() - delay_s
        return any(
            since_s <= latest_s and len(self._replica.list_holders(delta_id)) >= 2
            for delta_id, since_s in self._unqueued_since_s.items()
        )

    async def _merge_deltas(self) -> list[tuple[BatchBuilder, int]]:
        """Merge the saved deltas that the core does not have, one at a time, and return each batch with its horizon.

        A batch has the deltas of one lineage that one hub has acknowledged. This hub's own come first.
        """
        fleet, own_horizon = self._context.fleet, self._store.verdicts.folded.horizon
        head = self._view.get_manifest(self._view.get_head())
        if head is None or not self._view.is_caught_up():
            raise RetryLaterError("the hub has not learned the head from the core")
        hub_id = fleet.get_hub(self._context.node_id).id
        holders = {delta_id: self._replica.list_holders(delta_id) for delta_id in self._unqueued_since_s}
        saved_ids = [delta_id for delta_id in holders if len(holders[delta_id]) >= 2]
        if not await self._store.flush_verdicts():
            raise RetryLaterError("the verdict table cannot be written")
        builders: dict[tuple[int, str], BatchBuilder] = {}
        graph = self._view.build_graph()
        origins, horizons = self._get_origins(saved_ids), {hub_id: own_horizon}
        for origin in sorted(origins.values(), key=lambda origin: origin.base_generation):
            horizons.setdefault(origin.hub_id, origin.base_generation)

        def add_delta(data: bytes, machine_ids: tuple[str, ...]) -> None:
            delta = msgspec.msgpack.decode(data, type=Delta)
            content = delta.content
            key = content.lineage, origins[delta.id].hub_id if delta.id in origins else hub_id
            if key not in builders:
                builders[key] = BatchBuilder(*key, fleet.learning)
            builders[key].add_delta(data, machine_ids, graph.count_commits(content.base_generation, head.number))

        for delta_id in sorted(saved_ids, key=origins.__contains__)[:MAX_BATCH_DELTA_COUNT]:
            if data := await self._store.read_copy(delta_id):
                await asyncio.to_thread(add_delta, data, holders[delta_id])
        return [(builder, horizons[origin_id]) for (_, origin_id), builder in builders.items()]

    async def _submit_batch(self, site_id: str, builder: BatchBuilder, horizon: int) -> None:
        batch = await asyncio.to_thread(builder.build_batch)
        data = msgspec.msgpack.encode(batch)
        header = BatchHeader(await asyncio.to_thread(compute_blob_ref, data), horizon)

        async def send_chunk(offset: int, part: bytes) -> UploadProgress[Overlap]:
            chunk = UploadChunk(header, offset, part)
            return await self._transport.call_method(site_id, SUBMIT_BATCH, chunk, SUBMIT_TIMEOUT_S)

        overlap = await upload_payload(send_chunk, data, self._transport.chunk_bytes) or Overlap()
        overlap_count = len(overlap.folded) + len(overlap.queued)
        self._context.log.emit_event(
            "batch_submitted", delta_count=len(batch.entries), size_bytes=len(data), overlap_count=overlap_count
        )
