import dataclasses
import itertools

import numpy as np
import pytest

from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding import hub_training
from cellcascade.core.validation.recent_rows import weight_equally
from cellcascade.delta.codec import encode_update, scale_update
from cellcascade.delta.patch import apply_patch
from cellcascade.lab.workload import dense_model
from cellcascade.model import batch_process
from cellcascade.model.format.tensors import get_trainable_vector, replace_spec, replace_tensors
from cellcascade.model.serving.runtime import compute_all_logits, load_runtime
from cellcascade.model.training.evaluation import evaluate_pair
from tests.model.synthetic import draw_rows, get_trained_pair

ROWS = weight_equally(draw_rows(1024, seed=1, drift=1))


@pytest.fixture
def dense_pair(monkeypatch):
    """A pair whose hub model of 0.5 million weights counts as a large one."""
    monkeypatch.setattr(dense_model, "LAYER_COUNT", 2)
    monkeypatch.setattr(batch_process, "MIN_SHARED_WEIGHT_COUNT", 1 << 16)
    monkeypatch.setattr(hub_training, "_STEPS_TIMES_WEIGHTS_PER_S", 10**6 // 2)
    pair = get_trained_pair()
    return dataclasses.replace(pair, hub=dense_model.create_dense_model(pair.hub, 512, draw_rows(1000).features, 0))


def train_with_clock(monkeypatch, pair, settings, new_row_count=1024):
    """Each reading of the clock is one second later."""
    monkeypatch.setattr(hub_training, "monotonic", itertools.count().__next__)
    patch, row_count = hub_training.train_hub_model(pair, ROWS, new_row_count, [], settings, seed=0)
    return dataclasses.replace(pair, hub=apply_patch(pair.hub, patch)), row_count


def measure_drifted_loss(pair):
    return evaluate_pair(pair, draw_rows(1000, seed=2, drift=1)).hub_log_loss


def test_large_model_trains_until_the_time_limit(monkeypatch, dense_pair):
    short, short_count = train_with_clock(monkeypatch, dense_pair, LearningSettings(max_hub_training_s=0.5))
    long, long_count = train_with_clock(monkeypatch, dense_pair, LearningSettings(delta_period_s=8 * 84))
    assert (short_count, long_count) == (16 * 64, 100 * 64)
    assert measure_drifted_loss(long) < measure_drifted_loss(short) < measure_drifted_loss(dense_pair)


def test_small_model_gets_the_same_update_at_any_time_limit(monkeypatch):
    first, second = (
        train_with_clock(monkeypatch, get_trained_pair(), LearningSettings(max_hub_training_s=limit_s), 256)
        for limit_s in (0.5, 1e6)
    )
    assert first[0].hub.spec == second[0].hub.spec and first[1] == second[1] == 32 * 256


def test_batch_process_computes_the_same_logits_and_update(monkeypatch, dense_pair):
    settings, features = LearningSettings(max_hub_training_s=0.5), ROWS.rows.features
    expected_logits = compute_all_logits(dense_pair.hub, features, for_hub=True)
    expected, _ = train_with_clock(monkeypatch, dense_pair, settings)
    monkeypatch.setattr(batch_process, "current", batch_process.BatchProcess(3))
    actual, _ = train_with_clock(monkeypatch, dense_pair, settings)
    np.testing.assert_allclose(compute_all_logits(dense_pair.hub, features, for_hub=True), expected_logits, atol=1e-3)
    changes = [get_trainable_vector(pair.hub) - get_trainable_vector(dense_pair.hub) for pair in (actual, expected)]
    assert np.linalg.norm(changes[0] - changes[1]) < 0.05 * np.linalg.norm(changes[1])


def test_overlapped_steps_use_each_batch_once():
    trained_batches = []

    def train_model(model, parameters, batches, learning_rate):
        for batch in batches:
            trained_batches.append(batch)
            yield

    list(hub_training._overlap_steps(train_model, 3, None, {}, (index for index in range(1000)), 0.1))
    assert sorted(trained_batches) == list(range(1000))


def test_batch_process_quantizes_each_model_once(monkeypatch, dense_pair):
    monkeypatch.setattr(batch_process, "current", batch_process.BatchProcess(1))
    model = replace_spec(dense_pair.hub, precision="int8")
    patched = apply_patch(model, encode_update(np.full(model.spec.parameter_count, 1e-3, np.float32)))
    assert load_runtime(model, for_hub=True) is load_runtime(model, for_hub=True)
    assert load_runtime(patched, for_hub=True) is not load_runtime(model, for_hub=True)


@pytest.mark.parametrize("step", [1.0, 0.25, 1 / 256])
def test_scaled_patch_equals_the_patch_of_the_scaled_update(step):
    update = np.random.default_rng(0).standard_normal(1000, np.float32)
    assert scale_update(encode_update(update), step) == encode_update(update * np.float32(step))


def test_large_model_whose_layers_are_damped_learns_faster_with_raised_rates(monkeypatch, dense_pair):
    """The normalization undoes large input weights, so their gradients are small."""
    hub = replace_tensors(dense_pair.hub, {"input.weight": 30 * dense_pair.hub.tensors["input.weight"]})
    pair, settings = dataclasses.replace(dense_pair, hub=hub), LearningSettings(max_hub_training_s=50)
    plain, _ = train_with_clock(monkeypatch, pair, settings)
    monkeypatch.setattr(hub_training, "_MIN_LARGE_WEIGHT_COUNT", 0)
    raised, _ = train_with_clock(monkeypatch, pair, settings)
    changes = [
        np.linalg.norm(item.hub.tensors["input.weight"] - hub.tensors["input.weight"]) for item in (raised, plain)
    ]
    assert changes[0] > 10 * changes[1]
    assert measure_drifted_loss(raised) < measure_drifted_loss(plain) < measure_drifted_loss(pair)
