import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.model.format.row_encoding import RowCodec
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.tensors import build_model
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import compute_row_losses
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import DecisionType, Gate, Head, LabelledRows, ModelPair
from cellcascade.model.training.precision import estimate_precision_loss, fit_row_encodings
from tests.model.synthetic import draw_rows, get_trained_pair


def test_selected_encoding_meets_the_limits_on_new_escalated_rows():
    pair, rows = get_trained_pair(), draw_rows(60_000, seed=2)
    gates = fit_row_encodings(pair, draw_rows(2000, seed=1))
    gate, codec = ConfidenceGate(pair.hub.spec.heads, gates), RowCodec(gates, rows.features.shape[1])
    tower_logits = compute_all_logits(pair.tower, rows.features)
    rows = select_rows(rows, gate.evaluate_tower(tower_logits, rows.decision_types, rows.features)[2])
    exact, reduced = (
        gate.compute_hub_probabilities(compute_all_logits(pair.hub, features), rows.decision_types)
        for features in (rows.features, codec.round_features(rows.decision_types, rows.features))
    )
    assert codec.has_compact_encoding and codec.bit_count <= 10
    assert 0 < (exact.argmax(axis=1) != reduced.argmax(axis=1)).mean() <= 0.02
    assert compute_row_losses(reduced, rows.labels).mean() <= 1.005 * compute_row_losses(exact, rows.labels).mean()


@pytest.mark.parametrize(("gain", "expected_bit_counts"), [(30, {12, 16}), (1e5, {None})])
def test_model_that_reads_a_small_difference_gets_more_bits_or_exact_rows(gain, expected_bit_counts):
    arrays = {"layer0.weight": np.float32([[0, -gain], [0, gain]]), "layer0.bias": np.zeros(2, np.float32)}
    hub = build_model("mlp", 2, [Head(DecisionType.HANDOFF, 2)], arrays, [])
    tower = dataclasses.replace(hub, tensors=arrays | {"layer0.weight": np.float32([[0, 1], [0, 0]])})
    level, difference = np.random.default_rng(0).standard_normal((2, 2000), np.float32)
    zeros = np.zeros(2000, np.uint8)
    rows = LabelledRows(zeros, np.column_stack([level, level + difference / gain]), zeros)
    (gate,) = fit_row_encodings(ModelPair(tower, hub, (Gate(DecisionType.HANDOFF, 0.05, 1.0, 1.0),)), rows)
    assert (gate.row_encoding and gate.row_encoding.bit_count) in expected_bit_counts


def test_estimate_from_few_rows_matches_the_count_on_many():
    random = np.random.default_rng(0)
    logits = random.standard_normal(200_000)
    exact, reduced = (
        np.float32(1 / (1 + np.exp(np.outer(values, [1, -1]))))
        for values in (logits, logits + random.normal(0, 0.06, len(logits)))
    )
    for costs in (-np.eye(2), np.array([[0.0, 1.0], [3.0, 0.0]])):
        expected = ((exact @ costs).argmin(axis=1) != (reduced @ costs).argmin(axis=1)).mean()
        actual = estimate_precision_loss(exact[:400], reduced[:400], costs).changed_action_share
        assert actual == pytest.approx(expected, rel=0.3)


def test_row_that_fails_at_reduced_precision_exceeds_the_limit():
    exact = np.float32([[0.2, 0.8], [0.6, 0.4]])
    assert not estimate_precision_loss(exact, exact * np.float32([[1], [np.nan]]), -np.eye(2)).limit_ratio <= 1


def create_wide_pair(hub_weights):
    """The tower reads only the first of 96 columns. The last one is an integer."""
    arrays = {"layer0.weight": np.float32(np.outer(hub_weights, [0, 1])), "layer0.bias": np.zeros(2, np.float32)}
    hub = build_model("mlp", 96, [Head(DecisionType.HANDOFF, 2)], arrays, [])
    tower_weights = np.float32(np.outer(hub_weights * (np.arange(96) == 0), [0, 1]))
    tower = dataclasses.replace(hub, tensors=arrays | {"layer0.weight": tower_weights})
    features, zeros = np.random.default_rng(0).standard_normal((4000, 96), np.float32), np.zeros(4000, np.uint8)
    features[:, -1] = np.rint(30 * features[:, -1])
    return ModelPair(tower, hub, (Gate(DecisionType.HANDOFF, 0.3, 1.0, 1.0),)), LabelledRows(zeros, features, zeros)


