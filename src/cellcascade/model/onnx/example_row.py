"""A graph that is undefined for some values, such as `log(-rsrp)`, stores one row that it answers.

The core and the towers test a model without real rows, and use that row where it fails on their synthetic ones.
"""

import json

import numpy as np
import onnx

from cellcascade.model.spec import Floats

_METADATA_KEY = "cellcascade.example_row"


def draw_unit_rows(feature_count: int) -> Floats:
    """Return the test rows of every pair. Values in [0, 1) are valid as indices too."""
    return np.random.default_rng(0).random((3, feature_count), np.float32)


def store_example_row(graph: onnx.ModelProto, row: Floats) -> None:
    graph.metadata_props.add(key=_METADATA_KEY, value=json.dumps(row.tolist()))


def read_example_row(graph: onnx.ModelProto) -> Floats | None:
    values = (item.value for item in graph.metadata_props if item.key == _METADATA_KEY)
    return next((np.array(json.loads(value), np.float32) for value in values), None)
