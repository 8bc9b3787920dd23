"""What answers and labels show about the class orders of two models."""

import numpy as np
import pytest

from cellcascade.model.training.class_order import are_classes_correlated, find_permuted_class, score_class_swaps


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


def draw_weak_pair():
    """Return the answers of a weak tower model and a good hub model, and the labels."""
    generator = np.random.default_rng(0)
    signal, noise = generator.normal(size=(2, 512))
    tower, hub = (1 / (1 + np.exp(np.outer(logits, (1, -1)))) for logits in (0.4 * signal + noise, 4 * signal))
    return tower, hub, (generator.random(512) < hub[:, 1]).astype(np.uint8)


def test_answers_of_a_weak_tower_model_prove_no_order_but_labels_do():
    tower, hub, labels = draw_weak_pair()
    assert not are_classes_correlated(tower, hub[:, ::-1]) and not are_classes_correlated(tower, hub)
    for probabilities in (tower, hub):
        assert (
            score_class_swaps(probabilities, labels)[0, 1]
            < -3
            < 3
            < score_class_swaps(probabilities[:, ::-1], labels)[0, 1]
        )


def test_class_weights_do_not_look_like_a_swap():
    tower, _, labels = draw_weak_pair()
    weighted = tower * (1, 50)
    assert score_class_swaps(weighted / weighted.sum(axis=1, keepdims=True), labels)[0, 1] < -3


def test_swapped_frequencies_are_found_in_a_model_that_ranks_nothing():
    labels = (np.arange(500) % 10 == 0).astype(np.uint8)
    scores = [score_class_swaps(np.tile(row, (500, 1)), labels)[0, 1] for row in ((0.9, 0.1), (0.49, 0.51), (0.1, 0.9))]
    assert scores[0] < -3 and scores[1] == 0 and scores[2] > 3


def test_saturated_answers_prove_no_order():
    _, hub, _ = draw_weak_pair()
    saturated = hub * (1, 1e-6)
    assert are_classes_correlated(hub, hub) and not are_classes_correlated(saturated, saturated)
