"""Runs a user's unmodified graph on test rows. The answers are the reference for the served model.

A saturated model agrees with any other, so the rows include real ones and points on the borders between its actions.
"""

import copy
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper

from cellcascade.errors import InputError
from cellcascade.model.onnx.graph import get_attributes, select_outputs
from cellcascade.model.onnx.session import OnnxRuntimeError, OnnxSession
from cellcascade.model.schema import MAX_FEATURE_MAGNITUDE, InputSpec

Arrays = dict[str, NDArray[Any]]
"""By the name of an input or an output. The first axis is the row."""
_Distribution = tuple[float, float, int]
"""The mean and the standard deviation of the floats, and the exclusive limit of the integers."""
_Categories = dict[str, dict[int, list[int]]]
"""By input name and value index, the values that a OneHotEncoder knows."""

_GROUP_ROW_COUNT = 37
_DISTRIBUTIONS = ((0, 1, 2), (0, 1, 16), (0, 0.2, 504), (0, 3, 1 << 36), (10, 10, 2), (-80, 20, 4), (0, 100, 1))
_WIDE_DISTRIBUTIONS = tuple((0, 10.0**exponent, 1) for exponent in range(3, 9))
_MAX_REAL_ROW_COUNT = 16 * _GROUP_ROW_COUNT
_MAX_BISECTION_COUNT = 40
_BORDER_SCORE_CHANGE = 2e-3
_RELATIVE_BORDER_DISTANCE = 1e-4
"""Where the scores jump, rounding decides the side of a row that is much closer to the border."""
_MAX_BORDER_SUM_ERROR = 5e-5


@dataclass(frozen=True)
class Probe:
    inputs: Arrays
    outputs: Arrays

    def __len__(self) -> int:
        return len(next(iter(self.inputs.values())))

    def __getitem__(self, index: NDArray[Any]) -> "Probe":
        return Probe(select_arrays(self.inputs, index), select_arrays(self.outputs, index))

    def get_class_indices(self, label_name: str, class_names: Sequence[str]) -> NDArray[np.int64]:
        labels = self.outputs[label_name]
        if labels.size != len(labels):
            raise InputError(f"output {label_name!r} has several labels for each row; expected one")
        indices = [class_names.index(label) for label in labels.ravel()] if labels.dtype == object else labels.ravel()
        return np.array(indices, np.int64)

    def compute_actions(self) -> NDArray[np.str_]:
        """Return a key for each row, which differs where a label or a most probable class does."""
        columns = []
        for array in self.outputs.values():
            values = array.reshape(len(array), -1)
            if array.dtype.kind != "f":
                columns.append(values[:, 0])
            else:  # One column is a logit or a probability.
                columns.append(values.argmax(axis=1) if values.shape[1] > 1 else np.digitize(values[:, 0], [0, 0.5]))
        return np.array([str(row) for row in zip(*(column.tolist() for column in columns), strict=True)])

    def concatenate_scores(self) -> NDArray[Any]:
        scores = [array.reshape(len(array), -1) for array in self.outputs.values() if array.dtype.kind == "f"]
        return np.asarray(np.maximum(np.hstack(scores, dtype=np.float64), -MAX_FEATURE_MAGNITUDE))


