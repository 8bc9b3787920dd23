"""The `status` command."""

import asyncio
import contextlib
import sys
from collections.abc import Mapping
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Annotated

import typer

from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    call_core,
    print_result,
)
from cellcascade.cli.tables import format_fields, format_share, format_table, remove_control_characters
from cellcascade.generation.history import RolloutProgress
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.generation.rollout import ALL_TOWERS, CANARIES
from cellcascade.link.rpc import CallError, Empty
from cellcascade.model.training.savings import summarize_savings
from cellcascade.model.training.scores import Quality
from cellcascade.telemetry.escalations import BUCKET_BOUNDS_MS, STAGES, StageTime
from cellcascade.telemetry.problems import (
    build_node_document,
    build_status_document,
    has_read_state,
    list_notices,
    list_problems,
)
from cellcascade.telemetry.state_search import WORST_QUERY
from cellcascade.telemetry.summary import (
    GET_FLEET_SUMMARY,
    LIST_TOWERS,
    VOLATILE_WATERMARK_QUERY,
    FleetSummary,
    HubSummary,
    NodeSummary,
    TowerGroup,
    TowerList,
    TowerQuery,
)

if TYPE_CHECKING:
    from cellcascade.admin.core_client import CoreClient

LEADER_TIMEOUT_S = 8.0
"""The text form then shows what a site knows without a leader. Both forms wait as long as other commands do."""
UNKNOWN = "?"


