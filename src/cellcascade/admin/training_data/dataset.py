"""The training and evaluation rows for a first model pair."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.admin.training_data.traces import TraceWorkload
from cellcascade.admin.training_data.workload import Workload
from cellcascade.errors import InputError
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.rows_csv import read_named_rows
from cellcascade.model.spec import DecisionType, Head, LabelledRows

_TRAINING_ROW_COUNT = 200_000
_EVALUATION_ROW_COUNT = 20_000
_MIN_CSV_ROWS_PER_TYPE = 100


@dataclass(frozen=True)
class Dataset:
    heads: tuple[Head, ...]
    training_rows: LabelledRows
    evaluation_rows: LabelledRows
    feature_names: tuple[str, ...] = ()


def load_dataset(traces_directory: Path | None, csv_path: Path | None, seed: int) -> Dataset:
    """Return the rows of the CSV file, else of the traces, else of the radio simulator."""
    if csv_path is not None:
        return _split_csv_rows(*read_named_rows(csv_path))
    workload: Workload = RadioSimulator() if traces_directory is None else TraceWorkload(traces_directory)
    return Dataset(
        workload.heads,
        workload.draw_training_rows(_TRAINING_ROW_COUNT, seed),
        workload.draw_evaluation_rows(_EVALUATION_ROW_COUNT, seed),
    )


def _split_csv_rows(rows: LabelledRows, feature_names: tuple[str, ...]) -> Dataset:
    """Hold out the last fifth of each decision type. A random split of correlated rows would overstate quality."""
    heads, is_held_out = [], np.zeros(len(rows), bool)
    for decision_type in map(DecisionType, np.unique(rows.decision_types).tolist()):
        indices = np.flatnonzero(rows.decision_types == decision_type)
        if len(indices) < _MIN_CSV_ROWS_PER_TYPE:
            raise InputError(f"training needs {_MIN_CSV_ROWS_PER_TYPE} {decision_type.label} rows; got {len(indices)}")
        heads.append(Head(decision_type, max(2, int(rows.labels[indices].max()) + 1)))
        is_held_out[indices[len(indices) * 4 // 5 :]] = True
    return Dataset(tuple(heads), select_rows(rows, ~is_held_out), select_rows(rows, is_held_out), feature_names)
