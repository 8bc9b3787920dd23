"""Commands that train, publish and export models."""

import contextlib
import dataclasses
import functools
import itertools
import shlex
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    call_core,
    print_result,
    read_deployment_id,
)
from cellcascade.cli.tables import remove_control_characters
from cellcascade.errors import InputError

if TYPE_CHECKING:
    from rich.progress import Progress

    from cellcascade.admin.core_client import CoreClient
    from cellcascade.model.schema import InputSpec

_MAX_WIDTH = 16384
_MODEL_HELP = "An ONNX or safetensors file. For one ONNX file per decision type, repeat the option as TYPE=FILE."
_BY_COST = "by measured cost"
_TRAINABLE_HELP = "The ONNX tensors that keep learning: a name, a module name or a glob. Repeatable."
_ROWS_HELP = "A CSV file with the columns decision_type, label and then the features."
_PROBABILITY_HELP = "The models must reproduce its optional columns tower_probability_N and hub_probability_N."


class FileFormat(StrEnum):
    ONNX = "onnx"
    SAFETENSORS = "safetensors"


SchemaOption = Annotated[Path | None, typer.Option(help="A TOML file with names, defaults and action costs.")]
CalibrationRowsOption = Annotated[
    Path | None, typer.Option(help=f"Rows that verify the models and set the gates. {_ROWS_HELP} {_PROBABILITY_HELP}")
]
_ModelOption = Annotated[
    list[str] | None, typer.Option(metavar="FILE", help=_MODEL_HELP, show_default="the released model")
]
OutputOption = Annotated[Path, typer.Option("--output", help="Directory for the tower and hub model files.")]


