"""The `lab` and `demo` commands."""

import os
import shutil
from pathlib import Path
from typing import Annotated

import typer

from cellcascade.cli.options import JsonOption, print_result, report_run_error
from cellcascade.cli.tables import format_fields, format_share, format_table

DEMO_SCENARIO = Path(__file__).parents[1] / "lab" / "demo.toml"
DEMO_FULL_SIZE_CORES = 8
SMALL_DEMO_OVERRIDES = [
    "topology.towers_per_hub=[3, 2, 2]",
    "load.decisions_per_s=50",
    "fleet.learning.delta_period_s=6",
    "fleet.release.generation_period_s=6",
    "fleet.distribution.poll_interval_s=2",
]

lab_app = typer.Typer(help="Run a fleet under load and faults, and check its promises.", no_args_is_help=True)

ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO", help="Scenario TOML file.")]
OutputOption = Annotated[Path, typer.Option("--output", help="Output directory. An earlier run in it is replaced.")]
SeedOption = Annotated[int | None, typer.Option(min=0, help="Seed of the load, models and faults.")]
TracesOption = Annotated[Path | None, typer.Option("--traces", help="Directory of G-NetTrack CSV traces.")]
OverridesOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Override a scenario key, such as network.tower.rate_mbps=100."),
]


@lab_app.command("run")
def run_lab(
    scenario_path: ScenarioArgument,
    output_directory: OutputOption,
    seed: SeedOption = None,
    traces_directory: TracesOption = None,
    overrides: OverridesOption = None,
    keep_data: Annotated[bool, typer.Option("--keep-data", help="Keep the nodes' disks in OUTPUT/data.")] = False,
) -> None:
    """Run a scenario on this machine and check it. Exits with 1 on a violation or a missed target."""
    from cellcascade.lab.runner import run_scenario
    from cellcascade.lab.scenario.file import load_scenario

    scenario = load_scenario(scenario_path, _list_overrides(overrides, seed))
    with report_run_error():
        run_scenario(scenario, output_directory, traces_directory, keep_data)
    check_history(output_directory)


@lab_app.command("virtual")
def run_virtual_lab(
    scenario_path: ScenarioArgument,
    seed: SeedOption = None,
    overrides: OverridesOption = None,
    interval_s: Annotated[
        int | None,
        typer.Option("--interval", min=1, help="Seconds per row, instead of one row for each phase and fault."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run a scenario's escalations in virtual time. Exits with 1 on a wrong answer or a missed target."""
    from cellcascade.lab.report.intervals import describe_interval
    from cellcascade.lab.scenario.file import load_scenario
    from cellcascade.lab.virtual.run import run_virtual

    report = run_virtual(load_scenario(scenario_path, _list_overrides(overrides, seed)), interval_s)
    summary = {
        "On-time escalations": format_share(report.on_time_escalation_share, 4),
        "Per hub CPU-second": f"{report.escalations_per_hub_cpu_second or 0:,.0f}",
        "Hub cores": ", ".join(f"{node_id} {cores:.2f}" for node_id, cores in report.hub_cpu_cores.items()),
        "Tower cores": f"{report.tower_cpu_cores:.2f}",
        "Link budget use": f"{report.max_link_budget_ratio:.1%} in the fullest 10 s window",
        "Sync traffic": f"{report.synced_mb_per_tower:.2f} MB per tower",
        "Rows": f"{report.wrong_answer_count:,} with a wrong answer, {report.unanswered_count:,} without one",
    }
    table = format_table(list(map(describe_interval, report.intervals)))
    print_result(as_json, report, "\n".join([table, "", format_fields(summary), *map(str, report.expectations)]))
    if not report.has_passed:
        raise typer.Exit(1)


@lab_app.command("check")
def check_history(directory: Annotated[Path, typer.Argument(help="Output directory of a run.")]) -> None:
    """Check a run again, and write its reports. Exits with 1 on a violation or a missed target."""
    from cellcascade.lab.checker.run import check_run
    from cellcascade.lab.report.intervals import describe_interval, describe_steal_classes
    from cellcascade.lab.report.text import print_report

    report = check_run(directory)
    if report.intervals[0].on_time_count < report.low_confidence_count:
        typer.echo(format_table(list(map(describe_interval, report.intervals))) + "\n")
    if len(report.hosts) > 1:
        typer.echo(format_table(describe_steal_classes(report.hosts)) + "\n")
    print_report(report)
    typer.echo(f"report: {directory / 'report.html'}")
    if not report.has_passed:
        raise typer.Exit(1)


@lab_app.command("overload")
def print_overload(directory: Annotated[Path, typer.Argument(help="Output directory of a run.")]) -> None:
    """Print the goodput, capacity, fairness and recovery time of a run on this machine, as JSON."""
    import msgspec

    from cellcascade.lab.report.overload import measure_overload

    typer.echo(msgspec.json.format(msgspec.json.encode(measure_overload(directory))))


@lab_app.command("prepare")
def prepare_hosts(
    scenario_path: ScenarioArgument,
    hosts: Annotated[str, typer.Option(help="Comma-separated names or IPv4 addresses of the machines.")],
    output_directory: OutputOption,
    seed: SeedOption = None,
    traces_directory: TracesOption = None,
    overrides: OverridesOption = None,
) -> None:
    """Write the plan, fleet file, credentials and models of a run on several machines."""
    from cellcascade.lab.scenario.file import load_scenario
    from cellcascade.lab.scenario.prepare import prepare_run
    from cellcascade.lab.scenario.topology import reserve_address_block

    scenario = load_scenario(scenario_path, _list_overrides(overrides, seed))
    with reserve_address_block() as address_block:
        plan = prepare_run(scenario, output_directory, hosts.replace(",", " ").split(), address_block, traces_directory)
    typer.echo(
        f"Copy {output_directory} to each machine and run, with INDEX from 0 to {plan.host_count - 1}:\n"
        f"  cellcascade lab agent {output_directory} --host-index INDEX --data DIR --output RESULT\n"
        "Then copy the contents of every RESULT into one directory, and run `cellcascade lab check` on it."
    )


@lab_app.command("agent")
def run_host(
    prepared_directory: Annotated[Path, typer.Argument(metavar="DIRECTORY", help="Output of `lab prepare`.")],
    host_index: Annotated[int, typer.Option(help="Index of this machine in --hosts.")],
    work_directory: Annotated[Path, typer.Option("--data", help="Directory for the nodes' disks and the raw history.")],
    output_directory: OutputOption,
    traces_directory: TracesOption = None,
) -> None:
    """Run this machine's daemons, links, load and faults of a prepared run."""
    from cellcascade.lab.runner import run_agent

    with report_run_error():
        run_agent(prepared_directory, host_index, work_directory, output_directory, traces_directory)


def run_demo(output_directory: OutputOption = Path("demo-output")) -> None:
    """Run a small fleet on this machine: decisions, drift, learning, and a check of every promise."""
    is_small_machine = len(os.sched_getaffinity(0)) < DEMO_FULL_SIZE_CORES
    overrides = list(SMALL_DEMO_OVERRIDES) if is_small_machine else []
    if not shutil.which("etcd"):
        typer.echo("etcd is not on PATH, so the demo uses one core site with the embedded store.", err=True)
        overrides.append("topology.replicated_core=false")
    run_lab(DEMO_SCENARIO, output_directory, overrides=overrides)


def _list_overrides(overrides: list[str] | None, seed: int | None) -> list[str]:
    return (overrides or []) + ([] if seed is None else [f"seed={seed}"])
