"""Records a simulated run in the form that the lab's checkers read."""

import contextlib
from collections.abc import Mapping
from typing import Any

import msgspec

from cellcascade.config.fleet import Fleet
from cellcascade.core.store.checkpoint import CheckpointFile
from cellcascade.core.store.replica import decode_manifest_list
from cellcascade.core.store.state import CoreState
from cellcascade.delta.records import Receipt
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.signing import compute_manifest_hash
from cellcascade.lab.checker.archive import Archive
from cellcascade.lab.checker.events import CHECKED_EVENTS, Event, EventIndex
from cellcascade.lab.checker.history import History
from cellcascade.lab.checker.violations import Violations
from cellcascade.lab.report.fields import FaultRow
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.watermarked_file import Freshness


class SimulatedArchive(Archive):
    """Copies each generation from the leader's disk before its commit, so that no disk fault can hide it."""

    def __init__(self, nodes: Mapping[str, VirtualNode]) -> None:
        self.manifests, self.receipts, self.lost_numbers = {}, {}, set()
        self._nodes = nodes
        self.release = CoreState().release
        self._blobs: dict[str, bytes] = {}
        self.proposals: dict[str, Manifest] = {}
        """By hash, oldest first."""

    def copy_blobs(self, node: VirtualNode) -> None:
        for name, data in node.disk.files.items():
            if name not in self._blobs and name == f"blobs/{compute_blob_ref(data).sha256}":
                self._blobs[name] = data
                with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, IndexError):
                    signed = decode_manifest_list(data)[-1]
                    self.proposals[compute_manifest_hash(signed)] = msgspec.msgpack.decode(signed.body, type=Manifest)

    def read_chain(self, fleet: Fleet, served_hashes: Mapping[int, str]) -> int | None:
        """Follow the chain from the core's head, and return that head; None while the core has no current state."""
        record = max(CheckpointFile(self._nodes[core_id].context).checkpoint.state for core_id in fleet.cores_by_id)
        if record.freshness is not Freshness.CURRENT:
            return None
        state, chain = msgspec.msgpack.decode(record.value, type=CoreState), {}
        signed = decode_manifest_list(bytes(self.read_blob(state.manifests))) if state.manifests else []
        manifest_hash = compute_manifest_hash(signed[-1]) if signed else None
        while manifest_hash:
            manifest = self.proposals[manifest_hash]
            chain[manifest.number], manifest_hash = manifest, manifest.parent_hash
        parent_hashes = {item.parent_hash for item in self.proposals.values()}
        committed = {
            item.number: item
            for key, item in self.proposals.items()
            if key in parent_hashes or served_hashes.get(item.number) == item.content_hash
        }
        self.manifests = dict(sorted((committed | chain).items()))
        self.lost_numbers = self.manifests.keys() - chain.keys()
        self.receipts = {
            number: msgspec.msgpack.decode(self.read_blob(manifest.receipt), type=Receipt)
            for number, manifest in self.manifests.items()
        }
        self.release = state.release
        return state.release.head

    def _read_file(self, name: str, sha256: str) -> memoryview:
        sources = (self._blobs, *(node.archive.files for node in self._nodes.values()))
        return memoryview(next(files[name] for files in sources if name in files))


class SimulatedHistory(History):
    archive: SimulatedArchive

    def __init__(self, fleet: Fleet, nodes: Mapping[str, VirtualNode]) -> None:
        self.fleet, self.violations, self.archive = fleet, Violations(), SimulatedArchive(nodes)
        self.events: list[Event] = []
        self._nodes = nodes
        self._unsynced_indices: set[int] = set()

    def record_event(self, fields: dict[str, Any], time_s: float) -> None:
        if fields["event"] not in CHECKED_EVENTS:
            return
        line = msgspec.json.encode(fields | {"monotonic_ns": len(self.events), "time_s": time_s})
        event = msgspec.json.decode(line, type=Event)
        self.events.append(event)
        if event.event == "commit_started":
            self.archive.copy_blobs(self._nodes[event.node])
        elif event.event == "delta_stored":
            data = self._nodes[event.node].disk.read_durable_file(f"deltas/{event.delta_id}")
            if data is None or compute_blob_ref(data).sha256 != event.sha256:
                self._unsynced_indices.add(event.monotonic_ns)

    def build_index(self) -> None:
        """Omit `generation_committed`: a number may be issued again if its commit was lost before any hub saw it."""
        permanent_fault = FaultRow("partition", list(self._nodes), 0, self.events[-1].time_s, "")
        events = (event for event in self.events if event.event != "generation_committed")
        self.index = EventIndex(events, [permanent_fault])

    def is_confirmed_on_disk(self, event: Event, obsolete_s: float) -> bool:
        return event.monotonic_ns not in self._unsynced_indices
