"""A large or invalid message delays neither other connections nor the requests that follow it."""

import asyncio
import socket

import msgspec
import numpy as np
import pytest

from cellcascade.client import InputError, Source
from cellcascade.protocol.client import FrameDecoder, FrameKind, build_outcomes, build_requests, encode_frame
from cellcascade.tower.decisions.decider import MAX_QUEUED_ROWS
from tests.cascade import FEATURE_COUNT, draw_features
from tests.waiting import wait_until


def encode_requests(row_count):
    records = build_requests(np.arange(row_count), 0, 0, draw_features(row_count))
    return encode_frame(FrameKind.REQUESTS, FEATURE_COUNT, records.tobytes())


async def send_in_iterations(connection, data, get_count):
    """Return the increase of `get_count` in each of 200 loop iterations, which take less than two poll intervals."""
    counts = [get_count()]
    sender = asyncio.create_task(asyncio.get_running_loop().sock_sendall(connection, data))
    for _ in range(200):
        await asyncio.sleep(0)
        counts.append(get_count())
    await sender
    return np.diff(counts)


@pytest.fixture
async def connection(tower):
    """A connection whose requests have overlapped, so that the tower polls it."""
    await tower.activate_generation(1, threshold=0)
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection:
        connection.connect(str(tower.socket_path))
        connection.send(2 * encode_requests(1))
        await asyncio.get_running_loop().sock_recv(connection, 1 << 16)
        yield connection


async def test_request_behind_a_large_outcome_frame_waits_for_at_most_one_poll(tower, connection):
    outcomes = encode_frame(FrameKind.OUTCOMES, FEATURE_COUNT, build_outcomes(0, 0, draw_features(7000)).tobytes())
    connection.send(2 * encode_requests(1) + outcomes[:100])
    await asyncio.get_running_loop().sock_recv(connection, 1 << 16)
    data = outcomes[100:] + encode_requests(1)
    assert sum(await send_in_iterations(connection, data, lambda: tower.context.metrics["decisions_total"])) == 1


async def test_small_request_overtakes_a_large_frame_of_another_connection(tower, connection):
    await asyncio.get_running_loop().sock_sendall(connection, encode_requests(7000))
    while tower.context.metrics["decisions_total"] == 2:
        await asyncio.sleep(0)
    reader, writer = await asyncio.open_unix_connection(tower.socket_path)
    writer.write(encode_requests(1))
    while FrameDecoder().decode_frames(await reader.read(1 << 16))[-1].kind != FrameKind.DECISIONS:
        pass
    writer.close()
    assert tower.context.metrics["decisions_total"] < 3500


async def test_many_small_frames_are_spread_over_loop_iterations(tower, connection):
    frame = encode_frame(FrameKind.OUTCOMES, FEATURE_COUNT, build_outcomes(0, 0, draw_features(1)).tobytes())
    counts = await send_in_iterations(connection, 1000 * frame, lambda: len(tower.outcomes))
    while len(tower.outcomes) < 1000:
        counts = np.append(counts, await send_in_iterations(connection, b"", lambda: len(tower.outcomes)))
    assert 0 < counts.max() <= 32


@pytest.mark.parametrize(
    ("input_count", "shape", "message"),
    [(1, [999] * 170_000, "the limit is 262144"), (1, [999] * 50_000, "length <= 16"), (4000, [], "length <= 1024")],
    ids=["bytes", "dimensions", "inputs"],
)
async def test_oversized_client_schema_is_refused_before_its_size_is_computed(tower, input_count, shape, message):
    payload = msgspec.json.encode({"inputs": [{"name": "x", "dtype": "float32", "shape": shape}] * input_count})
    reader, writer = await asyncio.open_unix_connection(tower.socket_path)
    writer.write(encode_frame(FrameKind.CLIENT_SCHEMA, 0, payload))
    (reply,) = FrameDecoder().decode_frames(await reader.read())
    writer.close()
    assert reply.kind == FrameKind.PROTOCOL_ERROR and message in reply.payload.decode()


async def test_narrow_outcomes_are_refused_before_they_are_widened(client):
    with pytest.raises(InputError, match="the limit for this schema"):
        await client.report_outcomes(0, np.empty((250_000, 0)), 0)


@pytest.mark.parametrize("caller", ["http", "native", "idle_native"])
async def test_large_request_to_a_slow_model_leaves_other_callers_on_time(tower, connection, caller):
    if caller == "idle_native":  # Its request is read in the loop iteration of the activation's step.
        await wait_until(lambda: not tower.service._steps.polls)
    await tower.activate_generation(2, threshold=0)
    compute_logits, tasks = tower.service.active.compute_logits, []

    def compute_slowly(features):
        """Take the time of a dense 40 MB model. Another caller's row arrives during each call for the large request."""
        if len(features) > 16:
            tasks.append(asyncio.create_task(request_row(tower.now_ns)))
        tower.now_ns += 3_000_000 + 120_000 * len(features)
        return compute_logits(features)

    async def request_row(issued_ns):
        (record,) = await tower.service.request_decisions(0, draw_features(1), tower.now_ns - issued_ns)
        return record["source"]

    tower.service.active.compute_logits = compute_slowly
    if caller != "http":
        await asyncio.get_running_loop().sock_sendall(connection, encode_requests(1000))
        await wait_until(lambda: tower.context.metrics["decisions_total"] >= 1002 + len(tasks))
    else:
        await tower.service.request_decisions(0, draw_features(1000))
    assert set(await asyncio.gather(*tasks)) == {Source.LOCAL}


async def test_native_client_of_a_slow_model_cannot_fill_the_queue(tower, connection):
    compute_logits, queued_counts = tower.service.active.compute_logits, []

    def compute_slowly(features):
        tower.now_ns += 10_000_000
        queued_counts.append(tower.service._decider.queued_row_count)
        return compute_logits(features)

    tower.service.active.compute_logits = compute_slowly
    await asyncio.get_running_loop().sock_sendall(connection, encode_requests(2 * MAX_QUEUED_ROWS))
    metrics = tower.context.metrics
    await wait_until(lambda: metrics["decisions_total"] + metrics["shed_rows_total"] == 2 * MAX_QUEUED_ROWS + 2)
    assert max(queued_counts) < MAX_QUEUED_ROWS // 2 + 128
