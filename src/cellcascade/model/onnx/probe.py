"""Runs a user's unmodified graph on synthetic rows. The answers are the reference for the served model."""

import copy
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper

from cellcascade.errors import InputError
from cellcascade.model.onnx.session import OnnxRuntimeError, OnnxSession
from cellcascade.model.schema import InputSpec

_GROUP_ROW_COUNT = 37
_DISTRIBUTIONS = ((0, 1, 2), (0, 1, 16), (0, 0.2, 504), (0, 3, 1 << 36), (10, 10, 2), (-80, 20, 4), (0, 100, 1))
"""The mean and the standard deviation of the floats, and the exclusive limit of the integers, of each group of rows."""


@dataclass(frozen=True)
class Probe:
    inputs: dict[str, NDArray[Any]]
    outputs: dict[str, NDArray[Any]]

    def get_class_indices(self, label_name: str, class_names: Sequence[str]) -> NDArray[np.int64]:
        labels = self.outputs[label_name]
        if labels.size != len(labels):
            raise InputError(f"output {label_name!r} has several labels for each row; expected one")
        indices = [class_names.index(label) for label in labels.ravel()] if labels.dtype == object else labels.ravel()
        return np.array(indices, np.int64)


def run_probe(proto: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]], inputs: Sequence[InputSpec]) -> Probe:
    """Keep the rows that the graph can evaluate. It may reject others, for example as indices."""
    session, random = OnnxSession(copy.deepcopy(proto), tensors), np.random.default_rng(0)
    dtypes = [helper.tensor_dtype_to_np_dtype(value.type.tensor_type.elem_type) for value in proto.graph.input]
    output_names = [value.name for value in proto.graph.output]
    groups, cause = [], "the outputs are NaN"
    for distribution in (*_DISTRIBUTIONS, None):
        values = [
            _draw_values(item, distribution, random).astype(dtype) for item, dtype in zip(inputs, dtypes, strict=True)
        ]
        try:
            outputs = session.compute_outputs({item.name: array for item, array in zip(inputs, values, strict=True)})
        except OnnxRuntimeError as error:
            cause = str(error)
            continue
        is_valid = np.ones(_GROUP_ROW_COUNT, bool)
        for name, array in zip(output_names, outputs, strict=True):
            if array.shape[:1] != (_GROUP_ROW_COUNT,):
                raise InputError(
                    f"output {name!r} has shape {list(array.shape)} for {_GROUP_ROW_COUNT} rows; expected rows as its "
                    "first axis (a recurrent or attention layer needs batch_first=True)"
                )
            if array.dtype.kind == "f":
                is_valid &= np.isfinite(array.reshape(_GROUP_ROW_COUNT, -1).max(axis=1))
        if is_valid.any():
            groups.append([array[is_valid] for array in (*values, *outputs)])
    if not groups:
        raise InputError(f"the model fails on every batch of {_GROUP_ROW_COUNT} test rows: {cause}")
    arrays = [np.concatenate(parts) for parts in zip(*groups, strict=True)]
    return Probe(
        {item.name: array for item, array in zip(inputs, arrays, strict=False)},
        dict(zip(output_names, arrays[len(inputs) :], strict=True)),
    )


def _draw_values(
    item: InputSpec, distribution: tuple[float, float, int] | None, random: np.random.Generator
) -> NDArray[Any]:
    """Without a `distribution`, the values are zeros and ones, which are also valid indices and categories."""
    shape = (_GROUP_ROW_COUNT, *item.shape)
    if distribution is None:
        return random.integers(2, size=shape)
    mean, deviation, integer_limit = distribution
    if item.dtype == "float32":
        return random.normal(mean, deviation, shape).astype(np.float32)
    return random.integers(min(integer_limit, np.iinfo(item.dtype).max), size=shape)
