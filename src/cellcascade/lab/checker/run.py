"""Runs every check on a history and writes the report."""

from pathlib import Path

import msgspec
import numpy as np

from cellcascade.lab.checker.deltas import DeltaChecker
from cellcascade.lab.checker.events import DISCONNECTING_FAULTS
from cellcascade.lab.checker.expectations import check_expectations
from cellcascade.lab.checker.figures import compute_ratio
from cellcascade.lab.checker.generations import GenerationChecker, find_longest_rollout_s
from cellcascade.lab.checker.history import History
from cellcascade.lab.checker.host_summary import merge_figures
from cellcascade.lab.checker.links import LinkChecker
from cellcascade.lab.checker.outputs import (
    compute_changed_action_share,
    compute_log_loss,
    compute_quality,
    count_shed_escalations,
    recompute_decisions,
)
from cellcascade.lab.history import TRAFFIC_DTYPE, PollRecord
from cellcascade.lab.report.fields import MonitoringRow, Report
from cellcascade.lab.report.html_page import render_report
from cellcascade.lab.report.text import format_summary
from cellcascade.lab.scenario.expectation import ALL_TOWERS


def check_run(output_directory: Path) -> Report:
    """Check `history/` in `output_directory`, and write `report.json` and `report.html` beside it."""
    report = build_report(History(output_directory / "history"))
    (output_directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    (output_directory / "report.html").write_text(render_report(report, format_summary(report)), encoding="utf-8")
    return report


def build_report(history: History) -> Report:
    deltas, generations = DeltaChecker(history), GenerationChecker(history)
    deltas.check_durability()
    deltas.check_fold_counts()
    deltas.check_staleness()
    recomputed_generation_count = deltas.recompute_generations()
    generations.check_content_hashes()
    generations.check_monotonicity()
    generations.check_convergence()
    scores = recompute_decisions(history)
    count_shed_escalations(history)
    link_ratios = _check_shared_links(history)

    selections = merge_figures(history.summaries)
    groups = {name: selections[name] for name in (ALL_TOWERS, *history.run.groups) if name in selections}
    figures, edges_s = groups[ALL_TOWERS], history.run.interval_edges_s
    generation_seconds = [item for summary in history.summaries for item in summary.generation_seconds]
    hosts = [summary.host for summary in history.summaries]
    towers = [tower for summary in history.summaries for tower in summary.towers]
    unaffected = [tower for tower in towers if not history.index.get_faults(tower.tower_id, DISCONNECTING_FAULTS)]
    rows = generations.list_generations(history.fleet.towers_by_id)
    shares = figures.compute_series("on_time", "low_confidence")
    load_seconds = (hosts[0].load_end_ns - hosts[0].start_ns) / 1e9
    hub_cpu_seconds = sum(host.hub_cpu_seconds for host in hosts)
    usages = [summary.usage for summary in history.summaries if summary.usage]
    return Report(
        scenario_name=history.run.scenario_name,
        seed=history.run.seed,
        overrides=history.run.overrides,
        violations=history.violations.counts,
        violation_examples=history.violations.examples,
        expectations=check_expectations(history, selections, generations, deltas.folds),
        errors=[error for host in hosts for error in host.errors],
        tower_count=len(history.fleet.towers),
        process_count=sum(host.process_count for host in hosts),
        cpu_quotas="; ".join(sorted({host.cpu_quotas for host in hosts})),
        link_mode=hosts[0].link_mode,
        ready_seconds=max(host.ready_seconds for host in hosts),
        load_seconds=load_seconds,
        decision_count=figures.get_total("decided"),
        unavailable_count=figures.get_total("unavailable"),
        low_confidence_count=figures.get_total("low_confidence"),
        on_time_escalation_share=figures.compute_share("on_time", "low_confidence"),
        connected_on_time_escalation_share=figures.compute_share("connected_on_time", "connected_low_confidence"),
        unaffected_on_time_escalation_share=compute_ratio(
            sum(tower.on_time_count for tower in unaffected), sum(tower.low_confidence_count for tower in unaffected)
        ),
        worst_second_on_time_escalation_share=min((share for share in shares if share is not None), default=None),
        wrong_label_count=figures.get_total("wrong_label"),
        late_fallback_count=figures.get_total("late_fallback"),
        reduced_precision_count=figures.get_total("reduced_precision"),
        changed_action_share=compute_changed_action_share(scores),
        shed_count=figures.get_total("shed"),
        fallback_counts=figures.count_fallbacks(),
        local_p999_ms=figures.compute_p999_ms("local_latency"),
        escalated_p999_ms=figures.compute_p999_ms("escalated_latency"),
        max_send_lag_ms=max(summary.max_send_lag_ms for summary in history.summaries),
        escalations_per_hub_cpu_second=compute_ratio(figures.get_total("on_time"), hub_cpu_seconds),
        hub_cpu_cores=hub_cpu_seconds / load_seconds,
        tower_cpu_cores=sum(host.tower_cpu_seconds for host in hosts) / load_seconds,
        lab_cpu_cores=sum(usage.lab_cpu_cores for usage in usages),
        steal_share=compute_ratio(
            sum(usage.steal_share * usage.cpu_count for usage in usages), sum(usage.cpu_count for usage in usages)
        ),
        max_link_budget_ratio=max(map(max, link_ratios.values()), default=0.0),
        generation_count=len(rows),
        max_rollout_seconds=find_longest_rollout_s(rows, is_rollback=False),
        max_rollback_seconds=find_longest_rollout_s(rows, is_rollback=True),
        deltas_acknowledged=len(deltas.acknowledgements),
        deltas_folded=len(deltas.folds),
        deltas_refused=len(deltas.refusals),
        recomputed_decision_count=len(scores),
        recomputed_generation_count=recomputed_generation_count,
        log_loss=compute_log_loss(scores),
        quality=compute_quality(scores),
        drift_recovery=figures.measure_drift_recovery(history.run.drift_times_s),
        generations=rows,
        faults=history.index.faults,
        towers=towers,
        hosts=[summary.build_row() for summary in history.summaries],
        intervals=[row for name, group in groups.items() for row in group.list_intervals(name, edges_s)],
        monitoring=_summarize_polls([poll for host in hosts for poll in host.polls]),
        leaders=[(event.time_s, event.node) for event in history.index.get_events("leadership_acquired")],
        timeline=figures.build_timeline(link_ratios, generation_seconds, groups),
    )


def _summarize_polls(polls: list[PollRecord]) -> list[MonitoringRow]:
    rows = []
    for kind in sorted({poll.kind for poll in polls}):
        durations_s = [poll.duration_s for poll in polls if poll.kind == kind and poll.duration_s]
        failure_times_s = sorted(round(poll.time_s) for poll in polls if poll.kind == kind and not poll.duration_s)
        median_s, max_s = np.percentile(durations_s, [50, 100]).tolist() if durations_s else (None, None)
        rows.append(MonitoringRow(kind, len(durations_s) + len(failure_times_s), median_s, max_s, failure_times_s))
    return rows


def _check_shared_links(history: History) -> dict[str, list[float]]:
    """Check the links whose traffic may come from several hosts, and return the ratios of all links by class."""
    checker = LinkChecker(history.fleet, history.violations)
    traffic_by_link: dict[str, bytearray] = {}
    for summary in history.summaries:
        for link_class, ratios in summary.link_ratios.items():
            checker.merge_ratios(link_class, ratios)
        for link_name, traffic in summary.shared_traffic.items():
            traffic_by_link.setdefault(link_name, bytearray()).extend(traffic)
    for link_name, records in sorted(traffic_by_link.items()):
        checker.check_link(link_name, np.frombuffer(records, TRAFFIC_DTYPE))
    return checker.ratios
