"""Limits the core's work on a model by the model's size."""

from cellcascade.model.onnx.graph import parse_graph
from cellcascade.model.onnx.session import list_table_names
from cellcascade.model.spec import Model

_MAX_ROWS_TIMES_WEIGHTS = 10**10  # About a quarter of a second of inference.
_MIN_ROW_LIMIT = 256


def compute_row_limit(*models: Model) -> int:
    """Return the number of rows on which the core can evaluate each of `models` without delaying a generation."""
    return max(_MAX_ROWS_TIMES_WEIGHTS // max(map(count_dense_weights, models)), _MIN_ROW_LIMIT)


def count_dense_weights(model: Model) -> int:
    """A row reads only a few entries of an embedding table."""
    table_names = list_table_names(parse_graph(model)) if model.graph else set()
    return max(sum(array.size for name, array in model.tensors.items() if name not in table_names), 1)
