"""The figures of two generations on the same labelled rows (journal/generation-comparison.md)."""

import math
from typing import NamedTuple

import msgspec

COST, LOG_LOSS = "cost", "log loss"
Z_95 = 1.96


class Estimate(NamedTuple):
    mean: float
    standard_error: float

    def compute_interval(self, low: float = -math.inf, high: float = math.inf) -> tuple[float, float]:
        """Return the 95% confidence interval, within the range from `low` to `high`."""
        margin = Z_95 * self.standard_error
        return max(self.mean - margin, low), min(self.mean + margin, high)


class Figure(msgspec.Struct, frozen=True, array_like=True):
    name: str
    """COST, LOG_LOSS, or `precision` or `recall` with a class name."""
    reference: Estimate | None
    candidate: Estimate | None
    """Each is None without rows, such as the precision of an action that is never chosen."""
    difference: Estimate | None

    def describe_fields(self) -> dict[str, object]:
        """Return the public JSON form."""
        is_share, verdict = self.name not in (COST, LOG_LOSS), None
        if self.difference:
            low, high = self.difference.compute_interval()
            verdict = "unclear" if low <= 0 <= high else "better" if (low > 0) == is_share else "worse"
        limits = (0, 1 if is_share else math.inf)
        estimates = {"reference": limits, "candidate": limits, "difference": (-limits[1], limits[1])}
        return {"name": self.name, "verdict": verdict} | {
            key: (item := getattr(self, key)) and {"mean": item.mean, "interval": item.compute_interval(*bounds)}
            for key, bounds in estimates.items()
        }


class TypeComparison(msgspec.Struct, frozen=True, array_like=True):
    decision_type: str
    row_count: int
    changed_share: float
    """Of the rows, those on which the two actions differ."""
    has_equal_costs: bool
    """If False, the cost matrices differ, and both costs are under that of the candidate."""
    figures: tuple[Figure, ...]


class Comparison(msgspec.Struct, frozen=True, array_like=True):
    reference: int
    """The generation with which the candidate is compared."""
    types: tuple[TypeComparison, ...]

    def describe_fields(self) -> dict[str, object]:
        """Return the public JSON form."""
        types = [
            msgspec.structs.asdict(item) | {"figures": [figure.describe_fields() for figure in item.figures]}
            for item in self.types
        ]
        return {"reference": self.reference, "types": types}
