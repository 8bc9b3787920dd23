"""Seeds in which a third of all faults are of one kind that loses the disks of a whole site."""

import pytest

from cellcascade.lab.simulation import site_faults
from cellcascade.lab.simulation.plan import FIRST_EXTENDED_SEED
from cellcascade.lab.simulation.run import simulate_seed
from tests.lab.simulation.mutations import favor_fault

SEEDS = range(FIRST_EXTENDED_SEED, FIRST_EXTENDED_SEED + 12)


def check_seeds():
    for seed in SEEDS:
        result = simulate_seed(seed)
        assert result.has_passed, (seed, result.error or result.violations.examples)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restored core loses commands and reuses numbers")
def test_core_images_keep_every_promise(monkeypatch):
    favor_fault(monkeypatch, site_faults.restore_core_images)
    check_seeds()


def test_destroyed_hub_sites_keep_every_promise(monkeypatch):
    favor_fault(monkeypatch, site_faults.destroy_hub_site)
    check_seeds()
