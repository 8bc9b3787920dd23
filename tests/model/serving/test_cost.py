import os

import pytest

from cellcascade.model.serving.cost import ModelCost, measure_cost, rotate_cpus


def test_cost_is_that_of_the_uncontended_cpu_and_the_affinity_is_restored():
    cpus, expected, durations_s = os.sched_getaffinity(0), ModelCost(3e-3, 2e-4), []

    def compute_logits(rows):
        slowdown = 1 if os.sched_getaffinity(0) == {min(cpus)} else 1.4
        durations_s.append(slowdown * expected.predict_duration_s(len(rows)))

    assert measure_cost(compute_logits, 4, lambda: sum(durations_s), rotate_cpus()) == pytest.approx(expected)
    assert os.sched_getaffinity(0) == cpus
