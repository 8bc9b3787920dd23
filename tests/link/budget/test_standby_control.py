"""A tower's two hubs compete for its budget, in virtual time."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from cellcascade.config.fleet import Role
from cellcascade.link.rpc import CallError, Method
from tests.tower.escalation.standby_fleet import count_misses, create_two_hubs, describe_fault

CONTROL_CALL = Method("virtual.transfer.v1", tuple[bytes, int], bytes, (Role.TOWER,))


def count_answered_calls(live_hub_id, silent_hub_id):
    """Return the calls that one hub answers during an avalanche on a small budget, while the other is polled too."""
    faults, responses = [describe_fault("partition", f"{silent_hub_id}-*", 5, 100)] if silent_hub_id else [], []
    with create_two_hubs(60, (400, 0), (1, 1), faults, fleet={"links": {"tower_budget_mbps": 0.16}}) as fleet:
        tower = fleet.towers["tower-0-0"]

        async def repeat_call(machine_id):
            while True:
                with contextlib.suppress(CallError):
                    responses.append(await tower.link.call_method(machine_id, CONTROL_CALL, (bytes(900), 0), 0.75))
                await asyncio.sleep(0.3)

        fleet.run_until(15)
        for machine_id in [f"{live_hub_id}-a", *(f"{silent_hub_id}-{letter}" for letter in "abc" if silent_hub_id)]:
            tower.main_process.spawn_task(repeat_call(machine_id))
        fleet.run_until(60)
    return len(responses)


@pytest.mark.parametrize(("live_hub_id", "silent_hub_id"), [("hub-0", "hub-1"), ("hub-1", "hub-0")])
def test_polls_of_a_silent_hub_leave_the_control_budget_to_the_other(live_hub_id, silent_hub_id):
    assert count_answered_calls(live_hub_id, silent_hub_id) >= count_answered_calls("hub-0", None) / 2 > 0


def move_guest_at_standby(fleet):
    """Make `hub-1` the home hub of `tower-0-0`, only in the settings of that hub's machines."""
    for context in (machine.context for key, machine in fleet.machines.items() if key.startswith("hub-1-")):
        moved = replace(context.fleet.towers[0], hub="hub-1")
        context.set_fleet(replace(context.fleet, towers=(moved, *context.fleet.towers[1:])))


def test_guest_keeps_its_rate_at_a_hub_that_has_learned_of_its_move_first():
    with create_two_hubs(12, (200, 0), (1, 1), [describe_fault("kill", "hub-0-*", 1, 20)]) as fleet:
        fleet.run_until(4)
        move_guest_at_standby(fleet)
        assert count_misses(fleet, 4, 12) == 0


@pytest.mark.parametrize("has_hub_learned_of_move", [False, True])
def test_guest_keeps_its_rate_on_an_access_link_whose_credit_pool_is_fully_leased(has_hub_learned_of_move):
    faults, links = [describe_fault("kill", "hub-0-*", 1, 20)], {"hub_access_budget_mbps": 4}
    with create_two_hubs(12, (200, 400), (1, 3), faults, fleet={"links": links}) as fleet:
        fleet.run_until(6)
        if has_hub_learned_of_move:
            move_guest_at_standby(fleet)
        assert count_misses(fleet, 6, 12) == 0


def test_large_control_call_to_a_silent_hub_times_out_although_polls_hold_its_reserve():
    with create_two_hubs(30, (20, 0), (1, 1), [describe_fault("partition", "hub-0-*", 2, 100)]) as fleet:
        tower, errors = fleet.towers["tower-0-0"], []

        async def send_report():
            try:
                await tower.link.call_method("hub-0-a", CONTROL_CALL, (bytes(1300), 0), 1.0)
            except CallError as error:
                errors.append(error)

        fleet.run_until(9)
        tower.main_process.spawn_task(send_report())
        fleet.run_until(10.5)
        assert len(errors) == 1


@pytest.mark.parametrize("rows_per_s", [2, 25])
def test_quiet_guest_has_the_credit_to_fetch_a_release_beside_its_polls_and_reports(rows_per_s):
    links = {"hub_access_budget_mbps": 2.5, "tunnel_overhead_bytes": 60}
    faults, durations_s = [describe_fault("kill", "hub-0-*", 3, 99)], []
    with create_two_hubs(45, (rows_per_s, 8), (2, 2), faults, fleet={"links": links}) as fleet:
        tower = fleet.towers["tower-0-0"]

        async def repeat_call(request, interval_s):
            while True:
                await asyncio.sleep(interval_s)
                start_s = asyncio.get_running_loop().time()
                await tower.link.call_method("hub-1-a", CONTROL_CALL, request, 20)
                durations_s.append(asyncio.get_running_loop().time() - start_s)

        fleet.run_until(5)
        for request, interval_s in (((bytes(150), 150), 1), ((bytes(900), 0), 2), ((b"", 3000), 3)):
            tower.main_process.spawn_task(repeat_call(request, interval_s))
        fleet.run_until(45)
    assert len(durations_s) > 60 and max(durations_s) < 0.5
