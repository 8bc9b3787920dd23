import time
from types import SimpleNamespace

import pytest

from cellcascade.link.datagram import raw_clock
from cellcascade.link.datagram.envelope import CALL_CHANNEL, SessionTable, SessionUpdate
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.datagram.tower_session import TowerSession
from tests.link.network import ECHO, EchoRequest


@pytest.mark.parametrize("tower_slew", [-0.083, 0, 0.083])
@pytest.mark.parametrize("hub_slew", [-0.083, 0, 0.083])
def test_hub_sees_the_towers_slack_between_heartbeats(tower_slew, hub_slew):
    raw_s = 0.0
    session = TowerSession(KeyGrant(1, bytes(32)), None, ("", 0), 0.0, 1e3, lambda: -tower_slew * raw_s)
    table = SessionTable(CALL_CHANNEL)
    table.apply_update(SessionUpdate(1, "t0", bytes(32), 0.0))
    for raw_s in range(1, 20):
        tower_s, hub_s = raw_s * (1 + tower_slew), raw_s * (1 + hub_slew)
        if raw_s % 4 == 0:
            session.synchronize_clock(raw_s, tower_s - 0.01, tower_s)
        datagram, _ = session.seal_request(CALL_CHANNEL, b"", tower_s + 0.04)
        (request,) = table.open_requests([(datagram, None, hub_s)], hub_s, raw_s - hub_s)
        assert request.deadline_s - hub_s == pytest.approx(0.04, abs=0.002)


async def test_both_ends_of_a_link_count_in_the_raw_clock(network, monkeypatch):
    hub = await network.start_hub_machine()
    tower = await network.start_tower()
    await tower.call_method("a0", ECHO, EchoRequest(), 20)
    session, read_clock = tower.get_session("a0"), time.clock_gettime
    monkeypatch.setattr(time, "clock_gettime", lambda clock_id: read_clock(clock_id) + 1000)
    table = SessionTable(CALL_CHANNEL)
    table.apply_update(hub.list_sessions()[-1])
    await tower.call_method("a0", ECHO, EchoRequest(), 20)
    datagram, _ = session.seal_request(CALL_CHANNEL, b"", time.monotonic())
    (request,) = table.open_requests([(datagram, None, 0.0)], 0.0)
    assert request.deadline_s == pytest.approx(time.clock_gettime(time.CLOCK_MONOTONIC_RAW), abs=10)
    assert tower.get_session("a0") is session


def test_preempted_reading_is_repeated(monkeypatch):
    monotonic_s, raw_s = iter([1.0, 1.5, 2.0, 2.0]), iter([11.0, 12.0])
    clocks = SimpleNamespace(monotonic=monotonic_s.__next__, clock_gettime=lambda _: next(raw_s), CLOCK_MONOTONIC_RAW=4)
    monkeypatch.setattr(raw_clock, "time", clocks)
    assert raw_clock.measure_raw_offset_s() == 10.0
