"""Counts the work of a round that one thread, or the holder of the round's lock, has to do."""

import threading
from unittest import mock

import numpy as np

from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.delta import fixed_point
from cellcascade.model import batch_process
from cellcascade.model.serving.mlp import MlpRuntime, create_mlp
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import DecisionType, Head, ModelPair
from cellcascade.model.training import distillation
from tests.core.support import build_batch, build_delta, build_pair, build_rows
from tests.core.virtual_core import run_on_core


def test_child_process_divides_the_rows_of_a_large_model_among_its_threads(monkeypatch):
    model, features = create_mlp((4, 1500, 1500), [Head(DecisionType.HANDOFF, 2)], 0), build_rows(400, 0).features
    expected, compute_logits, calls = compute_all_logits(model, features), MlpRuntime.compute_logits, []

    def record_call(self, rows):
        calls.append((threading.current_thread() is threading.main_thread(), len(rows)))
        return compute_logits(self, rows)

    monkeypatch.setattr(batch_process, "current", batch_process.BatchProcess(4))
    monkeypatch.setattr(MlpRuntime, "compute_logits", record_call)

    np.testing.assert_allclose(compute_all_logits(model, features), expected, atol=1e-5)
    assert calls == [(False, 100)] * 4


def test_distillation_evaluates_each_row_once():
    pair = build_pair()
    pair = ModelPair(build_pair(1).tower, pair.hub, pair.gates)  # Its gate has the fallback model of another teacher.

    with mock.patch.object(distillation, "compute_all_logits", wraps=compute_all_logits) as evaluate:
        assert distillation.attach_fallback_models(pair, build_rows(3000, 0)).gates[0].fallback

    assert sum(len(call.args[1]) for call in evaluate.call_args_list) == 4096


@run_on_core()
async def test_sum_of_a_batch_is_validated_without_the_lock_of_the_round(core):
    batch, compute_magnitude, lock_states = build_batch(build_delta(0)), fixed_point._compute_magnitude, []
    add_batch, intakes = BatchIntake._add_batch, []

    def record_intake(self, *arguments):
        intakes.append(self)
        return add_batch(self, *arguments)

    def record_lock_state(values):
        lock_states.append(intakes[0]._round_lock.locked())
        return compute_magnitude(values)

    with (
        mock.patch.object(BatchIntake, "_add_batch", record_intake),
        mock.patch.object(fixed_point, "_compute_magnitude", record_lock_state),
    ):
        await core.submit_batch(batch)

    assert lock_states == [False]
