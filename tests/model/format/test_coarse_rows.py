"""Coarse rows and short answers."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.errors import InputError
from cellcascade.model.format.answer_encoding import decode_answers, encode_answers
from cellcascade.model.format.row_encoding import EXACT_PRIORITY, RowCodec, fit_row_encoding
from cellcascade.model.spec import CoarseEncoding, DecisionType, Gate

FEATURE_COUNT = 40
PRIORITIES = bytes([EXACT_PRIORITY, 128, 100, *[80] * 36, 0])
"""Level 1 gives these columns 8, 8, 7, 5 and 1 bits, and level 2 gives them 8, 8, 4, 2 and 1."""


def draw_features(row_count, seed):
    features = np.random.default_rng(seed).normal(-90, 10, (row_count, FEATURE_COUNT)).astype(np.float32)
    features[:, 0] = np.rint(features[:, 0])
    return features


def create_gates(priorities=PRIORITIES):
    coarse = CoarseEncoding(priorities, (40, 64), (0.01, 0.05))
    encodings = {item: fit_row_encoding(draw_features(2000, item), 8) for item in DecisionType}
    return [Gate(item, 0.1, 1.0, 1.0, encodings[item], coarse_encoding=coarse) for item in DecisionType]


def encode_body(codec, types, features):
    return codec.join_rows(codec.encode_compact_rows(types, features), is_compact=True)


def test_bodies_of_all_levels_decode_in_order():
    codec, features = RowCodec(create_gates(), FEATURE_COUNT), draw_features(30, 7)
    features[3, 5], features[4, -1] = 1234.567, np.nan
    types, levels = (np.arange(30) % 2).astype(np.uint8), [codec.levels[index] for index in (2, 0, 1, 1)]
    bodies = [encode_body(level, types, features) for level in levels]
    bodies.append(codec.join_rows(codec.encode_exact_rows(types, features), is_compact=False))
    row_counts, decoded_types, decoded = codec.decode_bodies(bodies)
    assert [level.compact_row_bytes for level in codec.levels] == [41, 27, 13]
    assert row_counts == [30] * 5 and decoded_types.tolist() == types.tolist() * 5
    expected = [*(level.round_features(types, features) for level in levels), features]
    np.testing.assert_array_equal(decoded, np.concatenate(expected))
    np.testing.assert_array_equal(decoded[:30, 0], features[:, 0])
    np.testing.assert_array_equal(decoded[[3, 4], [5, -1]], features[[3, 4], [5, -1]])
    errors = np.abs(decoded[:30] - features).max(axis=0)
    assert errors[1] < 0.2 < errors[2] < 3 < errors[3] < 13


def test_hub_without_the_levels_finds_no_row_in_a_coarse_body():
    gates, features = create_gates(), np.full((50, FEATURE_COUNT), 1e6, np.float32)
    coarse = RowCodec(gates, FEATURE_COUNT).levels[2]
    earlier = RowCodec([replace(gate, coarse_encoding=None) for gate in gates], FEATURE_COUNT)
    bodies = [encode_body(coarse, np.zeros(count, np.uint8), features[:count]) for count in range(1, 51)]
    assert max(map(len, bodies)) <= coarse.max_coarse_body_bytes
    assert earlier.decode_bodies(bodies)[0] == [0] * 50


@pytest.mark.parametrize("decision_type", DecisionType)
def test_compact_body_of_255_rows_is_not_taken_for_a_coarse_one(decision_type):
    codec, features = RowCodec(create_gates(), FEATURE_COUNT), draw_features(255, 1)
    types = np.full(255, decision_type, np.uint8)
    decoded = codec.decode_bodies([encode_body(codec, types, features)])[2]
    np.testing.assert_array_equal(decoded, codec.round_features(types, features))


def test_truncated_coarse_body_does_not_affect_other_bodies():
    codec, features, types = RowCodec(create_gates(), FEATURE_COUNT), draw_features(3, 1), np.zeros(3, np.uint8)
    body = encode_body(codec.levels[1], types, features)
    for other in [body[:size] for size in range(len(body))] + [b"\xff\x07" + body[2:]]:
        decoded = codec.decode_bodies([other, body])[2]
        np.testing.assert_array_equal(decoded[-3:], codec.levels[1].round_features(types, features))


def test_levels_need_the_same_encoding_in_all_gates_and_its_width():
    first, second = create_gates()
    assert len(RowCodec([first, replace(second, coarse_encoding=None)], FEATURE_COUNT).levels) == 1
    assert first.list_hashed_fields() != replace(first, coarse_encoding=None).list_hashed_fields()
    with pytest.raises(InputError, match="does not have 40 columns"):
        RowCodec(create_gates(PRIORITIES[1:]), FEATURE_COUNT)


@pytest.mark.parametrize("level", [1, 3])
def test_short_answer_has_a_probability_of_0_only_for_a_masked_class(level):
    probabilities = np.float32([[1, 0, 1e-30] + [0] * 6])
    decoded = decode_answers(encode_answers(probabilities, level), np.array([9]), 9, level)
    assert np.array_equal(decoded == 0, probabilities == 0)


@pytest.mark.parametrize(("level", "row_bytes", "max_error"), [(1, 128, 5e-4), (3, 64, 0.008)])
def test_short_answers_keep_the_probabilities_and_each_failure(level, row_bytes, max_error):
    probabilities = np.random.default_rng(0).dirichlet([0.05] * 64, 500).astype(np.float32)
    probabilities[0], probabilities[1], probabilities[2] = np.nan, [0.5, 0, 0.25, 0.25] + [0] * 60, np.eye(64)[5]
    data = encode_answers(probabilities, level)
    decoded = decode_answers(data, np.array([64, 4] + [64] * 498), 64, level)
    assert len(data) == 500 * row_bytes and np.isnan(decoded[0]).all() and not decoded[1, 4:].any()
    np.testing.assert_allclose(decoded[1:], probabilities[1:], atol=max_error)
    np.testing.assert_allclose(decoded[1:].sum(axis=1), 1, atol=1e-5)
