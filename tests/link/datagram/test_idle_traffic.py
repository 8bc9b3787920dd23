"""The work of a tower that is nearly idle or cut off, counted in virtual time."""

import contextlib
from collections import Counter

import pytest

from cellcascade.config.fleet import Role
from cellcascade.lab.virtual.network import VirtualEpoll
from cellcascade.link.datagram.access_credit import AccessCredit
from cellcascade.link.datagram.call_scheduler import CallScheduler
from cellcascade.link.datagram.session_manager import SessionManager
from cellcascade.link.rpc import CallError, Method
from cellcascade.tower.escalation.batch_sender import BatchSender
from cellcascade.tower.escalation.escalator import Escalator
from tests.tower.escalation.standby_fleet import count_misses, create_two_hubs, describe_fault

TOWER_ID = "tower-0-0"
CONTROL_CALL = Method("virtual.transfer.v1", tuple[bytes, int], bytes, (Role.TOWER,))
OVERSUBSCRIBED = {"links": {"hub_access_budget_mbps": 1}}


def count_calls(monkeypatch, fleet, owner, name, get_key=lambda *arguments: None):
    """Return a counter of the calls that TOWER_ID makes to the method from now on."""
    counts, method = Counter(), getattr(owner, name)

    def record_call(self, *arguments):
        counts[get_key(*arguments)] += fleet.clock.process.node_id == TOWER_ID
        return method(self, *arguments)

    monkeypatch.setattr(owner, name, record_call)
    return counts


def get_hub_id(machine, *_):
    return machine.machine_id[:-2]


def test_quiet_tower_renews_its_leases_every_2_s_without_a_gap_and_samples_the_standby_clock_every_12_s(monkeypatch):
    with create_two_hubs(120, (2, 2), (2, 2), fleet=OVERSUBSCRIBED) as fleet:
        fleet.run_until(60)
        heartbeats = count_calls(monkeypatch, fleet, SessionManager, "_send_heartbeat", get_hub_id)
        rates = count_calls(monkeypatch, fleet, AccessCredit, "_set_limits", lambda rate, *_: rate)
        budget = fleet.towers[TOWER_ID].link.scheduler.budget
        initial_rate = budget.rate_bytes_per_s
        fleet.run_until(120)
    assert 87 <= heartbeats["hub-0"] <= 93 and 12 <= heartbeats["hub-1"] <= 18
    assert min(rates, default=initial_rate) > 0.9 * initial_rate


def test_unchanged_credit_is_not_converted_to_limits_again(monkeypatch):
    with create_two_hubs(20, (2, 2), (1, 1), standby_hubs=False) as fleet:
        fleet.run_until(10)
        updates = count_calls(monkeypatch, fleet, AccessCredit, "_set_limits")
        fleet.run_until(20)
    assert updates.total() == 0


def test_calls_of_a_cut_off_tower_wait_without_polling_and_leave_when_a_heartbeat_returns(monkeypatch):
    with create_two_hubs(40, (0, 0), (1, 1), [describe_fault("partition", TOWER_ID, 1, 29)]) as fleet:
        tower, answered_ids = fleet.towers[TOWER_ID], []

        async def call_machine(machine_id):
            with contextlib.suppress(CallError):
                await tower.link.call_method(machine_id, CONTROL_CALL, (bytes(200), 0), 60)
                answered_ids.append(machine_id)

        fleet.run_until(10)
        for machine_id in fleet.machines:
            tower.main_process.spawn_task(call_machine(machine_id))
        fleet.run_until(20)
        runs = count_calls(monkeypatch, fleet, CallScheduler, "send_frames")
        fleet.run_until(30)
        assert runs.total() == 0 and answered_ids == []
        fleet.run_until(31.1)
        assert sorted(answered_ids) == sorted(fleet.machines)


@pytest.mark.parametrize(("silent_id", "expected_range"), [(TOWER_ID, range(6, 13)), ("hub-1-*", range(48, 60))])
def test_standby_gets_fewer_key_exchanges_while_the_whole_link_is_down(monkeypatch, silent_id, expected_range):
    with create_two_hubs(100, (2, 2), (1, 1), [describe_fault("partition", silent_id, 1, 200)]) as fleet:
        attempts = count_calls(monkeypatch, fleet, SessionManager, "_create_session", get_hub_id)
        fleet.run_until(100)
    assert attempts["hub-1"] in expected_range


def test_cut_off_tower_probes_one_machine_of_each_hub_and_misses_no_row_after_its_return(monkeypatch):
    with create_two_hubs(30, (2, 0), (1, 1), [describe_fault("partition", TOWER_ID, 1, 19)]) as fleet:
        fleet.run_until(10)
        probes = count_calls(monkeypatch, fleet, BatchSender, "send_probe")
        plans = count_calls(monkeypatch, fleet, Escalator, "_send_probes")
        fleet.run_until(20)
        assert 20 <= probes.total() <= plans.total()
        assert count_misses(fleet, 20, 30) == 0


def test_wait_during_an_outage_ends_with_the_first_response():
    with create_two_hubs(30, (2, 0), (1, 1), [describe_fault("partition", "hub-0-*", 1, 19)]) as fleet:
        tower, results = fleet.towers[TOWER_ID], {}

        async def wait_for_hub(machine_id):
            results[machine_id] = await tower.link.wait_during_outage(machine_id, 60)

        fleet.run_until(10)
        for machine_id in ("hub-0-a", "hub-1-a"):
            tower.main_process.spawn_task(wait_for_hub(machine_id))
        fleet.run_until(20)
        assert results == {"hub-1-a": False}
        fleet.run_until(20.9)
        assert results["hub-0-a"]


def test_cut_off_tower_sends_its_standby_one_heartbeat_a_second_and_keeps_its_source_ports_for_10_s(monkeypatch):
    with create_two_hubs(70, (2, 0), (1, 1), [describe_fault("partition", TOWER_ID, 1, 99)]) as fleet:
        fleet.run_until(10)
        heartbeats = count_calls(monkeypatch, fleet, SessionManager, "_send_heartbeat", get_hub_id)
        sockets = count_calls(monkeypatch, fleet, VirtualEpoll, "register")
        fleet.run_until(70)
    assert 55 <= heartbeats["hub-1"] <= 60 < 170 <= heartbeats["hub-0"]
    assert 6 <= sockets.total() <= 6 * 6
