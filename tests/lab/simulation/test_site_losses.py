"""Seeds in which a third of all faults are of one kind that loses or cuts off a whole site."""

import pytest

from cellcascade.lab.simulation import failover_faults, fleet_changes, site_faults
from cellcascade.lab.simulation.run import simulate_seed
from tests.lab.simulation.mutations import favor_fault


@pytest.mark.parametrize("seed", range(100, 104))
@pytest.mark.parametrize(
    "apply_fault",
    [
        site_faults.restore_core_images,
        site_faults.destroy_hub_site,
        site_faults.lose_core_and_hub_site,
        failover_faults.restore_tower_after_failover,
        fleet_changes.restore_tower_after_move,
        site_faults.restore_hub_images,
    ],
)
def test_seed_with_frequent_site_faults_keeps_every_promise(apply_fault, seed, monkeypatch):
    favor_fault(monkeypatch, apply_fault)
    result = simulate_seed(seed)
    assert result.has_passed, result.error or result.violations.examples
