"""The contents of `report.json`. Times are seconds from the start of the load; a figure without data is None."""

from typing import Literal

import msgspec

from cellcascade.telemetry.escalations import StageTime


class LogLoss(msgspec.Struct):
    tower_only: float | None
    cascade: float | None


class Quality(msgspec.Struct):
    """Scores of the sampled decisions of one type. PR-AUC treats every label other than 0 as positive."""

    sample_count: int
    positive_share: float
    tower_only_log_loss: float
    cascade_log_loss: float
    tower_only_pr_auc: float | None
    cascade_pr_auc: float | None


class DriftRecovery(msgspec.Struct):
    """Accuracy in the 5 s before the drift, the 2 s after it, and the 5 s before the next drift or the end."""

    time_s: float
    accuracy_before: float | None
    accuracy_after: float | None
    accuracy_recovered: float | None


class GenerationRow(msgspec.Struct):
    number: int
    kind: str
    delta_count: int
    released_s: float | None
    """When it was released to all towers."""
    rollout_seconds: float | None
    """From that release until the last connected tower ran it or a later generation."""
    tower_share: float
    """The share of towers that ever ran it."""
    committed_s: float | None = None
    """Towers may start their download from this time, during the generation's trial."""
    verdict: str = "in_trial"
    reason: str = ""
    """The core's last verdict in the run, and its evidence."""

    @property
    def delivery_seconds(self) -> float | None:
        """From the commit until the last connected tower ran it, which includes the trial."""
        if self.committed_s is None or self.released_s is None or self.rollout_seconds is None:
            return None
        return self.released_s + self.rollout_seconds - self.committed_s


class ExpectationRow(msgspec.Struct):
    description: str
    value: float | None
    is_met: bool

    def __str__(self) -> str:
        value = "n/a" if self.value is None else f"{self.value:.6g}"
        return f"{'met' if self.is_met else 'MISSED'}: {self.description}; got {value}"


class FaultRow(msgspec.Struct):
    kind: str
    node_ids: list[str]
    start_s: float
    end_s: float
    detail: str


class TowerRow(msgspec.Struct):
    tower_id: str
    decision_count: int
    low_confidence_count: int
    on_time_count: int


class HostUsage(msgspec.Struct):
    cpu_count: int
    peak_busy_share: float
    """The highest CPU use of the daemons, relays and load processes, as a share of `cpu_count`."""
    lab_cpu_cores: float
    steal_share: float
    stalls: list[tuple[float, float]]
    """The end of each of the worst 250 ms intervals, and the milliseconds that the hypervisor took from one CPU."""


class HostRow(msgspec.Struct):
    """One machine of the run. The decision counts leave out stopped and partitioned towers."""

    tower_count: int
    low_confidence_count: int
    on_time_count: int
    deadline_violation_count: int
    miss_causes: dict[str, int]
    usage: HostUsage | None
    network_round_trip_ms: tuple[float, float] | None
    """The median and the 99th percentile to other hosts, before the load."""


class MonitoringRow(msgspec.Struct):
    kind: str
    poll_count: int
    median_s: float | None
    max_s: float | None
    failure_times_s: list[int]


class IntervalRow(msgspec.Struct, kw_only=True):
    """The escalations of one group of towers from `start_s` until `end_s`."""

    group: str
    start_s: int
    end_s: int
    low_confidence_count: int
    on_time_count: int
    on_time_share: float | None
    escalated_p999_ms: float | None
    steal_share: float | None
    """Of the towers' hosts."""
    fallback_counts: dict[str, int]
    miss_causes: dict[str, int]
    stage_times: dict[str, StageTime]
    round_trip_s: float | None = None
    loss_ratio: float | None = None
    worker_utilization: float | None = None
    """Of each tower's busiest worker. The last five come from the towers' own accounts; the last three are means."""


class Timeline(msgspec.Struct):
    """One value per second of load."""

    decision_count: list[int]
    low_confidence_count: list[int]
    on_time_count: list[int]
    fallback_count: list[int]
    unavailable_count: list[int]
    accuracy: list[float | None]
    local_p999_ms: list[float | None]
    escalated_p999_ms: list[float | None]
    min_generation: list[int | None]
    max_generation: list[int | None]
    on_time_share: dict[str, list[float | None]]
    """By tower group."""
    miss_causes: dict[str, list[int]]
    steal_share: list[float | None]
    link_budget_ratio: dict[str, list[float]]
    """Link class to the highest use of any of its links' budgets in a 10 s window that ends in that second."""


class Report(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    scenario_name: str
    seed: int
    overrides: tuple[str, ...]
    violations: dict[str, int]
    violation_examples: dict[str, list[str]]
    expectations: list[ExpectationRow] = []
    errors: list[str]
    """What invalidates the run, such as a daemon that exited by itself."""
    tower_count: int
    process_count: int
    cpu_quotas: str
    link_mode: str
    ready_seconds: float
    load_seconds: float
    decision_count: int
    unavailable_count: int
    """Requests that got no timely decision because a fault had stopped their tower, or because it was catching up."""
    low_confidence_count: int
    on_time_escalation_share: float | None
    connected_on_time_escalation_share: float | None
    """Leaves out the requests made while their own tower was stopped or partitioned."""
    unaffected_on_time_escalation_share: float | None
    """Leaves out every tower that was ever stopped or partitioned."""
    worst_second_on_time_escalation_share: float | None
    wrong_label_count: int
    """The `deadline` violations in which a `local` or `escalated` decision arrived after its deadline."""
    late_fallback_count: int
    """The `deadline` violations in which a fallback arrived after 60 ms."""
    reduced_precision_count: int
    """On-time escalations whose features travelled with reduced precision."""
    changed_action_share: float | None = None
    """Of the sampled escalations, those whose action differs from that for the exact row."""
    shed_count: int
    """Rows that got the fallback model's answer or the `overloaded` error."""
    fallback_counts: dict[str, int]
    local_p999_ms: float | None
    """Of all confident rows, including those that the tower marked as `local_deadline` fallbacks."""
    escalated_p999_ms: float | None
    max_send_lag_ms: float
    """The load generator's worst delay. It counts against the deadlines, which start at the scheduled time."""
    escalations_per_hub_cpu_second: float | None
    hub_cpu_cores: float
    tower_cpu_cores: float
    """Means over the load, with child processes."""
    lab_cpu_cores: float
    """The same for the relays and load processes."""
    steal_share: float | None
    """The share of all hosts' CPU time that their hypervisors took."""
    max_link_budget_ratio: float
    generation_count: int
    max_rollout_seconds: float | None
    max_rollback_seconds: float | None
    deltas_acknowledged: int
    deltas_folded: int
    deltas_refused: int
    recomputed_decision_count: int
    recomputed_generation_count: int
    log_loss: LogLoss
    quality: dict[str, Quality]
    drift_recovery: list[DriftRecovery]
    generations: list[GenerationRow]
    faults: list[FaultRow]
    towers: list[TowerRow]
    hosts: list[HostRow]
    intervals: list[IntervalRow]
    monitoring: list[MonitoringRow]
    leaders: list[tuple[float, str]]
    """Each time at which a core site acquired the leadership."""
    timeline: Timeline

    @property
    def violation_count(self) -> int:
        return sum(self.violations.values())

    @property
    def has_passed(self) -> bool:
        return not self.list_failures()

    def list_failures(self) -> list[str]:
        violations = [
            "; ".join([f"{count:,} violations of {promise}", *self.violation_examples.get(promise, [])[:1]])
            for promise, count in self.violations.items()
            if count
        ]
        return [*self.errors, *violations, *(str(row) for row in self.expectations if not row.is_met)]
