import asyncio
import os
import socket
import struct

import numpy as np
import pytest

from cellcascade.client import (
    DecisionType,
    FallbackReason,
    InputError,
    NotReadyError,
    Source,
    TowerClient,
    async_client,
    sync_client,
)
from cellcascade.protocol.client import (
    DecisionFlag,
    ErrorCode,
    FrameDecoder,
    FrameKind,
    build_requests,
    encode_frame,
    get_decision_dtype,
)
from cellcascade.tower.api import client_listener
from cellcascade.tower.api.service import MAX_QUEUED_ROWS
from tests.cascade import (
    FEATURE_COUNT,
    compute_expected,
    create_pair,
    draw_features,
)

FEATURES = draw_features(200)


def encode_requests(features):
    payload = build_requests(np.arange(len(features)), 0, 0, features).tobytes()
    return encode_frame(FrameKind.REQUESTS, features.shape[1], payload)


def decode_decisions(frame):
    """Return the final records of `frame`."""
    records = np.frombuffer(
        frame.payload if frame.kind == FrameKind.DECISIONS else b"", get_decision_dtype(frame.width)
    )
    return records[records["flags"] != DecisionFlag.PROVISIONAL]


@pytest.mark.parametrize("decision_type", DecisionType)
async def test_confident_rows_are_local_and_the_others_get_the_hub_answer(tower, client, decision_type):
    decisions = await asyncio.gather(*(client.request_decision(decision_type, row) for row in FEATURES))
    tower_answers = compute_expected(create_pair(1).tower, FEATURES, decision_type)
    hub_answers = compute_expected(create_pair(1).hub, FEATURES, decision_type)
    for decision, tower_answer, hub_answer in zip(decisions, tower_answers, hub_answers, strict=True):
        margin = np.diff(np.sort(tower_answer))[-1]
        source, expected = (Source.ESCALATED, hub_answer) if margin < 0.2 else (Source.LOCAL, tower_answer)
        assert (decision.source, decision.generation, decision.action) == (source, 1, expected.argmax())
        assert decision.probabilities == pytest.approx(expected, abs=1e-4)
        assert decision.tower_confidence == pytest.approx(margin, abs=1e-4)
    escalated_count = sum(decision.source == Source.ESCALATED for decision in decisions)
    assert 0 < escalated_count < len(FEATURES) == tower.context.metrics["decisions_total"]
    assert tower.context.metrics["low_confidence_total"] == tower.context.metrics["escalated_total"] == escalated_count


async def test_request_keeps_its_generation_across_an_activation(tower, client):
    await tower.activate_generation(1, threshold=2)
    tower.held_responses = asyncio.Queue()
    request = asyncio.create_task(client.request_decision(0, FEATURES[0]))
    response = await tower.held_responses.get()
    await tower.activate_generation(2, threshold=0)
    assert (await client.request_decision(0, FEATURES[0])).generation == 2
    tower.link.deliver_response(response)
    decision = await request
    assert (decision.source, decision.generation) == (Source.ESCALATED, 1)
    assert decision.probabilities == pytest.approx(compute_expected(create_pair(1).hub, FEATURES[:1])[0], abs=1e-4)


@pytest.mark.parametrize(("threshold", "age_ms"), [(0, 19), (2, 58)])
async def test_late_answer_is_marked_as_a_fallback(tower, threshold, age_ms):
    await tower.activate_generation(1, threshold)
    (record,) = await tower.service.request_decisions(0, FEATURES[:1], age_ms * 10**6)
    assert (record["source"], record["reason"]) == (Source.LOCAL_FALLBACK, FallbackReason.LOCAL_DEADLINE)


