"""Finds the tensors of an imported model that deltas cannot train.

The encoding of an update spreads its error evenly over neighbouring parameters. A weight that multiplies a feature of
a million turns that error into a large change of the logits, whatever the learning rate is.
"""

import copy
import itertools
import math
from collections.abc import Callable, Collection, Mapping
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper

from cellcascade.model.onnx.graph import FEATURES_NAME, LOGITS_NAME
from cellcascade.model.onnx.session import OnnxRuntimeError, OnnxSession
from cellcascade.model.spec import Floats

_MAX_SENSITIVITY = 8.0
"""The change of a logit per change of one parameter. A layer that reads standardized values has at most about 1."""
_STEP_NORM = 1e-3
_MAX_LOGIT_RANGE = 8.0  # The logarithm of a smaller probability is mostly rounding error.
_ROW_COUNT = 64
_ROW_QUANTILE = 0.9
_FEATURE_SCALES = (1.0, 1e3, 1e6)
_BASE_ROW_DEVIATIONS = (0.0, 0.3, 1.0, 1.0)
"""One row may saturate the model."""
_MIN_LOGIT_CHANGE = 1e-3
_SCALE_PRESERVING_OPERATORS = (
    *("Add", "Sub", "Cast", "Identity", "Dropout", "Imputer", "ArrayFeatureExtractor", "Gather", "Slice", "Split"),
    *("Reshape", "Flatten", "Squeeze", "Unsqueeze", "Transpose"),
)


def find_sensitive_tensors(
    proto: onnx.ModelProto,
    tensors: Mapping[str, NDArray[Any]],
    names: Collection[str],
    is_integer_column: NDArray[np.bool_],
    features: Floats | None,
) -> set[str]:
    """Return those of `names` whose parameters exceed _MAX_SENSITIVITY on `features`, in the root mean square.

    Without real `features`, return the weights that read unscaled features whose estimated size exceeds that limit.
    """
    layer_inputs = {key: value for key, value in _find_unscaled_layers(proto.graph).items() if key in names}
    if not (names := sorted(layer_inputs if features is None else names)):
        return set()
    proto, random = copy.deepcopy(proto), np.random.default_rng(0)
    proto.graph.input.extend(helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, None) for name in names)
    input_names = sorted({*layer_inputs.values()})
    proto.graph.output.extend(onnx.ValueInfoProto(name=name) for name in input_names if name != FEATURES_NAME)
    output_names = [value.name for value in proto.graph.output]
    session = OnnxSession(proto, {name: tensors[name] for name in tensors.keys() - names}, has_value_checks=True)

    def compute_values(rows: Floats, changed_tensors: Mapping[str, Floats] | None = None) -> dict[str, Floats]:
        inputs = {name: tensors[name] for name in names} | dict(changed_tensors or {}) | {FEATURES_NAME: rows}
        return inputs | dict(zip(output_names, session.compute_outputs(inputs), strict=False))

    sensitivities = {}
    try:
        if features is None:
            scales = _estimate_feature_scales(lambda rows: compute_values(rows)[LOGITS_NAME], len(is_integer_column))
            values = compute_values((scales * ~is_integer_column)[np.newaxis])
            sensitivities = {name: np.sqrt(np.mean(values[layer_inputs[name]] ** 2)) for name in names}
        else:
            rows = features[:: math.ceil(len(features) / _ROW_COUNT), : len(is_integer_column)]
            reference = compute_values(rows)[LOGITS_NAME]
            for name in names:
                step = random.standard_normal(tensors[name].shape, np.float32)
                step *= _STEP_NORM / np.linalg.norm(step)
                changes = _measure_changes(compute_values(rows, {name: tensors[name] + step})[LOGITS_NAME], reference)
                sensitivities[name] = np.quantile(changes, _ROW_QUANTILE) / _STEP_NORM
    except OnnxRuntimeError:  # The model rejects these rows, so no tensor is known to be safe.
        return set(names)
    return {name for name, sensitivity in sensitivities.items() if sensitivity > _MAX_SENSITIVITY}


def _find_unscaled_layers(graph: onnx.GraphProto) -> dict[str, str]:
    """Return the input of each product that reads features in their own units, by the name of its weight."""
    unscaled_names, layer_inputs = {FEATURES_NAME}, {}
    for node in graph.node:
        if node.op_type in ("Gemm", "MatMul") and node.input[0] in unscaled_names:
            layer_inputs[node.input[1]] = node.input[0]
        elif (node.op_type in _SCALE_PRESERVING_OPERATORS and node.input[0] in unscaled_names) or (
            node.op_type == "Concat" and not unscaled_names.isdisjoint(node.input)
        ):
            unscaled_names.update(node.output)
    return layer_inputs


def _estimate_feature_scales(compute_logits: Callable[[Floats], Floats], feature_count: int) -> Floats:
    """Return, for each feature, the least of _FEATURE_SCALES to which the logits respond, or else 1."""
    rows = np.random.default_rng(0).standard_normal((len(_BASE_ROW_DEVIATIONS), 1, feature_count), np.float32)
    rows *= np.array(_BASE_ROW_DEVIATIONS, np.float32).reshape(-1, 1, 1)
    scales, steps = np.zeros(feature_count, np.float32), np.eye(feature_count, dtype=np.float32)
    for scale, row in itertools.product(_FEATURE_SCALES, rows):
        reference, unknown_indices = compute_logits(row), np.flatnonzero(scales == 0)
        for start in range(0, len(unknown_indices), _ROW_COUNT):
            indices = unknown_indices[start : start + _ROW_COUNT]
            changes = _measure_changes(compute_logits(row + scale * steps[indices]), reference, math.inf)
            scales[indices[changes > _MIN_LOGIT_CHANGE]] = scale
    return np.maximum(scales, 1)


def _measure_changes(logits: Floats, reference: Floats, logit_range: float = _MAX_LOGIT_RANGE) -> Floats:
    """Return the largest change in each row, among the logits within `logit_range` of the row's highest."""
    with np.errstate(invalid="ignore"):
        new, old = (np.maximum(item, item.max(axis=1, keepdims=True) - logit_range) for item in (logits, reference))
        return np.asarray(np.nan_to_num(np.abs(new - old)).max(axis=1))
