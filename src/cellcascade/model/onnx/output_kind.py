"""Infers from a graph's operators whether an output holds logits or probabilities."""

import functools
from collections.abc import Mapping
from typing import Any, Literal, NamedTuple

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import numpy_helper

from cellcascade.model.onnx.graph import get_attributes
from cellcascade.model.serving.heads import MIN_MASKED_LOGIT_GAP

OutputKind = Literal["logits", "probabilities"]

ACTIVATION_OPERATORS = ("Sigmoid", "Softmax", "LogSoftmax")

_COPY_OPERATORS = ("Identity", "Cast")
_RESHAPE_OPERATORS = ("Reshape", "Flatten", "Squeeze", "Unsqueeze", *_COPY_OPERATORS)
_LABEL_COPY_OPERATORS = ("Concat", *_RESHAPE_OPERATORS)
_PROBABILITY_OPERATORS = ("Softmax", "Hardmax", "Sigmoid", "HardSigmoid", "Exp", "Equal")
_CLASSIFIER_OPERATORS = ("LinearClassifier", "SVMClassifier", "TreeEnsembleClassifier")
_REGRESSOR_OPERATORS = ("LinearRegressor", "SVMRegressor", "TreeEnsembleRegressor", "TreeEnsemble")
_SELECTION_OPERATORS = (
    *("Reshape", "Flatten", "Squeeze", "Unsqueeze", "Transpose", "Expand", "Slice", "Split", "Gather"),
    *("ArrayFeatureExtractor", "Clip", "Dropout", "Normalizer", "ReduceMean", "ReduceSum", *_COPY_OPERATORS),
)
"""Their output has the kind of their first input."""
_COMBINATION_OPERATORS = ("Concat", "Add", "Sub", "Mul", "Div", "Sum", "Mean", "Where")
_ARITHMETIC_OPERATORS = ("Concat", "Add", "Sub", "Mul", "Div", "Neg", "Sum", "Mean")
_CONSTANT_OPERATORS = ("Constant", "ConstantOfShape")
_LAYER_OPERATORS = ("MatMul", "Gemm", "Conv", *_CLASSIFIER_OPERATORS, *_REGRESSOR_OPERATORS)


class DeclaredKind(NamedTuple):
    kind: OutputKind | None = None
    is_inherited: bool = False
    """Whether the hub model has `kind` only because the tower model does."""


