"""Separates a tower's misses in a surge or an outage from those that a generation causes. This module does no I/O.

Invariant: a deadline check reads only the report intervals since the last one that another cause explains.
"""

from typing import NamedTuple

from msgspec.structs import replace

from cellcascade.core.release.checks import MIN_SLOWDOWN_RATIO, Sample, TowerCheck, TrialReports
from cellcascade.telemetry.messages import REQUEST_COUNTERS, NodeReport
from cellcascade.telemetry.node_reports import NodeReports

MIN_SURGE_RATIO = 1.25
MIN_THROUGHPUT_RATIO = 0.8
"""Shedding takes time too, so an overloaded tower computes somewhat fewer rows than its capacity."""
MAX_REPORT_GAP_INTERVALS = 2.5
_LOCAL_MISSES = tuple(f"escalation_misses_total:{cause}" for cause in ("tower_stall", "link_delay", "link_capacity"))

UsualRates = dict[str, tuple[float, float, float]]
"""By tower ID and check name, the result of `_measure_rates` before the trial."""


class UndisturbedIntervals:
    def __init__(self) -> None:
        self._starts: dict[tuple[TowerCheck, str], tuple[bytes, bytes]] = {}
        """By check and tower ID, the first report of the boot and generation, and the one that ended a disturbance."""

    def record_disturbance(self, check: TowerCheck, tower_id: str, tower: NodeReports) -> None:
        self._starts[check, tower_id] = tower.encoded_first, tower.encoded_newest

    def select_reports(self, check: TowerCheck, tower_id: str, reports: TrialReports) -> TrialReports:
        first, start = self._starts.get((check, tower_id), (None, b""))
        if first != reports.current.encoded_first:
            return reports
        return reports._replace(current=replace(reports.current, encoded_first=start))


def compute_work_ratios(reports: TrialReports) -> tuple[float, float]:
    """Return the tower's time and its escalations for each request, relative to the baseline's in the replay."""
    report = reports.current.newest
    if not (reports.has_baseline_replay and report.replayed_rows):
        return 1.0, 1.0
    share = report.generation_low_confidence / max(report.generation_decisions, 1)
    baseline_share = share - report.replayed_low_confidence_increase / report.replayed_rows
    return report.replayed_time_percent / 100, share / max(baseline_share, 1 / report.replayed_rows)


class Load(NamedTuple):
    """Rows per second of one check, before the trial and in the last report interval."""

    usual_rate: float
    rate: float
    usual_throughput: float
    throughput: float
    """The rows that the check does not count as missed."""


def measure_load(
    check: TowerCheck, tower_id: str, reports: TrialReports, usual_rates: UsualRates, is_avalanche: bool = False
) -> Load:
    """Add the first measurement of the baseline to `usual_rates`, because a site that restarts has no reports of it.

    The generation may cause a rise of the escalated share, so that adds to `rate` only with `is_avalanche`.
    """
    current, before, key = reports.current, reports.baseline, f"{tower_id} {check.name}"
    if key not in usual_rates and before and before.report_count > 1:
        usual_rates[key] = _measure_rates(check, before.first, before.newest)
    usual = usual_rates.get(key) or _measure_rates(check, current.first, current.previous)
    usual_requests, usual_rate, usual_throughput = usual
    requests, rate, throughput = _measure_rates(check, current.previous, current.newest)
    if not is_avalanche:
        rate = usual_rate * requests / usual_requests if usual_requests else 0.0
    return Load(usual_rate, rate, usual_throughput, throughput)


def is_surge(check: TowerCheck, tower: NodeReports, load: Load, work_ratio: float) -> bool:
    """Return whether `load`, of the tower or of its hub, explains the misses of `check` in the tower's last interval.

    The rate must have risen, and the generation must still answer as many rows in time as the usual load has.
    One that causes `work_ratio` times the baseline's work fails under a load that the baseline would have carried.
    """
    miss_share = check.measure_interval(tower.previous, tower.newest).mean
    is_too_slow = work_ratio >= MIN_SLOWDOWN_RATIO and work_ratio * (1 - miss_share) >= 1
    has_throughput = load.throughput >= MIN_THROUGHPUT_RATIO * load.usual_throughput
    return load.rate > MIN_SURGE_RATIO * load.usual_rate > 0 and miss_share > 0 and has_throughput and not is_too_slow


def measure_hub_miss_share(check: TowerCheck, tower: NodeReports) -> float:
    """Return the share of `check` in the last interval, without the misses that the tower or its link has caused."""
    sample = check.measure_interval(tower.previous, tower.newest)
    local_count = tower.newest.sum_counters(_LOCAL_MISSES) - tower.previous.sum_counters(_LOCAL_MISSES)
    return sample.subtract(Sample(local_count, 0)).mean


def is_outage(tower: NodeReports, report_interval_s: float, is_hub_loading: bool) -> bool:
    """Return whether, in the tower's last interval, its hub relayed no reports either or had yet to load the model."""
    earlier, later = tower.previous, tower.newest
    has_gap = later.uptime_ms - earlier.uptime_ms > 1000 * MAX_REPORT_GAP_INTERVALS * report_interval_s
    reasons = ["hub_unreachable"] * has_gap + ["hub_unreachable", "generation_unavailable"] * is_hub_loading
    names = [f"fallbacks_total:{reason}" for reason in reasons]
    return later.sum_counters(names) > earlier.sum_counters(names)


def _measure_rates(check: TowerCheck, earlier: NodeReport, later: NodeReport) -> tuple[float, float, float]:
    """Return the requests, the rows of `check`, and those that it does not count as missed, each per second."""
    sample, duration_s = check.measure_interval(earlier, later), max(later.uptime_ms - earlier.uptime_ms, 1) / 1000
    request_count = later.sum_counters(REQUEST_COUNTERS) - earlier.sum_counters(REQUEST_COUNTERS)
    return request_count / duration_s, sample.size / duration_s, (sample.size - sample.total) / duration_s