@pytest.mark.parametrize(
    ("threshold", "delay_ms", "source", "reason"),
    [
        (0, 19, Source.LOCAL, FallbackReason.NONE),
        (0, 20, Source.LOCAL_FALLBACK, FallbackReason.LOCAL_DEADLINE),
        (2, 60, Source.LOCAL_FALLBACK, FallbackReason.TIMEOUT),
    ],
)
async def test_client_labels_an_answer_that_was_delayed_after_the_tower_labelled_it(
    tower, request_decisions, monkeypatch, threshold, delay_ms, source, reason
):
    write_decisions = client_listener.ClientConnection.write_decisions

    def write_after_stall(connection, width, payload):
        if not np.frombuffer(payload, get_decision_dtype(width))["flags"].any():
            tower.now_ns += delay_ms * 10**6
        write_decisions(connection, width, payload)

    monkeypatch.setattr(client_listener.ClientConnection, "write_decisions", write_after_stall)
    await tower.activate_generation(1, threshold)
    (decision,) = await request_decisions(0, FEATURES[:1])
    assert (decision.source, decision.reason) == (source, reason)
    assert decision.probabilities == pytest.approx(compute_expected(create_pair(1).tower, FEATURES[:1])[0], abs=1e-4)


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_client_falls_back_without_a_final_record(tower, request_decisions, is_stopped):
    await tower.activate_generation(1, threshold=2)
    tower.held_responses = asyncio.Queue()
    request = asyncio.create_task(request_decisions(0, FEATURES[:1]))
    response = await tower.held_responses.get()
    if is_stopped:
        await tower.stop_service()
        await tower.start_service()
    else:
        async_client.time.monotonic_ns = sync_client.time.monotonic_ns = lambda: tower.now_ns + 57 * 10**6
    (decision,) = await request
    assert (decision.source, decision.reason) == (Source.LOCAL_FALLBACK, FallbackReason.TIMEOUT)
    tower.link.deliver_response(response)
    await tower.activate_generation(2, threshold=0)
    assert (await request_decisions(0, FEATURES[:1]))[0].generation == 2


async def test_idle_connections_do_not_lock_out_clients(tower, request_decisions, monkeypatch):
    monkeypatch.setattr(client_listener, "MAX_CONNECTION_COUNT", 4)
    await request_decisions(0, FEATURES[:1])
    connections = [await asyncio.open_unix_connection(tower.socket_path) for _ in range(10)]
    assert await connections[5][0].read() == b""
    assert (await request_decisions(0, FEATURES[:1]))[0].generation == 1
    for _, writer in connections:
        writer.close()


async def test_drain_answers_accepted_requests_and_refuses_new_ones(tower, client):
    await tower.activate_generation(1, threshold=2)
    tower.held_responses = asyncio.Queue()
    request = asyncio.create_task(client.request_decision(0, FEATURES[0]))
    await tower.held_responses.get()
    drain = asyncio.create_task(tower.service.drain())
    with pytest.raises(NotReadyError):
        await client.request_decision(0, FEATURES[0])
    with pytest.raises(NotReadyError):
        await client.report_outcomes(0, FEATURES[:1], 0)
    assert not drain.done()
    tower.now_ns += 58 * 10**6
    await drain
    assert (await request).reason == FallbackReason.TIMEOUT


@pytest.mark.parametrize(
    ("decision_type", "features", "message"),
    [
        (0, [np.nan] * FEATURE_COUNT, "NaN"),
        (0, [0] * (FEATURE_COUNT - 1) + [1e300], "magnitude"),
        (0, [0] * 3, f"{FEATURE_COUNT} features"),
        (0, [], f"{FEATURE_COUNT} features"),
        (0, ["text"], "numbers"),
        (7, [0] * FEATURE_COUNT, "decision_type"),
        (256, [0] * FEATURE_COUNT, "decision_types"),
    ],
)
async def test_invalid_row_is_refused_without_affecting_its_batch(client, decision_type, features, message):
    error, decision = await asyncio.gather(
        client.request_decision(decision_type, features),
        client.request_decision(0, FEATURES[0]),
        return_exceptions=True,
    )
    assert isinstance(error, InputError) and message in str(error)
    assert sum(decision.probabilities) == pytest.approx(1)


