import dataclasses

import numpy as np

from cellcascade.lab.bench.quality.fleet import LearningFleet
from tests.model.synthetic import draw_rows, get_trained_pair


def test_fleet_with_a_faulty_tower_recovers_from_drift_as_a_healthy_one_does():
    results = []
    for faulty_count in (0, 1):
        fleet = LearningFleet(get_trained_pair())
        for period in range(1, 7):
            outcomes = [draw_rows(1000, seed=10 * period + index, drift=0.5) for index in range(8)]
            if faulty_count:
                outcomes[0] = dataclasses.replace(outcomes[0], labels=(outcomes[0].labels == 0).astype(np.uint8))
            fleet.run_period(outcomes)
        results.append(fleet.summarize_run(draw_rows(4000, seed=1, drift=0.5), faulty_count))
    healthy, faulty = results
    assert healthy["tower_log_loss_change"] < -0.1
    assert faulty["cascade_log_loss"] < healthy["cascade_log_loss"] + 0.01
    assert [(result["faulty_deltas_refused"], result["healthy_deltas_refused"]) for result in results] == [
        (0, 0),
        (4, 0),  # Its first delta arrives before any peer's, and its second is the first outlier.
    ]
