"""Removes the labelled rows that a model cannot evaluate, such as those with an index beyond an embedding table.

One such row in a batch would make a trainer raise an error, or fill its update with NaN.
"""

from collections.abc import Callable, Generator, Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, Head, LabelledRows, Model


def mark_answered_rows(heads: Sequence[Head], logits: Floats, decision_types: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """Return a mask of the rows whose `logits` have a softmax. A logit of -inf only excludes its class."""
    with np.errstate(all="ignore"):
        probabilities = HeadSoftmax(heads).compute_probabilities(logits, decision_types)
    return np.asarray(np.isfinite(probabilities).all(axis=1))


def mark_trainable_rows(
    model: Model, rows: LabelledRows, for_hub: bool = False, for_plugin: bool = False
) -> NDArray[np.bool_]:
    """Return a mask of the `rows` on which `model` can be trained."""
    with np.errstate(all="ignore"):
        logits = compute_all_logits(model, rows.features, for_hub)
        return _mark_trainable_logits(model.spec.heads, logits, rows, for_plugin)


def select_trainable_rows(
    compute_logits: Callable[[Floats], Floats],
    heads: Sequence[Head],
    rows: LabelledRows,
    call_row_count: int,
    for_plugin: bool = False,
) -> Generator[None, None, LabelledRows]:
    """Return the rows that `mark_trainable_rows` marks, with a loaded model. Yield after each model call."""
    is_trainable = np.empty(len(rows), bool)
    for start in range(0, len(rows), call_row_count):
        part = select_rows(rows, index := slice(start, start + call_row_count))
        with np.errstate(all="ignore"):
            is_trainable[index] = _mark_trainable_logits(heads, compute_logits(part.features), part, for_plugin)
        yield
    return rows if is_trainable.all() else select_rows(rows, is_trainable)


def _mark_trainable_logits(
    heads: Sequence[Head], logits: Floats, rows: LabelledRows, for_plugin: bool
) -> NDArray[np.bool_]:
    """In a trainer plug-in, a NaN in the head of another decision type would reach that head's gradients."""
    is_answered = mark_answered_rows(heads, logits, rows.decision_types)
    return np.asarray(is_answered & (logits < np.inf).all(axis=1)) if for_plugin else is_answered