class FileSession:
    """Evaluates the graph of a file."""

    def __init__(self, proto: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]]) -> None:
        self.failure = "the outputs are NaN"
        """Why the graph last rejected a row."""
        self._session = OnnxSession(copy.deepcopy(proto), tensors)
        self._output_names = [value.name for value in proto.graph.output]
        self._dtypes = {
            value.name: helper.tensor_dtype_to_np_dtype(value.type.tensor_type.elem_type) for value in proto.graph.input
        }

    def compute_outputs(self, inputs: Arrays) -> Arrays:
        with np.errstate(over="ignore"):
            arrays = {name: array.astype(self._dtypes[name]) for name, array in inputs.items()}
        return dict(zip(self._output_names, self._session.compute_outputs(arrays), strict=True))

    def evaluate_rows(self, inputs: Arrays, isolates_failures: bool = True) -> list[tuple[NDArray[np.intp], Probe]]:
        """Return the answered rows in groups, each with its indices. One rejected row otherwise fails its group."""
        row_count, results = len(next(iter(inputs.values()))), []
        groups = np.array_split(np.arange(row_count), -(-row_count // _GROUP_ROW_COUNT))[::-1]
        while groups:
            indices = groups.pop()
            try:
                group = self._evaluate_group(select_arrays(inputs, np.resize(indices, max(len(indices), 2))))
            except OnnxRuntimeError as error:
                self.failure = str(error)
                groups += np.array_split(indices, 2) if isolates_failures and len(indices) > 1 else []
                continue
            if len(valid_indices := np.flatnonzero(_mark_answered_rows(group)[: len(indices)])):
                results.append((indices[valid_indices], group[valid_indices]))
        return results

    def _evaluate_group(self, inputs: Arrays) -> Probe:
        group = Probe(inputs, self.compute_outputs(inputs))
        for name, array in group.outputs.items():
            if array.shape[:1] != (len(group),):
                raise InputError(
                    f"output {name!r} has shape {list(array.shape)} for {len(group)} rows; expected rows as its "
                    "first axis (a recurrent or attention layer needs batch_first=True)"
                )
        return group


def select_arrays(arrays: Arrays, index: NDArray[Any]) -> Arrays:
    return {name: array[index] for name, array in arrays.items()}


def run_probe(
    proto: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]], inputs: Sequence[InputSpec], real_rows: Arrays | None
) -> Probe:
    """Keep the rows that the graph can evaluate. It may reject others, for example as indices."""
    session, random = FileSession(proto, tensors), np.random.default_rng(0)
    categories = _find_categories(proto, tensors, inputs)

    def evaluate_synthetic_rows(distribution: _Distribution | None) -> list[Probe]:
        values = {item.name: _draw_values(item, distribution, categories[item.name], random) for item in inputs}
        return [group for _, group in session.evaluate_rows(values, isolates_failures=False)]

    groups = [group for distribution in (*_DISTRIBUTIONS, None) for group in evaluate_synthetic_rows(distribution)]
    real_groups = []
    if real_rows is not None:
        indices = random.permutation(len(real_rows[inputs[0].name]))[:_MAX_REAL_ROW_COUNT]
        real_groups = [group for _, group in session.evaluate_rows(select_arrays(real_rows, indices))]
        if not real_groups:
            raise InputError(f"the model fails on all of {len(indices)} rows of the rows file: {session.failure}")
    elif not groups:
        raise InputError(
            f"the model fails on every batch of {_GROUP_ROW_COUNT} test rows: {session.failure}. "
            "If it accepts only certain values, give --calibration-rows"
        )
    probe = _concatenate_probes(groups + real_groups)

    def iterate_endpoint_sets() -> Iterator[Probe]:
        yield from (_concatenate_probes(real_groups),) if real_groups else ()
        yield probe
        for distribution in _WIDE_DISTRIBUTIONS:
            yield _concatenate_probes([probe, *evaluate_synthetic_rows(distribution)])

    for endpoints in iterate_endpoint_sets():
        if len(set(endpoints.compute_actions())) > 1:
            border = _find_border_rows(session, endpoints, categories, random)
            return _concatenate_probes([probe, *(_remove_rounded_rows(group, probe) for group in border)])
    return probe


def _concatenate_probes(parts: Sequence[Probe]) -> Probe:
    inputs = {name: np.concatenate([part.inputs[name] for part in parts]) for name in parts[0].inputs}
    return Probe(inputs, {name: np.concatenate([part.outputs[name] for part in parts]) for name in parts[0].outputs})


def _mark_answered_rows(probe: Probe) -> NDArray[np.bool_]:
    """A score of -inf excludes its class, but one class must remain."""
    is_answered = np.ones(len(probe), bool)
    for array in probe.outputs.values():
        if array.dtype.kind == "f":
            highest = array.reshape(len(array), -1).max(axis=1)
            is_answered &= highest < np.inf if array.size == len(array) else np.isfinite(highest)
    return is_answered


