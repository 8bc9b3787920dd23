"""Prints where the time of a lab run on several machines went: by request, by phase and by role.

Usage: report.py MERGED_DIRECTORY

Each directory `history/hosts/INDEX` needs two further files, compressed with gzip: `threads.jsonl.gz` from `sample.py`,
and `events.jsonl.gz`, which holds the lines of that host's logs. It can omit the event `escalation_account`.
"""

import contextlib
import gzip
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from sample import COUNTERS, ProcessSample

from cellcascade.lab.checker.decisions import LATENCY_EDGES_MS, Counts, add_counts
from cellcascade.lab.checker.host_summary import load_run_info, load_summary

Event = dict[str, Any]
LAST_SHARE = 0.01


@dataclass
class Phase:
    name: str
    start_s: float
    finish_times_s: dict[str, float]
    """By node."""

    def compute_percentiles_s(self) -> list[float]:
        return [*np.percentile(list(self.finish_times_s.values()), [50, 90, 100]) - self.start_s]


class Run:
    def __init__(self, history_directory: Path) -> None:
        self.groups = load_run_info(history_directory).groups
        self.events: defaultdict[str, list[Event]] = defaultdict(list)
        self.counts: defaultdict[str, Counts] = defaultdict(dict)
        self.faults = []
        self.steal_shares: dict[str, float] = {}
        self.samples: defaultdict[str, list[list[float]]] = defaultdict(list)
        """By role: the time, a key of the process, and COUNTERS of the main thread and of the others."""
        for directory in (history_directory / "hosts").iterdir():
            summary = load_summary(history_directory, int(directory.name))
            self.faults += summary.faults
            for selection in summary.counts:
                add_counts(self.counts[selection], summary.get_counts(selection))
            for event in read_lines(directory / "events.jsonl.gz", Event):
                event["time_s"] = (event["monotonic_ns"] - summary.host.start_ns) / 1e9
                self.events[event["event"]].append(event)
                self.steal_shares[event["node"]] = summary.usage.steal_share if summary.usage else 0.0
            for item in read_lines(directory / "threads.jsonl.gz", ProcessSample):
                time_s, key = (item.monotonic_ns - summary.host.start_ns) / 1e9, int(directory.name) << 22 | item.pid
                self.samples[item.role].append([time_s, key, *item.main_thread, *item.other_threads])
        for events in self.events.values():
            events.sort(key=lambda event: event["time_s"])

    def find_first_times_s(self, name: str, after_s: float, min_generation: int = 0) -> dict[str, float]:
        return {
            event["node"]: event["time_s"]
            for event in reversed(self.events[name])
            if event["time_s"] >= after_s and event.get("generation", 0) >= min_generation
        }

    def build_phase(self, name: str, start_s: float, times_s: dict[str, float], skips_stopped: bool = True) -> Phase:
        """Leave out the nodes that a fault had stopped before they finished."""
        stopped_ids = {
            node_id
            for fault in self.faults
            for node_id in fault.node_ids
            if skips_stopped and start_s <= fault.end_s and fault.start_s <= times_s.get(node_id, 0)
        }
        return Phase(name, start_s, {node: time_s for node, time_s in times_s.items() if node not in stopped_ids})


def read_lines(path: Path, record_type: Any) -> Iterator[Any]:
    decoder = msgspec.json.Decoder(record_type)
    for line in gzip.decompress(path.read_bytes()).splitlines():
        with contextlib.suppress(msgspec.DecodeError):  # Standard error also carries tracebacks.
            yield decoder.decode(line)


def list_generation_phases(run: Run) -> Iterator[Phase]:
    """The core's steps count from the start of the commit, and the towers' from the release to all."""
    committed = {(event["generation"], event["kind"]) for event in run.events["generation_committed"]}
    for commit in run.events["commit_started"]:
        number, start_s = commit["generation"], commit["time_s"]
        name = f"{commit['kind']} {number}"
        if start_s < 0 or (number, commit["kind"]) not in committed:
            continue
        for step in ("generation_committed", "fold_finalized", "generation_released"):
            for event in (event for event in run.events[step] if event["generation"] == number):
                yield Phase(f"{name}: {step} {event.get('stage', '')}", start_s, {event["node"]: event["time_s"]})
                if event.get("stage") == "all":
                    loaded_s = run.find_first_times_s("generation_loaded", start_s, number)
                    yield run.build_phase(f"{name}: hub machines load", start_s, loaded_s)
                    activated_s = run.find_first_times_s("generation_activated", start_s, number)
                    yield run.build_phase(f"{name}: towers activate", event["time_s"], activated_s)
                    break


