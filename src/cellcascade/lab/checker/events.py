"""The log events and faults of a run, on a common time axis: seconds from the start of the load."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from cellcascade.lab.history import FaultRecord
from cellcascade.lab.report.fields import FaultRow
from cellcascade.model.spec import Gate

RecordT = TypeVar("RecordT")

DISK_FAULTS = frozenset({"wipe", "restore", "corrupt"})
PROCESS_FAULTS = DISK_FAULTS | {"kill", "reboot", "pause", "throttle"}
DISCONNECTING_FAULTS = PROCESS_FAULTS | {"partition"}
DELAYING_FAULTS = DISCONNECTING_FAULTS | {"fill_disk"}

ACCOUNT_EVENT = "escalation_account"
CHECKED_EVENTS = frozenset(
    {
        "node_started",
        "leadership_acquired",
        "delta_acknowledged",
        "delta_refused",
        "delta_stored",
        "delta_admitted",
        "delta_readmitted",
        "delta_saved",
        "head_learned",
        "generation_loaded",
        "generation_activated",
        "commit_started",
        "generation_committed",
        "fold_finalized",
        "generation_released",
        "generation_adopted",
        "verdict_changed",
        "jump_confirmed",
        "branch_expired",
        ACCOUNT_EVENT,
    }
)


class _EventName(msgspec.Struct):
    event: str


class Event(msgspec.Struct, omit_defaults=True):
    event: str
    node: str
    monotonic_ns: int
    time_s: float = 0.0
    host_index: int = 0
    delta_id: str = ""
    sha256: str = ""
    base_generation: int = 0
    reason: str | None = None
    generation: int = 0
    content_hash: str = ""
    spec_sha256: str = ""
    gates: tuple[Gate, ...] = ()
    stage: str = ""
    verdict: str = ""
    misses: dict[str, int] = {}
    times: dict[str, list[int]] = {}
    """Both hold the increments since the tower's previous ACCOUNT_EVENT."""
    link_round_trip_seconds: float | None = None
    link_loss_ratio: float | None = None
    hub_utilization_ratio: float | None = None


def read_json_lines(path: Path, record_type: type[RecordT]) -> list[RecordT]:
    return msgspec.json.Decoder(record_type).decode_lines(path.read_bytes()) if path.exists() else []


def read_events(host_directory: Path, start_ns: int) -> Iterator[Event]:
    for path in sorted((host_directory / "logs").glob("*.jsonl")):
        for line in path.read_bytes().splitlines():
            try:
                name = msgspec.json.decode(line, type=_EventName).event
            except msgspec.DecodeError:
                continue  # Standard error also carries tracebacks and library warnings.
            if name in CHECKED_EVENTS:
                event = msgspec.json.decode(line, type=Event)
                event.time_s = (event.monotonic_ns - start_ns) / 1e9
                event.host_index = int(host_directory.name)
                yield event


def read_faults(host_directory: Path, start_ns: int) -> list[FaultRow]:
    return [
        FaultRow(row.kind, row.node_ids, (row.start_ns - start_ns) / 1e9, (row.end_ns - start_ns) / 1e9, row.detail)
        for row in read_json_lines(host_directory / "faults.jsonl", FaultRecord)
    ]


class EventIndex:
    def __init__(self, events: Iterable[Event], faults: Iterable[FaultRow]) -> None:
        self.faults = sorted(faults, key=lambda fault: fault.start_s)
        self._events: defaultdict[tuple[str, str | None], list[Event]] = defaultdict(list)
        self._faults_by_node: defaultdict[str, list[FaultRow]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event.time_s):
            self._events[event.event, None].append(event)
            self._events[event.event, event.node].append(event)
        for fault in self.faults:
            for node_id in fault.node_ids:
                self._faults_by_node[node_id].append(fault)

    def get_events(self, name: str, node_id: str | None = None) -> list[Event]:
        """Return the events called `name` in time order, of one node or of all."""
        assert name in CHECKED_EVENTS, f"{name} is not read from the logs"
        return self._events.get((name, node_id), [])

    def get_faults(self, node_id: str, kinds: Collection[str]) -> list[FaultRow]:
        return [fault for fault in self._faults_by_node.get(node_id, []) if fault.kind in kinds]

    def has_fault(self, node_id: str, kinds: Collection[str], start_s: float, end_s: float) -> bool:
        return any(fault.start_s <= end_s and start_s <= fault.end_s for fault in self.get_faults(node_id, kinds))
