"""A connection belongs to one process and event loop, and what a client has sent on it reaches the tower."""

import asyncio
import os
import shutil
import socket
import subprocess
from pathlib import Path

import numpy as np
import pytest
import uvloop

from cellcascade.client import AsyncTowerClient, FallbackReason, Source
from cellcascade.protocol.client import (
    ErrorCode,
    FrameDecoder,
    FrameKind,
    build_outcomes,
    encode_frame,
    get_decision_struct,
)
from cellcascade.tower.api import client_listener
from tests.cascade import FEATURE_COUNT, draw_features
from tests.client.test_c_client import OPTIONS
from tests.tower.decisions.conftest import TowerUnderTest
from tests.tower.decisions.test_service import decode_decisions, encode_requests
from tests.waiting import wait_until

(ROW,) = draw_features(1)
OUTCOME_FRAME = encode_frame(FrameKind.OUTCOMES, FEATURE_COUNT, build_outcomes(0, 0, draw_features(100)).tobytes())
needs_compiler = pytest.mark.skipif(not shutil.which("cc"), reason="no C compiler is installed")


@pytest.fixture
def connections(monkeypatch):
    """The connections that the tower has accepted."""
    accepted, connection_type = [], client_listener.ClientConnection

    def accept_connection(*arguments):
        accepted.append(connection_type(*arguments))
        return accepted[-1]

    monkeypatch.setattr(client_listener, "ClientConnection", accept_connection)
    return accepted


@pytest.fixture
def program(tmp_path):
    source_path = Path(__file__).parents[2] / "client/use_connection.c"
    subprocess.run(["cc", "-std=gnu11", *OPTIONS, source_path, "-o", tmp_path / "program"], check=True)
    return tmp_path / "program"


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
async def test_child_process_does_not_use_the_socket_of_its_parent(tower, connections, request_decisions):
    async def request_in_child():
        return (await request_decisions(0, [ROW]))[0].generation

    def run_child():
        if not (process_id := os.fork()):
            try:
                os._exit(asyncio.run(request_in_child()))
            finally:
                os._exit(0)
        return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])

    await tower.activate_generation(7, threshold=0)
    await request_decisions(0, [ROW])
    assert await asyncio.to_thread(run_child) == 7
    await request_decisions(0, [ROW])
    assert len(connections) == 2


@needs_compiler
async def test_c_client_reports_outcomes_by_ids_that_differ_after_a_fork(tower, program):
    await tower.activate_generation(2, threshold=0)
    command = [program, tower.socket_path, "outcomes"]
    request_ids = [int(text) for text in (await asyncio.to_thread(subprocess.check_output, command)).split()]
    assert len(set(request_ids)) == 2 and max(request_ids) < 10**15
    assert [(rows.features[0, 0], *rows.labels) for rows in tower.outcomes] == [(7, 2)] * 2


@needs_compiler
async def test_forked_c_client_gets_its_own_connection_and_leaves_the_answers_of_its_parent(
    tower, connections, program
):
    await tower.activate_generation(1, threshold=0)
    await asyncio.to_thread(subprocess.run, [program, tower.socket_path, "fork"], check=True)
    assert len(connections) == 2


@pytest.mark.filterwarnings("ignore::ResourceWarning")
async def test_async_client_works_in_successive_event_loops(tower, connections):
    client = AsyncTowerClient(tower.socket_path, timeout_s=10)
    for _ in range(3):
        assert (await asyncio.to_thread(asyncio.run, client.request_decision(0, ROW))).generation == 1
    client.close()
    await wait_until(lambda: not any(connection.is_readable for connection in connections))


async def test_async_client_reconnects_after_a_timeout(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as listener:
        listener.bind("silent.sock")
        listener.listen()
        async with AsyncTowerClient("silent.sock", timeout_s=0.2) as client:
            for _ in range(2):
                with pytest.raises(TimeoutError):
                    await client.request_decision(0, ROW)
        for _ in range(2):
            listener.accept()[0].close()


async def test_outcomes_are_read_after_the_client_has_closed(tower):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(tower.socket_path))
        connection.sendall(40 * OUTCOME_FRAME)
    await wait_until(lambda: len(tower.outcomes) == 40)


