"""The share of the hub model's advantage in cost that escalation gains, if a missed handoff costs five other errors."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from cellcascade.model.schema import Schema, create_implicit_schema
from cellcascade.model.spec import Head, LabelledRows, ModelPair
from cellcascade.model.training.evaluation import PairAnswers

_MISSED_HANDOFF_COST = 5


def create_cost_schema(feature_count: int, heads: Sequence[Head]) -> Schema:
    schema = create_implicit_schema(feature_count, {head.decision_type.label: head.class_count for head in heads})
    costs = 1 - np.eye(heads[0].class_count)
    costs[:, 0] *= _MISSED_HANDOFF_COST
    handoff = replace(schema.outputs[0], action_costs=tuple(map(tuple, costs.tolist())))
    return replace(schema, outputs=(handoff, *schema.outputs[1:]))


def measure_costs(pair: ModelPair, rows: LabelledRows) -> dict[str, float]:
    """Return the mean realized cost of the tower model, the hub model and the cascade, and the escalation share."""
    answers, figures = PairAnswers(pair, rows), {}
    for name in answers.probabilities:
        total = sum(score.costs.cost_sum for score in answers.compute_scores(name) if score.costs)
        figures[f"{name}_cost"] = total / len(rows)
    return figures | {"escalation_share": float(answers.is_escalated.mean())}


def compute_advantage_share(figures: Sequence[dict[str, float]]) -> float | None:
    """Pool the results of `measure_costs`. Return None if the hub model has no advantage."""
    tower, hub, cascade = (sum(item[f"{name}_cost"] for item in figures) for name in ("tower", "hub", "cascade"))
    return round((tower - cascade) / (tower - hub), 4) if tower > hub else None
