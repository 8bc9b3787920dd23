"""Chooses the site that collects batches and commits.

Leadership only avoids wasted work. Safety comes from the compare-and-swap on the state, so a paused site that still
believes that it leads can do no harm.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator

import msgspec

from cellcascade.core.polling import repeat_step
from cellcascade.core.store.etcd.tunnel import compute_swap_time_s
from cellcascade.core.store.interface import Record, Store
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import list_essential_blobs
from cellcascade.link.rpc import RetryLaterError
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_store import RESERVE_BYTES

MIN_TAKEOVER_FREE_BYTES = 1 << 20
"""Garbage collection can free a few blocks of a full disk, so a small write alone proves too little."""
PROBE_FILE = "write_probe"


class Heartbeat(msgspec.Struct, frozen=True):
    node_id: str
    tower_count: int
    """Towers whose reports reach the leader. A site that keeps hearing from over twice as many takes over."""
    free_bytes: int | None = None
    """None before the first measurement."""


class Leadership:
    def __init__(
        self,
        context: NodeContext,
        store: Store,
        replica: Replica,
        count_towers: Callable[[], int],
        can_lead: Callable[[], bool],
    ) -> None:
        self.suspension: str | None = None
        """If set, the reason why this site must not commit."""
        self._context = context
        self._store = store
        self._replica = replica
        self._free_bytes: int | None = None
        self._required_bytes = RESERVE_BYTES
        """The free space for an import of the released generation's size."""
        self._count_towers = count_towers
        self._can_lead = can_lead
        self._record = Record()
        self._heartbeat: Heartbeat | None = None
        self._leader_preferred_s = asyncio.get_running_loop().time()
        self._heartbeat_seen_s = -math.inf
        self._resigned_until_s = -math.inf
        self._has_written_heartbeat = False

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(repeat_step(self._context, self._update_heartbeat, "heartbeat_failed"))
            if len(self._context.fleet.cores) > 1:  # A slow disk must not delay the heartbeat.
                tasks.create_task(repeat_step(self._context, self._update_space, "heartbeat_failed"))

    def get_leader_id(self) -> str | None:
        """Return the site whose heartbeat changed within `leader_timeout_s` and one swap, by this site's clock."""
        is_current = asyncio.get_running_loop().time() - self._heartbeat_seen_s < self._compute_timeout_s()
        return self._heartbeat.node_id if is_current and self._heartbeat else None

    def is_leader(self) -> bool:
        return self.get_leader_id() == self._context.node_id

    def get_suspension(self) -> str | None:
        """A read can return a state that has lost commits before the recovery has set `suspension`."""
        return self.suspension or (None if self._replica.snapshot.is_current else "the core may have lost commits")

    def can_commit(self) -> bool:
        return self.get_suspension() is None and self.is_leader()

    def check_leader(self) -> None:
        if (leader_id := self.get_leader_id()) != self._context.node_id:
            reason = f"the leader is {leader_id}" if leader_id else "it has no quorum"
            raise RetryLaterError(f"{self._context.node_id} does not lead: {reason}")
        if asyncio.get_running_loop().time() < self._resigned_until_s:
            raise RetryLaterError(f"{self._context.node_id} has resigned, because it cannot write to its disk")

    def check_can_commit(self) -> None:
        self.check_leader()
        if suspension := self.get_suspension():
            raise RetryLaterError(f"{self._context.node_id} has suspended commits: {suspension}")

    @contextlib.contextmanager
    def resign_on_disk_error(self) -> Iterator[None]:
        """Let the other site take over if the block fails because this site's disk is full or broken."""
        try:
            yield
        except OSError as error:
            fleet = self._context.fleet
            if len(fleet.cores) > 1 and not isinstance(error, FileNotFoundError | TimeoutError):
                now_s = asyncio.get_running_loop().time()
                if now_s >= self._resigned_until_s:
                    self._resigned_until_s = now_s + 2 * self._compute_timeout_s()
                    self._context.log.emit_event("leadership_resigned", "warning", error=str(error))
            raise

    def _compute_timeout_s(self) -> float:
        """Return the age at which a heartbeat expires. It can wait behind one swap of the state."""
        fleet = self._context.fleet
        return fleet.release.leader_timeout_s + compute_swap_time_s(fleet, len(self._replica.snapshot.record.value))

    async def _update_heartbeat(self) -> None:
        self._observe_record(await self._store.read_record("leader"))
        own = Heartbeat(self._context.node_id, self._count_towers(), self._free_bytes)
        leader_id, now_s = self.get_leader_id(), asyncio.get_running_loop().time()
        if self._heartbeat is None or not self._is_preferred(own, self._heartbeat):
            self._leader_preferred_s = now_s
        is_takeover_due = now_s - self._leader_preferred_s > 2 * self._context.fleet.release.leader_timeout_s
        is_eligible = now_s >= self._resigned_until_s and self._can_lead()
        if not is_eligible:
            return
        if leader_id not in (None, own.node_id):
            if not is_takeover_due or not await asyncio.to_thread(self._can_write_disk):
                return
            self._observe_record(await self._store.read_record("leader"))  # The probe may outlast a heartbeat.
        if record := await self._store.swap_record("leader", self._record, msgspec.msgpack.encode(own)):
            self._observe_record(record)
            if leader_id != own.node_id or not self._has_written_heartbeat:
                self._context.log.emit_event("leadership_acquired")
            self._has_written_heartbeat = True

    async def _update_space(self) -> None:
        blobs, released = self._replica.blobs.local, self._replica.snapshot.released

        def measure_space() -> tuple[int, int]:
            refs = list_essential_blobs(blobs, released) if released else []
            return blobs.get_free_bytes(), RESERVE_BYTES + sum(ref.size_bytes for ref in refs)

        self._free_bytes, self._required_bytes = await asyncio.to_thread(measure_space)

    def _is_preferred(self, own: Heartbeat, leader: Heartbeat) -> bool:
        """Reports rank above space: a leader without room refuses imports, but one without reports ends no trial."""
        if max(own.tower_count, leader.tower_count) > 2 * min(own.tower_count, leader.tower_count):
            return own.tower_count > leader.tower_count
        if own.free_bytes is None or leader.free_bytes is None:
            return False
        # The margin covers an import that only the leader has received so far.
        return leader.free_bytes < self._required_bytes <= own.free_bytes - leader.free_bytes

    def _can_write_disk(self) -> bool:
        """Return whether the disk has free space and accepts a write. This blocks."""
        disk = self._context.disk
        try:
            if disk.get_free_bytes() < MIN_TAKEOVER_FREE_BYTES:
                return False
            disk.write_file(PROBE_FILE, bytes(4096))
            disk.delete_file(PROBE_FILE)
        except OSError:
            return False
        return True

    def _observe_record(self, record: Record) -> None:
        if record != self._record:
            self._record, self._heartbeat_seen_s = record, asyncio.get_running_loop().time()
            self._heartbeat = msgspec.msgpack.decode(record.value, type=Heartbeat) if record.value else None
