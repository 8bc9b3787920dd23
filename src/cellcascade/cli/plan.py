"""The `plan` command."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from cellcascade.cli.options import DEFAULT_FLEET_PATH, JsonOption, print_result
from cellcascade.cli.tables import format_share, format_table
from cellcascade.config.fleet import load_fleet

if TYPE_CHECKING:
    from cellcascade.admin.plan import HubPlan


def show_plan(
    fleet: Annotated[Path, typer.Argument(envvar="CELLCASCADE_FLEET", help="The fleet file.")] = DEFAULT_FLEET_PATH,
    as_json: JsonOption = False,
) -> None:
    """Predict link load, rollout and recovery time, and hub resources. Exit 1 if recovery exceeds 30 minutes."""
    from cellcascade.admin.plan import plan_fleet

    plan = plan_fleet(load_fleet(fleet))
    lines = [
        f"For a {plan.capacity.tower_model_mb:g} MB tower model and a {plan.capacity.hub_model_mb:g} MB hub model, "
        "with every tower at its peak rate:\n",
        format_table([_describe_hub(hub) for hub in plan.hubs]),
        "\nWorkers, memory and disk are per machine. A core site needs "
        f"{plan.core_memory_mb / 1000:.1f} GB of memory and {plan.core_disk_mb / 1000:.1f} GB of disk.",
        *(f"warning: {text}" for text in plan.warnings),
        *(f"error: {text}" for text in plan.errors),
    ]
    print_result(as_json, plan, "\n".join(lines))
    if plan.errors:
        raise typer.Exit(1)


def _describe_hub(hub: "HubPlan") -> dict[str, object]:
    return {
        "hub": hub.id,
        "towers": hub.tower_count,
        "tower link": format_share(hub.tower_link_ratio),
        "access link": format_share(hub.access_link_ratio),
        "core link": format_share(hub.core_link_ratio),
        "avalanche": format_share(hub.avalanche_link_ratio),
        "rollout": f"{hub.rollout_s:.1f} s",
        "recovery": f"{hub.recovery_s / 60:.1f} min",
        "cores": f"{hub.cpu_cores:.2f}",
        "workers": hub.required_worker_count,
        "memory": f"{hub.memory_mb / 1000:.1f} GB",
        "disk": f"{hub.disk_mb / 1000:.1f} GB",
    }
