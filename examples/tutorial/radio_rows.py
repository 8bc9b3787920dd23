"""Synthetic labelled rows, in place of an operator's own measurements."""

import numpy as np

FEATURE_COUNT = 8


def generate_rows(row_count: int, seed: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the decision types (0 for handoff, 1 for interference), the features and the labels."""
    random = np.random.default_rng(seed)
    decision_types = random.integers(2, size=row_count)
    features = random.standard_normal((row_count, FEATURE_COUNT), np.float32)
    handoff = features[:, 0] - features[:, 1] + features[:, 2] * features[:, 3]
    interference = features[:, 4] + features[:, 5] * features[:, 6]
    margins = np.where(decision_types == 0, handoff, interference) + random.normal(0, 0.3, row_count)
    return decision_types, features, (margins > 0).astype(np.int64)
