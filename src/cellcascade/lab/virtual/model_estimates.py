"""Estimates the cost and the size of a scenario's models without building them.

The CPU costs are from `measure_cost` on a 2.8 GHz Xeon. That of float16 is computed for a GPU, and not measured.
"""

from itertools import pairwise

from cellcascade.lab.scenario.file import ModelSettings, Scenario
from cellcascade.lab.workload.dense_model import LAYER_COUNT
from cellcascade.model.serving.cost import ModelCost

_RECURRENT_STEP_COST = ModelCost(2.6e-6, 0.8e-6)
_DENSE_COSTS_PER_MB = {
    "float32": ModelCost(93e-6, 3.5e-6),
    "int8": ModelCost(26e-6, 2.1e-6),
    "float16": ModelCost(0.5e-6, 1e-9),
}


def estimate_model_cost(scenario: Scenario, for_hub: bool) -> ModelCost:
    costs, model = scenario.costs, scenario.model
    if for_hub:
        parts = [
            (ModelCost(costs.hub_call_us, costs.hub_row_us), 1e-6),
            (_DENSE_COSTS_PER_MB[model.hub_precision], _compute_dense_mb(model.hub_dense_width)),
            (_RECURRENT_STEP_COST, model.hub_recurrent_step_count),
        ]
    else:
        parts = [
            (ModelCost(costs.tower_call_us, costs.tower_row_us), 1e-6),
            (_DENSE_COSTS_PER_MB[model.tower_precision], _compute_dense_mb(model.tower_dense_width)),
        ]
    return ModelCost(*(sum(cost[index] * factor for cost, factor in parts) for index in range(2)))


def estimate_tower_bytes(model: ModelSettings, feature_count: int) -> int:
    weight_count = sum(inputs * outputs for inputs, outputs in pairwise((feature_count, *model.tower_hidden_widths)))
    return 4 * weight_count + int(1e6 * (model.tower_table_mb + _compute_dense_mb(model.tower_dense_width)))


def _compute_dense_mb(width: int | None) -> float:
    return 4e-6 * LAYER_COUNT * (width or 0) ** 2
