"""Records a simulated run in the form that the lab's checkers read."""

import contextlib
from collections.abc import Callable, Container, Mapping
from typing import Any

import msgspec

from cellcascade.config.fleet import Fleet, Role
from cellcascade.core.policy.state import CoreState
from cellcascade.core.store.checkpoint import CheckpointFile
from cellcascade.core.store.replica import decode_manifest_list
from cellcascade.core.store.state_codec import decode_state
from cellcascade.delta.records import Receipt
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.signing import compute_manifest_hash
from cellcascade.lab.checker.archive import Archive
from cellcascade.lab.checker.events import CHECKED_EVENTS, Event, EventIndex
from cellcascade.lab.checker.history import History
from cellcascade.lab.checker.violations import Violations
from cellcascade.lab.report.fields import FaultRow
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.model.format.tensors import decode_spec
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.watermarked_file import Freshness


class SimulatedArchive(Archive):
    """Copies each generation from the leader's disk before its commit, so that no disk fault can hide it."""

    def __init__(self, nodes: Mapping[str, VirtualNode]) -> None:
        self.manifests, self.receipts, self.numbers_by_hash = {}, {}, {}
        self._nodes = nodes
        self.state = CoreState()
        self._blobs: dict[str, bytes] = {}
        self._proposals: dict[tuple[int, str], Manifest] = {}
        """By number and content hash."""
        self._committed: dict[int, Manifest] = {}

    def copy_blobs(self, node: VirtualNode) -> None:
        for name, data in node.disk.files.items():
            if name not in self._blobs and name == f"blobs/{compute_blob_ref(data).sha256}":
                self._blobs[name] = data
                with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, ValueError):
                    *earlier, proposal = self._decode_manifests(data)
                    self._proposals[proposal.number, proposal.content_hash] = proposal
                    self._committed |= {manifest.number: manifest for manifest in earlier}

    def read_state(self, fleet: Fleet) -> CoreState | None:
        """Return the core's newest state, or None while it has no current one."""
        nodes = [self._nodes[core_id] for core_id in fleet.cores_by_id]
        records = [CheckpointFile(node.context, str(node.boot_count)).checkpoint.state for node in nodes]
        records = [record for record in records if record.freshness is Freshness.CURRENT]
        if 2 * len(records) < len(fleet.cores) or len({record.epoch for record in records}) > 1:
            return None
        return decode_state(max(records).value)

    def read_chain(self, fleet: Fleet, served_hashes: Mapping[int, str]) -> int | None:
        """Update the committed generations, and return the core's head; None while the core has no current state."""
        if (state := self.read_state(fleet)) is None:
            return None
        if state.manifests:
            for core_id in fleet.cores_by_id:
                self.copy_blobs(self._nodes[core_id])
            data = self._blobs.get(f"blobs/{state.manifests.sha256}")
            self._committed |= {item.number: item for item in self._decode_manifests(data)} if data else {}
        served = {key[0]: self._proposals[key] for key in served_hashes.items()}
        self.manifests = dict(sorted((served | self._committed).items()))
        self.receipts = {
            number: msgspec.msgpack.decode(self.read_blob(manifest.receipt), type=Receipt)
            for number, manifest in self.manifests.items()
        }
        self.state = state
        return state.release.head

    def find_manifest(self, number: int) -> Manifest | None:
        """For a generation that the core has lost, return its last proposal."""
        proposals = (item for item in reversed(self._proposals.values()) if item.number == number)
        return self.manifests.get(number) or next(proposals, None)

    def _read_file(self, name: str, sha256: str) -> memoryview:
        sources = (self._blobs, *(node.archive.files for node in self._nodes.values()))
        return memoryview(next(files[name] for files in sources if name in files))

    def _decode_manifests(self, data: bytes) -> list[Manifest]:
        records = decode_manifest_list(data)
        manifests = {compute_manifest_hash(item): msgspec.msgpack.decode(item.body, type=Manifest) for item in records}
        self.numbers_by_hash |= {key: manifest.number for key, manifest in manifests.items()}
        return list(manifests.values())


class SimulatedHistory(History):
    archive: SimulatedArchive

    def __init__(self, fleet: Fleet, nodes: Mapping[str, VirtualNode]) -> None:
        self.fleet, self.violations, self.archive = fleet, Violations(), SimulatedArchive(nodes)
        self.events: list[Event] = []
        self._nodes = nodes
        self._archived: set[tuple[str, int]] = set()
        """The branch tips that a site has left to its archive, with that site."""
        self._unsynced_indices: set[int] = set()

    def record_event(self, fields: dict[str, Any], time_s: float) -> None:
        if fields["event"] == "branch_archived":
            self._archived.add((fields["node"], fields["generation"]))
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

    def build_index(self, lost_ids: Container[str], may_go_back: Callable[[str, int], bool]) -> None:
        """Omit the acknowledgements of `lost_ids`, and the activations for whose tower and number `may_go_back`."""
        machines = [node.context for node in self._nodes.values() if node.identity.role is Role.HUB]
        hubs = {hub.id: hub for hub in (context.fleet.get_hub(context.node_id) for context in machines)}
        self.fleet = msgspec.structs.replace(self.fleet, hubs=tuple(hubs.values()))
        events = [item for item in self.events if item.event != "delta_acknowledged" or item.delta_id not in lost_ids]
        events = [
            item
            for item in events
            if item.event != "generation_activated" or not may_go_back(item.node, item.generation)
        ]
        permanent_fault = FaultRow("partition", list(self._nodes), 0, self.events[-1].time_s, "")
        self.index = EventIndex(events, [permanent_fault])

    def list_restorable_generations(self) -> set[int]:
        """Return the generations whose models and ledger are intact: on the core's disks, or as an archived tip."""
        archive, core_disks = self.archive, [self._nodes[core_id].disk for core_id in self.fleet.cores_by_id]

        def is_complete(number: int, disks: list[VirtualDisk]) -> bool:
            if (manifest := archive.manifests.get(number)) is None:  # The core has no current state that lists it.
                return False
            specs = [manifest.tower.spec, manifest.hub.spec]
            refs = [ref for spec in specs for ref in decode_spec(archive.read_blob(spec)).list_blobs()]
            return all(
                ref and any(disk.files.get(f"blobs/{ref.sha256}") == archive.read_blob(ref).obj for disk in disks)
                for ref in (manifest.ledger, *specs, *refs)
            )

        archived = {number for site_id, number in self._archived if is_complete(number, [self._nodes[site_id].archive])}
        return archived.union(number for number in archive.state.retained if is_complete(number, core_disks))

    def is_confirmed_on_disk(self, event: Event, obsolete_s: float) -> bool:
        return event.monotonic_ns not in self._unsynced_indices
