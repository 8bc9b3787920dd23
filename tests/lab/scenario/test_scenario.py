from collections import Counter
from pathlib import Path

import pytest

from cellcascade.config.fleet import Role, load_fleet
from cellcascade.errors import InputError
from cellcascade.lab.faults.schedule import FAULT_KINDS, resolve_faults
from cellcascade.lab.load.arrivals import compute_tower_rates
from cellcascade.lab.network.links import find_route
from cellcascade.lab.scenario.file import load_scenario
from cellcascade.lab.scenario.plan import load_plan
from cellcascade.lab.scenario.prepare import prepare_run
from cellcascade.lab.scenario.topology import build_topology, reserve_address_block

SHIPPED_SCENARIOS = sorted((Path(__file__).parents[3] / "scenarios").glob("*.toml"))


@pytest.mark.parametrize("path", SHIPPED_SCENARIOS, ids=lambda path: path.stem)
def test_shipped_scenario_builds_its_fleet_and_faults(path):
    scenario = load_scenario(path)
    fleet = build_topology(scenario, [], 16).fleet
    faults = resolve_faults(scenario, fleet, {name: ["tower-0-0"] for name in scenario.groups}, 1)
    assert len(fleet.towers) == sum(scenario.topology.towers_per_hub)
    assert len(faults) == len(scenario.faults) + scenario.random_faults.count


def test_extends_merges_tables_and_overrides_apply_last(scenario_path):
    path = scenario_path.with_name("variant.toml")
    path.write_text('extends = "base.toml"\nmodel.training_row_count = 7\nnetwork.tower.loss = 0.5')
    scenario = load_scenario(path, ["phases.0.duration_s=3", "network.mode=kernel", "network.tower.loss=0.25"])
    assert (scenario.name, scenario.duration_s) == ("variant", 3)
    assert (scenario.model.training_row_count, scenario.model.hub_hidden_widths) == (7, (16,))
    assert (scenario.network.mode, scenario.network.tower.loss) == ("kernel", 0.25)


def test_circular_extends_is_rejected(scenario_path):
    scenario_path.write_text('extends = "base.toml"')
    with pytest.raises(InputError, match="circular"):
        load_scenario(scenario_path)


@pytest.mark.parametrize(
    ("override", "expected_message"),
    [
        ("load.decision_per_s=5", "decision_per_s"),
        ("network.tower.loss=2", "loss"),
        ("phases.3.duration_s=1", "phases.3"),
        ("seed", "key=value"),
        ("fleet.links.tower_budget=1", "tower_budget"),
        ("phases.0.groups.away.rate_factor=0", "away"),
        ("groups.away.count=9", "only 3 towers"),
        ("load.source=traces", "--traces"),
        ('faults=[{kind="kill", targets=["hub-9-*"]}]', "matches no node"),
        ('faults=[{kind="kill", targets=[]}]', "targets"),
        ('faults=[{kind="kill", targets=["core-a"], at_s=10}]', "load ends"),
        ('faults=[{kind="degrade", targets=["core-a"], link={los=1}}]', "los"),
        ('random_faults={count=1, kinds=["explode"]}', "explode"),
        ('actions=[{kind="publish", at_s=1, model={size=1}}]', "size"),
    ],
)
def test_invalid_scenario_is_rejected_before_any_output(create_scenario, tmp_path, override, expected_message):
    with pytest.raises(InputError, match=expected_message):
        prepare_run(create_scenario(override), tmp_path / "output", [], 16, None)
    assert not (tmp_path / "output").exists()


def test_output_replaces_an_earlier_run_but_no_other_data(create_scenario, tmp_path):
    (tmp_path / "other" / "data").mkdir(parents=True)
    with pytest.raises(InputError, match="not from a lab run"):
        prepare_run(create_scenario(), tmp_path / "other", [], 16, None)
    for _ in range(2):
        plan = prepare_run(create_scenario("random_faults.count=10"), tmp_path / "output", [], 16, None)
    assert load_plan(tmp_path / "output" / "plan") == plan
    assert load_fleet(tmp_path / "output" / "plan" / "fleet.toml") == plan.fleet


def test_concurrent_runs_get_different_address_blocks():
    with reserve_address_block() as first, reserve_address_block() as second:
        assert first != second


