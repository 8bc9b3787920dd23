"""Loads the records of all machines onto one time axis: seconds since the first machine started."""

import itertools
import json
import math
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from generations import has_receipt, load_generation
from safetensors.numpy import load_file
from workload import PROVISIONAL, RECEIVED, ROLES, SENT

CLOCK_TOLERANCE_S = 0.15
"""The difference between two machines' clocks, plus the polling interval of a recorder."""
STOP_KINDS = ("kill", "terminate", "power_loss")


@dataclass
class TowerRecord:
    """The records of all clients of one tower. `sent` is ordered by ID, and the responses by time."""

    host: str
    sent: np.ndarray
    received: np.ndarray
    provisional: np.ndarray

    def find_issued_ns(self, rows: np.ndarray) -> np.ndarray:
        return self.sent["issued_ns"].take(np.searchsorted(self.sent["id"], rows["id"]), mode="clip")


def load_tower_record(directory: Path, tower_id: str) -> TowerRecord:
    paths = list(directory.glob(f"*/{tower_id}.*.sent"))
    host = next(directory.glob(f"*/{tower_id}.jsonl")).parent.name
    assert paths, f"{directory} has no record of the tower {tower_id}"
    sent = np.concatenate([np.fromfile(path, SENT) for path in paths])
    rows = np.concatenate([np.fromfile(path.with_suffix(".received"), RECEIVED) for path in paths])
    rows = rows[rows["received_ns"].argsort(kind="stable")]
    is_provisional = rows["flags"] & PROVISIONAL > 0
    return TowerRecord(host, sent[sent["id"].argsort()], rows[~is_provisional], rows[is_provisional])


def describe_command(event: dict) -> str:
    return f"`{' '.join(word.rpartition('files/')[2] for word in event['words'])}` at {event['time_s']:.0f} s"


class History:
    def __init__(self, directory: Path) -> None:
        self.fleet = tomllib.loads((directory / "fleet.toml").read_text())
        clocks = {path.parent.name: json.loads(path.read_text()) for path in directory.glob("*/clock.json")}
        start_time = min(clock["time"] for clock in clocks.values())
        self._offsets_s = {host: row["time"] - start_time - row["monotonic_ns"] / 1e9 for host, row in clocks.items()}
        self.events = self._read_events(directory)
        self.towers = {tower["id"]: load_tower_record(directory, tower["id"]) for tower in self.fleet["towers"]}
        self.deltas = {path.name: path.read_bytes() for path in directory.glob("*/archive/*/deltas/*")}
        self.directory = directory
        paths = sorted(directory.glob("*/archive/*/*manifests/*"), key=has_receipt)
        manifest_paths = {path.name: path for path in paths}
        self.manifest_names = sorted(manifest_paths)
        generations = sorted(map(load_generation, manifest_paths.values()), key=lambda item: item.number)
        self.generations = {generation.number: generation for generation in generations}
        final_numbers = {int(path.stem) for path in paths if path.parent.name == "manifests"}
        final_numbers |= {
            number for tower in self.towers.values() for number in np.unique(tower.received["generation"])
        }
        self.void_numbers = self.generations.keys() - final_numbers
        """The folds that no site has archived as final, and that no tower has served. They contain no delta."""
        for number in self.void_numbers:
            self.generations[number].receipt["entries"] = []
        self.fleets = [event["fleet"] for event in self.events["fleet_changed"]] + [self.fleet]
        self.final_exports = {
            int(path.parent.name): path.parent for path in directory.glob("*/final/*/hub.safetensors")
        }

    def has_equal_models(self, directory: Path, number: int) -> bool:
        """Return whether the safetensors files in `directory` have the tensors of generation `number`."""
        files = {role: load_file(directory / f"{role}.safetensors") for role in ROLES}
        return all(
            np.array_equal(tensors.get(name), tensor)
            for role, tensors in files.items()
            for name, tensor in getattr(self.generations[number], role).tensors.items()
        )

    def list_final_chain(self) -> list[int]:
        """Return the newest generation and its ancestors. A recovery from the hubs can leave others behind."""
        by_hash = {generation.sha256: generation for generation in self.generations.values()}
        chain = [self.generations[max(self.generations)]]
        while parent := by_hash.get(chain[-1].parent_sha256):
            chain.append(parent)
        return [generation.number for generation in reversed(chain)]

    def convert_time(self, host: str, monotonic_ns):
        return monotonic_ns / 1e9 + self._offsets_s[host]

    def group_events(self, name: str, field: str) -> defaultdict[object, list[dict]]:
        groups = defaultdict(list)
        for event in self.events[name]:
            groups[event[field]].append(event)
        return groups

    def list_faults(self, node_id: str, *kinds: str) -> list[tuple[float, float]]:
        starts_s, ends_s = (
            [event["time_s"] for event in self.events[name] if event["node"] == node_id and event["kind"] in kinds]
            for name in ("fault_started", "fault_ended")
        )
        return list(itertools.zip_longest(starts_s, ends_s, fillvalue=math.inf))

    def find_arrival_s(self, tower_id: str, number: int) -> float:
        """Return when the client first received a decision of generation `number` or later."""
        tower = self.towers[tower_id]
        rows = tower.received[(tower.received["error"] == 0) & (tower.received["generation"] >= number)]
        return self.convert_time(tower.host, rows["received_ns"][0]) if len(rows) else math.inf

    def _read_events(self, directory: Path) -> defaultdict[str, list[dict]]:
        events = defaultdict(list)
        for path in directory.glob("*/*.jsonl"):
            host = path.parent.name
            for line in path.read_text().splitlines():
                if line.startswith("{") and line.endswith("}"):
                    event = json.loads(line)
                    event |= {"host": host, "time_s": self.convert_time(host, event["monotonic_ns"])}
                    events[event["event"]].append(event)
                elif line.startswith("Traceback"):
                    events["traceback"].append({"file": path.name, "time_s": 0})
        for group in events.values():
            group.sort(key=lambda event: event["time_s"])
        return events
