"""Reduces one host's history to a summary that is small enough to copy to the machine that checks the run."""

import math
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from cellcascade.config.fleet import Fleet, load_fleet
from cellcascade.lab.checker.accounts import count_accounts
from cellcascade.lab.checker.decisions import Counts, Sample, ShedRows, TowerHistory, add_counts, read_records
from cellcascade.lab.checker.events import ACCOUNT_EVENT, Event, EventIndex, read_events, read_faults, read_json_lines
from cellcascade.lab.checker.figures import DecisionFigures
from cellcascade.lab.checker.host_usage import count_steal_time, measure_host_usage
from cellcascade.lab.checker.links import LinkChecker
from cellcascade.lab.checker.observer import Observation
from cellcascade.lab.checker.violations import Violations
from cellcascade.lab.cluster.steal_time import STEAL_TIME_NAME, StealSample
from cellcascade.lab.history import TRAFFIC_DTYPE, HostInfo, RunInfo
from cellcascade.lab.report.fields import FaultRow, HostRow, HostUsage, TowerRow
from cellcascade.lab.scenario.expectation import ALL_TOWERS, EXPECTATIONS_NAME, ResolvedExpectation

SUMMARY_NAME = "summary.v2.msgpack.zst"


class HostSummary(msgspec.Struct):
    host: HostInfo
    events: list[Event]
    faults: list[FaultRow]
    observations: list[Observation]
    violations: Violations = msgspec.field(default_factory=Violations)
    towers: list[TowerRow] = []
    counts: dict[str, dict[str, bytes]] = {}
    """Compressed Counts of all towers, of each group, and of each `Expectation.selection`."""
    generation_seconds: set[tuple[int, int]] = set()
    samples: list[Sample] = []
    max_send_lag_ms: float = 0.0
    link_ratios: dict[str, list[float]] = {}
    shared_traffic: dict[str, bytes] = {}
    """TRAFFIC_DTYPE records, timed from the start of the load, of the links that other hosts may also use."""
    usage: HostUsage | None = None
    shed_rows: list[ShedRows] = []

    def get_counts(self, selection: str) -> Counts:
        items = self.counts.get(selection, {}).items()
        return {name: np.frombuffer(zstandard.decompress(data), "<i8") for name, data in items}

    def add_counts(self, selection: str, counts: Counts) -> None:
        add_counts(total := self.get_counts(selection), counts)
        self.counts[selection] = {name: zstandard.compress(row.astype("<i8").tobytes()) for name, row in total.items()}

    def build_row(self) -> HostRow:
        row = HostRow(
            len(self.towers), 0, 0, self.violations.counts["deadline"], {}, self.usage, self.host.network_round_trip_ms
        )
        if counts := self.get_counts(ALL_TOWERS):
            figures = DecisionFigures(counts)
            row.low_confidence_count = figures.get_total("connected_low_confidence")
            row.on_time_count, row.miss_causes = figures.get_total("connected_on_time"), figures.count_miss_causes()
        return row


def merge_figures(summaries: list[HostSummary]) -> dict[str, DecisionFigures]:
    """Return the figures of all hosts, by selection."""
    totals = defaultdict[str, Counts](dict)
    for summary in summaries:
        for selection in summary.counts:
            add_counts(totals[selection], summary.get_counts(selection))
    return {selection: DecisionFigures(counts) for selection, counts in totals.items()}


def summarize_host(history_directory: Path, host_index: int) -> HostSummary:
    """Check what can be checked on one host, and write the summary into the host's directory."""
    directory = history_directory / "hosts" / str(host_index)
    host = msgspec.json.decode((directory / "host.json").read_bytes(), type=HostInfo)
    events = list(read_events(directory, host.start_ns))
    steal_samples = read_json_lines(directory / STEAL_TIME_NAME, StealSample)
    summary = HostSummary(
        host,
        [event for event in events if event.event != ACCOUNT_EVENT and event.monotonic_ns <= host.end_ns],
        read_faults(directory, host.start_ns),
        read_json_lines(directory / "observations.jsonl", Observation),
        usage=measure_host_usage(directory, host, steal_samples),
    )
    _add_decisions(summary, directory, load_run_info(history_directory), EventIndex(events, ()), steal_samples)
    _add_traffic(summary, directory, load_fleet(history_directory / "fleet.toml"))
    (directory / SUMMARY_NAME).write_bytes(zstandard.compress(msgspec.msgpack.encode(summary)))
    return summary


