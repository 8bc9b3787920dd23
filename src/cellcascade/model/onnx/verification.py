"""Checks that an imported model gives the answers of its file, at any batch size and row position."""

import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.onnx.file import OnnxFile, OnnxOutput
from cellcascade.model.onnx.probe import Arrays, FileSession, select_arrays
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import Runtime
from cellcascade.model.spec import Floats, Head

_BATCH_SIZES = (*[1] * 8, 2, 2, 3, 4, 5, 8, 13, 16, 32, 64)
_TOLERANCE = 1e-4
_FLOAT16_TOLERANCE = 1e-2
_RELATIVE_LOGIT_TOLERANCE = 1e-5
_RELATIVE_INPUT_ERROR = 2.0**-21
"""A few rounding errors of float32."""
_PERTURBATION_COUNT = 4


def verify_answers(file: OnnxFile, rows: Floats, heads: Sequence[Head], runtime: Runtime) -> None:
    """Raise InputError unless `runtime` reproduces the probe of `file`, whose inputs are `rows`, in other batches."""
    batches = list(_iterate_batches(len(rows)))
    logits = np.concatenate([runtime.compute_logits(rows[batch]) for batch in batches])
    for output in file.outputs:
        decision_types = np.full(len(logits), output.head.decision_type, np.uint8)
        probabilities = HeadSoftmax(heads).compute_probabilities(logits, decision_types)
        _compare_answers(file, output, np.concatenate(batches), probabilities[:, : output.head.class_count])


def _iterate_batches(row_count: int) -> Iterator[NDArray[np.intp]]:
    random = np.random.default_rng(0)
    yield random.permutation(row_count)
    indices = np.resize(random.permutation(row_count), sum(_BATCH_SIZES))
    yield from np.split(indices, list(itertools.accumulate(_BATCH_SIZES[:-1])))


def _compare_answers(file: OnnxFile, output: OnnxOutput, indices: NDArray[np.intp], served: Floats) -> None:
    scores = file.probe.outputs[output.name][indices].reshape(len(indices), -1)
    has_float16 = any(array.dtype == np.float16 for array in (scores, *file.tensors.values()))
    magnitudes = np.nan_to_num(np.abs(scores.max(axis=1), dtype=np.float64), posinf=0)  # Not that of a masked class.
    tolerances = (_FLOAT16_TOLERANCE if has_float16 else _TOLERANCE) + _RELATIVE_LOGIT_TOLERANCE * magnitudes
    expected = _compute_file_probabilities(output, scores.astype(np.float64))
    if np.quantile(sum_errors := np.abs(expected.sum(axis=1) - 1), 0.1) < _TOLERANCE / 10:
        tolerances += sum_errors  # Far from its training rows, naive Bayes loses the precision to normalize.
    errors = np.abs(served - expected).max(axis=1)
    if output.label_name is not None:
        labels = file.probe.get_class_indices(output.label_name, output.class_names)[indices]
        is_label = labels[:, np.newaxis] == np.arange(output.head.class_count)
        if output.has_label_tie_break and output.kind == "logits":
            errors[labels != expected.argmax(axis=1)], expected = 0, served.astype(np.float64)
        if count := int((expected.max(axis=1) - (expected * is_label).sum(axis=1) > tolerances).sum()):
            raise InputError(
                f"{file.path}: output {output.label_name!r} is not the index of the highest score of {output.name!r} "
                f"on {count} of {len(indices)} test rows. The class labels must be 0 to {output.head.class_count - 1}; "
                "for another decision threshold, export the plain classifier and set action_costs in the --schema file"
            )
    is_wrong = ~(errors <= tolerances)
    if is_wrong.any() and not _are_rounding_errors(file, output, indices[is_wrong], (errors - tolerances)[is_wrong]):
        raise InputError(
            f"{file.path}: output {output.name!r} is random or depends on the other rows of a batch (a probability "
            f"changed by {errors.max():.2g}); export the model in evaluation mode, with batch_first=True in recurrent "
            "and attention layers, and without dynamic quantization"
        )


def _are_rounding_errors(file: OnnxFile, output: OnnxOutput, indices: NDArray[np.intp], errors: NDArray[Any]) -> bool:
    """Return whether the file's own answers change by `errors` if the rows at `indices` are rounded differently.

    Kernels add in another order for each batch size, which matters where large terms cancel. Each row runs with only a
    copy of itself, so neither a dependence on the batch nor a random operator counts as rounding.
    """
    session, random = FileSession(file.proto, file.tensors), np.random.default_rng(0)

    def compute_probabilities(inputs: Arrays) -> NDArray[Any]:
        groups = session.evaluate_rows(inputs)
        scores = groups[0][1].outputs[output.name] if groups else np.full(output.head.class_count, np.nan)
        return _compute_file_probabilities(output, scores.reshape(1, -1).astype(np.float64))

    for index, error in zip(indices, errors, strict=True):
        row = select_arrays(file.probe.inputs, np.array([index]))
        reference, changes = compute_probabilities(row), [0.0]
        if not all(np.array_equal(reference, compute_probabilities(row)) for _ in range(_PERTURBATION_COUNT)):
            return False
        for _ in range(_PERTURBATION_COUNT):
            steps = {
                name: array * random.choice([-_RELATIVE_INPUT_ERROR, _RELATIVE_INPUT_ERROR], array.shape)
                for name, array in row.items()
                if array.dtype.kind == "f"
            }
            for sign in (-1, 1):
                changed = row | {name: row[name] + sign * step for name, step in steps.items()}
                changes.append(np.abs(compute_probabilities(changed) - reference).max())
        if not error <= np.nanmax(changes):
            return False
    return True


def _compute_file_probabilities(output: OnnxOutput, scores: NDArray[np.float64]) -> NDArray[Any]:
    if output.positive_column is not None:
        positive = scores[:, output.positive_column]
        scores = np.column_stack([1 - positive if output.kind == "probabilities" else np.zeros(len(scores)), positive])
    if output.kind == "probabilities":
        return scores
    return np.asarray(np.exp(scores - np.logaddexp.reduce(scores, axis=1, keepdims=True)))