class OutputAnalyzer:
    def __init__(self, graph: onnx.GraphProto) -> None:
        self._producers = {name: node for node in graph.node for name in node.output}
        self._input_names = {value.name for value in graph.input}
        self._get_source_kinds = functools.cache(self._find_source_kinds)
        self._has_only_softmaxes = functools.cache(self._is_softmax_mixture)

    def infer_kind(self, name: str) -> OutputKind | None:
        """Return None if the operators do not determine the kind of the value `name`."""
        kinds = self._get_source_kinds(name)
        if None in kinds:
            return None
        return "probabilities" if kinds == {"probabilities"} else "logits"

    def find_classifier(self, name: str) -> onnx.NodeProto | None:
        """Return the classifier node whose scores the value `name` holds unchanged."""
        node = self._find_producer(name)
        return node if node.op_type in _CLASSIFIER_OPERATORS else None

    def find_activation_input(self, name: str, column_count: int) -> str | None:
        """Return the logits, in any shape, of which `name` is the softmax, or with one column the sigmoid."""
        node = self._find_producer(name, _RESHAPE_OPERATORS)
        return node.input[0] if node.op_type == ("Sigmoid" if column_count == 1 else "Softmax") else None

    def has_probability_mask(self, name: str, column_count: int) -> bool:
        """Whether a 0 in the probabilities `name` is a mask: of a product or selection with others, or of softmaxes."""
        node = self._find_producer(name, ("Div", *_SELECTION_OPERATORS))
        if node.op_type == "Concat" and self._is_normalization(node):
            return self.has_probability_mask(node.input[1], column_count=1)
        is_product = node.op_type == "Where" or (node.op_type == "Mul" and len(self._list_operands(node)) == 2)
        # The complement of a single column is 0 wherever that column rounds to 1.
        return is_product or (column_count > 1 and self._has_only_softmaxes(name))

    def get_probability_node(self, name: str) -> onnx.NodeProto | None:
        """Return the producer of `name` if it is an activation, or if it selects, combines or normalizes values."""
        node = self._find_producer(name, ())
        if node.op_type in ("MatMul", "Gemm"):  # A product of probabilities and constants is a weighted mean.
            return node if all(self.infer_kind(item) == "probabilities" for item in self._list_operands(node)) else None
        operators = (*ACTIVATION_OPERATORS, *_SELECTION_OPERATORS, *_COMBINATION_OPERATORS, "LpNormalization", "Exp")
        return node if node.op_type in operators else None

    def can_mask_logits(self, name: str, tensors: Mapping[str, NDArray[Any]]) -> bool:
        """False if each term of the logits `name` comes from a layer, and no constant there has the size of a mask.

        The search continues through a layer, which may only calibrate masked logits, up to the next nonlinear node.
        """
        pending, visited = [(name, False)], set[tuple[str, bool]]()
        while pending:
            visited.add(entry := pending.pop())
            node, precedes_layer = self._find_producer(entry[0], _SELECTION_OPERATORS), entry[1]
            if any(self._is_mask_constant(item, tensors) for item in node.input):
                return True
            if node.op_type in (*_LAYER_OPERATORS, *_ARITHMETIC_OPERATORS):
                factors = node.input[:2] if node.op_type in _LAYER_OPERATORS else ()  # A third input is a term.
                pending += {(item, precedes_layer or item in factors) for item in self._list_operands(node)} - visited
            elif not precedes_layer:
                return True
        return False

    def is_log_probability(self, name: str) -> bool:
        """The logarithm of a quotient is taken for log odds."""
        node = self._find_producer(name, _SELECTION_OPERATORS)
        return node.op_type == "LogSoftmax" or (
            node.op_type == "Log" and self._find_producer(node.input[0]).op_type != "Div"
        )

    def is_predicted_class(self, name: str) -> bool:
        """Whether an ArgMax or a classifier node selects the label `name`, as opposed to a threshold, for example."""
        node = self._find_producer(name, _LABEL_COPY_OPERATORS)
        if node.op_type in ("ArrayFeatureExtractor", "Gather"):  # It maps class indices to labels.
            node = self._find_producer(node.input[1], _LABEL_COPY_OPERATORS)
        return node.op_type in ("ArgMax", *_CLASSIFIER_OPERATORS)

    def is_faulty_forest(self, name: str) -> bool:
        """Whether `name` is `[1 - p, p]` of a tree classifier's probability divided by 100, as onnxmltools writes."""
        node = self._find_producer(name, ("Mul", *_RESHAPE_OPERATORS))  # With zipmap=False, it ends in a Mul by 1.
        if node.op_type != "Concat" or not self._is_normalization(node):
            return False
        if (quotient := self._find_producer(node.input[1])).op_type != "Div":
            return False
        source, divisor = (self._find_producer(item, _SELECTION_OPERATORS) for item in quotient.input)
        value = self._get_constant(divisor, {})
        is_probability = source.op_type == "TreeEnsembleClassifier" and _get_estimator_kind(source) == "probabilities"
        return is_probability and value is not None and value.tolist() == 100

    def _is_mask_constant(self, name: str, tensors: Mapping[str, NDArray[Any]]) -> bool:
        array = self._get_constant(self._find_producer(name, _RESHAPE_OPERATORS), tensors)
        if array is None or array.dtype == object:
            return False
        return bool(array.max(initial=0) >= MIN_MASKED_LOGIT_GAP or array.min(initial=0) <= -MIN_MASKED_LOGIT_GAP)

    def _get_constant(self, node: onnx.NodeProto, tensors: Mapping[str, NDArray[Any]]) -> NDArray[Any] | None:
        value = get_attributes(node).get("value") if node.op_type == "Constant" else None
        return tensors.get(node.output[0]) if value is None else numpy_helper.to_array(value)

    def _find_source_kinds(self, name: str) -> set[OutputKind | None]:
        """Return the kinds of the values that `name` selects from or combines. A constant has none."""
        node = self._find_producer(name)
        if node.op_type in ("", *_CONSTANT_OPERATORS):
            return {"logits"} if node.output[0] in self._input_names else set()
        if node.op_type in _PROBABILITY_OPERATORS or self._is_normalization(node):
            return {"probabilities"}
        if node.op_type in (*_CLASSIFIER_OPERATORS, *_REGRESSOR_OPERATORS):
            return {_get_estimator_kind(node)}
        if node.op_type in _SELECTION_OPERATORS:
            return self._get_source_kinds(node.input[0])
        if node.op_type in _COMBINATION_OPERATORS:
            return {kind for input_name in node.input for kind in self._get_source_kinds(input_name)}
        return {"logits"}

    def _is_softmax_mixture(self, name: str) -> bool:
        node = self._find_producer(name, _SELECTION_OPERATORS)
        if node.op_type in ("Add", "Sum", "Mean", "Mul", "Div", "Concat"):
            return all(map(self._has_only_softmaxes, self._list_operands(node)))
        return bool(node.op_type == "Softmax")

    def _list_operands(self, node: onnx.NodeProto) -> list[str]:
        """Return the inputs of `node` that are not constant."""
        return [name for name in node.input if self._get_source_kinds(name)]

    def _is_normalization(self, node: onnx.NodeProto) -> bool:
        """Whether `node` computes `x / sum(x)` or `[1 - p, p]`."""
        if node.op_type == "Concat" and len(node.input) == 2:
            first = self._find_producer(node.input[0])
            return bool(first.op_type == "Sub" and first.input[1] == node.input[1])
        if node.op_type != "Div":
            return False
        divisor = self._find_producer(node.input[1], ("Add", "Reshape", "Unsqueeze", *_COPY_OPERATORS))
        if divisor.op_type != "ReduceSum":
            return False
        summed, dividend = (self._find_producer(item.input[0]) for item in (divisor, node))
        return summed == dividend or (dividend.op_type == "Add" and summed == self._find_producer(dividend.input[0]))

    def _find_producer(self, name: str, skipped_operators: tuple[str, ...] = _COPY_OPERATORS) -> onnx.NodeProto:
        """The producer of an input or a tensor has no operator."""
        while (node := self._producers.get(name) or onnx.NodeProto(output=[name])).op_type in skipped_operators:
            name = node.input[0]
        return node


def _get_estimator_kind(node: onnx.NodeProto) -> OutputKind | None:
    attributes = get_attributes(node)
    transform = attributes.get("post_transform", b"NONE")
    if transform in (b"LOGISTIC", b"SOFTMAX", b"SOFTMAX_ZERO") or attributes.get("prob_a"):
        return "probabilities"
    if transform != b"NONE" or node.op_type in _REGRESSOR_OPERATORS:
        return None
    if node.op_type != "TreeEnsembleClassifier":
        return "logits"
    # The leaves of a forest hold class shares. Those of boosted trees have both signs.
    weights = attributes.get("class_weights") or numpy_helper.to_array(attributes["class_weights_as_tensor"])
    return "probabilities" if np.min(weights) >= 0 and not any(attributes.get("base_values", ())) else "logits"
