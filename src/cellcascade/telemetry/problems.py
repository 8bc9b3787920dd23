"""The problems that `cellcascade status` and the dashboard list first, and the status document that contains them."""

import time
from collections.abc import Iterator, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from cellcascade.generation.history import OPERATOR_ROLLBACK_PREFIX, ReleaseRecord
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.model.training.savings import summarize_savings
from cellcascade.telemetry.messages import DRIFT_CONDITION
from cellcascade.telemetry.summary import FleetSummary, HubSummary, NodeSummary, StandbyState, TowerGroup, TowerList

MIN_ON_TIME_SHARE = 0.99
MIN_CONNECTED_SHARE = 0.95
MAX_ERROR_SHARE = 0.001
MAX_SHED_SHARE = 0.001
NOTICE_DURATION_S = 3600
_MAX_LISTED_COUNT = 3
_STANDBY_PROBLEMS: dict[StandbyState, str] = {
    "active": "Towers on their standby",
    "unusable": "Towers whose standby is too far or down",
}


class Problem(msgspec.Struct, frozen=True):
    severity: Literal["critical", "warning"]
    text: str
    query: str | None = None
    """The argument of `cellcascade status` that shows the details."""


class Notice(msgspec.Struct, frozen=True, order=True):
    """A recent event that needs no action, but that other operators should know of."""

    timestamp_seconds: float
    text: str


def list_notices(core: CoreStatus | None) -> list[Notice]:
    """Return the last rollbacks of operators and refused imports, newest first."""
    notices = [
        Notice(
            record.timestamp_seconds,
            f"A {record.cause} restored generation {record.restores}, as generation {record.generation}.",
        )
        for record in (core.history if core else ())
        if record.cause.startswith(OPERATOR_ROLLBACK_PREFIX)
    ]
    for refusal in core.refused_imports if core else ():
        name = refusal.label or refusal.model_hash[:12]
        text = f"The core refused the import {name} by {refusal.operator_id}: {refusal.reason}"
        notices.append(Notice(refusal.timestamp_seconds, text))
    recent = [notice for notice in notices if notice.timestamp_seconds > time.time() - NOTICE_DURATION_S]
    return sorted(recent, reverse=True)[:_MAX_LISTED_COUNT]


def build_status_document(core: CoreStatus | None, fleet: FleetSummary) -> dict[str, object]:
    """Return the public JSON form of the status. A Release would otherwise be encoded as an array."""
    core_fields = None
    if core:
        release = msgspec.structs.asdict(core.release) if core.release else None
        if release:
            del release["rollout"]  # `core.rollout` describes it, without the binary set of towers.
        history = [_describe_record(record) for record in core.history]
        core_fields = msgspec.structs.asdict(core) | {"release": release, "history": history}
        if not has_read_state(core):
            core_fields |= {"paused": None, "queued_delta_count": None}
    hubs, cores = list(map(_clear_hub_figures, fleet.hubs)), list(map(_clear_node_figures, fleet.cores))
    return {
        "problems": list_problems(core, fleet),
        "notices": list_notices(core),
        "unhealthy_hub_ids": [hub.id for hub in fleet.hubs if hub.condition_counts or any(_list_hub_problems(hub))],
        "core": core_fields,
        "fleet": replace(fleet, towers=_clear_group_figures(fleet.towers), hubs=hubs, cores=cores),
    }


def build_node_document(nodes: TowerList) -> object:
    """Return the public JSON form of `nodes`."""
    groups = {name: list(map(_clear_node_figures, getattr(nodes, name))) for name in ("towers", "machines", "cores")}
    return replace(nodes, group=nodes.group and _clear_group_figures(nodes.group), **groups)


def has_read_state(core: CoreStatus) -> bool:
    """Without a release, only a site that may commit knows that the fleet has none."""
    return core.release is not None or (core.leader_id is not None and core.suspension is None)


# The messages give 0 for these unknown figures, because earlier releases decode them as numbers. JSON gives null.
def _clear_node_figures(node: NodeSummary) -> NodeSummary:
    if node.generation is not None:
        return node
    return replace(node, traffic=replace(node.traffic, link_mbps=None), budget_ratio=None, outbox_deltas=None)


def _clear_group_figures(towers: TowerGroup) -> TowerGroup:
    if not towers.is_silent:
        return towers
    return replace(towers, traffic=replace(towers.traffic, link_mbps=None), max_budget_ratio=None, outbox_deltas=None)


def _clear_hub_figures(hub: HubSummary) -> HubSummary:
    return replace(
        hub,
        machines=list(map(_clear_node_figures, hub.machines)),
        towers=_clear_group_figures(hub.towers),
        access_budget_ratio=None if hub.towers.is_silent else hub.access_budget_ratio,
        core_budget_ratio=None if hub.is_unreachable else hub.core_budget_ratio,
    )


