"""The `status` command."""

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
from cellcascade.cli.tables import format_fields, format_share, format_table
from cellcascade.config.fleet import check_node_id
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.link.rpc import Empty
from cellcascade.telemetry.summary import (
    GET_FLEET_SUMMARY,
    LIST_TOWERS,
    FleetSummary,
    HubSummary,
    NodeSummary,
    TowerGroup,
    TowerQuery,
    Traffic,
    build_status_document,
)

if TYPE_CHECKING:
    from cellcascade.admin.core_client import CoreClient


def show_status(
    hub_or_tower_id: Annotated[str | None, typer.Argument(help="List this hub's towers, or this tower.")] = None,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the release state and the health of each hub."""

    async def fetch_status(client: "CoreClient") -> tuple[CoreStatus, FleetSummary]:
        return await client.get_status(), await client.call_leader(GET_FLEET_SUMMARY, Empty())

    if hub_or_tower_id is None:
        core, summary = call_core(fleet, credentials, fetch_status)
        print_result(as_json, build_status_document(core, summary), _format_status(core, summary))
    else:
        check_node_id(hub_or_tower_id)
        towers = call_core(
            fleet, credentials, lambda client: client.call_leader(LIST_TOWERS, TowerQuery(hub_or_tower_id))
        )
        print_result(as_json, towers, format_table([_describe_tower(tower) for tower in towers.towers]))


def _format_status(core: CoreStatus, summary: FleetSummary) -> str:
    towers, traffic = summary.towers, summary.towers.traffic
    release = "none; run `cellcascade publish`"
    if core.release:
        release = (
            f"generation {core.release.released}, head {core.release.head}, canary {core.release.canary or 'none'}"
        )
    facts = {
        "Leader": core.leader_id,
        "Release": release + (" (paused)" if core.paused else ""),
        "Towers": f"{towers.connected_count:,} of {towers.tower_count:,} connected"
        + (f"; {_format_generations(towers)}" if towers.generation_counts else ""),
        "Decisions": f"{traffic.decisions_per_s:,.0f}/s",
        "Low confidence": format_share(traffic.low_confidence_share, 1),
        "On time": format_share(traffic.on_time_share, 2),
        "Fallbacks": _format_fallbacks(traffic),
        "Deltas": f"{core.queued_delta_count:,} queued at the core, {towers.outbox_deltas:,} unsent on towers",
    }
    if core.suspension:
        facts["Commits suspended"] = core.suspension
    return f"{format_fields(facts)}\n\n{format_table([_describe_hub(hub) for hub in summary.hubs])}"


def _describe_hub(hub: HubSummary) -> dict[str, object]:
    return {
        "hub": hub.id,
        "towers": f"{hub.towers.connected_count}/{hub.towers.tower_count}",
        "decisions/s": f"{hub.towers.traffic.decisions_per_s:,.0f}",
        "on time": format_share(hub.towers.traffic.on_time_share, 2),
        "access link": format_share(hub.access_budget_ratio),
        "core link": format_share(hub.core_budget_ratio),
        "machines down": ",".join(machine.id for machine in hub.machines if machine.generation is None),
        "generations": _format_generations(hub.towers),
    }


def _describe_tower(tower: NodeSummary) -> dict[str, object]:
    return {
        "tower": tower.id,
        "generation": "disconnected" if tower.generation is None else tower.generation or "not ready",
        "decisions/s": f"{tower.traffic.decisions_per_s:,.0f}",
        "on time": format_share(tower.traffic.on_time_share, 2),
        "link": format_share(tower.budget_ratio),
        "download": format_share(tower.transfer_share),
        "unsent deltas": tower.outbox_deltas,
        "fallbacks": _format_fallbacks(tower.traffic),
    }


def _format_generations(towers: TowerGroup) -> str:
    counts = reversed(towers.generation_counts.items())
    return ", ".join(f"{count:,} on {number}" if number else f"{count:,} not ready" for number, count in counts)


def _format_fallbacks(traffic: Traffic) -> str:
    return ", ".join(f"{reason} {rate:,.1f}/s" for reason, rate in traffic.fallbacks_per_s.items())