def train_models(
    output_directory: OutputOption,
    traces: Annotated[Path | None, typer.Option(help="A directory of G-NetTrack CSV traces.")] = None,
    rows: Annotated[Path | None, typer.Option(help=_ROWS_HELP)] = None,
    simulated: Annotated[bool, typer.Option("--simulated", help="Train on the radio simulator.")] = False,
    schema: SchemaOption = None,
    tower_features: Annotated[
        int | None, typer.Option(min=1, help="Leading features that the tower model reads.", show_default="all")
    ] = None,
    tower_widths: Annotated[str, typer.Option(help="Hidden layer widths of the tower model.")] = "64",
    hub_widths: Annotated[str, typer.Option(help="Hidden layer widths of the hub model.")] = "256,256",
    steps: Annotated[int, typer.Option(min=4, help="Gradient steps for each model.")] = 8000,
    escalation_share: Annotated[float, typer.Option(min=0, max=1, help="Share of rows below the threshold.")] = 0.05,
    seed: Annotated[int, typer.Option(min=0)] = 0,
    as_json: JsonOption = False,
) -> None:
    """Train and calibrate a first model pair, and evaluate it on held-out rows."""
    from cellcascade.admin.training_data.dataset import load_dataset
    from cellcascade.model.format.files import get_output_paths, write_model_pair
    from cellcascade.model.format.rows import concatenate_rows
    from cellcascade.model.format.schema_file import read_schema_file
    from cellcascade.model.training.evaluation import evaluate_pair
    from cellcascade.model.training.input_transform import InputTransform
    from cellcascade.model.training.operating_point import mark_resampled_types
    from cellcascade.model.training.pair import train_model_pair

    if [traces is not None, rows is not None, simulated].count(True) != 1:
        raise InputError("give exactly one of --traces, --rows and --simulated")
    widths = _parse_widths(tower_widths), _parse_widths(hub_widths)
    get_output_paths(output_directory, FileFormat.SAFETENSORS)  # Fails before the training rather than after it.
    with _create_progress() as progress:
        task = progress.add_task("Training", total=(4 if rows else 2) * steps)
        dataset = load_dataset(traces, rows, seed, read_schema_file(schema))
        all_rows = concatenate_rows([dataset.training_rows, dataset.evaluation_rows])
        transform = InputTransform(all_rows.features) if rows else None
        train_pair = functools.partial(
            train_model_pair,
            heads=dataset.heads,
            tower_feature_count=tower_features,
            tower_widths=widths[0],
            hub_widths=widths[1],
            escalation_share=escalation_share,
            step_count=steps,
            seed=seed,
            on_step=lambda: progress.advance(task),
            transform=transform,
            schema=dataset.schema,
        )
        quality = evaluate_pair(pair := train_pair(dataset.training_rows), dataset.evaluation_rows)
        if rows:  # The held-out rows depend on the order of the file, and the written pair must not.
            pair = train_pair(all_rows)
            pair = dataclasses.replace(pair, gates=mark_resampled_types(pair.gates, all_rows))
    tower_path, hub_path = write_model_pair(pair, output_directory, FileFormat.SAFETENSORS)
    names = [
        name
        for item in dataset.schema.inputs
        for name in item.list_value_names()
        for _ in range(item.column_count // item.value_count)
    ]
    used_names = set(itertools.compress(names, ~transform.is_constant) if transform else names)
    columns = {
        "constant_columns": [name for name in dict.fromkeys(names) if name not in used_names],
        "ranked_columns": list(dict.fromkeys(names[index] for index in transform.rank_maps)) if transform else [],
    }
    lists = {"Ignored, because constant": columns["constant_columns"], "Read by rank": columns["ranked_columns"]}
    lists |= {f"Classes of {item.name}": list(item.class_names) for item in pair.schema.outputs if item.has_class_names}
    lists_text = "".join(
        f"{title}: {remove_control_characters(', '.join(items))}\n" for title, items in lists.items() if items
    )
    print_result(
        as_json,
        {"tower": str(tower_path), "hub": str(hub_path), "quality": quality, "schema": pair.schema} | columns,
        f"{lists_text}Log loss on {len(dataset.evaluation_rows):,} held-out rows: tower {quality.tower_log_loss:.3f}, "
        f"cascade {quality.cascade_log_loss:.3f} ({quality.escalation_share:.1%} escalated), "
        f"hub {quality.hub_log_loss:.3f}\n"
        f"Next: {shlex.join(['cellcascade', 'publish', '--tower', str(tower_path), '--hub', str(hub_path)])}",
    )


def publish_models(
    tower: _ModelOption = None,
    hub: _ModelOption = None,
    tower_trainable: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help=_TRAINABLE_HELP, show_default="the dense layers")
    ] = None,
    hub_trainable: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help=_TRAINABLE_HELP, show_default="a linear adapter")
    ] = None,
    calibration_rows: CalibrationRowsOption = None,
    schema: SchemaOption = None,
    allow_breaking_schema: Annotated[
        bool, typer.Option("--allow-breaking-schema", help="Publish even if current clients' requests would fail.")
    ] = False,
    tower_precision: Annotated[Literal["float32", "int8"] | None, typer.Option(show_default=_BY_COST)] = None,
    hub_precision: Annotated[Literal["float32", "int8", "float16"] | None, typer.Option(show_default=_BY_COST)] = None,
    hub_device: Annotated[Literal["cpu", "gpu"] | None, typer.Option(show_default=_BY_COST)] = None,
    skip_validation: Annotated[
        bool, typer.Option("--skip-validation", help="Commit the pair without a test on labelled rows.")
    ] = False,
    skip_canary: Annotated[bool, typer.Option("--skip-canary", help="Release to all towers at once.")] = False,
    canary: Annotated[
        str | None, typer.Option(metavar="SELECTOR", help="The towers of the first wave, such as region=west.")
    ] = None,
    hold: Annotated[bool, typer.Option("--hold", help="Stop after the first wave, until `promote`.")] = False,
    shadow: Annotated[
        str | None, typer.Option(metavar="SELECTOR", help="Release nothing; these towers score the tower model.")
    ] = None,
    allow_stale_export: Annotated[
        bool, typer.Option("--allow-stale-export", help="Publish an export that an import or a rollback has replaced.")
    ] = False,
    confirm_class_weights: Annotated[
        bool, typer.Option("--confirm-class-weights", help="Judge the actions by the class weights that the rows show.")
    ] = False,
    label: Annotated[str, typer.Option(help="A name or version for the models, which `generations` shows.")] = "",
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Publish models as a new generation. Whatever the files do not answer stays as in the released generation."""
    from cellcascade.admin.deployment import UNPUBLISHED_FILE
    from cellcascade.admin.hardware import describe_hardware, select_pair_hardware
    from cellcascade.cli.action_report import check_tower_actions, report_actions
    from cellcascade.cli.released_generation import ReleasedGeneration
    from cellcascade.cli.rollouts import build_rollout_plan, describe_next_step
    from cellcascade.cli.transfer_report import report_transfer
    from cellcascade.config.fleet import load_fleet
    from cellcascade.generation.operator_messages import ActionChanges
    from cellcascade.generation.provenance import MAX_LABEL_LENGTH, SCHEMA_PART
    from cellcascade.generation.schema_fetch import compute_schema_hash
    from cellcascade.model import publication
    from cellcascade.model.format.row_encoding import get_coarse_encoding
    from cellcascade.model.format.rows_csv import RowsFile
    from cellcascade.model.format.schema_file import read_schema_file
    from cellcascade.model.spec import ModelPair
    from cellcascade.model.training.operating_point import confirm_weights

    if not (tower or hub or schema):
        raise InputError("give --tower, --hub or --schema")
    if len(label) > MAX_LABEL_LENGTH or not label.isprintable():
        raise InputError(f"--label is {label!r}; expected at most {MAX_LABEL_LENGTH} printable characters")
    settings, schema_file = load_fleet(fleet), read_schema_file(schema)
    plan = build_rollout_plan(settings, canary, shadow, is_held=hold, skip_canary=skip_canary)
    released = ReleasedGeneration(functools.partial(call_core, fleet, credentials))
    with _create_progress() as progress:
        task = progress.add_task("Checking the models", total=None)
        rows_file = None if calibration_rows is None else RowsFile(calibration_rows)
        loaded = publication.load_model_pair(
            tower or (),
            hub or (),
            schema_file,
            rows_file,
            settings.learning,
            released.fetch_schema,
            tower_trainable or (),
            hub_trainable or (),
            None if tower and hub and allow_breaking_schema else released.fetch_model,
        )
        pair, current, compared_parts = loaded.pair, loaded.current, loaded.compare_with_frameworks(rows_file)
        rows = None if rows_file is None else rows_file.parse_rows(pair.schema)
        if current and not allow_breaking_schema:
            pair = publication.ensure_compatible_schema(pair, current, rows)
        if rows is not None:
            pair = publication.calibrate_pair(pair, rows, settings.learning, loaded.list_kept_gates(), current)
        if confirm_class_weights:
            pair = confirm_weights(pair)
        if rows is not None and not skip_validation:
            publication.check_predictive_power(pair, rows)
            check_tower_actions(pair, released, rows)
        progress.update(task, description="Timing the models")
        kept = {role: model.kept for role, model in loaded.models.items()}
        hardware = select_pair_hardware(settings, pair, rows, tower_precision, hub_precision, hub_device, kept)
        sources = released.list_part_sources(
            loaded, read_deployment_id(fleet, credentials), allow_stale_export=allow_stale_export
        )
        pair = ModelPair(hardware.tower.model, hardware.hub.model, pair.gates)

        def show_upload(sent_bytes: int, total_bytes: int) -> None:
            progress.update(task, description="Uploading", completed=sent_bytes, total=total_bytes)

        def show_hub_download(received_bytes: int, size_bytes: int) -> None:
            description = "Waiting until half of the hubs store the models"
            progress.update(task, description=description, completed=received_bytes, total=size_bytes or 1)

        marker = fleet.with_name(UNPUBLISHED_FILE)
        if not released.manifest:
            call_core(fleet, credentials, lambda client: client.skip_lost_numbers(is_unpublished=marker.exists()))

        def record_commit(number: int) -> None:
            with contextlib.suppress(OSError):  # It is gone, or the directory is read-only.
                marker.unlink()
            progress.console.print(f"Generation {number} is committed, and an interrupt no longer undoes it.")

        action_changes: list[ActionChanges] = []
        previous = released.manifest
        generation = call_core(
            fleet,
            credentials,
            lambda client: client.publish_models(
                pair,
                skip_validation,
                skip_canary,
                show_upload,
                compute_schema_hash(current),
                unproven_types=loaded.list_unproven_types() if rows is None else (),
                removed_types=loaded.list_removed_types(),
                label=label,
                sources=sources,
                plan=plan,
                on_action_changes=action_changes.append,
                on_commit=record_commit,
                on_hub_progress=show_hub_download,
            ),
        )
        transfer_fields, transfer_text = call_core(
            fleet, credentials, lambda client: report_transfer(client, generation, pair, previous)
        )
        outcome = (
            None if shadow else call_core(fleet, credentials, lambda client: explain_ended_import(client, generation))
        )
        action_fields, action_text = report_actions(pair, released, next(iter(action_changes), None), rows)
    thresholds = {gate.decision_type.label: round(gate.threshold, 4) for gate in pair.gates}
    counts = {"tower": pair.tower.spec.parameter_count, "hub": pair.hub.spec.parameter_count}
    bit_count = max((gate.row_encoding.bit_count for gate in pair.gates if gate.row_encoding), default=32)
    coarse_shares = coarse.changed_action_shares if (coarse := get_coarse_encoding(pair.gates)) else ()
    coarse_text = f"; coarser levels change {', '.join(f'{share:.1%}' for share in coarse_shares)} of the actions"
    result = {"generation": generation, "thresholds": thresholds, "trainable_parameters": counts}
    trial_text = "" if skip_canary or not current else f"\n{describe_next_step(plan)}"
    trial_text = f"\n{outcome}" if outcome else trial_text
    kept_parts = [source.part for source in sources if source.is_kept and source.part != SCHEMA_PART]
    kept_text = f"Kept from the released generation: {', '.join(kept_parts)}\n" if kept_parts else ""
    serving = describe_hardware(settings, hardware)
    print_result(
        as_json,
        result
        | action_fields
        | transfer_fields
        | {
            "schema": pair.schema,
            "row_encoding_bits": bit_count,
            "coarse_changed_action_shares": coarse_shares,
            "compared_parts": compared_parts,
            "serving": serving,
            "kept_parts": kept_parts,
        },
        f"Published generation {generation}.\n{kept_text}{action_text}"
        f"Inputs: {'; '.join(map(_format_input, pair.schema.inputs))}\n"
        f"Compared with the framework's probabilities: {', '.join(compared_parts) or 'none'}\n"
        f"Escalated rows: {bit_count} bits per feature on a full link{coarse_text if coarse else ''}\n"
        f"Tower model: {serving['tower']}\nHub model: {serving['hub']}\n{transfer_text}"
        f"Confidence thresholds: {', '.join(f'{label} {value}' for label, value in thresholds.items())}\n"
        f"Trainable parameters: tower {counts['tower']:,}, hub {counts['hub']:,}" + trial_text,
    )


async def explain_ended_import(client: "CoreClient", number: int) -> str | None:
    """Return why the import `number` is no longer in force, if that happened while the hubs downloaded it."""
    from cellcascade.generation.operator_messages import LIST_GENERATIONS, GenerationQuery
    from cellcascade.link.rpc import CallError

    with contextlib.suppress(CallError):  # The import is confirmed, so the command must not fail.
        for info in (await client.call_leader(LIST_GENERATIONS, GenerationQuery(number, 1))).generations:
            if (record := info.record) and record.verdict in ("rejected", "withheld", "rolled_back", "replaced"):
                return f"It is already {record.verdict.replace('_', ' ')}: {remove_control_characters(record.reason)}"
    return None


def export_models(
    output_directory: OutputOption,
    generation: Annotated[int | None, typer.Argument(show_default="the released generation")] = None,
    file_format: Annotated[FileFormat, typer.Option("--format")] = FileFormat.ONNX,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the models of a retained or archived generation to files."""
    from cellcascade.cli.released_generation import describe_export_source
    from cellcascade.model.format.files import get_output_paths, write_model_pair

    get_output_paths(output_directory, file_format)  # Fails before the download rather than after it.
    with _create_progress() as progress:
        progress.add_task("Downloading", total=None)
        manifest = call_core(fleet, credentials, lambda client: client.fetch_manifest(generation))
        pair = call_core(fleet, credentials, lambda client: client.fetch_pair(manifest))
        source = describe_export_source(manifest, read_deployment_id(fleet, credentials))
        tower_path, hub_path = write_model_pair(pair, output_directory, file_format, source)
    print_result(
        as_json,
        {"tower": str(tower_path), "hub": str(hub_path), "generation": manifest.number},
        f"Wrote generation {manifest.number} to {tower_path} and {hub_path}.",
    )


def _parse_widths(text: str) -> list[int]:
    parts = [part.strip() for part in text.split(",") if part.strip()]
    if not all(part.isdecimal() and 1 <= int(part) <= _MAX_WIDTH for part in parts):
        raise InputError(f"the widths are {text!r}; expected integers from 1 to {_MAX_WIDTH}, such as 256,256")
    return [int(part) for part in parts]


def _format_input(item: "InputSpec") -> str:
    optional_text = (
        ", optional" if len(item.defaults) == item.value_count else f", the last {len(item.defaults)} optional"
    )
    return f"{item.name} {item}{optional_text if item.defaults else ''}"


def _create_progress() -> "Progress":
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    return Progress(console=console, transient=True, disable=not console.is_terminal)