async def test_outcomes_reach_training_and_invalid_ones_are_reported(tower, client):
    await client.report_outcomes([0, 1], FEATURES[:2], [2, 1])
    with pytest.raises(InputError, match="label 2"):
        await client.report_outcomes(1, FEATURES[:1], 2)
    with pytest.raises(InputError, match=f"{FEATURE_COUNT} features"):
        await client.report_outcomes(0, FEATURES[:1, :5], 0)
    (rows,) = tower.outcomes
    assert rows.labels.tolist() == [2, 1] and np.array_equal(rows.features, FEATURES[:2])


async def test_clients_reconnect_after_a_restart(tower, client):
    with TowerClient(tower.socket_path, timeout_s=30) as blocking_client:
        actions = [decision.action for decision in await client.request_decisions(0, FEATURES)]
        await asyncio.to_thread(blocking_client.report_outcomes, 0, FEATURES, 0)
        await tower.stop_service()
        with pytest.raises(ConnectionError):
            await asyncio.to_thread(blocking_client.request_decision, 0, FEATURES[0])
        with pytest.raises(ConnectionError):
            await client.request_decision(0, FEATURES[0])
        await tower.start_service()
        decisions = await asyncio.to_thread(blocking_client.request_decisions, 0, FEATURES)
        assert [decision.action for decision in decisions] == actions
        assert (await client.request_decision(0, FEATURES[0])).action == actions[0]


@pytest.mark.parametrize(
    ("frame", "message"),
    [
        (b"GET / HTTP/1.1\r\n", "version"),
        (struct.pack("<BBHI", 1, 1, 8, 0), "client protocol version 1 is not supported"),
        (struct.pack("<BBHI", 2, 1, 8, 2**31), "limit"),
        (encode_frame(FrameKind.REQUESTS, FEATURE_COUNT, b"123"), "multiple"),
        (2 * encode_frame(FrameKind.REQUESTS, FEATURE_COUNT, bytes(10 + 2 * FEATURE_COUNT)), "multiple"),
        (encode_frame(FrameKind.DECISIONS, 0, b""), "kind"),
    ],
)
async def test_protocol_error_closes_only_its_connection(tower, client, frame, message):
    reader, writer = await asyncio.open_unix_connection(tower.socket_path)
    writer.write(frame)
    *_, reply = FrameDecoder().decode_frames(await reader.read())
    writer.close()
    assert reply.kind == FrameKind.PROTOCOL_ERROR and message in reply.payload.decode()
    assert (await client.request_decision(0, FEATURES[0])).generation == 1


