"""Checks that an imported model gives the answers of its file, at any batch size and row position."""

import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.onnx.file import OnnxFile, OnnxOutput
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import Runtime
from cellcascade.model.spec import Floats, Head

_BATCH_SIZES = (*[1] * 8, 2, 2, 3, 4, 5, 8, 13, 16, 32, 64)
_TOLERANCE = 1e-4
_FLOAT16_TOLERANCE = 1e-2
_RELATIVE_LOGIT_TOLERANCE = 1e-5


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
    magnitudes = np.abs(scores.astype(np.float64)).max(axis=1, where=np.isfinite(scores), initial=0)
    tolerances = (_FLOAT16_TOLERANCE if has_float16 else _TOLERANCE) + _RELATIVE_LOGIT_TOLERANCE * magnitudes
    expected = _compute_file_probabilities(output, scores.astype(np.float64))
    errors = np.abs(served - expected).max(axis=1)
    if output.label_name is not None:
        labels = file.probe.get_class_indices(output.label_name, output.class_names)[indices]
        is_label = labels[:, np.newaxis] == np.arange(output.head.class_count)
        if output.has_label_tie_break and output.kind == "logits":
            errors[labels != expected.argmax(axis=1)], expected = 0, served.astype(np.float64)
        if count := int((expected.max(axis=1) - (expected * is_label).sum(axis=1) > tolerances).sum()):
            raise InputError(
                f"{file.path}: output {output.label_name!r} is not the index of the highest score of {output.name!r} "
                f"on {count} of {len(indices)} test rows; the class labels must be 0 to {output.head.class_count - 1}"
            )
    if not (errors <= tolerances).all():
        raise InputError(
            f"{file.path}: output {output.name!r} is random or depends on the other rows of a batch (a probability "
            f"changed by {errors.max():.2g}); export the model in evaluation mode, with batch_first=True in recurrent "
            "and attention layers, and without dynamic quantization"
        )


def _compute_file_probabilities(output: OnnxOutput, scores: NDArray[np.float64]) -> NDArray[Any]:
    if output.positive_column is not None:
        positive = scores[:, output.positive_column]
        scores = np.column_stack([1 - positive if output.kind == "probabilities" else np.zeros(len(scores)), positive])
    if output.kind == "probabilities":
        return scores
    return np.asarray(np.exp(scores - np.logaddexp.reduce(scores, axis=1, keepdims=True)))
