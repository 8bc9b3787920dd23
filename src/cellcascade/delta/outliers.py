"""Recognizes the sample of a faulty tower by comparison with other towers (journal/tower-screening.md)."""

from collections.abc import Sequence

import numpy as np

from cellcascade.delta.sample import Sample
from cellcascade.model.spec import Floats

_MIN_PEER_COUNT = 4
_MAX_DEVIATION_COUNT = 6
"""In median absolute deviations, about four standard deviations."""
_MIN_LOSS_DIFFERENCE = 0.4
_MIN_LABEL_LOSS_DIFFERENCE = 0.7
"""Applies if the features look usual. Drift that has reached only a few towers can exceed _MIN_LOSS_DIFFERENCE."""
_MIN_MAGNITUDE_DIFFERENCE = float(np.log(16))


def summarize_sample(sample: Sample) -> Floats:
    """Return the excess loss, followed by the logarithmic magnitude of each feature. `sample` must have a row."""
    magnitudes = np.log1p(np.abs(sample.rows.features).mean(axis=0))
    return np.append(np.float32(sample.origin.excess_loss or 0), magnitudes)


class OutlierDetector:
    """Knows the usual range of `summaries`, which no minority of them can widen much. Drift moves them all."""

    def __init__(self, summaries: Sequence[Floats]) -> None:
        values = np.stack(summaries)
        self._medians = np.median(values, axis=0)
        limits = np.append(_MIN_LOSS_DIFFERENCE, np.full(values.shape[1] - 1, _MIN_MAGNITUDE_DIFFERENCE))
        if len(values) < _MIN_PEER_COUNT:
            limits[:] = np.inf
        self._limits = np.maximum(limits, _MAX_DEVIATION_COUNT * np.median(np.abs(values - self._medians), axis=0))

    def explain_outlier(self, summary: Floats) -> str | None:
        """Return why `summary` is an outlier, or None.

        A magnitude alone is no fault, because a healthy tower may have ten times the bit rate or another cell ID. It
        counts if the model also does worse there, or if the other towers' values are normalized.
        """
        differences = summary - self._medians
        has_high_loss = differences[0] > self._limits[0]
        is_outside = np.abs(differences[1:]) > self._limits[1:]
        if not has_high_loss:
            is_outside &= (self._medians[1:] < _MIN_MAGNITUDE_DIFFERENCE).all()
        if is_outside.any():
            index = int(is_outside.argmax())
            actual, expected = np.expm1([summary[1 + index], self._medians[1 + index]])
            return f"feature {index} has mean magnitude {actual:.3g}; other towers have {expected:.3g}"
        if has_high_loss and differences[0] > _MIN_LABEL_LOSS_DIFFERENCE:
            return f"the labels contradict the model: log loss is at least {differences[0]:.2f} above other towers'"
        return None