def load_summary(history_directory: Path, host_index: int) -> HostSummary:
    """Summarize the host again if its raw history is present, and otherwise read the summary that it wrote."""
    directory = history_directory / "hosts" / str(host_index)
    if (directory / "logs").is_dir():
        return summarize_host(history_directory, host_index)
    return msgspec.msgpack.decode(zstandard.decompress((directory / SUMMARY_NAME).read_bytes()), type=HostSummary)


def load_run_info(history_directory: Path) -> RunInfo:
    return msgspec.json.decode((history_directory / "run.json").read_bytes(), type=RunInfo)


def load_expectations(history_directory: Path) -> list[ResolvedExpectation]:
    return read_json_lines(history_directory / EXPECTATIONS_NAME, ResolvedExpectation)


def _add_decisions(
    summary: HostSummary, directory: Path, run: RunInfo, all_events: EventIndex, steal_samples: list[StealSample]
) -> None:
    index = EventIndex(summary.events, summary.faults)
    second_count = math.ceil(round((summary.host.load_end_ns - summary.host.start_ns) / 1e9, 3))
    selections = {name: frozenset(tower_ids) for name, tower_ids in run.groups.items()}
    selections |= {item.expectation.selection: item.tower_ids for item in load_expectations(directory.parents[1])}
    steal_counts = count_steal_time(steal_samples, second_count)
    totals: defaultdict[str, Counts] = defaultdict(dict)
    for path in sorted((directory / "requests").glob("*.bin")):
        tower = TowerHistory(directory, path.stem, summary.host, index)
        tower.check_deadlines()
        tower.check_paused_requests(run.client_timeout_s)
        tower.check_generation_tags()
        summary.violations.merge_violations(tower.violations)
        summary.towers.append(tower.get_totals())
        summary.generation_seconds |= tower.list_generation_seconds()
        summary.samples += tower.read_samples()
        summary.max_send_lag_ms = max(summary.max_send_lag_ms, tower.get_max_send_lag_ms())
        keys = {ALL_TOWERS, *(key for key, tower_ids in selections.items() if path.stem in tower_ids)}
        summary.shed_rows += tower.list_shed_rows(sorted(keys), second_count)
        counts = tower.count_decisions(second_count) | steal_counts
        counts |= count_accounts(all_events.get_events(ACCOUNT_EVENT, path.stem), counts, summary.host.start_ns)
        for key in keys:
            add_counts(totals[key], counts)
    for key, total in totals.items():
        summary.add_counts(key, total)


def _add_traffic(summary: HostSummary, directory: Path, fleet: Fleet) -> None:
    paths_by_link = defaultdict(list)
    for path in (directory / "links").glob("*.bin"):
        paths_by_link[path.stem.rpartition(".")[0]].append(path)
    for tower in summary.towers:
        if tower.on_time_count and not any(
            path.stat().st_size for path in paths_by_link.get(f"tower.{tower.tower_id}", [])
        ):
            summary.violations.add_violation("link_budget", f"{tower.tower_id} reached its hub outside its link")
    checker = LinkChecker(fleet, summary.violations)
    for link_name, paths in sorted(paths_by_link.items()):
        traffic = np.concatenate([read_records(path, TRAFFIC_DTYPE) for path in paths])
        traffic["time_ns"] -= summary.host.start_ns
        if link_name.startswith("tower."):
            checker.check_link(link_name, traffic)
        else:
            summary.shared_traffic[link_name] = traffic.tobytes()
    summary.link_ratios = checker.ratios
