"""Records the generation that each tower last activated, for towers that lose their watermark in a reboot.

A tower writes to two machines before it activates, and reads two after a reboot (journal/activation-register.md).
A guest's activation, and a tower's first one after a move, are registered with the core first, from which the home
hub or the former hub learns of them (journal/standby-activation-bound.md).
"""

import asyncio
import contextlib
from functools import partial

from msgspec.structs import replace

from cellcascade.generation.messages import (
    FORWARD_ACTIVATIONS,
    RECORD_ACTIVATION,
    Activation,
    ActivationRecord,
    CoreBound,
)
from cellcascade.generation.waiting import cancel_tasks, consume_event
from cellcascade.hub.coalescer import Coalescer
from cellcascade.hub.generations.registry_client import RegistryClient
from cellcascade.hub.generations.state import PEER_COUNT, HubGenerationState
from cellcascade.hub.topology import check_hub_member, check_tower_or_guest, list_peer_ids
from cellcascade.link.rpc import CallError, Peer, RetryLaterError, Router, Transport
from cellcascade.node.boot_marker import may_have_restored_watermark, write_boot_marker
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.storage.record_file import read_dispensable_record, write_record

REGISTER_FILE = "activations.v1"
FORWARD_TIMEOUT_S = 2.0

Records = dict[str, ActivationRecord]


