"""The terminal summary of a report."""

from cellcascade.lab.report.fields import Report
from cellcascade.lab.report.intervals import format_counts


def print_report(report: Report) -> None:
    for label, text in format_summary(report).items():
        print(f"{label:<22}{text}")
    for row in report.expectations:
        print(f"  {row}")
    for kind, messages in (report.violation_examples | {"error": report.errors}).items():
        for message in messages[:4]:
            print(f"  {kind}: {message}")


def format_summary(report: Report) -> dict[str, str]:
    """Return the main figures as text, by label."""
    lines = {
        "Cluster": f"{report.tower_count:,} towers, {report.process_count:,} processes, "
        f"ready in {report.ready_seconds:.1f} s, {len(report.faults)} faults and actions",
        "CPU": f"towers {report.tower_cpu_cores:.2f} cores, hubs {report.hub_cpu_cores:.2f} cores, "
        f"lab {report.lab_cpu_cores:.2f} cores, quotas: {report.cpu_quotas}",
        "Decisions": f"{report.decision_count:,}, of which {report.low_confidence_count:,} had low confidence; "
        f"{report.unavailable_count:,} requests found their tower unavailable",
        "On-time escalations": f"{_format_figure(report.on_time_escalation_share, '.3%')} "
        f"(connected towers {_format_figure(report.connected_on_time_escalation_share, '.3%')}, "
        f"worst second {_format_figure(report.worst_second_on_time_escalation_share, '.2%')}), "
        f"{_format_figure(report.escalations_per_hub_cpu_second, ',.0f')} per hub CPU-second",
        "Fallbacks": format_counts(report.fallback_counts) or "none",
        "Reduced precision": f"{report.reduced_precision_count:,} rows; "
        f"{_format_figure(report.changed_action_share, '.2%')} of the escalations have another action",
        "Shed rows": f"{report.shed_count:,}",
        "Miss causes": format_counts(report.intervals[0].miss_causes) or "none reported",
        "Latency p99.9": f"local {_format_figure(report.local_p999_ms, '.1f', ' ms')}, "
        f"escalated {_format_figure(report.escalated_p999_ms, '.1f', ' ms')} "
        f"(worst send lag {report.max_send_lag_ms:.1f} ms)",
        "Link budget use": f"{report.max_link_budget_ratio:.1%} in the fullest 10 s window",
        "Generations": f"{report.generation_count}, longest rollout "
        f"{_format_figure(report.max_rollout_seconds, '.1f', ' s')}, "
        f"longest rollback {_format_figure(report.max_rollback_seconds, '.1f', ' s')}",
        "Deltas": f"{report.deltas_acknowledged:,} acknowledged, {report.deltas_folded:,} folded, "
        f"{report.deltas_refused:,} refused",
        "Log loss": _format_pair(report.log_loss.tower_only, report.log_loss.cascade),
    }
    if usages := [host.usage for host in report.hosts if host.usage]:
        lines["Busiest machine"] = (
            f"{max(usage.peak_busy_share for usage in usages):.0%} of its CPUs at peak; "
            f"steal time up to {max(usage.steal_share for usage in usages):.2%}, "
            f"longest stall {max((stall_ms for usage in usages for _, stall_ms in usage.stalls), default=0):g} ms"
        )
    for row in report.monitoring:
        lines[f"Polls, {row.kind}"] = (
            f"median {_format_figure(row.median_s, '.2f', ' s')}, longest {_format_figure(row.max_s, '.2f', ' s')}, "
            f"{len(row.failure_times_s)} of {row.poll_count} failed"
        )
    if len(report.leaders) > 1:
        lines["Leaders"] = ", ".join(f"{node_id} from {time_s:.0f} s" for time_s, node_id in report.leaders)
    for name, quality in report.quality.items():
        lines[f"PR-AUC, {name}"] = _format_pair(quality.tower_only_pr_auc, quality.cascade_pr_auc)
    for drift in report.drift_recovery:
        lines[f"Drift at {drift.time_s:.0f} s"] = (
            f"accuracy {_format_figure(drift.accuracy_before)} before, {_format_figure(drift.accuracy_after)} after, "
            f"{_format_figure(drift.accuracy_recovered)} at the end"
        )
    violations = ", ".join(f"{promise} {count:,}" for promise, count in report.violations.items() if count)
    if report.violations["deadline"]:
        violations += f" ({report.wrong_label_count:,} wrong labels, {report.late_fallback_count:,} late fallbacks)"
    lines["Violations"] = violations or "0"
    if report.expectations:
        lines["Expectations"] = f"{sum(row.is_met for row in report.expectations)} of {len(report.expectations)} met"
    return lines


def _format_pair(tower_only: float | None, cascade: float | None) -> str:
    return f"tower only {_format_figure(tower_only, '.4f')}, cascade {_format_figure(cascade, '.4f')}"


def _format_figure(value: float | None, format_spec: str = ".3f", unit: str = "") -> str:
    return "n/a" if value is None else format(value, format_spec) + unit
