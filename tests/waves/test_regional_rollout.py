import pytest

from tests.waves.regional_rollout import RegionalFleet, run_rollouts

pytestmark = pytest.mark.cluster


def test_import_is_shadowed_held_and_promoted_and_one_that_is_weak_in_a_region_is_stopped(tmp_path):
    with RegionalFleet(tmp_path / "fleet") as fleet:
        fleet.start_fleet()
        assert [name for name, _ in run_rollouts(fleet)] == ["shadow", "held", "promoted", "rejected"]
        fleet.check_promises()
