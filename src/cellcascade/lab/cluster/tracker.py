"""The state of a host's nodes according to their logs. It steers the run; the checker does not use it."""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

import msgspec

from cellcascade.delta.records import Receipt
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.signing import decode_signed

LogEvent = dict[str, Any]


class EventTracker:
    def __init__(self, tower_ids: Collection[str], machine_ids: Collection[str], archive_directory: Path) -> None:
        self.tower_generations = dict.fromkeys(tower_ids, 0)
        self.head_generation = 0
        self.recovering_ids: set[str] = set()
        """The hub machines and cores that have not logged `recovery_finished` since they lost their disks."""
        self.acknowledged_ids: set[str] = set()
        self.folded_ids: set[str] = set()
        self._machine_generations = dict.fromkeys(machine_ids, 0)
        self._outbox_towers: dict[str, str] = {}
        """The tower of each sealed delta that has no verdict."""
        self._archive_directory = archive_directory
        self._read_manifests: set[Path] = set()
        self._waiters: dict[asyncio.Future[LogEvent], Callable[[LogEvent], bool]] = {}

    def handle_event(self, event: LogEvent) -> None:
        node_id = event["node"]
        match event["event"]:
            case "generation_activated":
                self.tower_generations[node_id] = event["generation"]
            case "generation_loaded":
                self._machine_generations[node_id] = max(self._machine_generations[node_id], event["generation"])
            case "generation_committed" | "head_learned":
                self.head_generation = max(self.head_generation, event["generation"])
            case "recovery_finished":
                self.recovering_ids.discard(node_id)
            case "delta_sealed":
                self._outbox_towers[event["delta_id"]] = node_id
            case "delta_acknowledged":
                self.acknowledged_ids.add(event["delta_id"])
                self._outbox_towers.pop(event["delta_id"], None)
            case "delta_refused" | "delta_discarded":
                self._outbox_towers.pop(event["delta_id"], None)
        for future, is_match in self._waiters.items():
            if not future.done() and is_match(event):
                future.set_result(event)

    def handle_stop(self, node_id: str, is_disk_lost: bool) -> None:
        for generations in (self.tower_generations, self._machine_generations):
            if node_id in generations:
                generations[node_id] = 0
        if is_disk_lost and node_id not in self.tower_generations:
            self.recovering_ids.add(node_id)
        elif is_disk_lost:
            self._outbox_towers = {key: tower for key, tower in self._outbox_towers.items() if tower != node_id}

    def expect_event(self, is_match: Callable[[LogEvent], bool]) -> asyncio.Future[LogEvent]:
        """Return a future for the next event that `is_match` accepts."""
        future: asyncio.Future[LogEvent] = asyncio.get_running_loop().create_future()
        self._waiters[future] = is_match
        future.add_done_callback(self._waiters.pop)
        return future

    def count_towers_by_generation(self) -> Counter[int]:
        return Counter(self.tower_generations.values())

    def has_reached(self, generation: int) -> bool:
        """Return whether every tower and hub machine has `generation` or a later one."""
        generations = [*self.tower_generations.values(), *self._machine_generations.values()]
        return all(value >= generation for value in generations)

    def is_settled(self) -> bool:
        """Return whether every delta is refused or folded, and every node has the newest generation."""
        self.read_receipts()
        is_folded = not self._outbox_towers and self.acknowledged_ids <= self.folded_ids
        return is_folded and self.has_reached(self.head_generation)

    def read_receipts(self) -> None:
        for path in set(self._archive_directory.glob("manifests/[0-9]*")) - self._read_manifests:
            manifest = msgspec.msgpack.decode(decode_signed(path.read_bytes()).body, type=Manifest)
            receipt_path = self._archive_directory / "blobs" / manifest.receipt.sha256
            receipt = msgspec.msgpack.decode(receipt_path.read_bytes(), type=Receipt)
            self.folded_ids.update(str(entry.id) for entry in receipt.entries)
            self.head_generation = max(self.head_generation, manifest.number)
            self._read_manifests.add(path)
