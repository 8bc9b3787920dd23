"""Responses, from the hub's session table to the tower's callbacks."""

import random
from collections import defaultdict

import pytest

from cellcascade.config.links import LinkSettings
from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.datagram.envelope import ENVELOPE_BYTES, FIRST_WORKER_CHANNEL, SessionTable, SessionUpdate
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.tower_session import MachineState, TowerSession

NOW_S = 100.0
MAX_DATAGRAM_BYTES = 1400
MAX_RESPONSE_BYTES = MAX_DATAGRAM_BYTES - ENVELOPE_BYTES


class Tower:
    def __init__(self, session_id, table):
        secret, address = bytes([session_id]) * 32, ("127.0.0.1", 1)
        table.apply_update(SessionUpdate(session_id, f"t{session_id}", secret, 0.0))
        self.requests, self.responses, self.metrics = [], [], defaultdict(float)
        self.machine = MachineState("a", address, TowerSession(KeyGrant(session_id, secret), None, address, 0.0, 1e3))
        self.scheduler = LinkScheduler(
            LinkSettings(), 1e7, lambda _, datagram, __: self.requests.append(datagram), self.metrics, 0.0
        )

    def send_request(self, request_id, lifetime_s=1.0, channel=FIRST_WORKER_CHANNEL):
        def record_response(payload, transmission, now_s):
            self.responses.append((request_id, payload))

        route = (self.machine, channel, TrafficClass.ESCALATION)
        assert self.scheduler.send_request(*route, b"", MAX_RESPONSE_BYTES, record_response, NOW_S, NOW_S + lifetime_s)
        return self.requests[-1]


@pytest.fixture
def table():
    return SessionTable(FIRST_WORKER_CHANNEL)


def answer_request(table, datagram, payload):
    (request,) = table.open_requests([(datagram, None, NOW_S)], NOW_S)
    return request.seal_response(payload, NOW_S)


def test_each_request_gets_its_own_response_once(table):
    towers = [Tower(session_id, table) for session_id in range(3)]
    senders = random.Random(1).choices(towers, weights=[100, 20, 1], k=400)
    responses = [answer_request(table, tower.send_request(index), b"%d" % index) for index, tower in enumerate(senders)]
    for tower in towers:
        for datagram in 2 * responses:
            tower.scheduler.handle_datagram(datagram, NOW_S, NOW_S)
        assert tower.responses == [(index, b"%d" % index) for index, sender in enumerate(senders) if sender is tower]


def test_only_an_authentic_datagram_is_a_response_and_only_once(table):
    tower = Tower(1, table)
    datagram = answer_request(table, tower.send_request(0), b"first")
    for bit in range(8 * len(datagram)):
        tower.scheduler.handle_datagram((int.from_bytes(datagram) ^ 1 << bit).to_bytes(len(datagram)), NOW_S, NOW_S)
        tower.scheduler.handle_datagram(datagram[: bit // 8], NOW_S, NOW_S)
    assert tower.responses == []
    tower.scheduler.handle_datagram(datagram, NOW_S, NOW_S)
    tower.machine.missed_heartbeat_count = 3
    tower.scheduler.handle_datagram(datagram, NOW_S, NOW_S)
    assert (tower.responses, tower.machine.missed_heartbeat_count) == ([(0, b"first")], 3)
    expected_bytes = len(datagram) - ENVELOPE_BYTES + tower.scheduler.datagram_overhead_bytes
    assert tower.metrics["link_bytes_total:down"] == expected_bytes


def test_due_ping_does_not_take_the_budget_of_the_control_request_that_it_precedes(table):
    tower = Tower(1, table)
    scheduler = tower.scheduler
    scheduler.model.ping_due_s = 0
    available_bytes = scheduler.budget.get_available_bytes(TrafficClass.CONTROL, NOW_S)
    response_bytes = available_bytes - 2 * scheduler.datagram_overhead_bytes
    assert scheduler.send_request(tower.machine, 0, TrafficClass.CONTROL, b"", response_bytes, print, NOW_S, NOW_S + 1)
