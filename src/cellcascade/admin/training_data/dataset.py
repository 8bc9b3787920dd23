"""The training and evaluation rows for a first model pair."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.admin.training_data.traces import TraceWorkload
from cellcascade.admin.training_data.workload import Workload
from cellcascade.csv_table import normalize_name
from cellcascade.errors import InputError
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.rows_csv import RowsFile
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.schema import Schema, create_implicit_schema
from cellcascade.model.spec import DecisionType, Head, LabelledRows

_TRAINING_ROW_COUNT = 200_000
_EVALUATION_ROW_COUNT = 20_000
_MIN_CSV_ROWS_PER_TYPE = 100
_MIN_SPLIT_CLASS_ROWS = 20
_HELD_OUT_SHARE_RANGE = (0.05, 0.5)
"""If the last fifth of a file has a share of some class outside this range, the file counts as sorted by label."""


@dataclass(frozen=True)
class Dataset:
    schema: Schema
    training_rows: LabelledRows
    evaluation_rows: LabelledRows

    @property
    def heads(self) -> tuple[Head, ...]:
        return tuple(Head(DecisionType[item.name.upper()], len(item.class_names)) for item in self.schema.outputs)


def load_dataset(
    traces_directory: Path | None, csv_path: Path | None, seed: int, schema_file: SchemaFile | None = None
) -> Dataset:
    """Return the rows of the CSV file, else of the traces, else of the radio simulator."""
    schema_file = schema_file or SchemaFile()
    if csv_path is not None:
        rows_file = RowsFile(csv_path)
        classes = {name: table.classes for name, table in schema_file.outputs.items()}
        schema = rows_file.infer_schema(classes, schema_file.list_declared_inputs())
        schema_file.check_names(schema, f"the columns of {csv_path}", normalize_name)
        return _split_csv_rows(rows_file.parse_rows(schema), schema_file.apply_to(schema))
    workload: Workload = RadioSimulator() if traces_directory is None else TraceWorkload(traces_directory)
    class_counts = {head.decision_type.label: head.class_count for head in workload.heads}
    return Dataset(
        schema_file.apply_to(create_implicit_schema(workload.hub_feature_count, class_counts)),
        workload.draw_training_rows(_TRAINING_ROW_COUNT, seed),
        workload.draw_evaluation_rows(_EVALUATION_ROW_COUNT, seed),
    )


def _split_csv_rows(rows: LabelledRows, schema: Schema) -> Dataset:
    """Hold out the last fifth of each decision type, or of each class if the file is sorted by label.

    A random split of rows that are correlated in time would overstate the quality.
    """
    is_held_out, (min_share, max_share) = np.zeros(len(rows), bool), _HELD_OUT_SHARE_RANGE
    for decision_type in map(DecisionType, np.unique(rows.decision_types).tolist()):
        indices = np.flatnonzero(rows.decision_types == decision_type)
        if len(indices) < _MIN_CSV_ROWS_PER_TYPE:
            raise InputError(f"training needs {_MIN_CSV_ROWS_PER_TYPE} {decision_type.label} rows; got {len(indices)}")
        classes = [indices[rows.labels[indices] == label] for label in np.unique(rows.labels[indices])]
        first_index = indices[len(indices) * 4 // 5]
        shares = [(part >= first_index).mean() for part in classes if len(part) >= _MIN_SPLIT_CLASS_ROWS]
        for part in [indices] if all(min_share <= share <= max_share for share in shares) else classes:
            is_held_out[part[len(part) - len(part) // 5 :]] = True
    return Dataset(schema, select_rows(rows, ~is_held_out), select_rows(rows, is_held_out))
