"""Compares the realized cost of two generations' actions on the same rows (journal/realized-cost.md).

Validation, the step search, trials and the quality alert all decide with `find_regression`.
"""

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.schema import OutputSpec, Schema
from cellcascade.model.serving.gate import FAILED_ACTION
from cellcascade.model.spec import DecisionType, Floats, Gate, LabelledRows

MAX_COST_INCREASE = 0.05
"""Two trainings on the same rows differ by less."""
MIN_STANDARD_ERRORS = 3.0
MAX_SUM = 1e60

Sum = Annotated[float, msgspec.Meta(ge=-MAX_SUM, le=MAX_SUM)]
UnsignedSum = Annotated[float, msgspec.Meta(ge=0, le=MAX_SUM)]
CostMatrix = NDArray[np.float64]
"""By label and action."""


class Actions(NamedTuple):
    """A generation's action for each row, with the schema and the gates that define its costs."""

    indices: NDArray[np.uint8]
    schema: Schema
    gates: Sequence[Gate]

    def select_rows(self, index: slice | NDArray[np.bool_]) -> "Actions":
        return self._replace(indices=self.indices[index])


class CostComparison(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Additive sums over the rows of one decision type, under one cost matrix. They travel in node reports."""

    decision_type: DecisionType
    uses_reference_costs: bool
    """True for the second comparison of a generation whose costs differ from those of the reference."""
    row_count: Annotated[int, msgspec.Meta(ge=0, le=2**53)]
    cost_sum: Sum
    reference_sum: Sum
    variance: UnsignedSum
    """Of the difference of the two sums."""

    def compute_excess(self, max_increase: float, min_standard_errors: float) -> float:
        """Return how far the increase exceeds both the share `max_increase` and the sampling error."""
        limit = max(max_increase * abs(self.reference_sum), min_standard_errors * math.sqrt(self.variance))
        return self.cost_sum - self.reference_sum - limit

    def describe_costs(self, reference_name: str) -> str:
        cost, reference_cost = (total / max(self.row_count, 1) for total in (self.cost_sum, self.reference_sum))
        return (
            f"the {self.decision_type.label} actions cost {cost:.3g} per row on {self.row_count} labelled rows, "
            f"and those of {reference_name} {reference_cost:.3g}"
        )


Comparisons = tuple[CostComparison, ...]


def check_action_costs(schema: Schema) -> None:
    """Raise InputError for costs that are not valid in a new import. Stored generations may have any."""
    for output in schema.outputs:
        if output.action_costs is None:
            continue
        excess, names = _subtract_diagonal(np.array(output.action_costs)), output.class_names
        hint = "Set action_costs[outcome][action] in the --schema file; the diagonal is usually 0"
        for label, action in np.argwhere(excess < 0)[:1]:
            raise InputError(
                f"the action_costs of {output.name} make a wrong action cheaper than the right one: for the outcome "
                f"{names[label]!r}, the action {names[action]!r} costs {output.action_costs[label][action]:g} and the "
                f"right one {output.action_costs[label][label]:g}. {hint}"
            )
        for action in np.flatnonzero(~excess.any(axis=0))[:1]:
            raise InputError(
                f"under the action_costs of {output.name}, the action {names[action]!r} is the cheapest for every "
                f"outcome, so the models could not affect a decision. {hint}"
            )


def build_cost_matrix(schema: Schema, gate: Gate) -> CostMatrix:
    """Return what each action costs beyond the right one: the declared costs or 1, times the class weights."""
    output = schema.get_output(gate.decision_type.label)
    costs = np.array(output.action_costs) if output.action_costs else 1 - np.eye(len(output.class_names))
    weights = np.array(gate.tower_class_weights or [1.0])
    return np.asarray(_subtract_diagonal(costs) * (weights / weights.min())[:, np.newaxis])


def get_action_costs(matrix: CostMatrix, labels: NDArray[np.integer], actions: NDArray[np.integer]) -> CostMatrix:
    """Return the cost of each row. FAILED_ACTION costs as much as the worst action for the row's label."""
    padded = np.column_stack([matrix, matrix.max(axis=1)])
    return np.asarray(padded[labels, np.minimum(actions, len(matrix))])


def map_actions(actions: NDArray[np.uint8], class_indices: Sequence[int] | NDArray[np.intp]) -> NDArray[np.intp]:
    """Return the entry of `class_indices` for each action, or -1 if it has none. FAILED_ACTION stays."""
    table = np.full(FAILED_ACTION + 1, -1)
    table[: len(class_indices)], table[FAILED_ACTION] = class_indices, FAILED_ACTION
    return table[actions]


def map_classes(source: OutputSpec, target: OutputSpec) -> list[int]:
    """Return the index in `target` of each class of `source`, or -1. A class that is only renamed keeps its index."""

    def find_index(index: int, name: str) -> int:
        if source.has_class_names and target.has_class_names:
            if name in target.class_names:
                return target.class_names.index(name)
            if set(target.class_names[index : index + 1]) & set(source.class_names):
                return -1
        return index if index < len(target.class_names) else -1

    return [find_index(index, name) for index, name in enumerate(source.class_names)]


def replace_unconfirmed_weights(actions: Actions, reference: Actions) -> list[Gate]:
    """Return the gates of `actions`, with the tower class weights of `reference` instead of unconfirmed ones.

    A model's own weights would excuse any bias, because each shift is optimal under the weights that it shows.
    """
    gates = {gate.decision_type: gate for gate in actions.gates}
    for other in reference.gates:
        if (gate := gates.get(other.decision_type)) and gate.tower_class_weights and not gate.has_confirmed_weights:
            indices = map_classes(*(item.schema.get_output(gate.decision_type.label) for item in (reference, actions)))
            by_index = dict(zip(indices, other.tower_class_weights, strict=False))
            weights = tuple(by_index.get(index, 1.0) for index in range(len(gate.tower_class_weights)))
            gates[gate.decision_type] = msgspec.structs.replace(gate, tower_class_weights=weights)
    return list(gates.values())


def compare_costs(
    rows: LabelledRows, actions: Actions, reference: Actions, weights: Floats | None = None
) -> Comparisons:
    """Compare each decision type that both generations answer. The labels of `rows` are in the schema of `actions`.

    A row counts only if both schemas have its label and both of its actions.
    """
    weights = np.ones(len(rows), np.float32) if weights is None else weights
    comparisons, reference_gates = [], {gate.decision_type: gate for gate in reference.gates}
    for gate in replace_unconfirmed_weights(actions, reference):
        if (reference_gate := reference_gates.get(gate.decision_type)) is None:
            continue
        outputs = (item.schema.get_output(gate.decision_type.label) for item in (reference, actions))
        indices = np.array(map_classes(*outputs))
        shared, is_shared = indices[indices >= 0], indices >= 0
        costs = build_cost_matrix(actions.schema, gate)[np.ix_(shared, shared)]
        reference_costs = build_cost_matrix(reference.schema, reference_gate)[np.ix_(is_shared, is_shared)]
        to_shared, reference_to_shared = np.full((2, FAILED_ACTION + 1), -1)
        to_shared[shared] = reference_to_shared[np.flatnonzero(is_shared)] = np.arange(len(shared))
        to_shared[FAILED_ACTION] = reference_to_shared[FAILED_ACTION] = FAILED_ACTION
        columns = np.stack([to_shared[rows.labels], to_shared[actions.indices], reference_to_shared[reference.indices]])
        if not (mask := (rows.decision_types == gate.decision_type) & (columns >= 0).all(axis=0)).any():
            continue
        for matrix in (costs,) if np.array_equal(costs, reference_costs) else (costs, reference_costs):
            sums = _sum_costs(matrix, columns[:, mask], weights[mask])
            comparisons.append(CostComparison(gate.decision_type, matrix is not costs, int(mask.sum()), *sums))
    return tuple(comparisons)


def _sum_costs(matrix: CostMatrix, columns: NDArray[np.integer], weights: Floats) -> tuple[float, float, float]:
    """Return the last three fields of a CostComparison, from the labels, the actions and the reference's actions.

    A row's variance is at least that of two equally good actions. The squared differences alone would be far too
    low in a sample that lacks the rare, costly label.
    """
    labels, actions, reference_actions = columns
    costs, reference_costs = (get_action_costs(matrix, labels, item) for item in (actions, reference_actions))
    all_labels = np.arange(len(matrix))[:, np.newaxis]
    by_label = get_action_costs(matrix, all_labels, actions) - get_action_costs(matrix, all_labels, reference_actions)
    variances = np.maximum((costs - reference_costs) ** 2, -by_label.max(axis=0) * by_label.min(axis=0))
    return float(costs @ weights), float(reference_costs @ weights), float(variances @ weights**2)


def merge_comparisons(parts: Iterable[Comparisons]) -> Comparisons:
    """Return the comparisons on all the rows of `parts`."""
    groups: dict[tuple[DecisionType, bool], list[tuple[float, ...]]] = {}
    for item in itertools.chain.from_iterable(parts):
        sums = item.row_count, item.cost_sum, item.reference_sum, item.variance
        groups.setdefault((item.decision_type, item.uses_reference_costs), []).append(sums)
    return tuple(CostComparison(*key, *map(sum, zip(*group, strict=True))) for key, group in sorted(groups.items()))


def find_regression(
    comparisons: Comparisons, max_increase: float = MAX_COST_INCREASE, min_standard_errors: float = MIN_STANDARD_ERRORS
) -> CostComparison | None:
    """Return the comparison of a decision type whose actions are worse under the costs of both generations."""
    passed_types = {
        item.decision_type for item in comparisons if not item.compute_excess(max_increase, min_standard_errors) > 0
    }
    return next((item for item in comparisons if item.decision_type not in passed_types), None)


def find_confirmed_regression(
    by_tower: Sequence[Comparisons], decision_type: DecisionType, min_other_row_count: int = 0
) -> CostComparison | None:
    """Return a regression on the rows of all towers that one tower can neither cause nor hide.

    The tower with the largest increase decides only if the others have fewer than `min_other_row_count` rows.
    """
    parts = [tuple(item for item in part if item.decision_type == decision_type) for part in by_tower]
    parts = sorted(filter(None, parts), key=lambda part: min(item.cost_sum - item.reference_sum for item in part))

    def pool_towers(towers: Sequence[Comparisons]) -> CostComparison | None:
        if (regression := find_regression(merge_comparisons(towers))) is None:
            return None
        has_others = sum(part[0].row_count for part in towers[:-1]) >= min_other_row_count
        return None if has_others and not find_regression(merge_comparisons(towers[:-1])) else regression

    return pool_towers(parts) or pool_towers(parts[1:])


def _subtract_diagonal(costs: CostMatrix) -> CostMatrix:
    return np.asarray(costs - costs.diagonal()[:, np.newaxis], np.float64)