def test_coarse_levels_spend_their_bits_on_the_columns_that_the_hub_reads():
    pair, rows = create_wide_pair(np.repeat([0.5, 0.01, 0], [8, 87, 1]))
    (gate,) = fit_row_encodings(pair, rows)
    compact, *_, coarsest = RowCodec([gate], 96).levels
    rounded = coarsest.round_features(rows.decision_types, rows.features)
    exact, reduced = (compute_all_logits(pair.hub, features).argmax(axis=1) for features in (rows.features, rounded))
    assert coarsest.compact_row_bytes < 0.3 * compact.compact_row_bytes
    assert 0 < (exact != reduced).mean() <= gate.coarse_encoding.changed_action_shares[-1] < 0.05
    np.testing.assert_array_equal(rounded[:, -1], rows.features[:, -1])


def test_level_that_is_hardly_better_than_a_fallback_is_left_out():
    pair, rows = create_wide_pair(np.repeat([0.2, 0], [95, 1]))
    (gate,) = fit_row_encodings(pair, rows)
    assert 0 < len(gate.coarse_encoding.thresholds) < 5


def create_two_type_pair(tower_weights, hub_weights):
    """The weights are by column and decision type. Column 99 is an integer in the interference rows."""
    heads, models = [Head(item, 2) for item in DecisionType], []
    for weights in (tower_weights, hub_weights):
        arrays = {"layer0.weight": np.float32(np.kron(weights, [0, 1])), "layer0.bias": np.zeros(4, np.float32)}
        models.append(build_model("mlp", 100, heads, arrays, []))
    features = np.random.default_rng(0).standard_normal((8000, 100), np.float32)
    features[1::2, 99] = np.rint(3 * features[1::2, 99])
    rows = LabelledRows(np.resize(np.uint8([0, 1]), 8000), features, np.zeros(8000, np.uint8))
    return ModelPair(*models, tuple(Gate(item, 0.2, 1.0, 1.0) for item in DecisionType)), rows


def test_no_level_applies_to_a_decision_type_on_which_it_was_not_measured():
    hub_weights = np.zeros((100, 2))
    hub_weights[:10, 0] = hub_weights[50:60, 1] = 1
    pair, rows = create_two_type_pair(hub_weights * (np.arange(100) % 10 < 5)[:, np.newaxis], hub_weights)
    gates, handoff_rows = fit_row_encodings(pair, rows), select_rows(rows, rows.decision_types == 0)
    assert gates[0].coarse_encoding

    for previous in (None, gates[0].coarse_encoding):
        previous_gates = tuple(replace(gate, coarse_encoding=previous) for gate in gates)
        refitted = fit_row_encodings(dataclasses.replace(pair, gates=previous_gates), handoff_rows)
        assert [gate.coarse_encoding for gate in refitted] == [previous, previous]

    previous_gates = gates[0], replace(gates[1], coarse_encoding=None)  # As after a publish of one decision type.
    assert (
        len(RowCodec(fit_row_encodings(dataclasses.replace(pair, gates=previous_gates), handoff_rows), 100).levels) == 1
    )


def test_each_level_beats_the_fallback_of_each_decision_type():
    tower_weights, hub_weights = np.zeros((2, 100, 2))
    tower_weights[:2, 0] = hub_weights[:10, 0] = 1
    tower_weights[50:90, 1] = hub_weights[50:90, 1] = 0.5
    tower_weights[88:90, 1] = 0.4
    pair, rows = create_two_type_pair(tower_weights, hub_weights)
    levels = RowCodec(fit_row_encodings(pair, rows), 100).levels
    rows = select_rows(rows, rows.decision_types == 1)

    def count_changed_actions(weights, features):
        return ((features @ weights[:, 1] > 0) != (rows.features @ hub_weights[:, 1] > 0)).sum()

    coarsest_features = levels[-1].round_features(rows.decision_types, rows.features)
    assert len(levels) > 1
    assert count_changed_actions(hub_weights, coarsest_features) < count_changed_actions(tower_weights, rows.features)


def test_levels_are_measured_with_the_form_of_their_answers():
    """The first two classes are so close that the one-byte answers from level 3 on cannot tell them apart."""
    arrays = {"layer0.weight": np.zeros((4, 64), np.float32), "layer0.bias": np.float32([5, 5] + [0] * 62)}
    arrays["layer0.weight"][0, 0] = 0.005
    model = build_model("mlp", 4, [Head(DecisionType.HANDOFF, 64)], arrays, [])
    features, zeros = np.random.default_rng(0).standard_normal((1000, 4), np.float32), np.zeros(1000, np.uint8)
    tower = dataclasses.replace(model, tensors=arrays | {"layer0.bias": np.float32([5.002, 5] + [0] * 62)})
    pair = ModelPair(tower, model, (Gate(DecisionType.HANDOFF, 0.3, 1.0, 1.0),))
    (gate,) = fit_row_encodings(pair, LabelledRows(zeros, features, zeros))
    assert len(gate.coarse_encoding.thresholds) == 2
