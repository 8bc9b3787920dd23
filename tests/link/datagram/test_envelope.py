import math

import pytest

from cellcascade.link.datagram.envelope import (
    MAX_LATENESS_MS,
    REPLAY_WINDOW_SIZE,
    SessionTable,
    SessionUpdate,
    get_hold_time_s,
    open_responses,
)
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.datagram.messages import OutgoingMessage, decode_responses, encode_fragments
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
    return table.open_requests([(datagram, index, now_s) for index, datagram in enumerate(datagrams)], now_s)


def open_payloads(table, datagrams, elapsed_s=0.0):
    return open_requests(table, datagrams, elapsed_s)[0]


def test_every_bit_flip_and_truncation_is_dropped_without_harm_to_the_original(session):
    datagram, _ = session.seal_request(0, b"payload", 1.0)
    flipped = [(int.from_bytes(datagram) ^ 1 << bit).to_bytes(len(datagram)) for bit in range(8 * len(datagram))]
    damaged = flipped + [datagram[:length] for length in range(len(datagram))] + [datagram + bytes(60_000)]
    payloads, ((_, _, _, index, _, _),) = open_requests(create_table(), [*damaged, datagram])
    assert (index, payloads) == (len(damaged), [b"payload"])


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
        response = table.seal_response(open_requests(table, [datagram])[1][0], b"answer", HUB_CREATED_S)
        assert cipher.decrypt(response[:12], response[12:], None) == b"answer"
        nonces.add(response[:12])
    assert len(nonces) == 2


def test_delayed_clock_sample_does_not_shorten_lifetimes(session):
    session.synchronize_clock(hub_elapsed_s=1.305, sent_s=1.0, now_s=1.01)
    session.synchronize_clock(hub_elapsed_s=2.305, sent_s=2.0, now_s=2.9)
    datagram, _ = session.seal_request(0, b"payload", 3.05)
    assert open_payloads(create_table(), [datagram], elapsed_s=3.351 + MAX_LATENESS_MS / 1000) == []
    assert open_payloads(create_table(), [datagram], elapsed_s=3.340 + MAX_LATENESS_MS / 1000) == [b"payload"]


@pytest.mark.parametrize(("hold_s", "expected_s"), [(0.0, 0.0), (0.0127, 0.0125), (0.5, math.inf)])
def test_response_states_how_long_the_hub_held_the_request(session, hold_s, expected_s):
    table = create_table()
    _, (state,) = open_requests(table, [session.seal_request(0, b"", 1.0)[0]])
    assert get_hold_time_s(table.seal_response(state, b"", HUB_CREATED_S + hold_s)) == expected_s


def test_message_is_assembled_from_any_copies_and_computed_once_and_each_fragment_is_answered(session):
    table, message = create_table(1), bytes(range(250))
    fragments = encode_fragments([OutgoingMessage(9, message, 10)], 100)
    datagrams = [session.seal_request(1, fragments[index], 1.0, has_fragments=True)[0] for index in (2, 0, 0, 1, 2, 0)]
    payloads, states = open_requests(table, [*datagrams[:5], session.seal_request(1, b"short", 1.0, True)[0]])
    assert payloads == [message]
    _, responses = table.seal_responses(states, [b"answer"], 1400, HUB_CREATED_S)
    assert open_payloads(table, datagrams) == []
    responses += table.seal_responses([], [], 1400, HUB_CREATED_S)[1]
    answers = dict(open_responses(session.channels[1].response_cipher, response)[0] for response in responses)
    assert [decode_responses(answers[datagram[:8]]) for datagram in datagrams] == 3 * [[b""]] + 3 * [[b"answer"]]
    assert len(responses) == len(datagrams)


def test_datagram_with_a_copy_and_new_messages_gets_one_response_when_all_are_computed(session):
    table, messages = create_table(1), [OutgoingMessage(index, b"%d" % index, 10) for index in range(3)]
    first, second = (
        session.seal_request(1, encode_fragments(part, 100)[0], 1.0, True)[0] for part in (messages[1:2], messages)
    )
    table.seal_responses(open_requests(table, [first])[1], [b"one"], 1400, HUB_CREATED_S)
    payloads, states = open_requests(table, [second])
    assert payloads == [b"0", b"2"]
    assert table.seal_responses(states[:1], [b"zero"], 1400, HUB_CREATED_S) == ([], [])
    _, (response,) = table.seal_responses(states[1:], [b"two"], 1400, HUB_CREATED_S)
    ((_, payload),) = open_responses(session.channels[1].response_cipher, response)
    assert decode_responses(payload) == [b"zero", b"one", b"two"]