def list_problems(core: CoreStatus | None, fleet: FleetSummary) -> list[Problem]:
    """Return the critical problems first. Their number does not grow with the fleet."""
    problems = list(_list_core_problems(core, fleet))
    details: dict[Problem, dict[str, str]] = {}
    for hub in sorted(fleet.hubs, key=lambda hub: not hub.is_unreachable):
        for problem, detail in _list_hub_problems(hub):
            details.setdefault(problem, {})[hub.id] = detail
    for problem, texts in details.items():
        text = f"{problem.text}: {_join_examples(list(texts.values()), len(texts))}"
        problems.append(Problem(problem.severity, text, problem.query or next(iter(texts))))
    for name, condition in fleet.conditions.items():
        text = f"{name} on {_join_examples(condition.node_ids, condition.node_count)}: {condition.explanation}"
        if name == DRIFT_CONDITION and len(inputs := fleet.drifted_inputs) > 1:
            groups = (f"{key} on {_join_examples(item.node_ids, item.node_count)}" for key, item in inputs.items())
            text = f"{name} on {condition.node_count:,} of the towers, most often: {'; '.join(groups)}"
        problems.append(Problem("warning", text, name))
    return sorted(problems, key=lambda problem: problem.severity != "critical")


def _list_core_problems(core: CoreStatus | None, fleet: FleetSummary) -> Iterator[Problem]:
    if not core or not core.leader_id:
        yield Problem("critical", "This site knows no leader. Publishing waits for a quorum; decisions continue.")
    elif core.suspension:
        yield Problem("critical", f"Commits are suspended: {core.suspension}")
    elif not core.release:
        yield Problem("warning", "No generation exists yet. Run `cellcascade publish`.")
    if core and core.paused:
        yield Problem("warning", "Releases are paused. Run `cellcascade resume` to continue.")
    for node in fleet.cores:
        if node.generation is None:
            yield Problem("warning", f"Core node {node.id} does not report", node.id)


def _list_hub_problems(hub: HubSummary) -> Iterator[tuple[Problem, str]]:
    """Yield each kind of problem, and the text that describes the hub's part in it."""
    towers, traffic = hub.towers, hub.towers.traffic
    disconnected_count = towers.tower_count - towers.connected_count
    if hub.is_unreachable:
        effect = f", so the state of {disconnected_count:,} of its towers is unknown" if disconnected_count else ""
        yield Problem("critical", "Hub outage"), f"{hub.id} (no machine reports{effect})"
    for state, text in _STANDBY_PROBLEMS.items():
        if count := towers.standby_counts.get(state):
            yield Problem("warning", text, f"standby_{state}"), f"{hub.id} ({count:,} of {towers.tower_count:,})"
    if traffic.on_time_share is not None and traffic.on_time_share < MIN_ON_TIME_SHARE:
        rates = traffic.misses_per_s or traffic.fallbacks_per_s
        reason = max(rates, key=rates.__getitem__, default="overloaded")
        yield Problem("critical", "Late escalations"), f"{hub.id} ({traffic.on_time_share:.1%} on time, {reason})"
    if traffic.error_share > MAX_ERROR_SHARE:
        code = max(traffic.errors_per_s, key=traffic.errors_per_s.__getitem__)
        yield Problem("critical", "Failed requests"), f"{hub.id} ({traffic.error_share:.1%}, {code})"
    if traffic.shed_share > MAX_SHED_SHARE:
        yield Problem("warning", "Overloaded towers"), f"{hub.id} ({traffic.shed_share:.1%} of rows shed)"
    if hub.is_unreachable:
        return
    if machine_ids := [machine.id for machine in hub.machines if machine.generation is None]:
        yield Problem("critical" if len(machine_ids) > 1 else "warning", "Hub machines down"), ", ".join(machine_ids)
    if towers.connected_count < MIN_CONNECTED_SHARE * towers.tower_count:
        detail = f"{hub.id} ({disconnected_count:,} of {towers.tower_count:,})"
        yield Problem("warning", "Towers disconnected"), detail


def _join_examples(examples: Sequence[str], total_count: int) -> str:
    listed = examples[:_MAX_LISTED_COUNT]
    return ", ".join(listed) + (f" and {total_count - len(listed):,} more" if total_count > len(listed) else "")


def _describe_record(record: ReleaseRecord) -> dict[str, object]:
    fields = msgspec.structs.asdict(record) | {"comparison": record.comparison and record.comparison.describe_fields()}
    for model, quality in record.summarize_quality().items():
        fields[f"{model}_quality"] = quality
        del fields[f"{model}_scores"]
    fields["escalation_savings"] = summarize_savings(record.escalation_costs)
    del fields["escalation_costs"]
    return fields
