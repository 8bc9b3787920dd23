"""Keeps the labelled rows of one tower from deciding a validation."""

import numpy as np
from numpy.typing import NDArray

from cellcascade.core.validation.recent_rows import UNKNOWN_SENDER
from cellcascade.model.spec import Floats


def exclude_extreme_sender(senders: NDArray[np.uint32], values: Floats, mask: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return `mask` without the rows of the sender whose `values` within `mask` have the highest sum.

    The rows of an unknown sender are excluded too, because they may be that sender's.
    """
    is_known = mask & (senders != UNKNOWN_SENDER)
    if not is_known.any():
        return np.asarray(is_known)
    unique_senders, indices = np.unique(senders[is_known], return_inverse=True)
    return np.asarray(is_known & (senders != unique_senders[np.bincount(indices, values[is_known]).argmax()]))


def count_rows_outside_largest_sender(senders: NDArray[np.uint32]) -> int:
    return int(exclude_extreme_sender(senders, np.ones(len(senders), np.float32), np.ones(len(senders), bool)).sum())
