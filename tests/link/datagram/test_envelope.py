import pytest

from cellcascade.link.datagram.envelope import (
    MAX_HOLD_TIME_S,
    MAX_LATENESS_S,
    REPLAY_WINDOW_SIZE,
    SessionTable,
    SessionUpdate,
    open_response,
)
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.datagram.tower_session import TowerSession

HUB_CREATED_S = 5000.0
UPDATE = SessionUpdate(7, "t0", bytes(range(32)), HUB_CREATED_S)


def create_table(channel=0):
    table = SessionTable(channel)
    table.apply_update(UPDATE)
    return table


@pytest.fixture
def session():
    return TowerSession(KeyGrant(UPDATE.session_id, UPDATE.secret), None, ("127.0.0.1", 1), 0.0, 1000.0)


def open_requests(table, datagrams, elapsed_s=0.0):
    """The address of a datagram is its index."""
    now_s = HUB_CREATED_S + elapsed_s
    return table.open_requests(
        [(datagram, index, now_s) for index, datagram in enumerate(datagrams)], now_s - MAX_LATENESS_S
    )


def open_payloads(table, datagrams, elapsed_s=0.0):
    return [request.payload for request in open_requests(table, datagrams, elapsed_s)]


def test_every_bit_flip_and_truncation_is_dropped_without_harm_to_the_original(session):
    datagram, _ = session.seal_request(0, b"payload", 1.0)
    flipped = [(int.from_bytes(datagram) ^ 1 << bit).to_bytes(len(datagram)) for bit in range(8 * len(datagram))]
    damaged = flipped + [datagram[:length] for length in range(len(datagram))] + [datagram + bytes(60_000)]
    (request,) = open_requests(create_table(), [*damaged, datagram])
    assert (request.address, request.payload) == (len(damaged), b"payload")


def test_reordered_request_is_accepted_once_within_the_replay_window(session):
    datagrams = [session.seal_request(0, b"%d" % index, 1.0)[0] for index in range(REPLAY_WINDOW_SIZE + 3)]
    order = [1, 1, 0, 0, 1, -1, 2, 3, 3, -1]
    assert open_payloads(create_table(), [datagrams[index] for index in order]) == [b"1", b"0", b"514", b"3"]


def test_paused_hub_drops_expired_requests(session):
    datagrams = [session.seal_request(0, b"old", 1.0)[0], session.seal_request(0, b"new", 2.0)[0]]
    assert open_payloads(create_table(), datagrams, elapsed_s=1.5) == [b"new"]


def test_request_is_valid_only_on_its_channel_and_while_its_session_exists(session):
    datagram, _ = session.seal_request(1, b"payload", 1.0)
    assert open_payloads(create_table(channel=2), [datagram]) == []
    table = create_table(channel=1)
    table.apply_update(SessionUpdate(7, "t0", None, 0.0))
    assert open_payloads(table, [datagram]) == []


def test_key_of_one_tower_is_useless_with_the_session_id_of_another():
    impostor = TowerSession(KeyGrant(UPDATE.session_id, bytes(32)), None, ("127.0.0.1", 1), 0.0, 1000.0)
    table = create_table()
    table.apply_update(SessionUpdate(8, "t1", bytes(32), HUB_CREATED_S))
    assert open_payloads(table, [impostor.seal_request(0, b"payload", 1.0)[0]]) == []


def test_restarted_worker_does_not_reuse_a_response_nonce(session):
    datagram, cipher = session.seal_request(0, b"payload", 1.0)
    nonces = set()
    for table in (create_table(), create_table()):
        response = open_requests(table, [datagram])[0].seal_response(b"answer", HUB_CREATED_S)
        assert cipher.decrypt(response[:12], response[12:], None) == b"answer"
        nonces.add(response[:12])
    assert len(nonces) == 2


def test_delayed_clock_sample_does_not_shorten_lifetimes(session):
    session.synchronize_clock(hub_elapsed_s=1.305, sent_s=1.0, now_s=1.01)
    session.synchronize_clock(hub_elapsed_s=2.305, sent_s=2.0, now_s=2.9)
    datagram, _ = session.seal_request(0, b"payload", 3.05)
    assert open_payloads(create_table(), [datagram], elapsed_s=3.351 + MAX_LATENESS_S) == []
    assert open_payloads(create_table(), [datagram], elapsed_s=3.340 + MAX_LATENESS_S) == [b"payload"]


@pytest.mark.parametrize(("hold_s", "expected_s"), [(0.0, 0.0), (0.0127, 0.0125), (0.5, MAX_HOLD_TIME_S)])
def test_response_states_how_long_the_hub_held_the_request(session, hold_s, expected_s):
    datagram, cipher = session.seal_request(0, b"", 1.0)
    (request,) = open_requests(create_table(), [datagram])
    assert open_response(cipher, request.seal_response(b"", HUB_CREATED_S + hold_s)) == (b"", pytest.approx(expected_s))


def test_request_after_a_suspension_of_54_days_is_sealed_and_counts_as_late(session):
    elapsed_s = 1300 * 3600.0
    datagram, _ = session.seal_request(0, b"payload", elapsed_s + 1)
    assert open_payloads(create_table(), [datagram], elapsed_s) == []