def test_hosts_share_the_towers_evenly_and_separate_the_replicas(create_scenario):
    scenario = create_scenario("topology={towers_per_hub=[50, 7, 23], towers_per_process=8, worker_count=3}")
    fleet, processes, addresses = build_topology(scenario, ["a", "b", "c", "d"], 16)
    tower_processes = [process for process in processes if process.role is Role.TOWER]
    assert set(Counter(process.host_index for process in tower_processes for _ in process.node_ids).values()) == {20}
    assert all(len({machine.host for machine in hub.machines}) == 3 for hub in fleet.hubs)
    ports = [port for machine in fleet.machines_by_id.values() for port in machine.udp_ports]
    assert len(set(ports)) == len(ports)
    assert len(set(addresses.values())) == 80 + 9 + 1


def test_random_faults_follow_the_seed_and_cover_each_kind_on_each_role(create_scenario):
    def draw_faults(seed):
        return resolve_faults(create_scenario("random_faults.count=33", f"seed={seed}"), fleet, {}, 1)

    fleet = build_topology(create_scenario(), [], 16).fleet
    assert draw_faults(1) == draw_faults(1) != draw_faults(2)
    assert len({(fault.kind, fleet.get_role(fault.targets[0])) for fault in draw_faults(1)}) == 3 * len(FAULT_KINDS)
    assert any(fault.on_event for fault in draw_faults(1))


def test_fault_that_needs_the_logs_of_another_host_is_rejected(create_scenario):
    scenario = create_scenario('faults=[{kind="partition", targets=["leader"], on_event="commit_started"}]')
    with pytest.raises(InputError, match="several hosts"):
        resolve_faults(scenario, build_topology(scenario, ["a", "b"], 16).fleet, {}, 2)


def test_groups_divide_the_towers_and_give_each_its_link(create_scenario, tmp_path):
    scenario = create_scenario(
        "topology.towers_per_hub=[20]",
        "network.tower={rate_mbps=2, round_trip_ms=6}",
        "groups.microwave={share=0.4, link={round_trip_ms=[15, 30], queue_bytes=9000}}",
        'groups.distant={share=0.1, exclude=["microwave"], link={round_trip_ms=38}}',
        'groups.fading={towers=["microwave"], count=3}',
    )
    plan = prepare_run(scenario, tmp_path / "output", [], 16, None)
    assert load_plan(tmp_path / "output" / "plan") == plan
    assert set(plan.groups["fading"]) < set(plan.groups["microwave"])
    links = [
        find_route(plan.fleet, "hub-0-a", tower.id).get_base_conditions(scenario.network, plan.tower_links)
        for tower in plan.fleet.towers
    ]
    round_trips_ms = sorted(link.round_trip_ms for link in links)
    assert round_trips_ms[:10] + round_trips_ms[18:] == [6] * 10 + [38] * 2
    assert len({value for value in round_trips_ms if 15 <= value <= 30}) == 8
    assert {link.rate_mbps for link in links} == {2}


def test_cores_and_hubs_get_their_own_hosts(create_scenario):
    scenario = create_scenario("topology.core_host_count=1", "topology.hub_host_count=3")
    processes = build_topology(scenario, list("abcdef"), 16).processes
    hosts = {role: {process.host_index for process in processes if process.role is role} for role in Role}
    assert (hosts[Role.CORE], hosts[Role.HUB], hosts[Role.TOWER]) == ({0}, {1, 2, 3}, {4, 5})
    with pytest.raises(InputError, match="none for the towers"):
        build_topology(scenario, list("abcd"), 16)


def test_tower_processes_carry_similar_rates(create_scenario):
    scenario = create_scenario("topology={towers_per_hub=[150], towers_per_process=5}", "load.decisions_per_s=600")
    fleet, processes, _ = build_topology(scenario, [], 16)
    rates = dict(zip(fleet.towers_by_id, compute_tower_rates(scenario.load, 150, scenario.seed), strict=True))
    totals = [sum(map(rates.pop, process.node_ids)) for process in processes if process.role is Role.TOWER]
    assert not rates
    assert totals == pytest.approx([3000] * 30, rel=0.05)
