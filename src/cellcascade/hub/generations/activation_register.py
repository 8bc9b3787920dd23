"""Records the generation that each tower last activated, for towers that lose their watermark in a reboot.

A tower writes to two machines before it activates, and reads two after a reboot (journal/activation-register.md).
"""

import asyncio
import contextlib
from functools import partial

from cellcascade.generation.messages import FORWARD_ACTIVATIONS, RECORD_ACTIVATION, Activation, ActivationRecord
from cellcascade.generation.waiting import cancel_tasks, consume_event
from cellcascade.hub.coalescer import Coalescer
from cellcascade.hub.generations.move_tracker import MoveTracker
from cellcascade.hub.generations.state import PEER_COUNT, HubGenerationState
from cellcascade.hub.topology import check_hub_member, list_peer_ids
from cellcascade.link.rpc import CallError, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.record_file import read_dispensable_record, write_record

REGISTER_FILE = "activations.v1"
FORWARD_TIMEOUT_S = 2.0

Records = dict[str, ActivationRecord]


class ActivationRegister:
    def __init__(self, context: NodeContext, transport: Transport, router: Router, state: HubGenerationState) -> None:
        self._context = context
        self._state = state
        self._moves = MoveTracker(context, transport, state)
        self._withheld_ids: set[str] = set()
        """The towers whose last poll did not get their record, because the core has not ruled out a move."""
        self._unverified: dict[str, tuple[int, float]] = {}
        """By tower ID, a recorded generation above the head, and the time at which this machine noticed it."""
        self._transport = transport
        self._records = read_dispensable_record(context.watermark, REGISTER_FILE, Records) or {}
        self._durable_records = dict(self._records)
        self._writer = Coalescer[None, bool](self._save_records)
        self._forwarders = [Coalescer(partial(self._forward_activations, index)) for index in range(PEER_COUNT)]
        router.add_handler(RECORD_ACTIVATION, self._handle_activation)
        router.add_handler(FORWARD_ACTIVATIONS, self._handle_forwarded)

    async def run(self) -> None:
        """Forget the towers that leave the hub or are moving, and save the records that polls have changed."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._writer.run())
            tasks.create_task(self._moves.run())
            for forwarder in self._forwarders:
                tasks.create_task(forwarder.run())
            fleet_changed = self._context.create_fleet_event()
            while True:
                fleet = self._context.fleet
                towers = fleet.towers_by_hub_id[fleet.get_hub(self._context.node_id).id]
                self._moves.set_towers(towers)
                self._records = {
                    tower.id: record
                    for tower in towers
                    if (record := self._records.get(tower.id)) and not self._precedes_move(tower.id, record)
                }
                self._delete_false_records()
                await self._writer.submit_item(None)
                await consume_event(fleet_changed, fleet.distribution.poll_interval_s)

    async def fetch_record(self, tower_id: str, rehome_count: int, hold_s: float) -> ActivationRecord | None:
        """Return the record for a tower that has restarted, unless it may have moved since."""
        if self.get_record(tower_id, rehome_count) and not await self._moves.refresh_moves(hold_s):
            self._withheld_ids.add(tower_id)
            return None
        self._withheld_ids.discard(tower_id)
        return self.get_record(tower_id, rehome_count)

    def is_record_withheld(self, tower_id: str) -> bool:
        return tower_id in self._withheld_ids

    def get_record(self, tower_id: str, rehome_count: int) -> ActivationRecord | None:
        record = self._records.get(tower_id)
        is_valid = record and record.rehome_count == rehome_count and not self._precedes_move(tower_id, record)
        return record if is_valid else None

    def _precedes_move(self, tower_id: str, record: ActivationRecord) -> bool:
        """A restored tower repeats its old `rehome_count`, although it may have activated more at another hub."""
        tower = self._context.fleet.towers_by_id.get(tower_id)
        count = max(record.rehome_count, ~record.rehome_count)
        return tower is None or count < max(tower.rehome_count, self._moves.get_foreign_count(tower_id))

    def update_record(self, tower_id: str, activation: Activation, is_from_tower: bool) -> None:
        """Only the tower's own message makes a record current: a forwarded one may have been delayed."""
        previous = self.get_record(tower_id, activation.rehome_count)
        self._records[tower_id] = ActivationRecord(
            max(activation.generation, previous.generation if previous else 0),
            activation.rehome_count,
            is_current=is_from_tower or bool(previous and previous.is_current),
        )

    def _get_head(self) -> int:
        return self._state.release.head if self._state.release else 0

    def _delete_false_records(self) -> None:
        """Delete each record of a generation that the core has since confirmed not to exist.

        A poll may truly name a generation above the head of a stale hub. A false one would outlast the tower's key.
        """
        now, previous, self._unverified = asyncio.get_running_loop().time(), self._unverified, {}
        for tower_id, record in list(self._records.items()):
            if record.generation > self._get_head():
                generation, noticed_time = previous.get(tower_id, (0, now))
                if generation != record.generation:
                    self._unverified[tower_id] = record.generation, now
                elif self._state.core_contact_time > noticed_time:
                    del self._records[tower_id]
                else:
                    self._unverified[tower_id] = generation, noticed_time

    async def _handle_activation(self, peer: Peer, activation: Activation) -> list[str]:
        check_hub_member(self._context, peer)
        if activation.generation > (head := self._get_head()):
            raise RetryLaterError(f"generation {activation.generation} is above the machine's head, {head}")
        if not self._moves.is_move_reported(peer.node_id):
            raise RetryLaterError(f"the core sites have not acknowledged the move of {peer.node_id} yet")
        self.update_record(peer.node_id, activation, is_from_tower=True)
        write = asyncio.create_task(self._writer.submit_item(None))
        item = (peer.node_id, activation)
        forwards = [asyncio.create_task(forwarder.submit_item(item)) for forwarder in self._forwarders]
        try:
            for forward in asyncio.as_completed(forwards):
                if peer_ids := await forward:
                    break
            return [*peer_ids, self._context.node_id] if await write else peer_ids
        finally:
            await cancel_tasks([write, *forwards])

    async def _forward_activations(self, peer_index: int, items: list[tuple[str, Activation]]) -> list[str]:
        """Return the peer's ID if it has stored `items`."""
        peer_id = list_peer_ids(self._context)[peer_index]
        with contextlib.suppress(CallError):
            if await self._transport.call_method(peer_id, FORWARD_ACTIVATIONS, items, FORWARD_TIMEOUT_S):
                return [peer_id]
        return []

    async def _handle_forwarded(self, peer: Peer, items: list[tuple[str, Activation]]) -> bool:
        check_hub_member(self._context, peer)
        for tower_id, activation in items:
            self.update_record(tower_id, activation, is_from_tower=False)
        return await self._writer.submit_item(None)

    async def _save_records(self, _: object) -> bool:
        if (records := dict(self._records)) != self._durable_records:
            try:
                await asyncio.to_thread(write_record, self._context.watermark, REGISTER_FILE, records)
            except OSError as error:
                self._context.set_condition("activation_write_failed", f"cannot write the watermark: {error}")
                return False
            self._context.set_condition("activation_write_failed", None)
            self._durable_records = records
        return True
