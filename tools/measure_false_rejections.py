"""Measure how often the checks reject healthy generations: python tools/measure_false_rejections.py TRACES

Each generation passes through the production checks offline, and each check repeats as it does in a fleet.
"""

import argparse
import itertools
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.admin.training_data.trace_reader import list_trace_paths, read_trace
from cellcascade.admin.training_data.traces import label_traces, list_serving_cells
from cellcascade.config.learning import LearningSettings
from cellcascade.core.release.trial import CANARY_COST_DEVIATION
from cellcascade.core.validation.model_checks import validate_import, validate_served_import
from cellcascade.core.validation.recent_rows import LearningState, weight_by_traffic
from cellcascade.delta.sample import Sample, SampleOrigin
from cellcascade.errors import InputError
from cellcascade.lab.bench.quality.fleet import LearningFleet
from cellcascade.model.format.rows import concatenate_rows, select_rows
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.publication import declare_schema
from cellcascade.model.spec import DecisionType, Head, LabelledRows, ModelPair
from cellcascade.model.training import action_costs as costs
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.pair import train_model_pair

SETTINGS = LearningSettings()
TOWER_COUNT, PAIR_COUNT, ROUND_COUNT = 30, 4, 10
REPORT_ROW_COUNT, REPORT_COUNT = 256, 16

DrawRows = Callable[[int, int], LabelledRows]
"""From a tower's index and a row count."""


def create_workload(traces_directory: Path | None, seed: int) -> tuple[list[ModelPair], DrawRows]:
    """Return pairs that differ only in their training seed. On traces, towers serve a random third of the days."""
    random, seeds = np.random.default_rng(seed), range(PAIR_COUNT * seed, PAIR_COUNT * (seed + 1))
    if traces_directory is None:
        simulator = RadioSimulator()
        training_rows = simulator.draw_training_rows(200_000, seed)
        pairs = [
            train_model_pair(training_rows, simulator.heads, simulator.tower_feature_count, seed=item) for item in seeds
        ]
        return pairs, lambda tower, count: simulator.draw_evaluation_rows(
            count, int(random.integers(2**31)), TOWER_COUNT * seed + tower
        )
    traces = [read_trace(path) for path in list_trace_paths(traces_directory)]
    days = sorted({trace.day for trace in traces})
    test_days = {days[index] for index in random.permutation(len(days))[::3]}
    training_rows = label_traces([trace for trace in traces if trace.day not in test_days])
    rows = label_traces(test_traces := [trace for trace in traces if trace.day in test_days])
    cell_ids, cell_indices = np.unique(list_serving_cells(test_traces), return_inverse=True)
    towers = (random.permutation(len(cell_ids)) % TOWER_COUNT)[cell_indices]
    heads = [Head(decision_type, 2) for decision_type in DecisionType]
    pairs = [train_model_pair(training_rows, heads, seed=item) for item in seeds]
    return pairs, lambda tower, count: select_rows(rows, random.choice(np.flatnonzero(towers == tower), count))


def declare_costs(pair: ModelPair, miss_cost: int) -> ModelPair:
    """Make the action `stay` cost `miss_cost` for any other handoff outcome."""
    matrix = 1 - np.eye(pair.tower.spec.heads[0].class_count)
    matrix[1:, 0] = miss_cost
    return declare_schema(
        pair, msgspec.convert({"outputs": {"handoff": {"action_costs": matrix.tolist()}}}, SchemaFile)
    )


def compare_pairs(pair: ModelPair, baseline: ModelPair, rows: LabelledRows, system: str) -> costs.Comparisons:
    return costs.compare_costs(rows, *(PairAnswers(item, rows).choose_actions(system) for item in (pair, baseline)))


def is_rejected_in_validation(
    pair: ModelPair, baseline: ModelPair, draw_rows: DrawRows, initial_round_count: int
) -> bool:
    """`publish` has the samples of `initial_round_count` rounds. The deferred validation follows each further one."""
    state = LearningState()
    try:
        for index in range(1, 2 * ROUND_COUNT):
            if index == initial_round_count + 1 and validate_import(
                pair, baseline, msgspec.msgpack.encode(state), SETTINGS
            ):
                return False
            samples = [
                Sample(SampleOrigin(f"t{tower}"), draw_rows(tower, SETTINGS.sample_rows))
                for tower in range(TOWER_COUNT)
            ]
            state.add_round(index, weight_by_traffic(samples, pair), pair, SETTINGS.recent_sample_rows)
            arguments = (
                pair,
                initial_round_count + 1,
                msgspec.msgpack.encode(state),
                [],
                SETTINGS,
                TOWER_COUNT,
                baseline,
            )
            if index > initial_round_count and validate_served_import(*arguments).is_valid:
                return False
    except InputError:
        return True
    return False


