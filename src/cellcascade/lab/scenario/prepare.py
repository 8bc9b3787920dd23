"""Turns a scenario into the plan, fleet file, credentials and models of a run."""

import shutil
from collections.abc import Sequence
from itertools import accumulate, pairwise
from pathlib import Path

import msgspec

from cellcascade.admin.authority import create_authority
from cellcascade.config.fleet import Role
from cellcascade.errors import InputError
from cellcascade.lab.faults.schedule import resolve_faults
from cellcascade.lab.faults.specs import Publish
from cellcascade.lab.history import RunInfo
from cellcascade.lab.load.row_pool import create_workload
from cellcascade.lab.scenario.expectation import EXPECTATIONS_NAME, ResolvedExpectation
from cellcascade.lab.scenario.file import Scenario, override_section
from cellcascade.lab.scenario.groups import draw_groups, draw_tower_links
from cellcascade.lab.scenario.plan import OPERATOR_ID, Plan, select_nodes
from cellcascade.lab.scenario.topology import build_topology
from cellcascade.lab.workload.models import train_pair

MARKER_NAME = ".cellcascade-lab"
OUTPUT_NAMES = ("plan", "history", "data", "report.json", "report.html")


def clear_output(directory: Path) -> None:
    """Delete what an earlier run wrote to `directory`. Refuse to delete anything that the lab did not write."""
    existing = [path for name in OUTPUT_NAMES if (path := directory / name).exists()]
    if existing and not (directory / MARKER_NAME).exists():
        raise InputError(f"{existing[0]} exists and is not from a lab run; choose another directory")
    try:
        directory.mkdir(parents=True, exist_ok=True)
        (directory / MARKER_NAME).touch()
    except OSError as error:
        raise InputError(f"cannot write to {directory}: {error.strerror}") from error
    for path in existing:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def prepare_run(
    scenario: Scenario, directory: Path, hosts: Sequence[str], address_block: int, traces_directory: Path | None
) -> Plan:
    """Write `directory`/plan, which holds everything that the hosts need."""
    if hosts and scenario.network.mode == "kernel":
        raise InputError('network.mode = "kernel" runs on one machine only')
    if len(set(hosts)) < len(hosts):
        raise InputError("--hosts names a machine twice")
    fleet, processes, addresses = build_topology(scenario, hosts, address_block)
    groups = draw_groups(scenario, list(fleet.towers_by_id))
    faults = resolve_faults(scenario, fleet, groups, len(hosts) or 1)
    expectations = [
        ResolvedExpectation(item, frozenset(select_nodes(item.towers, list(fleet.towers_by_id), groups)))
        for item in scenario.expectations
    ]
    workload = create_workload(scenario, traces_directory)

    clear_output(directory)
    plan_directory = directory / "plan"
    plan_directory.mkdir()
    first_pair = train_pair(plan_directory, scenario.model, workload, scenario.seed)
    plan = Plan(
        scenario=scenario,
        fleet=fleet,
        hosts=list(hosts),
        processes=processes,
        addresses=addresses,
        groups=groups,
        tower_links=draw_tower_links(scenario, groups),
        faults=faults,
        first_pair=first_pair,
        published_pairs={
            index: train_pair(
                plan_directory, override_section(scenario.model, action.model), workload, scenario.seed, first_pair
            )
            for index, action in enumerate(scenario.actions)
            if isinstance(action, Publish)
        },
    )
    authority = create_authority(plan_directory / "authority")
    authority.issue_fleet_credentials(fleet, plan_directory / "credentials")
    authority.issue_credentials(plan_directory / "credentials" / OPERATOR_ID, OPERATOR_ID, Role.OPERATOR)
    (plan_directory / "fleet.toml").write_bytes(msgspec.toml.encode(fleet))
    (plan_directory / "run.json").write_bytes(msgspec.json.encode(_describe_run(scenario, groups)))
    (plan_directory / EXPECTATIONS_NAME).write_bytes(msgspec.json.Encoder().encode_lines(expectations))
    (plan_directory / "plan.json").write_bytes(msgspec.json.encode(plan))
    return plan


def _describe_run(scenario: Scenario, groups: dict[str, list[str]]) -> RunInfo:
    end_times_s = accumulate(phase.duration_s for phase in scenario.phases)
    transitions = zip(end_times_s, pairwise(scenario.phases), strict=False)
    return RunInfo(
        scenario_name=scenario.name,
        seed=scenario.seed,
        convergence_limit_s=scenario.convergence_limit_s,
        client_timeout_s=scenario.load.client_timeout_s,
        overrides=scenario.overrides,
        groups=groups,
        interval_edges_s=scenario.list_interval_edges_s(),
        drift_times_s=[time_s for time_s, (before, after) in transitions if before.drift != after.drift],
    )
