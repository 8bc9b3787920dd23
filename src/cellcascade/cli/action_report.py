"""What `publish` checks and says about the actions of the new generation."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from cellcascade.cli.released_generation import ReleasedGeneration
from cellcascade.core.validation.action_changes import count_action_changes
from cellcascade.core.validation.recent_rows import weight_equally
from cellcascade.core.validation.row_conversion import convert_rows
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import ActionChanges
from cellcascade.link.rpc import CallError
from cellcascade.model.format.rows import select_rows
from cellcascade.model.schema import Schema
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.spec import DecisionType, Gate, LabelledRows, Model, ModelPair
from cellcascade.model.training.action_costs import Actions, compare_costs, find_regression
from cellcascade.model.training.evaluation import compute_model_probabilities
from cellcascade.model.training.operating_point import suggest_weight_option
from cellcascade.model.training.row_filter import mark_trainable_rows


def check_tower_actions(pair: ModelPair, released: ReleasedGeneration, rows: LabelledRows) -> None:
    """Raise InputError if the tower model's actions on the calibration `rows` are worse than the released one's.

    The core may have no labelled rows. The released hub model is left out, because it may take gigabytes.
    """
    resampled = [
        gate.decision_type for gate in pair.gates if gate.has_provisional_weights and not gate.weight_row_count
    ]
    rows = select_rows(rows, ~np.isin(rows.decision_types, resampled))
    try:
        if not rows or (schema := released.fetch_schema()) is None:
            return
        tower, gates = released.fetch_model("tower")
        own_rows, converted = (item.rows for item in convert_rows(weight_equally(rows), pair.schema, schema))
    except (CallError, InputError):  # The import may be what repairs the released generation.
        return
    actions = _choose_tower_actions(pair.tower, pair.gates, pair.schema, own_rows)
    reference = _choose_tower_actions(tower, gates, schema, converted)
    if regression := find_regression(compare_costs(own_rows, actions, reference)):
        raise InputError(
            f"on the calibration rows, {regression.describe_costs('the released tower model')}"
            f"{suggest_weight_option(pair)}. --skip-validation omits this test"
        )


def _choose_tower_actions(model: Model, gates: Sequence[Gate], schema: Schema, rows: LabelledRows) -> Actions:
    probabilities = compute_model_probabilities(model, gates, rows, for_hub=False)
    indices = ConfidenceGate(model.spec.heads, gates, schema).choose_actions(probabilities, rows.decision_types)
    return Actions(indices, schema, gates)


def report_actions(
    pair: ModelPair, released: ReleasedGeneration, changes: ActionChanges | None, rows: LabelledRows | None
) -> tuple[dict[str, object], str]:
    """Return the JSON fields and the lines. `changes` are the core's counts, and `rows` the calibration rows."""
    lines, weights = [], {}
    if released.manifest and rows is not None and (changes is None or changes.source == "synthetic"):
        try:
            (tower, gates), (hub, _) = map(released.fetch_model, ("tower", "hub"))
            changes = count_action_changes(pair, ModelPair(tower, hub, gates), rows, pair.schema, "calibration")
        except (CallError, InputError, OSError) as error:  # The import has committed, so the command must not fail.
            lines.append(f"The previous generation cannot be read: {error}")
    if changes:
        counts = (
            f"{label} {count:,} of {size:,} ({count / size:.1%})" for label, (count, size) in changes.counts.items()
        )
        lines.append(f"Changed actions on {changes.source} rows: {', '.join(counts)}")
    elif released.manifest:
        lines.append("Changed actions: not counted; that needs --calibration-rows that both generations can read")
    failed_counts = {} if rows is None else _count_failed_rows(pair, rows)
    lines += (f"The {part} model fails on {count:,} calibration rows" for part, count in failed_counts.items())
    for gate in pair.gates:
        for role in ("tower", "hub"):
            if values := gate.get_class_weights(role == "hub"):
                names = pair.schema.get_output(gate.decision_type.label).class_names
                ratios = {name: round(value / min(values), 2) for name, value in zip(names, values, strict=True)}
                weights[part := f"{role} {gate.decision_type.label}"] = ratios
                text = ", ".join(f"{name}: {ratio:g}" for name, ratio in ratios.items())
                lines.append(f"Class weights of the {part} model, which learning keeps: {text}")
    fields: dict[str, object] = {
        "action_changes": changes,
        "class_weights": weights,
        "failed_row_counts": failed_counts,
    }
    return fields, "".join(f"{line}\n" for line in lines)


def _count_failed_rows(pair: ModelPair, rows: LabelledRows) -> dict[str, int]:
    """Calibration leaves those rows out, but requests like them will fail."""
    return Counter(
        f"{role} {DecisionType(decision_type).label}"
        for role, model in (("tower", pair.tower), ("hub", pair.hub))
        for decision_type in rows.decision_types[~mark_trainable_rows(model, rows, role == "hub")].tolist()
    )
