"""The command tree."""

from pkgutil import resolve_name
from typing import Annotated

import typer

from cellcascade import __version__

_COMMANDS = {
    "demo": ("Lab", "lab:run_demo"),
    "init": ("Deployment", "deployment:initialize_deployment"),
    "plan": ("Deployment", "plan:show_plan"),
    "train": ("Models", "models:train_models"),
    "publish": ("Models", "models:publish_models"),
    "evaluate": ("Models", "evaluation:evaluate_models"),
    "compare": ("Models", "comparison:compare_generations"),
    "export": ("Models", "models:export_models"),
    "status": ("Operation", "status:show_status"),
    "generations": ("Operation", "releases:list_generations"),
    "decisions": ("Operation", "decisions:show_decisions"),
    "promote": ("Operation", "rollouts:promote_import"),
    "rollback": ("Operation", "releases:roll_back_generation"),
    "pause": ("Operation", "releases:pause_releases"),
    "resume": ("Operation", "releases:resume_releases"),
    "pin": ("Operation", "releases:pin_generation"),
    "unpin": ("Operation", "releases:unpin_generation"),
    "backup": ("Recovery", "recovery:back_up_core"),
    "restore": ("Recovery", "recovery:restore_core"),
    "exclude": ("Recovery", "recovery:exclude_hubs"),
    "lab": ("Lab", "lab:lab_app"),
    "bench": ("Lab", "bench:bench_app"),
    "fleet": ("Deployment", "deployment:fleet_app"),
    "validation": ("Models", "validation:validation_app"),
    "samples": ("Models", "samples:samples_app"),
    "delta": ("Operation", "releases:delta_app"),
}
"""The help panel of each command, and its function or group as `module:attribute`."""
_SUBCOMMANDS = {
    "lab": {"simulate": "simulate:simulate"},
    "bench": {
        "sync": "bench_learning:run_sync_bench",
        "quality": "bench_learning:run_quality_bench",
        "merge": "bench_learning:run_merge_bench",
        "core": "bench_core:run_core_benchmark",
    },
}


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


def create_app(daemon_help: dict[str, str], command_name: str = "") -> typer.Typer:
    """Import only the command `command_name`, or all commands if none has that name."""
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
    for name in [command_name] if command_name in _COMMANDS else _COMMANDS:
        panel, path = _COMMANDS[name]
        if isinstance(command := resolve_name(f"{__package__}.{path}"), typer.Typer):
            for subcommand_name, subcommand_path in _SUBCOMMANDS.get(name, {}).items():
                command.command(subcommand_name)(resolve_name(f"{__package__}.{subcommand_path}"))
            app.add_typer(command, name=name, rich_help_panel=panel)
        else:
            app.command(name, rich_help_panel=panel)(command)
    return app
