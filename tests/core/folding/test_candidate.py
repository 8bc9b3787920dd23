import dataclasses
import subprocess
from unittest import mock

import numpy as np
import pytest

from cellcascade.background.jobs import run_to_completion
from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding import fold_process
from cellcascade.core.folding.candidate import build_candidate
from cellcascade.core.validation.model_checks import validate_import
from cellcascade.core.validation.model_cost import compute_row_limit
from cellcascade.core.validation.recent_rows import decode_state
from cellcascade.delta.codec import parse_update
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.fold import fold_sum, recompute_tower_patch
from cellcascade.delta.merge import BatchBuilder, BatchSum
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.records import Delta
from cellcascade.errors import InputError
from cellcascade.generation.model_store import save_model
from cellcascade.lab.checker.deltas import MIN_STEP
from cellcascade.model.format.files import read_model, write_model_pair
from cellcascade.model.format.rows import allocate_rows, encode_rows
from cellcascade.model.format.tensors import build_model, get_trainable_vector
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.training.calibration import calibrate_gates
from cellcascade.model.training.evaluation import evaluate_pair
from cellcascade.model.training.pair import train_model_pair
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk
from cellcascade.tower.deltas.training import train_delta
from tests.model.synthetic import HEADS, draw_rows, encode_delta, get_trained_pair, remove_fallback_models

SETTINGS = LearningSettings(sample_rows=200, recent_sample_rows=3000)


def sum_contents(pair, contents, settings=SETTINGS):
    builder, batch_sum = BatchBuilder(1, "hub-1", settings), BatchSum(pair.tower.spec, 1)
    for sequence, content in enumerate(contents):
        builder.add_delta(encode_delta(content, sequence), ("a", "b"), staleness=0)
    batch_sum.add_batch(builder.build_batch())
    return batch_sum


def train_contents(pair, generation):
    tower_rows = (draw_rows(1000, seed=100 * generation + index, drift=1) for index in range(4))
    return [run_to_completion(train_delta(pair.tower, generation, 1, rows, SETTINGS, seed=0)) for rows in tower_rows]


def test_both_models_recover_from_drift_through_reproducible_patches():
    pair, state, test_rows = get_trained_pair(), None, draw_rows(5000, seed=1, drift=1)
    before = evaluate_pair(pair, test_rows)
    for generation in range(1, 7):
        contents = train_contents(pair, generation)
        candidate = build_candidate(pair, sum_contents(pair, contents), state, SETTINGS, generation=generation)
        deltas = [Delta(entry.id, contents[entry.id.sequence]) for entry in candidate.receipt.entries]
        assert recompute_tower_patch(pair.tower.spec, candidate.receipt, deltas) == candidate.tower_patch
        assert apply_patch(pair.tower, candidate.tower_patch).spec == candidate.pair.tower.spec != pair.tower.spec
        assert apply_patch(pair.hub, candidate.hub_patch).spec == candidate.pair.hub.spec != pair.hub.spec
        pair, state = candidate.pair, candidate.state
    after = evaluate_pair(pair, test_rows)
    assert after.tower_log_loss < 0.8 * before.tower_log_loss
    assert after.hub_log_loss < 0.5 * before.hub_log_loss
    assert after.escalation_share == pytest.approx(SETTINGS.escalation_share, abs=0.015)
    assert len(decode_state(state).get_rows(pair)) == SETTINGS.recent_sample_rows


def fold_in_child(tmp_path, monkeypatch):
    """Return the result of `fold_batches`, which may not build a candidate in this process, and the expected one."""
    pair, disk = get_trained_pair(), FileDisk(tmp_path / "data")
    for model in (pair.tower, pair.hub):
        save_model(BlobStore(disk), model)
    arguments = sum_contents(pair, train_contents(pair, 1)), None, SETTINGS, 1
    monkeypatch.setattr(fold_process, "build_candidate", mock.Mock(side_effect=AssertionError))
    return fold_process.fold_batches(BlobStore(disk), pair, None, *arguments), build_candidate(pair, *arguments)


