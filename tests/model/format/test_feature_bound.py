"""The fast check of features may refuse valid values, but never passes an invalid one."""

import numpy as np
import pytest

from cellcascade.model.format.rows import has_bounded_norm
from cellcascade.model.schema import MAX_FEATURE_MAGNITUDE


@pytest.mark.parametrize("row_count", [2, 1000])
def test_no_value_beyond_the_limit_passes(row_count):
    bits = (np.arange(512, dtype=np.uint32)[:, np.newaxis] << 23) + np.array([0, 0x7FFFFF], np.uint32)
    for value in bits.view(np.float32).ravel():  # The lowest and the highest value of each sign and exponent.
        features = np.zeros((row_count, 8), np.float32)
        features[1, 3] = value
        with np.errstate(all="ignore"):
            if not abs(value) <= MAX_FEATURE_MAGNITUDE:
                assert not has_bounded_norm(features), value
            elif abs(value) <= MAX_FEATURE_MAGNITUDE / 2:
                assert has_bounded_norm(features), value