def _find_border_rows(
    session: FileSession, endpoints: Probe, categories: _Categories, random: np.random.Generator
) -> list[Probe]:
    """Bisect the lines between random rows and their nearest rows with another action. Discrete values are fixed."""
    actions, start_indices = endpoints.compute_actions(), random.integers(len(endpoints), size=_GROUP_ROW_COUNT)
    floats = {name: array for name, array in endpoints.inputs.items() if array.dtype.kind == "f"}
    if not floats:
        return []
    points = np.hstack([array.reshape(len(array), -1) for array in floats.values()], dtype=np.float64)
    end_indices = [
        np.where(actions != actions[index], np.linalg.norm(points - points[index], axis=1), np.inf).argmin()
        for index in start_indices
    ]
    starts, ends = endpoints[start_indices], endpoints[np.array(end_indices)]
    start_points, directions = points[start_indices], points[end_indices] - points[start_indices]

    def evaluate_positions(lines: NDArray[np.intp], positions: NDArray[Any]) -> list[tuple[NDArray[np.intp], Probe]]:
        inputs = select_arrays(starts.inputs, lines)
        for name in floats:
            first = inputs[name].reshape(len(lines), -1)
            steps = (ends.inputs[name][lines].reshape(first.shape) - first) * positions[:, np.newaxis]
            steps[:, list(categories[name])] = 0
            inputs[name] = (first + steps).astype(np.float32).reshape(inputs[name].shape)
        return session.evaluate_rows(inputs)

    # Index 0 is the side of the start, and index 1 that of the end.
    lines, bounds = np.arange(len(starts)), np.tile([[0.0], [1.0]], len(starts))
    scores, margins = np.stack([starts.concatenate_scores(), ends.concatenate_scores()]), np.zeros(len(starts))
    for _ in range(_MAX_BISECTION_COUNT):
        middles, open_lines = bounds.mean(axis=0), []
        for indices, group in evaluate_positions(lines, middles[lines]):
            part = lines[indices]
            sides = (group.compute_actions() != actions[start_indices[part]]).astype(np.intp)
            bounds[sides, part], scores[sides, part] = middles[part], group.concatenate_scores()
            is_jump = np.abs(scores[0, part] - scores[1, part]).max(axis=1) > _BORDER_SCORE_CHANGE
            sizes = np.linalg.norm(start_points[part] + middles[part, np.newaxis] * directions[part], axis=1)
            lengths = np.linalg.norm(directions[part], axis=1)
            margins[part] = is_jump * _RELATIVE_BORDER_DISTANCE * sizes / np.where(lengths > 0, lengths, np.inf)
            open_lines += part[is_jump & (bounds[1, part] - bounds[0, part] > margins[part])].tolist()
        if not len(lines := np.array(open_lines, np.intp)):
            break
    positions = np.concatenate([bounds[0] - margins, bounds[1] + margins]).clip(0, 1)
    return [group for _, group in evaluate_positions(np.tile(np.arange(len(starts)), 2), positions)]


def _remove_rounded_rows(border: Probe, probe: Probe) -> Probe:
    """Far from its training rows, a model such as naive Bayes loses the precision to normalize its probabilities."""

    def mark_normalized_rows(scores: NDArray[Any]) -> NDArray[np.bool_]:
        return np.asarray(np.abs(scores.reshape(len(scores), -1).sum(axis=1) - 1) <= _MAX_BORDER_SUM_ERROR)

    is_kept = np.ones(len(border), bool)
    for name, array in probe.outputs.items():
        if array.dtype.kind == "f" and array.size > len(array) and mark_normalized_rows(array).mean() > 0.1:
            is_kept &= mark_normalized_rows(border.outputs[name])
    return border[is_kept]


def _find_categories(
    proto: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]], inputs: Sequence[InputSpec]
) -> _Categories:
    """Give each value its own number, and see which numbers reach each OneHotEncoder unchanged."""
    categories: _Categories = {item.name: {} for item in inputs}
    encoders = {
        node.input[0]: values
        for node in proto.graph.node
        if node.op_type == "OneHotEncoder" and (values := get_attributes(node).get("cats_int64s"))
    }
    if not encoders:
        return categories
    proto, markers, keys = copy.deepcopy(proto), {}, list[tuple[str, int]]()
    needed_names = select_outputs(proto.graph, [onnx.ValueInfoProto(name=name) for name in encoders])
    for item in inputs:
        numbers = len(keys) + np.arange(item.value_count)
        markers[item.name] = np.stack([numbers, -1 - numbers]).reshape(2, *item.shape)
        keys += [(item.name, index) for index in range(item.value_count)]
    try:
        session = FileSession(proto, {name: array for name, array in tensors.items() if name in needed_names})
        outputs = session.compute_outputs(markers)
    except OnnxRuntimeError:  # An earlier operator rejects these numbers. Only real rows can then pass.
        return categories
    for name, array in outputs.items():
        for number, complement in array.reshape(2, -1).T.tolist() if array.shape[:1] == (2,) else ():
            if number in range(len(keys)) and complement == -1 - number:
                input_name, index = keys[int(number)]
                categories[input_name][index] = encoders[name]
    return categories


def _draw_values(
    item: InputSpec, distribution: _Distribution | None, categories: dict[int, list[int]], random: np.random.Generator
) -> NDArray[Any]:
    """Without a `distribution`, the values are zeros and ones, which are also valid indices."""
    shape = (_GROUP_ROW_COUNT, item.value_count)
    if distribution is None:
        values = random.integers(2, size=shape).astype(item.dtype)
    elif item.dtype == "float32":
        values = random.normal(*distribution[:2], shape).astype(item.dtype)
    else:
        values = random.integers(min(distribution[2], np.iinfo(item.dtype).max), size=shape).astype(item.dtype)
    for index, choices in categories.items():
        values[:, index] = random.choice(choices, len(values))
    return values.reshape(-1, *item.shape)