def list_fault_phases(run: Run) -> Iterator[Phase]:
    rebooted_ids = {node_id for fault in run.faults if fault.kind == "reboot" for node_id in fault.node_ids}
    if starts_s := [
        time_s for node, time_s in run.find_first_times_s("node_started", 0).items() if node in rebooted_ids
    ]:
        activated_s = run.find_first_times_s("generation_activated", min(starts_s))
        times_s = {node_id: activated_s[node_id] for node_id in rebooted_ids & activated_s.keys()}
        yield run.build_phase("rebooted towers activate", min(starts_s), times_s, skips_stopped=False)
    kills = [fault for fault in run.faults if fault.kind == "kill"]
    for fault in (fault for fault in kills if fault.node_ids[0].startswith("core")):
        leaders_s = run.find_first_times_s("leadership_acquired", fault.start_s)
        yield Phase(
            "the other site leads", fault.start_s, dict(sorted(leaders_s.items(), key=lambda item: item[1])[:1])
        )
    for hub_index, machine_count in Counter(fault.node_ids[0].split("-")[1] for fault in kills).items():
        if machine_count == 3:
            start_s = max(fault.start_s for fault in kills if fault.node_ids[0].startswith(f"hub-{hub_index}-"))
            for step in ("escalations_moved", "parent_changed"):
                times_s = run.find_first_times_s(step, start_s)
                own_times_s = {node: time_s for node, time_s in times_s.items() if f"tower-{hub_index}-" in node}
                yield run.build_phase(f"hub-{hub_index} is lost: {step}", start_s, own_times_s)


def describe_last_nodes(run: Run, phase: Phase) -> str:
    ordered_ids = sorted(phase.finish_times_s, key=phase.finish_times_s.__getitem__)
    last_ids = ordered_ids[-max(1, round(LAST_SHARE * len(ordered_ids))) :]
    hubs = Counter(f"hub-{node_id.split('-')[1]}" for node_id in last_ids if node_id.startswith(("tower", "hub")))
    groups = Counter({name: len(set(members).intersection(last_ids)) for name, members in run.groups.items()})
    members = ", ".join(f"{name} {count}" for name, count in [*hubs.most_common(3), *(+groups).most_common(2)])
    steal_share = np.mean([run.steal_shares[node_id] for node_id in last_ids])
    return f"{last_ids[-1]}; of {len(last_ids)}: {members}; steal {steal_share:.1%}"


def describe_roles(samples: dict[str, np.ndarray], start_s: float, end_s: float) -> Iterator[list[object]]:
    """Yield shares of the time for each role: the mean over its processes, and its busiest main thread."""
    for role, table in sorted(samples.items()):
        if len(rows := table[(table[:, 0] > start_s) & (table[:, 0] <= end_s + 1)]):
            main, others = rows[:, 2:].mean(axis=0).reshape(2, len(COUNTERS))
            keys = np.unique(rows[:, 1], return_inverse=True)[1]
            busiest = (np.bincount(keys, rows[:, 2]) / np.bincount(keys)).max()
            running, run_queue, kernel, disk = main
            shares = running - kernel, kernel, run_queue, disk, 1 - running - run_queue - disk, busiest, others[0]
            yield [role, *(f"{share:.1%}" for share in shares)]


def compute_latencies_ms(counts: Counts, name: str) -> list[str]:
    totals = counts[name].reshape(-1, len(LATENCY_EDGES_MS)).sum(axis=0).cumsum()
    return [f"{LATENCY_EDGES_MS[totals.searchsorted(share * totals[-1])]:.1f}" for share in (0.5, 0.99, 0.999)]


def print_table(header: str, rows: Iterable[Iterable[object]]) -> None:
    names = header.split(", ")
    for row in (names, ["---"] * len(names), *rows):
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def print_report(run: Run) -> None:
    print_table(
        "Towers, Requests, Median ms, 99% ms, 99.9% ms",
        (
            [group, name, *compute_latencies_ms(counts, name)]
            for group, counts in run.counts.items()
            for name in ("local_latency", "escalated_latency")
        ),
    )
    sealed_s = {event["delta_id"]: event["time_s"] for event in run.events["delta_sealed"]}
    uploads_s = defaultdict(list)
    for event in run.events["delta_acknowledged"]:
        if event["node"].startswith("tower") and event["delta_id"] in sealed_s:
            uploads_s[round(event["payload_bytes_sent"], -4)].append(event["time_s"] - sealed_s[event["delta_id"]])
    print_table(
        "Delta bytes, Count, Median s until acknowledged, 90% s, 99% s, Last s",
        ([size, len(items), *np.percentile(items, [50, 90, 99, 100])] for size, items in sorted(uploads_s.items())),
    )
    phases = [phase for phase in (*list_generation_phases(run), *list_fault_phases(run)) if phase.finish_times_s]
    print_table(
        "Phase, Start s, Nodes, Half s, 90% s, Last s, The last ones",
        (
            [
                item.name,
                item.start_s,
                len(item.finish_times_s),
                *item.compute_percentiles_s(),
                describe_last_nodes(run, item),
            ]
            for item in phases
        ),
    )
    samples = {role: np.array(rows) for role, rows in run.samples.items()}
    for phase in (phase for phase in phases if len(phase.finish_times_s) > 1 or "released all" in phase.name):
        print(f"{phase.name}, up to the 90%:\n")
        print_table(
            "Role, Computing, Kernel, Run queue, Disk, Idle, Busiest, Other threads",
            describe_roles(samples, phase.start_s, phase.start_s + phase.compute_percentiles_s()[1]),
        )


if __name__ == "__main__":
    print_report(Run(Path(sys.argv[1]) / "history"))
