"""The metrics that a core site exports for the whole fleet. No label holds a tower ID."""

import math
from collections.abc import Iterator
from typing import get_args

from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.telemetry.metrics import Sample, list_histogram_samples, list_quality_samples
from cellcascade.telemetry.node_reports import HubTotals
from cellcascade.telemetry.problems import has_read_state
from cellcascade.telemetry.summary import HubSummary, StandbyState

_SCORED_GENERATION_COUNT = 4


def list_core_samples(core: CoreStatus) -> Iterator[Sample]:
    yield Sample("releases_paused", int(core.paused) if has_read_state(core) else math.nan)
    yield Sample("queued_deltas", core.queued_delta_count if has_read_state(core) else math.nan)
    if core.release:
        yield Sample("head_generation", core.release.head)
        yield Sample("released_generation", core.release.released)
        yield Sample("canary_generation", core.release.canary or 0)
    scored = [record for record in core.history if record.tower_scores or record.hub_scores]
    for record in scored[:_SCORED_GENERATION_COUNT]:
        for model, quality in record.summarize_quality().items():
            labels = {"generation": str(record.generation), "model": model}
            yield from list_quality_samples("generation_", quality, labels)
    if failed := next((record for record in core.history if record.verdict in ("rejected", "unhealthy")), None):
        labels = {"generation": str(failed.generation), "verdict": failed.verdict, "reason": failed.reason}
        yield Sample("failed_generation_timestamp_seconds", failed.timestamp_seconds, labels)


def list_hub_samples(hub: HubSummary, totals: HubTotals, released: int) -> Iterator[Sample]:
    labels, generation_counts = {"hub": hub.id}, hub.towers.generation_counts
    gauges = {
        "towers": hub.towers.tower_count,
        "connected_towers": hub.towers.connected_count,
        "outdated_towers": sum(count for generation, count in generation_counts.items() if generation < released),
        "connected_machines": sum(machine.generation is not None for machine in hub.machines),
        "active_guests": hub.active_guest_count,
        "outbox_deltas": hub.towers.outbox_deltas,
        "max_tower_budget_ratio": hub.towers.max_budget_ratio,
        "access_budget_ratio": hub.access_budget_ratio,
        "core_budget_ratio": math.nan if hub.is_unreachable else hub.core_budget_ratio,
        "certificate_expiry_timestamp_seconds": hub.certificate_expiry_timestamp_seconds or math.nan,
        "volatile_watermark_nodes": hub.nodes.volatile_watermark_count,
        "max_round_trip_seconds": (hub.towers.max_round_trip_ms or math.nan) / 1000,
        "max_loss_ratio": math.nan if hub.towers.max_loss_ratio is None else hub.towers.max_loss_ratio,
    }
    if hub.towers.is_silent:
        gauges |= dict.fromkeys(("outbox_deltas", "max_tower_budget_ratio", "access_budget_ratio"), math.nan)
    for key, value in {**gauges, **totals.counters}.items():
        yield Sample(f"fleet_{key}", value, labels)
    yield from list_histogram_samples("fleet_", totals.histograms, labels)
    for machine in hub.machines:
        for index, ratio in enumerate(machine.worker_utilizations):
            if ratio is not None:
                yield Sample(f"fleet_worker_utilization_ratio:{index}", ratio, labels | {"machine": machine.id})
    for state in get_args(StandbyState):
        yield Sample("fleet_standby_towers", hub.towers.standby_counts.get(state, 0), labels | {"state": state})
    for name, count in hub.condition_counts.items():
        yield Sample("fleet_condition_nodes", count, labels | {"condition": name})
    for software_version, count in hub.nodes.software_versions.items():
        yield Sample("fleet_software_nodes", count, labels | {"version": software_version})
    for settings_version, count in hub.nodes.settings_versions.items():
        yield Sample("fleet_settings_nodes", count, labels | {"version": str(settings_version)})
    for decision_type, has_regression in totals.cost_regressions.items():
        type_labels = labels | {"model": "tower", "decision_type": decision_type.label}
        yield Sample("fleet_cost_regression", int(has_regression), type_labels)
    yield from list_quality_samples("fleet_", hub.towers.quality, labels | {"model": "tower"})
    yield from list_quality_samples("fleet_", hub.towers.hub_quality, labels | {"model": "hub"})
