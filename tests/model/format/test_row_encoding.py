import msgspec
import numpy as np
import pytest

from cellcascade.errors import InputError
from cellcascade.model.format.row_encoding import RowCodec, fit_row_encoding
from cellcascade.model.spec import DecisionType, Gate

INTEGER_COLUMNS = slice(3, 7)


def draw_features(row_count, seed):
    random = np.random.default_rng(seed)
    columns = [
        random.normal(0, 1, row_count),
        random.normal(-90, 10, row_count),
        random.uniform(0, 1e6, row_count) + 0.5,
        random.integers(0, 2, row_count),
        random.integers(-120, -110, row_count),
        random.integers(0, 504, row_count),
        random.integers(1 << 23, 1 << 24, row_count),
    ]
    return np.column_stack(columns).astype(np.float32)


def create_codec(bit_count, decision_types=tuple(DecisionType)):
    encodings = {item: fit_row_encoding(draw_features(2000, item), bit_count) for item in decision_types}
    return RowCodec([Gate(item, 0.1, 1.0, 1.0, row_encoding=encodings.get(item)) for item in DecisionType], 7)


@pytest.mark.parametrize("bit_count", [4, 6, 8, 9, 12, 16])
def test_mixed_bodies_decode_in_order(bit_count):
    codec, features = create_codec(bit_count), draw_features(60, 7)
    features[5, 0], features[6, 1], features[7, 2] = 1234.567, np.nan, -np.inf
    types = (np.arange(60) % 2).astype(np.uint8)
    rows = {True: codec.encode_compact_rows(types, features), False: codec.encode_exact_rows(types, features)}
    parts = [(0, 9, True), (9, 12, False), (12, 12, True), (12, 13, True), (13, 20, False), (20, 60, True)]
    bodies = [codec.join_rows(rows[is_compact][start:stop], is_compact) for start, stop, is_compact in parts]
    row_counts, decoded_types, decoded = codec.decode_bodies(bodies)
    rounded = codec.round_features(types, features)
    assert row_counts == [9, 3, 0, 1, 7, 40] and len(bodies[0]) == 1 + sum(map(len, rows[True][:9]))
    np.testing.assert_array_equal(decoded_types, types)
    for start, stop, is_compact in parts:
        np.testing.assert_array_equal(decoded[start:stop], (rounded if is_compact else features)[start:stop])
    np.testing.assert_array_equal(decoded[:, INTEGER_COLUMNS], features[:, INTEGER_COLUMNS])
    np.testing.assert_array_equal(decoded[[5, 6, 7], [0, 1, 2]], features[[5, 6, 7], [0, 1, 2]])
    assert 0 < np.abs(decoded[:, 0] - features[:, 0]).max() < 5 / 2**bit_count


@pytest.mark.parametrize("bit_count", [6, 8])
def test_malformed_body_does_not_affect_other_bodies(bit_count):
    codec, features, types = create_codec(bit_count), draw_features(3, 1), np.zeros(3, np.uint8)
    body = codec.join_rows(codec.encode_compact_rows(types, features), is_compact=True)
    random = np.random.default_rng(0)
    malformed = [body[:size] for size in range(len(body))] + [body + bytes(4), b"\0\1\2"]
    malformed += [b"\2" + random.bytes(2 * codec.compact_row_bytes + 4 * count) for count in range(20)]
    for other in malformed:
        row_counts, _, decoded = codec.decode_bodies([other, body])
        assert len(decoded) == sum(row_counts) == len(codec.decode_bodies([other])[2]) + 3
        np.testing.assert_array_equal(decoded[-3:], codec.round_features(types, features))
    assert np.isnan(codec.decode_bodies([body[:-4]])[2][:, -1]).all()


@pytest.mark.parametrize("decision_type", DecisionType)
def test_decision_type_without_encoding_stays_exact(decision_type):
    codec, features = create_codec(8, [decision_type]), draw_features(4, 1)
    rows = codec.encode_compact_rows(np.full(4, 1 - decision_type, np.uint8), features)
    np.testing.assert_array_equal(codec.decode_bodies([codec.join_rows(rows, is_compact=True)])[2], features)


def test_encoding_of_another_width_is_refused():
    gate = Gate(DecisionType.HANDOFF, 0.1, 1.0, 1.0, row_encoding=fit_row_encoding(draw_features(9, 0), 8))
    with pytest.raises(InputError, match="does not have 8 columns"):
        RowCodec([gate], 8)


def test_gate_without_new_fields_keeps_its_hashed_encoding():
    data = msgspec.msgpack.encode([0, 0.05, 1.0, 2.0])
    assert msgspec.msgpack.encode(msgspec.msgpack.decode(data, type=Gate).list_hashed_fields()) == data