async def test_stall_during_the_gate_marks_the_answer_as_a_fallback(tower, client, monkeypatch):
    await tower.activate_generation(1, threshold=0)
    gate = tower.service.active.gate
    answer_rows = gate.answer_rows

    def answer_after_stall(*arguments):
        tower.now_ns += 19_200_000  # Above the limit of the tower, and below that of the client.
        return answer_rows(*arguments)

    monkeypatch.setattr(gate, "answer_rows", answer_after_stall)
    decision = await client.request_decision(0, FEATURES[0])
    assert (decision.source, decision.reason) == (Source.LOCAL_FALLBACK, FallbackReason.LOCAL_DEADLINE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the tower can compute the fallback")
async def test_fallback_arrives_within_the_deadline_although_the_tower_stalls_first(tower, client, monkeypatch):
    gate, start_ns = tower.service.active.gate, tower.now_ns
    answer_rows = gate.answer_rows

    def answer_after_stall(*arguments):
        tower.now_ns += 100_000_000
        return answer_rows(*arguments)

    monkeypatch.setattr(gate, "answer_rows", answer_after_stall)
    decision = await client.request_decision(0, FEATURES[0])
    assert decision.source == Source.LOCAL_FALLBACK and tower.now_ns - start_ns <= 60_000_000


async def test_escalations_expire_after_the_polling_of_their_connection_stops(tower):
    await tower.activate_generation(1, threshold=2)
    tower.held_responses = asyncio.Queue()
    reader, writer = await asyncio.open_unix_connection(tower.socket_path)
    writer.write(5 * encode_requests(FEATURES[:1]))
    await tower.held_responses.get()
    assert tower.service._steps.polls
    writer.write(encode_requests(FEATURES[:1]))
    async with asyncio.timeout(30):
        while tower.service._steps.polls:
            await asyncio.sleep(0.01)
        await reader.read(1 << 16)  # The provisional records.
        tower.now_ns += 58 * 10**6
        frames = FrameDecoder().decode_frames(await reader.read(1 << 16))
    writer.close()
    reasons = np.concatenate([decode_decisions(frame)["reason"] for frame in frames])
    assert reasons.tolist() == [FallbackReason.TIMEOUT] * 6


async def test_response_in_the_socket_is_read_before_its_hedge_timer(tower, client):
    await tower.activate_generation(1, threshold=2)
    tower.held_responses = asyncio.Queue()
    request = asyncio.create_task(client.request_decision(0, FEATURES[0]))
    response = await tower.held_responses.get()
    tower.link.receive_datagrams = lambda: tower.link.deliver_response(response)
    tower.now_ns += 30 * 10**6
    assert (await request).source == Source.ESCALATED
    assert tower.held_responses.empty()


async def test_half_closed_client_gets_its_decisions(tower):
    reader, writer = await asyncio.open_unix_connection(tower.socket_path)
    writer.write(encode_requests(FEATURES[:20]))
    writer.write_eof()
    frames = FrameDecoder().decode_frames(await reader.read())
    writer.close()
    assert sorted(np.concatenate([decode_decisions(frame)["request_id"] for frame in frames])) == list(range(20))


async def test_client_that_does_not_read_is_disconnected(tower, client, monkeypatch):
    monkeypatch.setattr(client_listener, "MAX_UNSENT_BYTES", 1 << 16)
    _, writer = await asyncio.open_unix_connection(tower.socket_path)
    with pytest.raises(ConnectionError):
        for _ in range(1000):
            writer.write(encode_requests(np.zeros((1000, 1), np.float32)))
            await writer.drain()
    writer.close()
    assert (await client.request_decision(0, FEATURES[0])).generation == 1


async def test_in_process_requests_keep_row_order_and_are_bounded(tower):
    features = FEATURES.copy()
    features[5, 0] = np.nan
    decisions = await tower.service.request_decisions(0, features)
    assert (decisions["request_id"] - decisions["request_id"][0]).tolist() == list(range(len(features)))
    assert np.flatnonzero(decisions["error"]).tolist() == [5]
    await tower.activate_generation(1, threshold=0)
    many_rows = draw_features(MAX_QUEUED_ROWS)
    first, _, last = await asyncio.gather(*(tower.service.request_decisions(0, many_rows) for _ in range(3)))
    assert not first["error"].any() and (last["error"] == ErrorCode.OVERLOADED).all()


async def test_successor_forwards_the_answer_to_an_escalation_in_flight(tower, client):
    successor = type(tower)(tower.socket_path.with_name("next.sock"))
    successor.now_ns = tower.now_ns
    await successor.start_service()
    for process in (tower, successor):
        await process.activate_generation(1, threshold=2)
    tower.held_responses = asyncio.Queue()
    request = asyncio.create_task(client.request_decision(0, FEATURES[0]))
    response = await tower.held_responses.get()

    def send_state(state, descriptor):
        if descriptor is None:
            successor.service.listener.write_late_frames(state)
        else:
            (adopted := socket.socket(fileno=os.dup(descriptor))).setblocking(False)
            successor.service.listener.adopt_connection(adopted, state)

    await tower.service.listener.release_connections(send_state, lambda: True)
    assert (await client.request_decision(0, FEATURES[1])).source is Source.ESCALATED and not request.done()
    tower.link.deliver_response(response)
    assert (await request).probabilities == pytest.approx(
        compute_expected(create_pair(1).hub, FEATURES[:1])[0], abs=1e-4
    )
    assert tower.context.metrics["decisions_total"] == successor.context.metrics["decisions_total"] == 1
    await successor.stop_service()
