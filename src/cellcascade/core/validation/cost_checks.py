"""Compares the realized cost of two pairs on the core's rows. Each check raises InputError with the reason."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cellcascade.core.validation.recent_rows import LearningState, WeightedRows
from cellcascade.errors import InputError
from cellcascade.model.format.rows import select_rows
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.model.training.action_costs import (
    Actions,
    CostComparison,
    compare_costs,
    find_confirmed_regression,
    find_regression,
)
from cellcascade.model.training.evaluation import PairAnswers


class PairedActions(NamedTuple):
    """The actions of a pair and of its reference on `rows`, which have the pair's schema."""

    rows: WeightedRows
    actions: Actions
    reference: Actions

    def find_regression(self, min_other_row_count: int) -> CostComparison | None:
        """Return the result of `find_confirmed_regression` for the first decision type that has one."""
        by_sender = [
            compare_costs(
                select_rows(self.rows.rows, mask),
                self.actions.select_rows(mask),
                self.reference.select_rows(mask),
                self.rows.weights[mask],
            )
            for mask in (self.rows.senders == sender for sender in np.unique(self.rows.senders))
        ]
        results = (
            find_confirmed_regression(by_sender, gate.decision_type, min_other_row_count) for gate in self.actions.gates
        )
        return next(filter(None, results), None)

    def is_inconclusive(self) -> bool:
        """Return whether a regression is within one standard error of the costs, so that more rows may show one."""
        comparisons = compare_costs(self.rows.rows, self.actions, self.reference, self.rows.weights)
        upper_estimates = tuple(replace(item, cost_sum=item.cost_sum + item.variance**0.5) for item in comparisons)
        return find_regression(upper_estimates, min_standard_errors=0) is not None


def check_learned_costs(pair: ModelPair, parent: ModelPair, validation: WeightedRows) -> None:
    """The step search covers each model alone. This also covers the gates, which can change actions too."""
    if validation:
        actions, reference = (PairAnswers(item, validation.rows).choose_actions() for item in (pair, parent))
        if regression := find_regression(compare_costs(validation.rows, actions, reference, validation.weights)):
            raise InputError(regression.describe_costs("its parent"))


def select_cheapest_actions(rows: LabelledRows, actions: Actions, state: LearningState) -> bytes:
    """Return the next `state.cheapest_trusted_actions`, unless `actions` on the trusted `rows` are worse than those."""
    cheapest = np.frombuffer(state.cheapest_trusted_actions, np.uint8).copy()
    if len(cheapest) != len(rows):
        return actions.indices.tobytes()
    comparisons = compare_costs(rows, actions, actions._replace(indices=cheapest))
    if regression := find_regression(comparisons):
        raise InputError(f"on the trusted rows, {regression.describe_costs('its best ancestor')}")
    for item in comparisons:
        if item.cost_sum < item.reference_sum:
            np.copyto(cheapest, actions.indices, where=rows.decision_types == item.decision_type)
    return cheapest.tobytes()