class ActivationRegister:
    def __init__(self, context: NodeContext, transport: Transport, router: Router, state: HubGenerationState) -> None:
        self._context = context
        self._state = state
        self.registry = RegistryClient(context, transport, state)
        self._withheld_ids: set[str] = set()
        """The towers whose last poll did not get their record, because the core has not ruled out a move."""
        self._unverified: dict[str, tuple[int, float]] = {}
        """By tower ID, a recorded generation above the head, and the time at which this machine noticed it."""
        self._transport = transport
        self._durable_records = read_dispensable_record(context.watermark, REGISTER_FILE, Records) or {}
        self._is_marker_due = may_have_restored_watermark(context)
        self._records = {
            tower_id: replace(record, is_from_earlier_boot=True) if self._is_marker_due else record
            for tower_id, record in self._durable_records.items()
        }
        self._writer = Coalescer[None, bool](self._save_records)
        self._forwarders = [Coalescer(partial(self._forward_activations, index)) for index in range(PEER_COUNT)]
        router.add_handler(RECORD_ACTIVATION, self._handle_activation)
        router.add_handler(FORWARD_ACTIVATIONS, self._handle_forwarded)

    async def run(self) -> None:
        """Forget the towers that leave the hub or are moving, and save the records that polls have changed."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._writer.run())
            tasks.create_task(self.registry.run())
            tasks.create_task(self._renew_registrations())
            for forwarder in self._forwarders:
                tasks.create_task(forwarder.run())
            fleet_changed = self._context.create_fleet_event()
            while True:
                fleet = self._context.fleet
                hub_id = fleet.get_hub(self._context.node_id).id
                self._records = {
                    tower.id: record
                    for tower in (*fleet.towers_by_hub_id[hub_id], *fleet.guests_by_hub_id[hub_id])
                    if (record := self._records.get(tower.id)) and not self._precedes_move(tower.id, record)
                }
                self._delete_false_records()
                self.registry.report_outdated_settings()
                await self._writer.submit_item(None)
                await consume_event(fleet_changed, fleet.distribution.poll_interval_s)

    async def fetch_record(
        self, tower_id: str, claim: Activation, hold_s: float
    ) -> tuple[ActivationRecord | None, CoreBound | None]:
        """Return the record for a restarted home tower with the settings in `claim`, unless it may have moved since.

        A hub that has the core asks it first. Its confirmed release bounds the tower in the meantime.
        """
        has_status = self.get_record(tower_id, claim.rehome_count) and await self.registry.refresh_status(hold_s)
        record = self.get_record(tower_id, claim.rehome_count)
        (self._withheld_ids.add if record and has_status is None else self._withheld_ids.discard)(tower_id)
        if record is None or has_status is None:
            return None, None
        # A restored tower may name a former standby, or none, whose records omit activations through a later one.
        status, listed_id = self.registry.status, self._context.fleet.standby_hub_ids.get(tower_id, "")
        is_listed = claim.standby_id == listed_id and tower_id not in status.placements
        is_standby_current = claim.standby_id == record.standby_id and (is_listed or not claim.standby_id)
        if not has_status:
            return record if is_standby_current and not self._may_have_forced_move(tower_id) else None, None
        bound = max(status.min_generation, status.guest_generation)
        if not claim.standby_id and not is_standby_current:  # A tower of release 0.4.3 ignores the CoreBound.
            record = replace(record, generation=max(record.generation, status.guest_generation))
        return record, CoreBound(status.min_generation if is_standby_current else bound, bound)

    def _may_have_forced_move(self, tower_id: str) -> bool:
        """A tower with a `watermark_directory` may move without this hub's knowledge, so only the core rules that out.

        Such a tower needs its record only if it has lost that watermark, or was restored from an image without it.
        """
        return self._context.fleet.towers_by_id[tower_id].watermark_directory is not None

    def is_record_withheld(self, tower_id: str) -> bool:
        return tower_id in self._withheld_ids

    def get_record(self, tower_id: str, rehome_count: int) -> ActivationRecord | None:
        record = self._records.get(tower_id)
        is_valid = record and record.rehome_count == rehome_count and not self._precedes_move(tower_id, record)
        return record if is_valid else None

    def _precedes_move(self, tower_id: str, record: ActivationRecord) -> bool:
        """A restored tower repeats its old `rehome_count`, although it may have activated more at another hub."""
        tower = self._context.fleet.towers_by_id.get(tower_id)
        placement, count = self.registry.status.placements.get(tower_id), record.to_activation().get_move_count()
        return tower is None or count < max(tower.rehome_count, placement.rehome_count if placement else 0)

    def _is_outdated_guest(self, tower_id: str, activation: Activation) -> bool:
        """Return whether the settings list a move that a guest lacks, so that `run` would delete its record.

        That is safe for a home tower: every bound from records needs its home hub's, and a deleted one gives none.
        The registry's count is no reason to refuse, because a move can be undone.
        """
        tower = self._context.fleet.towers_by_id.get(tower_id)
        is_outdated = tower is not None and activation.get_move_count() < tower.rehome_count
        return is_outdated and self.registry.is_guest(tower_id, activation)

    def update_record(
        self, tower_id: str, activation: Activation, is_from_tower: bool, epoch: int | None = None
    ) -> None:
        """Only the tower's own message makes a record current: a forwarded one may have been delayed.

        `epoch` is None for a poll. For a new activation, it is the result of its registration, or 0 without one.
        """
        previous = self.get_record(tower_id, activation.rehome_count)
        previous = previous or ActivationRecord(0, activation.rehome_count, False, activation.standby_id, None)
        self._records[tower_id] = ActivationRecord(
            max(activation.generation, previous.generation),
            activation.rehome_count,
            is_current=is_from_tower or previous.is_current,
            standby_id=activation.standby_id if is_from_tower else previous.standby_id,
            registered_epoch=previous.registered_epoch if epoch is None else max(epoch, previous.registered_epoch or 0),
            is_from_earlier_boot=previous.is_from_earlier_boot and not is_from_tower,
        )

    def _is_move_unregistered(self, activation: Activation, epoch: int | None) -> bool:
        release = self._state.release
        if release is None or not self.registry.has_registry():
            return False
        return activation.get_move_count() > 0 and (epoch or 0) < release.min_generation

    async def _renew_registrations(self) -> None:
        """Register the moves again after each recovery, so that later activations need not wait for the core."""

        async def renew_registration(tower_id: str, record: ActivationRecord) -> None:
            activation = replace(record.to_activation(), generation=0)
            if epoch := (await self.registry.registrations.submit_item((tower_id, activation))).get(tower_id):
                self.update_record(tower_id, activation, is_from_tower=False, epoch=epoch)

        while True:
            await sleep_interval(lambda: self._context.fleet.distribution.poll_interval_s)
            async with asyncio.TaskGroup() as tasks:
                for tower_id, record in self._records.items():
                    epoch = record.registered_epoch
                    if epoch is not None and self._is_move_unregistered(record.to_activation(), epoch):
                        tasks.create_task(renew_registration(tower_id, record))

    async def _register_activation(self, tower_id: str, activation: Activation) -> int | None:
        """Return the `epoch` for `update_record`. Raise RetryLaterError if the core must know first, and does not."""
        record = self.get_record(tower_id, activation.rehome_count)
        if record and activation.generation <= record.generation:
            return None
        is_guest = self.registry.is_guest(tower_id, activation)
        if not (is_guest or self._is_move_unregistered(activation, record.registered_epoch if record else None)):
            return 0
        if epoch := (await self.registry.registrations.submit_item((tower_id, activation))).get(tower_id):
            return epoch
        raise RetryLaterError(f"the core has not registered {tower_id} as a guest or as a moved tower of this hub")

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
        check_tower_or_guest(self._context, peer)
        if activation.generation > (head := self._get_head()):
            raise RetryLaterError(f"generation {activation.generation} is above the machine's head, {head}")
        if self._is_outdated_guest(peer.node_id, activation):
            raise RetryLaterError(f"the settings of {peer.node_id} lack a move that this machine's settings list")
        epoch = await self._register_activation(peer.node_id, activation)
        self.update_record(peer.node_id, activation, is_from_tower=True, epoch=epoch)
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
        """Return whether all `items` are stored. `run` deletes the record of a tower that is not this hub's."""
        check_hub_member(self._context, peer)
        fleet = self._context.fleet
        hub_id = fleet.get_hub(self._context.node_id).id
        are_listed = all(fleet.is_tower_of_hub(key, hub_id) or fleet.is_guest_of_hub(key, hub_id) for key, _ in items)
        are_listed &= not any(self._is_outdated_guest(*item) for item in items)
        for tower_id, activation in items:
            self.update_record(tower_id, activation, is_from_tower=False, epoch=0)
        return await self._writer.submit_item(None) and are_listed

    async def _save_records(self, _: object) -> bool:
        if (records := dict(self._records)) != self._durable_records:
            try:
                await asyncio.to_thread(write_record, self._context.watermark, REGISTER_FILE, records)
            except OSError as error:
                self._context.set_condition("activation_write_failed", f"cannot write the watermark: {error}")
                return False
            self._context.set_condition("activation_write_failed", None)
            self._durable_records = records
        if self._is_marker_due:
            self._is_marker_due = False
            await write_boot_marker(self._context)
        return True
