import numpy as np

from tests.cascade.support import create_engine, draw_features, encode_request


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
    assert batch.unavailable_indices == [3]
    np.testing.assert_array_equal(np.concatenate([first.features, second.features]), features)
