"""A generation's fallback model: a few kB that answer the rows which an overloaded tower sheds."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.model.schema import Schema
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.spec import Floats, Gate, Head


class FallbackHead(msgspec.Struct, frozen=True, array_like=True):
    """The content of `Gate.fallback`: one ReLU layer on `scale_inputs`, with calibrated logits as its output."""

    teacher_hash: bytes
    """Identifies the tower model and the temperature from which it was distilled."""
    columns: tuple[int, ...]
    scaling: bytes
    """The offset of each of `columns`, and then its scale, as float32."""
    hidden_layer: bytes
    """A float16 matrix of inputs by outputs, whose last row is the bias. So is `output_layer`."""
    output_layer: bytes


def scale_inputs(features: Floats, scaling: Floats) -> Floats:
    """The inverse hyperbolic sine limits the effect of heavy tails and sentinel values."""
    return np.asarray(np.arcsinh((features - scaling[0]) * scaling[1]))


class HeadRuntime:
    def __init__(self, data: bytes, class_count: int, feature_count: int) -> None:
        """Raise InputError unless `data` is a FallbackHead for rows of `feature_count` values."""
        try:
            head = msgspec.msgpack.decode(data, type=FallbackHead)
            self._columns = np.arange(feature_count).take(np.array(head.columns, np.intp))
            self._scaling = np.frombuffer(head.scaling, "<f4").reshape(2, len(head.columns))
            self._output = np.frombuffer(head.output_layer, "<f2").reshape(-1, class_count).astype(np.float32)
            shape = len(head.columns) + 1, len(self._output) - 1
            self._hidden = np.frombuffer(head.hidden_layer, "<f2").reshape(shape).astype(np.float32)
        except (*DECODE_ERRORS, ValueError, IndexError, OverflowError) as error:
            raise InputError(f"invalid fallback model: {error}") from error
        self.teacher_hash = head.teacher_hash

    def compute_logits(self, features: Floats) -> Floats:
        inputs = scale_inputs(features.take(self._columns, axis=1), self._scaling)
        values = np.maximum(inputs.dot(self._hidden[:-1]) + self._hidden[-1], 0)
        return np.asarray(values.dot(self._output[:-1]) + self._output[-1])


class FallbackModel:
    """Unlike ConfidenceGate, it has no loop over rows, because a shed row must cost less than any computed one."""

    def __init__(self, heads: Sequence[Head], gates: Sequence[Gate], schema: Schema) -> None:
        self._softmax = HeadSoftmax(heads)
        self._logit_count = sum(head.class_count for head in heads)
        class_counts = {head.decision_type: head.class_count for head in heads}
        self._runtimes = {
            gate.decision_type: HeadRuntime(gate.fallback, class_counts[gate.decision_type], schema.column_count)
            for gate in gates
            if gate.fallback
        }
        self.decision_types = frozenset(map(int, self._runtimes))
        """Those that it answers."""
        self._action_costs = {
            decision_type: np.array(costs)
            for decision_type in self._runtimes
            if (costs := schema.get_output(decision_type.label).action_costs)
        }

    def answer_rows(
        self, decision_types: NDArray[np.uint8], features: Floats
    ) -> tuple[Floats, Floats, NDArray[np.intp]]:
        """Return the probabilities, the difference between the two highest, and the action of least expected cost."""
        logits = np.zeros((len(features), self._logit_count), np.float32)
        for decision_type, runtime in self._runtimes.items():
            logits[:, self._softmax.column_slices[decision_type]] = runtime.compute_logits(features)
        probabilities = self._softmax.compute_probabilities(logits, decision_types)
        actions = probabilities.argmax(axis=1)
        for decision_type, costs in self._action_costs.items():
            cheapest = probabilities[:, : len(costs)].dot(costs).argmin(axis=1)
            actions = np.where(decision_types == decision_type.value, cheapest, actions)
        ordered = np.sort(probabilities, axis=1)
        return probabilities, ordered[:, -1] - ordered[:, -2], actions