@pytest.mark.parametrize("frame_rows", [1, 100, 4000])
def test_outcomes_are_read_after_a_reset_under_uvloop(tmp_path, monkeypatch, connections, frame_rows):
    """A client that closes with unread frames resets the connection. uvloop then calls a reader only once more."""

    async def send_and_reset():
        tower = TowerUnderTest(Path("tower.sock"))
        await tower.start_service()
        await tower.activate_generation(1)
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect("tower.sock")
            connection.sendall(OUTCOME_FRAME)
            await wait_until(lambda: tower.outcomes and connections[0].has_reader)
            connection.sendall(frame_count * frame)
        await wait_until(lambda: connections[0].socket.fileno() < 0)
        assert len(tower.outcomes) == 1 + frame_count
        await tower.stop_service()

    monkeypatch.chdir(tmp_path)
    frame = encode_frame(FrameKind.OUTCOMES, FEATURE_COUNT, build_outcomes(0, 0, draw_features(frame_rows)).tobytes())
    frame_count = 1 if frame_rows == 1 else max(1, 150_000 // len(frame))
    uvloop.run(send_and_reset())


async def test_outcomes_of_a_replaced_connection_are_read(tower, monkeypatch):
    monkeypatch.setattr(client_listener, "MAX_CONNECTION_COUNT", 1)
    with socket.socket(socket.AF_UNIX) as first, socket.socket(socket.AF_UNIX) as second:
        for connection in (first, second):
            connection.connect(str(tower.socket_path))
        first.sendall(40 * OUTCOME_FRAME)
        await wait_until(lambda: len(tower.outcomes) == 40)


@needs_compiler
async def test_c_client_passes_its_queued_outcomes_to_a_stalled_tower_when_it_closes(tower, program):
    result = subprocess.run([program, tower.socket_path, "fill"], check=True, capture_output=True)
    await wait_until(lambda: sum(map(len, tower.outcomes)) == int(result.stdout))


async def test_wrong_width_under_a_client_schema_fails_only_its_frame(tower):
    await tower.activate_generation(1, threshold=0)
    declaration = f'{{"inputs": [{{"name": "features", "dtype": "float32", "shape": [{FEATURE_COUNT}]}}]}}'
    reader, writer = await asyncio.open_unix_connection(tower.socket_path)
    writer.write(encode_frame(FrameKind.CLIENT_SCHEMA, 0, declaration.encode()))
    writer.write(encode_frame(FrameKind.OUTCOMES, 1, build_outcomes(0, 0, np.ones((1, 1), np.float32)).tobytes()))
    writer.write(encode_requests(ROW[np.newaxis, :-1]) + encode_requests(ROW[np.newaxis]))
    writer.write_eof()
    _, status, *frames = FrameDecoder().decode_frames(await reader.read())
    writer.close()
    assert (status.kind, status.width) == (FrameKind.STATUS, ErrorCode.INVALID_OUTCOME)
    assert [decode_decisions(frame)["error"].item() for frame in frames] == [ErrorCode.WRONG_FEATURE_COUNT, 0]


async def test_records_beyond_the_payload_limit_are_split_into_frames(tower, connections):
    reader, writer = await asyncio.open_unix_connection(tower.socket_path)
    await wait_until(lambda: connections)
    records = bytes(1100 * get_decision_struct(255).size)
    connections[0].write_decisions(255, records)
    frames = FrameDecoder().decode_frames(await reader.readexactly(len(records) + 16))
    writer.close()
    assert [len(decode_decisions(frame)) for frame in frames] == [1004, 96]


async def test_exception_in_a_step_does_not_strand_the_queued_rows(tower, monkeypatch):
    await tower.activate_generation(1, threshold=0)
    await asyncio.sleep(0.01)
    errors, decider = [], tower.service._decider
    asyncio.get_running_loop().set_exception_handler(lambda _, details: errors.append(details["exception"]))

    def fail_once(_):
        del decider.decide_batch
        raise MemoryError

    decider.decide_batch = fail_once
    (record,) = await asyncio.wait_for(tower.service.request_decisions(0, ROW[np.newaxis]), 10)
    assert record["generation"] == 1 and list(map(type, errors)) == [MemoryError]


async def test_async_timeout_does_not_discard_a_provisional_record(tower):
    await tower.activate_generation(1, threshold=2)
    tower.held_responses = asyncio.Queue()
    async with AsyncTowerClient(tower.socket_path, timeout_s=1) as client:
        request = asyncio.create_task(client.request_decision(0, ROW))
        await tower.held_responses.get()
        await asyncio.sleep(1.1)
        tower.now_ns += 58_000_000
        assert (await request).reason == FallbackReason.TIMEOUT


@pytest.mark.parametrize("is_new_connection", [False, True])
async def test_request_without_an_issue_time_counts_a_stall_before_its_read(tower, is_new_connection):
    async def request_row(connection, stall_ms, row_count=1):
        connection.send(encode_requests(np.tile(ROW, (row_count, 1))))
        tower.now_ns += stall_ms * 10**6
        frames, decoder = [], FrameDecoder()
        while sum(len(decode_decisions(frame)) for frame in frames) < row_count:
            frames += decoder.decode_frames(await asyncio.get_running_loop().sock_recv(connection, 1 << 16))
        return decode_decisions(frames[-1])["source"][-1]

    await tower.activate_generation(1, threshold=0)
    socket_type = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
    with socket.socket(socket.AF_UNIX, socket_type) as first, socket.socket(socket.AF_UNIX, socket_type) as second:
        first.connect(str(tower.socket_path))
        await request_row(first, 0, row_count=128)
        await asyncio.sleep(0.01)
        tower.now_ns += 10**9  # An idle time is no stall.
        for _ in range(8):
            await asyncio.sleep(0.003)
        assert await request_row(first, 0) == Source.LOCAL
        if is_new_connection:
            second.connect(str(tower.socket_path))
        assert await request_row(second if is_new_connection else first, 300) == Source.LOCAL_FALLBACK


async def test_client_that_closes_its_sending_side_can_read_its_decisions_later(tower, connections):
    await tower.activate_generation(1, threshold=0)
    loop, data = asyncio.get_running_loop(), b""
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as connection:
        connection.connect(str(tower.socket_path))
        await loop.sock_sendall(connection, encode_requests(draw_features(20_000)))
        connection.shutdown(socket.SHUT_WR)
        await wait_until(lambda: connections and not connections[0].is_readable)
        await asyncio.sleep(0.4)
        while part := await loop.sock_recv(connection, 1 << 16):
            data += part
    assert sum(len(decode_decisions(frame)) for frame in FrameDecoder().decode_frames(data)) == 20_000
