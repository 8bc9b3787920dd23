"""Records each activation at the tower's parent before it takes effect, for a later process without a watermark."""

import asyncio
import contextlib

from cellcascade.generation.messages import ACTIVATION_QUORUM, RECORD_ACTIVATION, Activation
from cellcascade.generation.waiting import CancelScope
from cellcascade.link.rpc import CallError, RetryLaterError, Transport, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.storage.record_file import read_dispensable_record, write_record
from cellcascade.tower.generations.hedging import call_hedged
from cellcascade.tower.generations.parent import ParentSelector

RECORD_KEY_FILE = "record-key"
"""On a persistent watermark: the record key that two machines of the home hub have stored."""
MOVE_COUNT_FILE = "move-count"
"""On the watermark: the tower's `rehome_count`. It shows that a restored disk has settings from before a move."""
RECORD_TIMEOUT_S = 5.0
FIRST_RECORD_TIMEOUT_S = 1.0


class ActivationRecorder:
    def __init__(self, context: NodeContext, transport: Transport, hubs: ParentSelector) -> None:
        self._context = context
        self._transport = transport
        self._hubs = hubs
        self.scope = CancelScope()
        """Cancelled when the parent changes, because a dead machine would delay a rollback."""
        self._has_persistent_watermark = context.has_persistent_watermark
        self._recorded_key = read_dispensable_record(context.watermark, RECORD_KEY_FILE, int)
        self._saved_move_count = read_dispensable_record(context.watermark, MOVE_COUNT_FILE, int) or 0
        self._move_count_lock = asyncio.Lock()

    def has_outdated_settings(self) -> bool:
        return self._get_move_count() < self._saved_move_count

    async def save_move_count(self, can_decrease: bool) -> None:
        """`can_decrease` is set once the tower serves, because only an undone move then lowers the count."""
        async with self._move_count_lock:
            count = self._get_move_count()
            if count > self._saved_move_count or (can_decrease and count < self._saved_move_count):
                with contextlib.suppress(OSError):  # The next poll tries again.
                    await asyncio.to_thread(write_record, self._context.watermark, MOVE_COUNT_FILE, count)
                    self._saved_move_count = count

    def _get_move_count(self) -> int:
        return self._context.fleet.towers_by_id[self._context.node_id].rehome_count

    def get_record_key(self) -> int:
        """Return the `rehome_count` for the hubs' records, which is complemented with a persistent watermark.

        Such a tower may write to one machine, so a later process that reads only two must not find those records.
        """
        return ~self._get_move_count() if self._has_persistent_watermark else self._get_move_count()

    def build_activation(self, number: int) -> Activation:
        standby_id = self._context.fleet.standby_hub_ids.get(self._context.node_id, "")
        return Activation(number, self.get_record_key(), standby_id)

    def needs_two_machines(self) -> bool:
        """Return whether a record at the home hub needs two machines. One at the standby always does."""
        return not (self._has_persistent_watermark and self._recorded_key == self.get_record_key())

    async def record_activation(self, number: int, is_urgent: bool) -> None:
        """Raise CallError unless enough machines of one hub have stored `number`. `is_urgent` hedges the calls."""
        if self._context.has_reverted_move:  # Only an outdated hub would accept it, and the new one would not know.
            raise RetryLaterError("the tower's move has failed its trial; connect its new hub, or push again")
        if not await self.scope.run_operation(self._write_records(number, is_urgent)):
            raise UnreachableError(f"the parent hub changed before it had recorded generation {number}")

    async def _write_records(self, number: int, is_urgent: bool) -> None:
        activation, hub = self.build_activation(number), self._hubs.get_parent()
        quorum = 1 if hub is self._hubs.home and not self.needs_two_machines() else ACTIVATION_QUORUM
        machine_ids, recorded_ids, cause = list(hub.machine_ids), set[str](), ""
        self._context.random.shuffle(machine_ids)

        async def write_record_to_machine(machine_id: str) -> bool:
            nonlocal cause
            try:
                call = self._transport.call_method(machine_id, RECORD_ACTIVATION, activation, RECORD_TIMEOUT_S)
                recorded_ids.update(await call)
            except CallError as error:
                cause = f": {error}" if isinstance(error, RetryLaterError) else cause
            return len(recorded_ids) >= quorum

        delay_s = hub.get_hedge_delay_s() if is_urgent else None
        if await call_hedged(hub.rank_machines(machine_ids), write_record_to_machine, delay_s):
            if hub is self._hubs.home and quorum == ACTIVATION_QUORUM:
                await self._save_record_key(activation.rehome_count)
            return
        self._hubs.handle_record_failure(hub, asyncio.get_running_loop().time())
        awaited_ids = ", ".join(sorted(set(machine_ids) - recorded_ids))
        raise RetryLaterError(f"two hub machines must record the activation first; awaiting {awaited_ids}{cause}")

    async def make_records_current(self, number: int) -> None:
        """Write to each responsive machine, because a forwarded first record gives no bound after a power loss.

        A machine that misses this call gets a current record from the tower's next poll.
        """
        activation = self.build_activation(number)

        async def write_machine_record(machine_id: str) -> None:
            with contextlib.suppress(CallError):
                await self._transport.call_method(machine_id, RECORD_ACTIVATION, activation, FIRST_RECORD_TIMEOUT_S)

        await asyncio.gather(*map(write_machine_record, sorted(self._hubs.get_parent().responsive_ids)))

    async def _save_record_key(self, key: int) -> None:
        if self._has_persistent_watermark:
            self._recorded_key = key
            with contextlib.suppress(OSError):  # Without the file, the next process writes to two machines again.
                await asyncio.to_thread(write_record, self._context.watermark, RECORD_KEY_FILE, key)
