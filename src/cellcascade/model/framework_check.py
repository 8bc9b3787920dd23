"""Compares a model with the probabilities that its framework computed before the export."""

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.format.files import LoadedModel
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.rows_csv import RowsFile
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.schema import Schema
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.model.training.evaluation import compute_model_probabilities

_TOLERANCE = 0.01
"""It allows for probabilities that were saved with two decimals."""
_MAX_DIFFERING_SHARE = 0.001
_MAX_BORDER_SHARE = 0.05
"""Of rows on a tree's threshold, where the framework's float64 and the file's float32 may take different branches."""
_RELATIVE_INPUT_ERROR = 2.0**-21
_PERTURBATION_COUNT = 8
_MIN_INTEGER_SPACED_VALUE = 1 << 23


def compare_with_framework(loaded: LoadedModel, role: str, schema: Schema, rows_file: RowsFile) -> list[str]:
    """Raise InputError if the files of `role` disagree with its probability columns. Return the compared parts."""
    if (expected := rows_file.parse_probabilities(role)) is None:
        return []
    all_rows, model = rows_file.parse_unlabelled_rows(schema), replace_spec(loaded.model, precision="float32")
    parts = []
    for head in model.spec.heads:
        part, is_given = f"{role} {head.decision_type.label}", ~np.isnan(expected)
        mask = (all_rows.decision_types == head.decision_type) & is_given.any(axis=1)
        if head.decision_type in loaded.kept_types or not mask.any():
            continue
        if (expected[mask, head.class_count :] > 0).any():
            raise InputError(f"{rows_file.path} has {part} probabilities beyond the model's {head.class_count} classes")
        rows, targets = select_rows(all_rows, mask), expected[mask, : head.class_count]
        actual = _compute_probabilities(model, rows, role, targets.shape[1])
        errors = np.where(np.isnan(targets), 0, np.nan_to_num(np.abs(actual - targets), nan=1)).max(axis=1)
        indices = np.flatnonzero(errors > _TOLERANCE)
        if 0 < len(indices) <= _MAX_BORDER_SHARE * len(rows):
            changes = _measure_rounding_changes(model, select_rows(rows, indices), role, schema, actual[indices])
            indices = indices[errors[indices] > _TOLERANCE + 2 * changes]
        if len(indices) > _MAX_DIFFERING_SHARE * len(rows):
            index = indices[errors[indices].argmax()]
            raise InputError(
                f"the {part} model differs from the {role}_probability columns of {rows_file.path} by more than "
                f"{_TOLERANCE} on {len(indices):,} of {len(rows):,} rows. For data row {mask.nonzero()[0][index] + 1}, "
                f"it gives {_format_row(actual[index])} instead of {_format_row(targets[index])}. Either the export is "
                "faulty, or the columns come from another model, class order or feature order"
                + _describe_large_integers(rows.features, rows_file.parse_features(schema)[1], schema)
            )
        parts.append(part)
    return parts


def _describe_large_integers(features: Floats, value_names: tuple[str, ...], schema: Schema) -> str:
    """An export rounds a tree's threshold between two such values to one of them, which may take the other branch."""
    is_large = (np.abs(features) >= _MIN_INTEGER_SPACED_VALUE).any(axis=0) & ~schema.is_integer_column
    widths = [item.column_count // item.value_count for item in schema.inputs for _ in range(item.value_count)]
    if not (names := np.repeat(value_names, widths)[is_large].tolist()):
        return ""
    return (
        f". The values of {', '.join(names)} exceed {_MIN_INTEGER_SPACED_VALUE:,}, where float32 has no threshold "
        "between two whole numbers: round a tree model's thresholds down before the export, as in docs/models.md, or "
        "train it on small indices instead of IDs"
    )


def _compute_probabilities(model: Model, rows: LabelledRows, role: str, class_count: int) -> Floats:
    return compute_model_probabilities(model, (), rows, for_hub=role == "hub")[:, :class_count]


def _measure_rounding_changes(
    model: Model, rows: LabelledRows, role: str, schema: Schema, probabilities: Floats
) -> NDArray[np.float32]:
    """Return how far the `probabilities` of each row move if its features are rounded differently."""
    copies = select_rows(rows, np.tile(np.arange(len(rows)), 2 * _PERTURBATION_COUNT))
    signs = np.random.default_rng(0).choice([-1, 1], (len(copies) // 2, schema.column_count))
    copies.features[:] *= 1 + _RELATIVE_INPUT_ERROR * np.vstack([signs, -signs]) * ~schema.is_integer_column
    changed = _compute_probabilities(model, copies, role, probabilities.shape[1]).reshape(-1, *probabilities.shape)
    return np.asarray(np.nan_to_num(np.abs(changed - probabilities)).max(axis=(0, 2)))


def _format_row(probabilities: Floats) -> str:
    return np.array2string(probabilities, precision=3, suppress_small=True, threshold=8, separator=", ")
