"""The `plan` command."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from cellcascade.cli.models import SchemaOption
from cellcascade.cli.options import DEFAULT_FLEET_PATH, JsonOption, print_result
from cellcascade.cli.tables import format_share, format_table
from cellcascade.config.fleet import load_fleet
from cellcascade.errors import InputError

if TYPE_CHECKING:
    from cellcascade.admin.plan import HubPlan, RolePlan

_GPU_NOTE = "The hub model needs a GPU. Its figures are computed, and have never been measured on one."
_MODEL_HELP = "A model to measure instead of using the `capacity` table, given as for `publish`."


def show_plan(
    fleet: Annotated[Path, typer.Argument(envvar="CELLCASCADE_FLEET", help="The fleet file.")] = DEFAULT_FLEET_PATH,
    tower: Annotated[list[str] | None, typer.Option(metavar="FILE", help=_MODEL_HELP)] = None,
    hub: Annotated[list[str] | None, typer.Option(metavar="FILE", help=_MODEL_HELP)] = None,
    schema: SchemaOption = None,
    as_json: JsonOption = False,
) -> None:
    """Predict link load, rollout and recovery time, and hardware. Exit 1 if recovery exceeds 30 minutes."""
    from cellcascade.admin import hardware
    from cellcascade.admin.plan import plan_fleet
    from cellcascade.generation.transfer_time import describe_capacity
    from cellcascade.model.format.files import read_model_pair
    from cellcascade.model.format.schema_file import read_schema_file
    from cellcascade.model.publication import prepare_model_pair

    if bool(tower) != bool(hub):
        raise InputError("give both --tower and --hub, or neither")
    if schema and not tower:
        raise InputError("--schema applies to the files of --tower and --hub")
    settings = load_fleet(fleet)
    if tower and hub:
        pair = prepare_model_pair(*read_model_pair(tower, hub, schema_file=read_schema_file(schema)), settings.learning)
        selected = hardware.select_pair_hardware(settings, pair, is_estimate=True)
        settings = msgspec.structs.replace(settings, capacity=describe_capacity(pair.tower.spec, pair.hub.spec))
        plan = plan_fleet(settings, (hardware.create_profile(selected.tower), hardware.create_profile(selected.hub)))
        serving = hardware.describe_hardware(settings, selected)
        hardware_text = f"Tower model: {serving['tower']}\nHub model: {serving['hub']}"
    else:
        plan = plan_fleet(settings)
        hardware_text = f"Tower model: {plan.tower}\nHub model: {plan.worker}\n--tower and --hub measure your models."
    lines = [
        *([_GPU_NOTE] if plan.worker.device == "gpu" else []),
        f"For a {plan.capacity.tower_model_mb:.4g} MB tower model and a {plan.capacity.hub_model_mb:.5g} MB hub model, "
        "with every tower at its peak rate:\n",
        format_table(list(map(_describe_hub, plan.hubs))),
        "\nWorkers, memory and disk are per machine. For an avalanche, the largest node and the fleet need:\n",
        format_table(list(map(_describe_role, plan.roles))),
        f"\nA core site needs {plan.core_disk_mb / 1000:.1f} GB of disk. Memory and disk are computed bounds.",
        hardware_text,
        *(f"warning: {text}" for text in plan.warnings),
        *(f"error: {text}" for text in plan.errors),
    ]
    print_result(as_json, plan, "\n".join(lines))
    if plan.errors:
        raise typer.Exit(1)


def _describe_role(role: "RolePlan") -> dict[str, object]:
    return {
        "role": role.role,
        "nodes": f"{role.node_count:,}",
        "cores": f"{role.cores:.3g}",
        "memory": f"{role.memory_mb / 1000:.1f} GB",
        "total cores": f"{role.total_cores:,.1f}",
        "total memory": f"{role.total_memory_mb / 1000:,.1f} GB",
    }


def _describe_hub(hub: "HubPlan") -> dict[str, object]:
    return {
        "hub": hub.id,
        "towers": hub.tower_count,
        "guests": hub.guest_count,
        "tower link": format_share(hub.tower_link_ratio),
        "access link": format_share(hub.access_link_ratio),
        "core link": format_share(hub.core_link_ratio),
        "avalanche": format_share(hub.avalanche_link_ratio),
        "failover": format_share(hub.failover_link_ratio),
        "rollout": f"{hub.rollout_s:.1f} s",
        "recovery": f"{hub.recovery_s / 60:.1f} min",
        "cores": f"{hub.cpu_cores:.2f}",
        "rows/s per worker": f"{hub.worker_rows_per_s:,.0f}",
        "workers": hub.required_worker_count,
        "memory": f"{hub.memory_mb / 1000:.1f} GB",
        "disk": f"{hub.disk_mb / 1000:.1f} GB",
    }