def show_status(
    query: Annotated[
        str | None,
        typer.Argument(
            help="A hub, a node, a selector such as region=west, a state such as degraded, or text to search for."
        ),
    ] = None,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the fleet's problems, the release state and the health of each hub."""
    request = None if query is None else TowerQuery(query)

    async def print_report(client: "CoreClient", core: CoreStatus | None) -> None:
        """Any site answers these calls, from the reports that reach it."""
        if request is None:
            summary = await client.query_leader(GET_FLEET_SUMMARY, Empty())
            print_result(as_json, build_status_document(core, summary), _format_status(core, summary))
        else:
            nodes = await client.query_leader(LIST_TOWERS, request)
            print_result(as_json, build_node_document(nodes), _format_nodes(nodes))

    async def report_status(client: "CoreClient") -> None:
        leader_call = asyncio.ensure_future(client.get_status())  # Later calls start at the leader.
        await asyncio.wait([leader_call], timeout=None if as_json else LEADER_TIMEOUT_S)
        if not leader_call.done() or leader_call.exception():
            with contextlib.suppress(CallError, TimeoutError):
                async with asyncio.timeout(LEADER_TIMEOUT_S):
                    await print_report(client, None)
            if not leader_call.done():
                sys.stdout.flush()
                print("No site has answered as the leader yet; waiting for one.", file=sys.stderr)
        await print_report(client, await leader_call)

    call_core(fleet, credentials, report_status)


def _describe_towers(towers: TowerGroup, has_outage: bool = False) -> dict[str, str]:
    traffic = towers.traffic
    rates = {
        "Decisions": f"{_format_rate(traffic.decisions_per_s)}/s",
        "Low confidence": format_share(traffic.low_confidence_share, 1),
        "On time": format_share(traffic.on_time_share, 2),
        "Fallbacks": _format_rates(traffic.fallbacks_per_s),
        "Miss causes": _format_rates(traffic.misses_per_s),
        "Escalation time": _format_stage_times(traffic.stage_times),
        "Shed rows": format_share(traffic.shed_share, 2) if traffic.shed_share else "",
        "Errors": _format_rates(traffic.errors_per_s),
        "Unsent deltas": f"{towers.outbox_deltas:,}",
    }
    if traffic.decisions_per_s is None:
        rates = dict.fromkeys(rates, "unknown")
    elif has_outage:
        rates = {name: f"unknown; on the connected towers: {text or 'none'}" for name, text in rates.items()}
    generations = f"; {_format_generations(towers)}" if towers.generation_counts else ""
    return {"Towers": f"{towers.connected_count:,} of {towers.tower_count:,} connected{generations}"} | rates


def _format_status(core: CoreStatus | None, summary: FleetSummary) -> str:
    towers, nodes = summary.towers, summary.nodes
    worst = ", ".join(f"{tower.id} ({tower.failures_per_s:,.1f} failures/s)" for tower in summary.worst_towers[:3])
    facts = {
        **_describe_towers(towers, summary.has_outage),
        "Worst towers": worst and f"{worst}; `status {WORST_QUERY}` lists more",
        "Standbys": _format_standbys(towers) and f"{_format_standbys(towers)}; `status standby_STATE` lists the towers",
        "Software": _format_versions(nodes.software_versions),
        "Settings": _format_versions(nodes.settings_versions),
    }
    if count := nodes.volatile_watermark_count:
        facts["Watermarks"] = f"not persistent on {count:,} nodes; `status {VOLATILE_WATERMARK_QUERY}` lists them"
    problems = [f"{problem.severity.upper()}: {problem.text}" for problem in list_problems(core, summary)]
    for notice in list_notices(core):
        problems.append(f"NOTE: {datetime.fromtimestamp(notice.timestamp_seconds, UTC):%H:%M:%SZ} {notice.text}")
    return _join_sections(
        "\n".join(map(remove_control_characters, problems)),
        format_fields((_describe_core(core) if core else {}) | facts),
        format_table([_describe_hub(hub, summary.hub_quality_generation) for hub in summary.hubs]),
    )


def _describe_core(core: CoreStatus) -> dict[str, object]:
    release = "none" if has_read_state(core) else "unknown"
    if core.release:
        release = (
            f"generation {core.release.released}, head {core.release.head}, canary {core.release.canary or 'none'}"
        )
    facts: dict[str, object] = {"Leader": core.leader_id, "Release": release + (" (paused)" if core.paused else "")}
    if core.rollout:
        facts |= _describe_rollout(core.rollout)
    if trial := core.trial:
        facts["Trial"] = (
            f"generation {trial.generation}, stage {trial.stage}, {trial.elapsed_s:.0f} s: {trial.passed_count} of "
            f"{trial.node_count} nodes passed, {trial.failed_count} failed; awaiting {trial.awaited}"
        )
    if failed := next(
        (item for item in core.history if item.verdict in ("rejected", "unhealthy", "rolled_back")), None
    ):
        facts["Last failure"] = f"generation {failed.generation} {failed.verdict.replace('_', ' ')}: {failed.reason}"
    for record in core.history:
        qualities = record.summarize_quality()
        for name, model in (
            ("Tower model", "tower"),
            ("Hub model", "hub"),
            ("Cascade", "cascade"),
            ("Tower alone, same rows", "tower_only"),
        ):
            if name not in facts and (quality := qualities[model]):
                facts[name] = f"generation {record.generation}: {_format_quality(quality)}"
        if savings := summarize_savings(record.escalation_costs):
            text = ", ".join(f"{label} {saving}" for label, saving in savings.items())
            facts.setdefault("Escalation saves", f"generation {record.generation}: cost per row of {text}")
    return facts | {"Queued deltas": f"{core.queued_delta_count:,}" if has_read_state(core) else "unknown"}


def _describe_rollout(rollout: RolloutProgress) -> dict[str, str]:
    facts = {"Rollout": f"generation {rollout.generation}, {rollout.state}"}
    for number, wave in enumerate(rollout.waves, start=1):
        name = {CANARIES: "canaries", ALL_TOWERS: "all others"}.get(wave.selector, wave.selector)
        facts[f"Wave {number}"] = f"{name}: {wave.tower_count:,} towers, {'passed' if wave.has_passed else 'in trial'}"
    if shadow := rollout.shadow:
        facts["Shadow run"] = f"{shadow.selector}: {shadow.reporting_count:,} of {shadow.tower_count:,} towers report"
        for line in shadow.describe():
            decision_type, _, text = line.partition(": ")
            facts[f"Shadow, {decision_type}"] = text
    return facts


def _describe_hub(hub: HubSummary, hub_generation: int | None) -> dict[str, object]:
    misses_per_s = hub.towers.traffic.misses_per_s
    tower_figures = {
        "decisions/s": _format_rate(hub.towers.traffic.decisions_per_s),
        "on time": format_share(hub.towers.traffic.on_time_share, 2),
        "main miss cause": max(misses_per_s, key=misses_per_s.__getitem__, default=None),
        **_describe_quality(hub.towers, hub_generation),
        "standbys": _format_standbys(hub.towers),
    }
    hub_figures = {
        "active guests": hub.active_guest_count,
        "busiest worker": format_share(hub.max_worker_utilization),
        "access link": format_share(hub.access_budget_ratio),
        "core link": format_share(hub.core_budget_ratio),
        "software": ",".join(hub.nodes.software_versions),
        "settings": ",".join(map(str, hub.nodes.settings_versions)),
    }
    return {
        "hub": hub.id,
        "towers": f"{hub.towers.connected_count}/{hub.towers.tower_count}",
        **(dict.fromkeys(tower_figures, UNKNOWN) if hub.is_unreachable and hub.towers.is_silent else tower_figures),
        **(dict.fromkeys(hub_figures, UNKNOWN) if hub.is_unreachable else hub_figures),
        "machines down": ",".join(machine.id for machine in hub.machines if machine.generation is None),
        "generations": _format_generations(hub.towers),
    }


def _format_nodes(nodes: TowerList) -> str:
    groups = {"core": nodes.cores, "machine": nodes.machines, "tower": nodes.towers}
    listed = [node for group in groups.values() for node in group]
    conditions = [
        {"node": node.id, "condition": name, "explanation": explanation}
        for node in listed
        for name, explanation in node.conditions.items()
    ]
    facts = _describe_towers(nodes.group) if nodes.group and nodes.group.tower_count > 1 else {}
    facts |= {f"Tower model, generation {key}": _format_quality(quality) for key, quality in nodes.qualities.items()}
    if nodes.hub_quality:
        facts[f"Hub model, generation {nodes.hub_quality_generation or UNKNOWN}"] = _format_quality(nodes.hub_quality)
    return _join_sections(
        *(
            format_table([_describe_node(role, node, nodes) for node in group])
            for role, group in groups.items()
            if group
        ),
        f"{nodes.omitted_count:,} more towers match." if nodes.omitted_count else "",
        format_fields(facts) if listed else "No node matches.",
        format_table(conditions) if conditions else "",
    )


def _describe_node(role: str, node: NodeSummary, nodes: TowerList) -> dict[str, object]:
    fields: dict[str, object] = {"state": "connected"}
    if role != "core":
        fields = {
            "generation": node.generation or "not ready",
            "link": format_share(node.budget_ratio),
            "download": format_share(node.transfer_share),
        }
    fields |= {
        "software": node.software_version,
        "settings": node.settings_version,
        "watermark": "persistent" if node.has_persistent_watermark else "volatile",
    }
    if role == "machine":
        fields["worker utilization"] = " ".join(
            UNKNOWN if ratio is None else format_share(ratio) for ratio in node.worker_utilizations
        )
    if role == "tower":
        fields |= {
            "decisions/s": _format_rate(node.traffic.decisions_per_s),
            "on time": format_share(node.traffic.on_time_share, 2),
            "round trip": node.round_trip_ms and f"{node.round_trip_ms} ms",
            "standby": " ".join(filter(None, (node.standby_hub, node.standby_state))),
            "standby round trip": node.standby_round_trip_ms and f"{node.standby_round_trip_ms} ms",
            "link loss": format_share(node.loss_ratio, 2),
            "mtu": node.mtu_bytes,
            f"{'/'.join(STAGES)} ms": "/".join(f"{time.mean_ms:.1f}" for time in node.traffic.stage_times.values()),
            **_describe_quality(node, nodes.hub_quality_generation),
            "unsent deltas": node.outbox_deltas,
            "shed": format_share(node.traffic.shed_share, 2) if node.traffic.shed_share else "",
            "errors": _format_rates(node.traffic.errors_per_s),
            "fallbacks": _format_rates(node.traffic.fallbacks_per_s),
            "miss causes": _format_rates(node.traffic.misses_per_s),
        }
    if node.generation is None:
        fields = {name: UNKNOWN if index else "disconnected" for index, name in enumerate(fields)}
    if role == "tower" and any(tower.labels for tower in nodes.towers):
        fields["labels"] = ",".join(f"{name}={value}" for name, value in node.labels.items())
    return {role: node.id, **fields}


def _describe_quality(towers: TowerGroup | NodeSummary, hub_generation: int | None) -> dict[str, object]:
    """The tower loss is that of the generations in the same row."""
    return {
        "tower loss": towers.quality and f"{towers.quality.log_loss:.3f}",
        f"hub loss of {hub_generation}" if hub_generation else "hub loss": towers.hub_quality
        and f"{towers.hub_quality.log_loss:.3f}",
    }


def _format_quality(quality: Quality) -> str:
    recall = ", ".join(f"{name} {'/'.join(map(format_share, shares))}" for name, shares in quality.recall.items())
    return (
        f"log loss {quality.log_loss:.3f}, accuracy {quality.accuracy:.1%} on {quality.row_count:,} outcomes; "
        f"recall by class: {recall}"
    )


def _format_generations(towers: TowerGroup) -> str:
    counts = reversed(towers.generation_counts.items())
    return ", ".join(f"{count:,} on {number}" if number else f"{count:,} not ready" for number, count in counts)


def _format_standbys(towers: TowerGroup) -> str:
    return ", ".join(f"{count:,} {state}" for state, count in towers.standby_counts.items())


def _format_versions(counts: Mapping[str, int] | Mapping[int, int]) -> str:
    return ", ".join(f"{count:,} on version {version}" for version, count in counts.items())


def _format_rate(rate: float | None) -> str:
    return UNKNOWN if rate is None else f"{rate:,.0f}"


def _format_rates(rates: Mapping[str, float]) -> str:
    return ", ".join(f"{name} {rate:,.1f}/s" for name, rate in sorted(rates.items(), key=lambda item: -item[1]))


def _format_stage_times(stage_times: Mapping[str, StageTime]) -> str:
    return ", ".join(
        f"{stage} {time.mean_ms:.1f} ms (p99 {f'<= {time.p99_ms:g}' if time.p99_ms else f'> {BUCKET_BOUNDS_MS[-2]}'})"
        for stage, time in stage_times.items()
    )


def _join_sections(*sections: str) -> str:
    return "\n\n".join(filter(None, sections))
