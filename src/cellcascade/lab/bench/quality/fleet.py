"""One hub's learning loop in one process: the production training, screening, merge and fold, without the links."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

import msgspec

from cellcascade.background.jobs import run_to_completion
from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding.candidate import build_candidate
from cellcascade.core.validation.recent_rows import roll_back_samples
from cellcascade.delta.merge import BatchBuilder, BatchSum
from cellcascade.delta.records import Delta, DeltaId
from cellcascade.delta.sample import SampleOrigin
from cellcascade.hub.deltas.screening import TowerScreening
from cellcascade.lab.bench.quality.advantage import measure_costs
from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, LabelledRows, ModelPair
from cellcascade.model.training.evaluation import evaluate_pair
from cellcascade.tower.deltas.objective import Objective, encode_requests, prepare_objective
from cellcascade.tower.deltas.scoring import measure_excess_loss
from cellcascade.tower.deltas.training import train_delta

_SETTINGS = LearningSettings()


class LearningFleet:
    def __init__(self, pair: ModelPair) -> None:
        self.pairs = [pair]
        """By generation, from 1."""
        self._refused_tower_indices: list[int] = []
        """One entry for each refused delta."""
        self._state: bytes | None = None
        self._screening = TowerScreening({})
        self._objectives: defaultdict[int, Objective] = defaultdict(Objective)

    def run_period(self, outcomes: Sequence[LabelledRows], requests: Sequence[Mapping[int, Floats]] = ()) -> ModelPair:
        """Return the generation that results from each tower's shuffled `outcomes`, and its last `requests`."""
        pair, generation = self.pairs[-1], len(self.pairs)
        served_model = ServedModel(generation, pair.hub.spec.feature_count, pair.gates, pair.tower, for_hub=False)
        builder, batch_sum = BatchBuilder(1, "hub", _SETTINGS), BatchSum(pair.tower.spec, 1)
        for index, all_rows in enumerate(outcomes):
            if len(rows := select_rows(all_rows, slice(_SETTINGS.max_outcome_rows))) < _SETTINGS.min_outcome_rows:
                continue
            excess_loss = run_to_completion(measure_excess_loss(served_model, rows))
            features = requests[index] if requests else {}
            objective = run_to_completion(prepare_objective(served_model, rows, features, self._objectives[index]))
            self._objectives[index] = objective
            encoded = encode_requests(served_model, objective, features, _SETTINGS.sample_rows)
            origin = SampleOrigin(f"tower-{index}", len(all_rows), generation, excess_loss, generation, encoded)
            training = train_delta(pair.tower, generation, 1, rows, _SETTINGS, generation, origin, objective)
            content = run_to_completion(training)
            data = msgspec.msgpack.encode(Delta(DeltaId(origin.tower_id, "0" * 16, generation), content))
            if self._screening.screen_delta(data, now_s=generation, period_s=1, now_unix_s=generation):
                self._refused_tower_indices.append(index)
            else:
                builder.add_delta(data, machine_ids=(), staleness=0)
        batch_sum.add_batch(builder.build_batch())
        candidate = build_candidate(pair, batch_sum, self._state, _SETTINGS, generation)
        self._state = candidate.state
        self.pairs.append(pair if candidate.rejection else candidate.pair)
        return self.pairs[-1]

    def roll_back(self, generation: int) -> None:
        self.pairs.append(self.pairs[generation - 1])
        self._objectives.clear()
        self._state = roll_back_samples(self._state, generation, len(self.pairs))

    def summarize_run(self, test_rows: LabelledRows, faulty_count: int, pre_drift_count: int = 1) -> dict[str, float]:
        """Summarize a run with `faulty_count` faulty towers and `pre_drift_count` generations before drift."""
        qualities = [evaluate_pair(pair, test_rows) for pair in self.pairs]
        escalation_losses = [quality.cascade_log_loss - quality.tower_log_loss for quality in qualities]
        first, last = qualities[0], qualities[-1]
        return {
            "tower_log_loss": last.tower_log_loss,
            "hub_log_loss": last.hub_log_loss,
            "cascade_log_loss": last.cascade_log_loss,
            "tower_log_loss_change": last.tower_log_loss - first.tower_log_loss,
            "hub_log_loss_change": last.hub_log_loss - first.hub_log_loss,
            "mean_cascade_log_loss": sum(quality.cascade_log_loss for quality in qualities) / len(qualities),
            "initial_escalation_loss": escalation_losses[pre_drift_count - 1],
            "max_escalation_loss": max(escalation_losses[pre_drift_count:]),
            **measure_costs(self.pairs[-1], test_rows),
            "faulty_deltas_refused": sum(index < faulty_count for index in self._refused_tower_indices),
            "healthy_deltas_refused": sum(index >= faulty_count for index in self._refused_tower_indices),
        }
