"""The `evaluate` command."""

import functools
from pathlib import Path
from typing import Annotated

import typer

from cellcascade.cli.models import CalibrationRowsOption, SchemaOption
from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    call_core,
    print_result,
)
from cellcascade.cli.tables import format_share, format_table
from cellcascade.errors import InputError
from cellcascade.link.rpc import CallError

_ESCALATION_SHARES = (0.01, 0.02, 0.05, 0.1, 0.2, 0.4, 1.0)

_ModelOption = Annotated[
    list[str] | None, typer.Option(metavar="FILE", help="Score these files, given as for `publish`.")
]


def evaluate_models(
    rows_path: Annotated[Path, typer.Option("--rows", help="A CSV file of labelled rows, as for `train`.")],
    generation: Annotated[int | None, typer.Argument(min=1, show_default="the released generation")] = None,
    tower: _ModelOption = None,
    hub: _ModelOption = None,
    schema: SchemaOption = None,
    calibration_rows: CalibrationRowsOption = None,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Score a generation's tower model, hub model and cascade on labelled rows."""
    import numpy as np

    from cellcascade.cli.released_generation import ReleasedGeneration
    from cellcascade.config.fleet import load_fleet
    from cellcascade.config.learning import LearningSettings
    from cellcascade.model.format.rows import check_rows
    from cellcascade.model.format.rows_csv import RowsFile
    from cellcascade.model.format.schema_file import read_schema_file
    from cellcascade.model.publication import calibrate_pair, declare_schema, load_model_pair
    from cellcascade.model.schema import Schema
    from cellcascade.model.training.evaluation import PairAnswers
    from cellcascade.model.training.savings import mark_least_confident, summarize_savings
    from cellcascade.model.training.scores import summarize_scores

    released = ReleasedGeneration(functools.partial(call_core, fleet, credentials))

    def fetch_schema() -> Schema | None:
        try:
            return released.fetch_schema() if fleet.exists() else None
        except CallError as error:
            if not (tower and hub):
                raise
            typer.echo(f"warning: scoring without the fleet's class names and action costs: {error}", err=True)
            return None

    if (tower or hub) and generation is not None:
        raise InputError("give either a generation, or files with --tower and --hub")
    settings = load_fleet(fleet).learning if fleet.exists() or fleet != DEFAULT_FLEET_PATH else LearningSettings()
    schema_file, rows_file = read_schema_file(schema), RowsFile(rows_path)
    calibration_file = None if calibration_rows is None else RowsFile(calibration_rows)
    kept_gates, current, compared_parts = {}, None, []
    if tower or hub:
        arguments = schema_file, calibration_file or rows_file, settings, fetch_schema
        fetch_model = None if tower and hub else released.fetch_model
        loaded = load_model_pair(tower or (), hub or (), *arguments, fetch_model=fetch_model)
        pair, kept_gates, current = loaded.pair, loaded.list_kept_gates(), loaded.current
        compared_parts = sorted(
            {*loaded.compare_with_frameworks(rows_file), *loaded.compare_with_frameworks(calibration_file)}
        )
    else:
        pair = declare_schema(
            call_core(fleet, credentials, lambda client: client.fetch_models(generation)), schema_file
        )
    if calibration_file:
        pair = calibrate_pair(pair, calibration_file.parse_rows(pair.schema), settings, kept_gates, current)
    rows = rows_file.parse_rows(pair.schema)
    check_rows(rows, pair.hub.spec)
    answers = PairAnswers(pair, rows)
    qualities = {
        name: item for name in answers.probabilities if (item := summarize_scores(answers.compute_scores(name)))
    }
    lines = [
        {"figure": "log loss"} | {name: f"{item.log_loss:.4f}" for name, item in qualities.items()},
        {"figure": "accuracy"} | {name: format_share(item.accuracy, 1) for name, item in qualities.items()},
    ]
    failed_counts = {name: int(np.isnan(values).any(axis=1).sum()) for name, values in answers.probabilities.items()}
    if any(failed_counts.values()):
        lines.append({"figure": "failed rows"} | {name: f"{count:,}" for name, count in failed_counts.items()})
    for label in qualities["tower"].recall:
        costs = {name: f"{item.cost[label].mean:.4f}" for name, item in qualities.items()}
        is_weighted = any(gate.tower_class_weights for gate in pair.gates if gate.decision_type.label == label)
        lines.append({"figure": f"cost of {label}" + ", times the class weights" * is_weighted} | costs)
        for index, class_name in enumerate(pair.schema.get_output(label).class_names):
            recalls = {name: format_share(item.recall[label][index], 1) for name, item in qualities.items()}
            lines.append({"figure": f"recall of {label} {class_name}"} | recalls)
    escalation_share = float(answers.is_escalated.mean())
    savings, savings_by_share = summarize_savings(answers.compare_escalation(answers.is_escalated)), []
    saving_lines: list[dict[str, object]] = [{"escalated": f"{escalation_share:.1%} (this gate)", **savings}]
    for share in _ESCALATION_SHARES:
        is_escalated = mark_least_confident(answers.confidence, rows.decision_types, share)
        share_savings = summarize_savings(answers.compare_escalation(is_escalated))
        savings_by_share.append({"escalation_share": share, "savings": share_savings})
        saving_lines.append({"escalated": format_share(share), **share_savings})
    fields = {"escalation_share": escalation_share, "savings": savings, "savings_by_share": savings_by_share}
    print_result(
        as_json,
        {**fields, "compared_parts": compared_parts, "failed_row_counts": failed_counts, **qualities},
        f"{format_table(lines)}\n\nThe cost per row that escalation saves, its standard error, and its share of the "
        f"tower model's cost:\n{format_table(saving_lines)}\n\n"
        f"{escalation_share:.1%} of the {len(rows):,} rows escalate."
        + (f"\nCompared with the framework's probabilities: {', '.join(compared_parts)}" if compared_parts else ""),
    )