def crash_children(monkeypatch, crash_count, signal_name="FPE"):
    run_process, commands = subprocess.run, [["sh", "-c", f"kill -{signal_name} $$"]] * crash_count

    def run_command(command, **options):
        return run_process(commands.pop() if commands else command, **options)

    monkeypatch.setattr(subprocess, "run", run_command)


@pytest.mark.parametrize("crash_count", [0, 1])
def test_round_has_the_same_result_in_a_child_process_or_after_its_failure(tmp_path, monkeypatch, crash_count):
    crash_children(monkeypatch, crash_count)

    actual, expected = fold_in_child(tmp_path, monkeypatch)

    assert expected.hub_patch and dataclasses.replace(actual, pair=expected.pair) == expected
    assert actual.pair.gates == expected.pair.gates
    assert (actual.pair.tower.spec, actual.pair.hub.spec) == (expected.pair.tower.spec, expected.pair.hub.spec)


def test_round_whose_rows_keep_crashing_the_child_is_folded_without_them_and_rejected(tmp_path, monkeypatch):
    crash_children(monkeypatch, 2)

    actual, expected = fold_in_child(tmp_path, monkeypatch)

    assert "ended with signal 8" in actual.rejection and actual.receipt.entries == expected.receipt.entries
    assert not decode_state(actual.state).rounds


def check_update_is_in_weights(parent, batch_sum, candidate):
    """The weights must have moved by most of the update times a step that the lab's checker accepts."""
    expected = np.zeros(parent.tower.spec.parameter_count, np.float32)
    parse_update(fold_sum(batch_sum.total, candidate.receipt.step), len(expected)).add_to(expected)
    actual = get_trainable_vector(candidate.pair.tower) - get_trainable_vector(parent.tower)
    assert candidate.receipt.step >= MIN_STEP
    assert np.linalg.norm(actual - expected) <= np.linalg.norm(expected) / 2 and actual.any()


@pytest.mark.parametrize(
    ("scale", "is_rejected"),
    [
        pytest.param(-1e-5, False, id="a small step is lost to rounding"),
        pytest.param(-0.01, False, id="a small step is harmless"),
        pytest.param(-1, True, id="every step is harmful"),
    ],
)
def test_update_that_raises_the_loss_is_in_the_weights(scale, is_rejected):
    pair, rows = get_trained_pair(), draw_rows(500, seed=1, drift=1)
    trained = run_to_completion(train_delta(pair.tower, 1, 1, rows, SETTINGS, seed=0))
    update = np.zeros(pair.tower.spec.parameter_count, np.float32)
    parse_update(trained.update, len(update)).add_to(update)
    batch_sum = sum_contents(pair, [build_delta_content(1, 1, scale * update, 1000, rows)])

    candidate = build_candidate(pair, batch_sum, None, SETTINGS, generation=0)

    check_update_is_in_weights(pair, batch_sum, candidate)
    assert (candidate.rejection is not None) == is_rejected


def test_harmful_delta_is_folded_with_a_smaller_step():
    pair, settings = get_trained_pair(), LearningSettings(clip_norm=100)
    content = build_delta_content(1, 1, -get_trainable_vector(pair.tower), 1000, draw_rows(500, seed=1))
    candidate = build_candidate(pair, sum_contents(pair, [content], settings), None, settings, generation=0)
    assert 0 < candidate.receipt.step < 0.25
    assert len(candidate.receipt.entries) == 1


