"""The command tree."""

from typing import Annotated

import typer

from cellcascade import __version__
from cellcascade.cli import (
    bench,
    bench_core,
    bench_learning,
    deployment,
    evaluation,
    lab,
    models,
    plan,
    recovery,
    releases,
    simulate,
    status,
    validation,
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"cellcascade {__version__}")
        raise typer.Exit


def _declare_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version and exit.")
    ] = False,
) -> None:
    pass


def create_app(daemon_help: dict[str, str]) -> typer.Typer:
    app = typer.Typer(
        help="Cascade inference and model generation sync for mobile networks.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    app.callback()(_declare_options)
    for name, text in daemon_help.items():
        # Listed for the help page only: `main` dispatches these commands before Typer is imported.
        app.add_typer(typer.Typer(), name=name, help=text, rich_help_panel="Daemons")
    app.command("demo", rich_help_panel="Lab")(lab.run_demo)
    lab.lab_app.command("simulate")(simulate.simulate)
    app.add_typer(lab.lab_app, name="lab", rich_help_panel="Lab")
    bench.bench_app.command("sync")(bench_learning.run_sync_bench)
    bench.bench_app.command("quality")(bench_learning.run_quality_bench)
    bench.bench_app.command("merge")(bench_learning.run_merge_bench)
    bench.bench_app.command("core")(bench_core.run_core_benchmark)
    app.add_typer(bench.bench_app, name="bench", rich_help_panel="Lab")
    app.command("init", rich_help_panel="Deployment")(deployment.initialize_deployment)
    app.command("plan", rich_help_panel="Deployment")(plan.show_plan)
    app.add_typer(deployment.fleet_app, name="fleet", rich_help_panel="Deployment")
    app.command("train", rich_help_panel="Models")(models.train_models)
    app.command("publish", rich_help_panel="Models")(models.publish_models)
    app.command("evaluate", rich_help_panel="Models")(evaluation.evaluate_models)
    app.command("export", rich_help_panel="Models")(models.export_models)
    app.command("status", rich_help_panel="Operation")(status.show_status)
    app.command("generations", rich_help_panel="Operation")(releases.list_generations)
    app.command("rollback", rich_help_panel="Operation")(releases.roll_back_generation)
    app.command("pause", rich_help_panel="Operation")(releases.pause_releases)
    app.command("resume", rich_help_panel="Operation")(releases.resume_releases)
    app.command("pin", rich_help_panel="Operation")(releases.pin_generation)
    app.command("unpin", rich_help_panel="Operation")(releases.unpin_generation)
    app.add_typer(validation.validation_app, name="validation", rich_help_panel="Models")
    app.add_typer(releases.delta_app, name="delta", rich_help_panel="Operation")
    app.command("backup", rich_help_panel="Recovery")(recovery.back_up_core)
    app.command("restore", rich_help_panel="Recovery")(recovery.restore_core)
    app.command("exclude", rich_help_panel="Recovery")(recovery.exclude_hubs)
    return app
