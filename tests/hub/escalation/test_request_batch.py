import numpy as np

from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import RESPONSE_STATUS
from tests.cascade import create_engine, decode_response, draw_features, encode_request


def test_rows_are_grouped_by_generation_across_chunks():
    features = draw_features(10)
    batch = create_engine(1, 2).create_batch()
    batch.add_requests([encode_request(1, features[:2]), encode_request(1, features[2:3])])
    batch.add_requests([])
    batch.add_requests([encode_request(2, features[6:]), encode_request(3, features), encode_request(1, features)[:-1]])
    batch.add_requests([encode_request(1, features[3:6])])
    first, second = batch.decode_rows()
    assert (first.request_indices, first.row_counts) == ([0, 1, 4, 5], [2, 1, 0, 3])
    assert (second.request_indices, second.row_counts) == ([2], [4])
    responses = batch.encode_responses([first, second], RESPONSE_STATUS.pack(FallbackReason.NONE, 0))
    reasons, probabilities = zip(*map(decode_response, responses), strict=True)
    assert reasons == (*3 * [FallbackReason.NONE], FallbackReason.GENERATION_UNAVAILABLE, *2 * [FallbackReason.NONE])
    assert list(map(len, probabilities)) == [2, 1, 4, 0, 0, 3]
    np.testing.assert_array_equal(np.concatenate([first.features, second.features]), features)
