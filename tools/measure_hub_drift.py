"""Follow a trained dense hub model through drift, with the steps and the validation rows that a 2 GB model gets.

Usage: python tools/measure_hub_drift.py SEED STEP_COUNT...

The model has 40 MB, because one of 2 GB cannot be trained from scratch on a CPU. A missed handoff costs five other
errors. Each line gives the cost of 1,000 decisions. A run takes about five minutes on one core.
"""

import sys
from unittest.mock import patch

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding import hub_training
from cellcascade.core.validation import model_cost
from cellcascade.lab.bench.quality import fleet
from cellcascade.lab.bench.quality.advantage import create_cost_schema, measure_costs
from cellcascade.lab.workload.dense_model import create_dense_model
from cellcascade.lab.workload.dense_training import train_dense_model
from cellcascade.model.format.rows import concatenate_rows
from cellcascade.model.format.tensors import attach_schema
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.model.training.calibration import calibrate_gates
from cellcascade.model.training.pair import train_model_pair

SIMULATOR = RadioSimulator()
SETTINGS = LearningSettings(sample_rows=512, max_hub_training_s=1e-6)
TOWER_COUNT, GENERATION_COUNT, HUB_WIDTH, HUB_STEP_COUNT = 32, 4, 576, 2000


def draw_drifted_rows(row_count: int, seed: int) -> list[LabelledRows]:
    return [SIMULATOR.draw_evaluation_rows(row_count, seed, index, drift=1.0) for index in range(TOWER_COUNT)]


def train_dense_pair(seed: int) -> ModelPair:
    rows = SIMULATOR.draw_training_rows(200_000, seed)
    schema = create_cost_schema(SIMULATOR.hub_feature_count, SIMULATOR.heads)
    small = train_model_pair(
        rows, SIMULATOR.heads, SIMULATOR.tower_feature_count, hub_widths=(8,), seed=seed, schema=schema
    )
    hub = create_dense_model(small.hub, HUB_WIDTH, rows.features[:8], seed)
    hub = attach_schema(train_dense_model(hub, rows, HUB_STEP_COUNT, seed, is_tuning=False), schema)
    calibration_rows = SIMULATOR.draw_training_rows(8192, seed + 1)
    return ModelPair(small.tower, hub, calibrate_gates(small.tower, hub, calibration_rows, SETTINGS.escalation_share))


def main() -> None:
    seed, *step_counts = map(int, sys.argv[1:])
    pair, test_rows = train_dense_pair(seed), concatenate_rows(draw_drifted_rows(384, 0))
    for step_count in step_counts:
        learning_fleet = fleet.LearningFleet(pair)
        with (
            patch.multiple(hub_training, _MIN_STEP_COUNT=step_count, _STEPS_TIMES_WEIGHTS_PER_S=0),
            patch.object(model_cost, "_MAX_ROWS_TIMES_WEIGHTS", 256 * pair.hub.spec.parameter_count),
            patch.object(fleet, "_SETTINGS", SETTINGS),
        ):
            for generation in range(1, GENERATION_COUNT + 1):
                learned = learning_fleet.run_period(draw_drifted_rows(4096, 100 * seed + generation))
                figures = measure_costs(learned, test_rows)
                costs = ", ".join(
                    f"{name} {1000 * figures[f'{name}_cost']:.0f}" for name in ("tower", "hub", "cascade")
                )
                print(
                    f"{step_count} steps, generation {generation}: {costs}; {figures['escalation_share']:.1%} escalate",
                    flush=True,
                )


if __name__ == "__main__":
    main()
