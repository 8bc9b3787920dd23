"""A class that the tower model cannot predict neither hides a permutation nor suggests one."""

import numpy as np
import pytest

from cellcascade.model.training.class_order import find_permuted_class


def draw_probabilities(class_count, row_count, seed=0, rare_deviation=0.1):
    """Return the answers of a tower model and a hub model. Class 0 depends on a feature that only the latter reads."""
    generator = np.random.default_rng(seed)
    features = generator.normal(size=(row_count, 8))
    tower = features @ generator.normal(size=(8, class_count))
    hub = tower + generator.normal(size=tower.shape)
    hub[:, 0] = 8 * generator.normal(size=row_count) - 16
    tower, hub = (np.exp(logits) / np.exp(logits).sum(axis=1, keepdims=True) for logits in (tower, hub))
    tower[:, 0] = 0.02 * np.exp(rare_deviation * generator.normal(size=row_count))
    tower[:, 1:] *= (1 - tower[:, :1]) / tower[:, 1:].sum(axis=1, keepdims=True)
    return tower, hub


@pytest.mark.parametrize("rare_deviation", [0, 0.1])
@pytest.mark.parametrize("order", [(0, 2, 1), (1, 2, 0), (1, 0, 2), (0, 1, 3, 2), (4, 0, 1, 2, 3)])
def test_permutation_is_found_beside_an_unpredictable_class(order, rare_deviation):
    tower, hub = draw_probabilities(len(order), 512, rare_deviation=rare_deviation)
    tower_index, hub_index = find_permuted_class(tower, hub[:, order])
    assert hub_index != tower_index == order[hub_index]


@pytest.mark.parametrize("row_count", [32, 512])
@pytest.mark.parametrize("class_count", [3, 4, 8, 64, 255])
def test_equal_order_passes_beside_an_unpredictable_class(class_count, row_count):
    for seed in range(20):
        assert find_permuted_class(*draw_probabilities(class_count, row_count, seed)) is None


def test_equal_order_passes_if_an_unpredictable_class_follows_a_common_class():
    for seed in range(20):
        tower, hub = draw_probabilities(3, 512, seed)
        tower[:, 0] = 0.02 * tower[:, 1]
        assert find_permuted_class(tower / tower.sum(axis=1, keepdims=True), hub) is None
