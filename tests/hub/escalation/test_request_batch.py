import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.hub.escalation.request_batch import RequestBatch, answer_payload
from cellcascade.protocol.client import FallbackReason
from tests.cascade import decode_response, draw_features, encode_request, load_served_model

FEATURES = draw_features(10)
MODELS = {generation: load_served_model(generation, for_hub=True) for generation in (1, 2)}


def decode_chunks(*chunks):
    batch = RequestBatch(MODELS)
    for payloads in chunks:
        batch.add_requests(payloads, [0] * len(payloads), payloads)
    return batch.decode_rows()


def test_rows_are_grouped_by_generation_across_chunks():
    (first, second), refusals = decode_chunks(
        [encode_request(1, FEATURES[:2]), encode_request(1, FEATURES[2:3])],
        [],
        [encode_request(2, FEATURES[6:]), encode_request(3, FEATURES), encode_request(1, FEATURES)[:-1]],
        [encode_request(1, FEATURES[3:6])],
    )
    assert (first.model, first.row_counts, second.model, second.row_counts) == (MODELS[1], [2, 1, 3], MODELS[2], [4])
    assert refusals.keys() == {FallbackReason.GENERATION_UNAVAILABLE, FallbackReason.NONE}
    np.testing.assert_array_equal(np.concatenate([first.features, second.features]), FEATURES)


@pytest.mark.parametrize(("value", "decision_type"), [(np.nan, 0), (np.inf, 0), (1e30, 0), (1.0, 9)])
def test_invalid_row_gets_nan(value, decision_type):
    payload = encode_request(1, np.full_like(FEATURES[:1], value), decision_type=decision_type)
    _, probabilities = decode_response(answer_payload(MODELS, payload))
    assert len(probabilities) == 1 and np.isnan(probabilities).all()


@given(st.integers(0, 9), st.binary(max_size=70) | st.binary(min_size=33, max_size=33))
def test_malformed_request_does_not_affect_the_others(header_bytes, body):
    valid = encode_request(1, FEATURES[:2])
    groups, _ = decode_chunks([valid[:header_bytes] + body, valid[:9] + body, valid])
    (group,) = (group for group in groups if group.model.generation == 1)
    np.testing.assert_array_equal(group.features[-group.row_counts[-1] :], FEATURES[:2])
