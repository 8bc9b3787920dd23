"""Seeds in which a third of all faults are of one kind that loses or cuts off a whole site."""

import pytest

from cellcascade.config.fleet import Role
from cellcascade.lab.simulation import failover_faults, fleet_changes, site_faults
from cellcascade.lab.simulation.run import simulate_seed
from tests.lab.simulation.mutations import favor_fault, select_scripted_fault
from tests.lab.simulation.quorum_faults import cut_links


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


@pytest.mark.parametrize("hub_count", [2, 3])
def test_core_loses_no_disk_until_a_restored_hub_has_read_its_release(hub_count, monkeypatch):
    admissions = []

    async def restore_isolated_hub(model, node):
        if admissions:
            return
        admissions.append(True)
        hub, (core,) = model.network.fleet.hubs[0], model.list_nodes(Role.CORE)
        machines = model.list_machines([hub])
        with cut_links(model, *((core, machine) for machine in machines)):
            with model.power_off(machines):
                assert model.admit_hub_restore(hub)
            await model.wait_periods(2, 2)
            admissions.append(model.admit_damage(core))
        await model.wait_periods(2, 2)
        admissions.append(model.admit_damage(core))

    select_scripted_fault(monkeypatch, restore_isolated_hub, hub_count)
    result = simulate_seed(0)

    assert result.has_passed, result.error or result.violations.examples
    assert admissions == [True, False, True]


@pytest.mark.parametrize("seed", [5907, 6694], ids=["refusal_after_acknowledgement", "wait_for_removed_hub"])
def test_seed_with_a_destroyed_hub_keeps_every_promise(seed):
    assert not simulate_seed(seed).violations.examples
