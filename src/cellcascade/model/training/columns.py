"""Column statistics that rounding noise, sentinel values and heavy tails do not distort (journal/raw-columns.md)."""

from statistics import NormalDist
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.spec import Floats

_MAX_ROUNDING_ERROR = 1e-6
"""Relative to the value: 8 to 16 steps of float32."""
_MIN_DEVIATION = 1e-20
_MIN_VARYING_ROW_COUNT = 10
_MIN_VARYING_SHARE = 0.01
_MAX_SCALED_VALUE = 16
_MAX_NARROW_RATIO = 1e-3
_MAX_NARROW_DEVIATION = 1e-6
_MAX_DEVIATION_TO_SPREAD = 2.5
_MAX_DISTANCE_TO_SPREAD = 25
_NORMAL = NormalDist()
_KNOT_QUANTILES = [0, *map(_NORMAL.cdf, np.linspace(-3, 3, 31)), 1]


class RankMap(NamedTuple):
    """A piecewise linear map that gives a column a normal distribution. It is constant outside `knots`."""

    knots: NDArray[np.float64]
    scores: NDArray[np.float64]
    """The standard normal quantile of each knot's rank."""
    median: float
    spread: float
    """The typical change of the column per unit of score, which is the standard deviation of a normal column."""

    @property
    def values(self) -> NDArray[np.float64]:
        """The mapped knots. They keep the column's median and unit."""
        return self.median + self.spread * (self.scores - float(np.interp(self.median, self.knots, self.scores)))


def mark_constant_columns(features: Floats) -> NDArray[np.bool_]:
    """Return a mask of the columns that vary only by rounding, or in too few rows to learn from."""
    medians = np.median(features, axis=0)
    is_varying = np.abs(features - medians) > np.maximum(_MAX_ROUNDING_ERROR * np.abs(medians), _MIN_DEVIATION)
    return np.asarray(is_varying.sum(axis=0) < min(_MIN_VARYING_ROW_COUNT, _MIN_VARYING_SHARE * len(features)))


def mark_narrow_columns(features: Floats) -> NDArray[np.bool_]:
    """Return a mask of the columns in which a small later change would be thousands of standard deviations."""
    means, deviations = features.mean(axis=0, dtype=np.float64), features.std(axis=0, dtype=np.float64)
    return np.asarray(deviations < np.maximum(_MAX_NARROW_RATIO * np.abs(means), _MAX_NARROW_DEVIATION))


def compute_input_scaling(features: Floats) -> tuple[Floats, Floats]:
    """Return the offset and the scale that give each column mean 0, and variance 1 or less if it has far outliers.

    A constant column gets the scale 0, because nothing is known about its other values.
    """
    means, deviations = features.mean(axis=0, dtype=np.float64), features.std(axis=0, dtype=np.float64)
    distances = np.maximum(features.max(axis=0) - means, means - features.min(axis=0))
    deviations = np.maximum(deviations, distances / _MAX_SCALED_VALUE)
    deviations[mark_constant_columns(features)] = np.inf
    return means.astype(np.float32), (1 / deviations).astype(np.float32)


def compute_robust_scaling(features: Floats) -> tuple[Floats, Floats]:
    """Return each column's median and inverse spread, for a layer that compresses large inputs by itself."""
    medians = np.median(features, axis=0)
    spreads = np.maximum(np.abs(medians), 1)
    for index in np.flatnonzero(~mark_constant_columns(features)):
        spreads[index] = max(fit_rank_map(features[:, index]).spread, _MIN_DEVIATION)
    return medians, np.reciprocal(spreads)


def fit_rank_map(column: Floats) -> RankMap:
    """`column` needs two distinct values."""
    values = np.sort(column).astype(np.float64)
    knots = np.unique(np.quantile(values, _KNOT_QUANTILES, method="inverted_cdf"))
    ranks = (values.searchsorted(knots, "left") + values.searchsorted(knots, "right")) / (2 * len(values))
    scores = np.array(list(map(_NORMAL.inv_cdf, ranks)))
    densities = np.exp(-(scores**2) / 2)  # A sentinel value, however frequent, is one knot.
    weights = np.minimum(densities[:-1], densities[1:])
    spread = np.quantile(np.diff(knots) / np.diff(scores), 0.5, weights=weights, method="inverted_cdf")
    return RankMap(knots, scores, float(np.median(values)), float(spread))


def needs_rank_map(column: NDArray[Any], rank_map: RankMap) -> bool:
    """Return whether linear scaling would hide most of the variation of `column`, or amplify a later change."""
    column = np.sort(column)[:, np.newaxis]
    return bool(
        column.std(dtype=np.float64) > _MAX_DEVIATION_TO_SPREAD * rank_map.spread
        or np.abs(rank_map.knots - rank_map.median).max() > _MAX_DISTANCE_TO_SPREAD * rank_map.spread
        or (column != rank_map.median).mean() < _MIN_VARYING_SHARE
        or mark_narrow_columns(column)[0]
    )