@pytest.mark.parametrize("scale", [1e4, 1e8])
def test_update_that_raises_the_loss_through_unscaled_features_is_folded_and_rejected(scale):
    pair, rows = get_trained_pair(), draw_rows(500, seed=1)
    rows.features[:, 0] = scale * np.sign(rows.features[:, 0])
    name = next(name for name, array in pair.tower.tensors.items() if array.ndim == 2)
    weights = pair.tower.tensors[name].copy()
    weights[0] /= scale
    tower = build_model("mlp", pair.tower.spec.feature_count, HEADS, pair.tower.tensors | {name: weights}, [name])
    pair = dataclasses.replace(pair, tower=tower)
    update = np.random.default_rng(0).normal(0, 0.01, tower.spec.parameter_count).astype(np.float32)
    batch_sum = sum_contents(pair, [build_delta_content(1, 1, update, 1000, rows)])

    candidate = build_candidate(pair, batch_sum, None, SETTINGS, generation=0)

    assert "raises the log loss" in candidate.rejection
    check_update_is_in_weights(pair, batch_sum, candidate)


def test_update_that_is_harmful_with_every_step_is_rejected():
    pair, settings = get_trained_pair(), LearningSettings(clip_norm=100)
    content = build_delta_content(
        1, 1, np.full(pair.tower.spec.parameter_count, 5, np.float32), 1000, draw_rows(500, seed=1)
    )
    candidate = build_candidate(pair, sum_contents(pair, [content], settings), None, settings, generation=0)
    assert "raises the log loss" in candidate.rejection and len(candidate.receipt.entries) == 1


@pytest.mark.parametrize("state", [None, b"corrupt", encode_rows(allocate_rows(500, 9))], ids=["none", "bad", "wide"])
def test_round_without_usable_samples_keeps_the_hub_model_and_the_gates(state):
    pair = get_trained_pair()
    content = build_delta_content(1, 1, get_trainable_vector(pair.tower) / 100, 1000, allocate_rows(50, 7))
    candidate = build_candidate(pair, sum_contents(pair, [content]), state, SETTINGS, generation=0)
    assert (candidate.hub_patch, candidate.hub_error) == (None, None)
    assert remove_fallback_models(candidate.pair.gates) == remove_fallback_models(pair.gates)
    assert candidate.pair.tower.spec != pair.tower.spec


@pytest.mark.parametrize("hub_trainer", [None, "missing_module:train"])
def test_imported_pair_learns_and_a_broken_hub_trainer_does_not_stop_the_fold(tmp_path, hub_trainer):
    tower, hub = (read_model([str(path)]).model for path in write_model_pair(get_trained_pair(), tmp_path, "onnx"))
    pair = dataclasses.replace(get_trained_pair(), tower=tower, hub=hub)
    batch_sum = sum_contents(pair, train_contents(pair, 1))
    candidate = build_candidate(pair, batch_sum, None, LearningSettings(hub_trainer=hub_trainer), generation=0)
    before, after = (evaluate_pair(version, draw_rows(3000, drift=1)) for version in (pair, candidate.pair))
    assert after.tower_log_loss < before.tower_log_loss
    assert (candidate.hub_patch is None) == ("missing_module" in str(candidate.hub_error)) == (hub_trainer is not None)


def test_import_validation_rejects_weak_pairs():
    pair, rows = get_trained_pair(), draw_rows(2000, seed=1)
    state = encode_rows(rows)
    validate_import(pair, pair, state, SETTINGS)
    uncertain = dataclasses.replace(pair, gates=calibrate_gates(pair.tower, pair.hub, rows, 0.4))
    with pytest.raises(InputError, match=r"escalates (39\.9|40\.0)% of 2000 recent rows"):
        validate_import(uncertain, pair, state, SETTINGS)
    with pytest.raises(InputError, match="log loss"):
        validate_import(train_model_pair(rows, HEADS, 6, step_count=0), pair, state, SETTINGS)
    validate_import(uncertain, None, None, SETTINGS)


def test_the_costlier_model_limits_the_rows_of_a_check():
    small, large = (create_mlp((8, width, width), HEADS, seed=0) for width in (8, 1024))
    assert compute_row_limit(small, large) == compute_row_limit(large, small) == compute_row_limit(large)
    assert compute_row_limit(large) < compute_row_limit(small)