def is_rejected_in_trial(pair: ModelPair, baseline: ModelPair, draw_rows: DrawRows, towers: list[int]) -> bool:
    """The stage lasts until each tower has scored as many outcomes as it ever does, which is the worst case."""
    deviation = CANARY_COST_DEVIATION if len(towers) < TOWER_COUNT else 0
    totals: list[costs.Comparisons] = [()] * len(towers)
    for _ in range(REPORT_COUNT):
        reports = [compare_pairs(pair, baseline, draw_rows(tower, REPORT_ROW_COUNT), "tower") for tower in towers]
        totals = [costs.merge_comparisons(parts) for parts in zip(totals, reports, strict=True)]
        by_tower = [
            tuple(
                msgspec.structs.replace(item, variance=item.variance + (deviation * item.reference_sum) ** 2)
                for item in part
            )
            for part in totals
        ]
        for decision_type in DecisionType:
            votes = [
                costs.find_regression(tuple(item for item in part if item.decision_type == decision_type))
                for part in by_tower
            ]
            if 2 * sum(map(bool, votes)) > len(towers) or costs.find_confirmed_regression(by_tower, decision_type):
                return True
    return False


def list_outcomes(traces_directory: Path | None, seed: int) -> Iterator[tuple[str, str, bool]]:
    """Yield the kind of a generation, a check, and whether it has rejected the generation."""
    random, (trained_pairs, draw_rows) = np.random.default_rng([1, seed]), create_workload(traces_directory, seed)
    test_rows = concatenate_rows([draw_rows(tower, 4096) for tower in range(TOWER_COUNT)])

    def run_trials(kind: str, pair: ModelPair, baseline: ModelPair) -> Iterator[tuple[str, str, bool]]:
        for count in (2, 6, TOWER_COUNT):
            towers = random.permutation(TOWER_COUNT)[:count].tolist()
            yield kind, f"trial on {count} towers", is_rejected_in_trial(pair, baseline, draw_rows, towers)

    for miss_cost in (1, 5):
        pairs = [declare_costs(pair, miss_cost) for pair in trained_pairs]
        for pair, baseline in itertools.permutations(pairs, 2):
            comparisons = (
                item for name in ("tower", "cascade") for item in compare_pairs(pair, baseline, test_rows, name)
            )
            increase = max(item.cost_sum / item.reference_sum - 1 for item in comparisons)
            kind = f"import, cost {'under +2%' if increase < 0.02 else '+2 to +5%' if increase < 0.05 else 'over +5%'}"
            for count in (0, 1, 9):
                yield (
                    kind,
                    f"validation after {count} rounds",
                    is_rejected_in_validation(pair, baseline, draw_rows, count),
                )
            yield from run_trials(kind, pair, baseline)
        fleet = LearningFleet(pairs[0])
        for _ in range(ROUND_COUNT):
            parent, pair = fleet.pairs[-1], fleet.run_period([draw_rows(tower, 1000) for tower in range(TOWER_COUNT)])
            yield "learned", "validation", pair is parent
            yield from run_trials("learned", pair, parent)


def count_outcomes(traces_directory: Path | None, seed: int) -> Counter[tuple[str, str, str, bool]]:
    workload = "simulator" if traces_directory is None else "traces"
    return Counter((workload, *outcome) for outcome in list_outcomes(traces_directory, seed))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path)
    parser.add_argument("--seeds", type=int, nargs=2, default=(101, 111), metavar=("FIRST", "STOP"))
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    cases = itertools.product((None, options.traces), range(*options.seeds))
    with ProcessPoolExecutor(options.processes) as executor:
        counts = sum(executor.map(count_outcomes, *zip(*cases, strict=True)), Counter())
    for key in sorted({key[:3] for key in counts}):
        print(f"{' | '.join(key)} | {counts[*key, True]} of {counts[*key, True] + counts[*key, False]} rejected")


if __name__ == "__main__":
    main()
