"""Prepares a user's raw columns for an MLP, and builds that preparation into the trained model."""

import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.format.tensors import build_model
from cellcascade.model.onnx.graph import FEATURES_NAME, NodeList, get_opset_version
from cellcascade.model.onnx.mlp_graph import build_mlp_graph
from cellcascade.model.serving.mlp import INPUT_OFFSET_NAME, INPUT_SCALE_NAME
from cellcascade.model.spec import Floats, Model
from cellcascade.model.training.columns import RankMap, fit_rank_map, mark_constant_columns, needs_rank_map

_LOWER, _UPPER, _SLOPE, _BASE = (f"input.rank_map.{part}" for part in ("lower", "upper", "slope", "base"))


class InputTransform:
    """Omits the constant columns, and maps the irregular ones to their ranks. The order of the rows has no effect."""

    def __init__(self, features: Floats) -> None:
        self.is_constant = mark_constant_columns(features)
        self.rank_maps: dict[int, RankMap] = {}
        """By column index."""
        self._medians = np.median(features, axis=0)
        for index in np.flatnonzero(~self.is_constant).tolist():
            if needs_rank_map(features[:, index], rank_map := fit_rank_map(features[:, index])):
                self.rank_maps[index] = rank_map

    def count_inputs(self, feature_count: int) -> int:
        """Return the number of inputs of the MLP for a model that reads `feature_count` leading columns."""
        if not (input_count := int((~self.is_constant[:feature_count]).sum())):
            raise InputError(f"the first {feature_count} feature columns are constant; a model needs one that varies")
        return input_count

    def transform_features(self, features: Floats) -> Floats:
        features = features.copy()
        for index, rank_map in self.rank_maps.items():
            features[:, index] = np.interp(features[:, index], rank_map.knots, rank_map.values)
        return features[:, ~self.is_constant]

    def wrap_model(self, model: Model, feature_count: int) -> Model:
        """Return the equivalent, on `feature_count` raw columns, of an MLP that reads transformed features.

        A model with rank maps is an ONNX graph, which nodes of every release can serve and train.
        """
        is_used, tensors = ~self.is_constant[:feature_count], dict(model.tensors)
        for name in ("layer0.weight", INPUT_OFFSET_NAME, INPUT_SCALE_NAME):
            tensors[name] = np.zeros((feature_count, *tensors[name].shape[1:]), np.float32)
            tensors[name][is_used] = model.tensors[name]
        tensors[INPUT_OFFSET_NAME][~is_used] = self._medians[:feature_count][~is_used]
        heads, trainable_names = model.spec.heads, model.spec.list_onnx_trainable_names()
        model = build_model("mlp", feature_count, heads, tensors, trainable_names)
        if not (indices := [index for index in self.rank_maps if index < feature_count]):
            return model
        proto, tensors = build_mlp_graph(model)
        nodes = NodeList("cellcascade/rank_map", get_opset_version(proto))
        values = nodes.add_node("Gather", FEATURES_NAME, np.array(indices)[:, np.newaxis], axis=1)
        values = nodes.add_node("Sub", nodes.add_node("Min", nodes.add_node("Max", values, _LOWER), _UPPER), _LOWER)
        values = nodes.add_node("ReduceSum", nodes.add_node("Mul", values, _SLOPE), np.array([2]), keepdims=0)
        values = nodes.add_node("Concat", FEATURES_NAME, nodes.add_node("Add", values, _BASE), axis=1)
        sources = np.arange(feature_count)
        sources[indices] = feature_count + np.arange(len(indices))
        proto.graph.node[0].input[0] = nodes.add_node("Gather", values, sources, axis=1)
        for node in reversed(nodes):
            proto.graph.node.insert(0, node)
        tensors |= _tabulate_segments([self.rank_maps[index] for index in indices])
        return build_model("onnx", feature_count, heads, tensors, trainable_names, proto.SerializeToString())


def compute_typical_row(features: Floats) -> Floats:
    """Return the mean of each column, or its median if the column is irregular."""
    row: Floats = features.mean(axis=0, dtype=np.float64).astype(np.float32)
    for index, rank_map in InputTransform(features).rank_maps.items():
        row[index] = rank_map.median
    return row


def _tabulate_segments(rank_maps: list[RankMap]) -> dict[str, Floats]:
    """Return the tensors of `base + sum((clip(x, lower, upper) - lower) * slope)`, with one row for each map."""
    lower, upper, slope = np.zeros((3, len(rank_maps), max(len(item.knots) for item in rank_maps) - 1), np.float32)
    for index, item in enumerate(rank_maps):
        segments = index, slice(len(item.knots) - 1)
        lower[segments], upper[segments] = item.knots[:-1], item.knots[1:]
        slope[segments] = np.diff(item.values) / np.diff(item.knots)
    base = np.array([item.values[0] for item in rank_maps], np.float32)
    return {_LOWER: lower, _UPPER: upper, _SLOPE: slope, _BASE: base}
