"""Coalesced responses, from the hub's session table to the tower's callbacks."""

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
            LinkSettings(), 1e7, lambda datagram, _: self.requests.append(datagram), self.metrics, 0.0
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


def answer_requests(table, requests, payloads):
    _, states = table.open_requests([(request, index, NOW_S) for index, request in enumerate(requests)], NOW_S)
    return table.seal_responses(states, payloads, MAX_DATAGRAM_BYTES, NOW_S)


@pytest.mark.parametrize("max_payload_bytes", [0, 40, 300, 675, 676, MAX_RESPONSE_BYTES])
def test_each_request_gets_its_own_response_once_within_the_mtu_and_the_reserved_bytes(table, max_payload_bytes):
    generator = random.Random(1)
    towers = [Tower(session_id, table) for session_id in range(3)]
    senders = generator.choices(towers, weights=[100, 20, 1], k=400)
    payloads = [generator.randbytes(generator.choice([max_payload_bytes // 3, max_payload_bytes])) for _ in senders]
    requests = [tower.send_request(request_id) for request_id, tower in enumerate(senders)]
    indices, datagrams = answer_requests(table, requests, payloads)
    assert max(map(len, datagrams)) <= MAX_DATAGRAM_BYTES
    assert sum(map(len, datagrams)) <= sum(ENVELOPE_BYTES + len(payload) for payload in payloads)
    for index, datagram in 2 * list(zip(indices, datagrams, strict=True)):
        senders[index].scheduler.handle_datagram(datagram, NOW_S)
    for tower in towers:
        assert tower.responses == [
            (index, payload) for index, payload in enumerate(payloads) if senders[index] is tower
        ]


def test_responses_to_one_tower_share_one_authenticated_datagram(table):
    tower = Tower(1, table)
    _, (datagram,) = answer_requests(table, [tower.send_request(0), tower.send_request(1)], [b"first", b"second"])
    for bit in range(8 * len(datagram)):
        tower.scheduler.handle_datagram((int.from_bytes(datagram) ^ 1 << bit).to_bytes(len(datagram)), NOW_S)
    assert tower.responses == []
    tower.scheduler.handle_datagram(datagram, NOW_S)
    assert tower.responses == [(0, b"first"), (1, b"second")]
    expected_bytes = len(datagram) - ENVELOPE_BYTES + tower.scheduler.datagram_overhead_bytes
    assert tower.metrics["link_bytes_total:down"] == expected_bytes


def test_expiry_of_the_last_exchange_does_not_drop_the_other_responses(table):
    tower = Tower(1, table)
    tower.send_request(0, channel=FIRST_WORKER_CHANNEL + 1)
    requests = [tower.send_request(1), tower.send_request(2, lifetime_s=0.01)]
    _, (datagram,) = answer_requests(table, requests, [b"pending", b"expired"])
    tower.scheduler.expire_exchanges(NOW_S + 0.5)
    for _ in range(2):
        tower.scheduler.handle_datagram(datagram, NOW_S + 0.5)
    assert tower.responses == [(1, b"pending")]


def test_replayed_datagram_does_not_count_as_a_response(table):
    tower = Tower(1, table)
    _, (datagram,) = answer_requests(table, [tower.send_request(0), tower.send_request(1)], [b"first", b"second"])
    tower.send_request(2)
    tower.scheduler.handle_datagram(datagram, NOW_S)
    tower.machine.missed_heartbeat_count, expected_metrics = 3, tower.metrics.copy()
    tower.scheduler.handle_datagram(datagram, NOW_S)
    assert (tower.machine.missed_heartbeat_count, tower.metrics) == (3, expected_metrics)


def test_due_ping_does_not_take_the_budget_of_the_control_request_that_it_precedes(table, monkeypatch):
    tower = Tower(1, table)
    scheduler, ping_results = tower.scheduler, [True]
    monkeypatch.setattr(scheduler.model, "start_ping", lambda _: bool(ping_results and ping_results.pop()))
    available_bytes = scheduler.budget.get_available_bytes(TrafficClass.CONTROL, NOW_S)
    response_bytes = available_bytes - 2 * scheduler.datagram_overhead_bytes
    assert scheduler.send_request(tower.machine, 0, TrafficClass.CONTROL, b"", response_bytes, print, NOW_S, NOW_S + 1)
