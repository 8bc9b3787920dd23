"""Established connections continue in the next process, wherever they are in their streams."""

import json
import os
import select
import signal
import socket
from collections import Counter
from http.client import HTTPResponse

import numpy as np
import pytest

from cellcascade.errors import InputError
from cellcascade.protocol.client import (
    FrameDecoder,
    FrameKind,
    Source,
    build_requests,
    encode_frame,
    get_decision_dtype,
)
from tests.cascade import FEATURE_COUNT, compute_expected, create_pair, draw_features

FEATURES = draw_features(1)
BODY = json.dumps({"inputs": [{"name": "features", "datatype": "FP32", "shape": [1, 8], "data": FEATURES[0].tolist()}]})
REQUEST = f"POST /v2/models/handoff/infer HTTP/1.1\r\nHost: tower\r\nContent-Length: {len(BODY)}\r\n\r\n{BODY}".encode()
LONG_DRAIN = 'resolve_name("cellcascade.tower.handover.predecessor").DRAIN_TIMEOUT_S = 60'


def encode_requests(request_ids, width=FEATURE_COUNT):
    features = np.tile(np.resize(FEATURES, width), (len(request_ids), 1))
    return encode_frame(FrameKind.REQUESTS, width, build_requests(request_ids, 0, 0, features).tobytes())


def read_records(connection, count, decoder=None):
    """Return the decision records, and the number of frames of each kind."""
    decoder, records, kind_counts = decoder or FrameDecoder(), [], Counter()
    while len(records) < count:
        data = connection.recv(1 << 16)
        assert data, "the tower has closed the connection"
        for kind, width, payload in decoder.decode_frames(data):
            kind_counts[kind] += 1
            records += list(np.frombuffer(payload, get_decision_dtype(width))) if kind == FrameKind.DECISIONS else []
    return records, kind_counts


def read_response(connection, stream):
    response = HTTPResponse(connection)
    response.fp = stream
    response.begin()
    outputs = {item["name"]: item["data"] for item in json.loads(stream.read(response.length))["outputs"]}
    response.fp = None
    assert outputs["probabilities"] == pytest.approx(compute_expected(create_pair(1).tower, FEATURES)[0], abs=1e-4)


def test_native_connections_keep_their_schema_partial_frame_and_unsent_responses(tower):
    predecessor = tower.start_serving()
    partial, unread = tower.connect_socket(), tower.connect_socket()
    partial.sendall(encode_frame(FrameKind.CLIENT_SCHEMA, 0, b'{"ignore_unknown": true}') + encode_requests([1]))
    assert read_records(partial, 1)[1][FrameKind.SCHEMA] == 1
    partial.sendall((frame := encode_requests([2], FEATURE_COUNT + 1))[:15])
    for start in range(0, 20_000, 100):  # The responses exceed the socket's buffer.
        unread.sendall(encode_requests(range(start, start + 100)))

    tower.start_serving("--take-over")

    assert predecessor.wait(60) == 0
    partial.sendall(frame[15:])
    (record,), kind_counts = read_records(partial, 1)
    assert (record["request_id"], record["error"], kind_counts[FrameKind.SCHEMA]) == (2, 0, 0)
    assert sorted(record["request_id"] for record in read_records(unread, 20_000)[0]) == list(range(20_000))


def test_successor_accepts_an_outcome_for_a_decision_of_its_predecessor(tower):
    tower.start_serving()
    with tower.connect_client() as client:
        first = client.request_decision(0, FEATURES[0])
        tower.start_serving("--take-over")
        client.report_outcomes_by_id([first.request_id], [1])


def test_http_connections_continue_when_idle_incomplete_or_pipelined(tower):
    pause = f'signal_before("tower.daemon:Tower", "release_decisions", {signal.SIGSTOP})'
    predecessor = tower.start_serving(patch=f"{LONG_DRAIN}; {pause}")
    idle, incomplete, unused = (tower.connect_socket(is_http=True) for _ in range(3))
    streams = {connection: tower.enter_context(connection.makefile("rb")) for connection in (idle, incomplete, unused)}
    for connection in (idle, incomplete):
        connection.sendall(REQUEST + (REQUEST[:-20] if connection is incomplete else b""))
        read_response(connection, streams[connection])

    tower.start_process("--take-over")

    tower.wait_until_stopped(predecessor)
    idle.sendall(REQUEST)
    read_response(idle, streams[idle])
    assert predecessor.poll() is None and len(tower.read_events("generation_activated")) == 1
    predecessor.send_signal(signal.SIGCONT)
    assert predecessor.wait(50) == 0
    incomplete.sendall(REQUEST[-20:] + 30 * REQUEST + REQUEST[:10])
    incomplete.sendall(REQUEST[10:])
    for _ in range(32):
        read_response(incomplete, streams[incomplete])
    unused.sendall(REQUEST.replace(b"Host:", b"Connection: close\r\nHost:"))
    read_response(unused, streams[unused])
    assert streams[unused].read() == b""


def test_drain_timeout_ends_a_release_that_stalls(tower):
    stall = 'resolve_name("cellcascade.telemetry.endpoints:HttpEndpoints").release_connections'
    stall += " = lambda *_: asyncio.Event().wait()"
    predecessor = tower.start_serving(patch=f"import asyncio; {LONG_DRAIN.replace('60', '0.1')}; {stall}")
    tower.start_serving("--take-over")
    assert predecessor.wait(60) == 0


def test_clients_that_neither_send_nor_read_do_not_keep_the_predecessor(tower):
    predecessor = tower.start_serving(patch=LONG_DRAIN)
    stream = tower.enter_context((chunked := tower.connect_socket(is_http=True)).makefile("rb"))
    head = REQUEST.partition(b"Content-Length")[0] + b"Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"
    chunked.sendall(head + b"%x\r\n%b" % (len(BODY), BODY[:9].encode()))
    assert stream.readline() + stream.readline() == b"HTTP/1.1 100 Continue\r\n\r\n"
    half_closed = tower.connect_socket()
    for start in range(0, 20_000, 100):  # The responses exceed the socket's buffer.
        half_closed.sendall(encode_requests(range(start, start + 100)))
    half_closed.shutdown(socket.SHUT_WR)

    tower.start_process("--take-over")

    assert predecessor.wait(50) == 0
    chunked.sendall(BODY[9:].encode() + b"\r\n0\r\n\r\n")
    assert stream.peek().startswith(b"HTTP/1.1 200")
    read_response(chunked, stream)
    assert len(read_records(half_closed, 20_000)[0]) == 20_000 and half_closed.recv(1) == b""


def test_successor_gets_the_number_of_outcomes_and_restores_a_deleted_socket_file(tower):
    tower.start_serving()
    with tower.connect_client() as client:
        for _ in range(10):
            client.report_outcomes(0, draw_features(1000), 1)
    tower.socket_path.unlink()
    successor = tower.start_serving("--take-over")
    successor.terminate()
    assert successor.wait(60) == 0
    assert [event["outcome_count"] for event in tower.read_events("outcomes_discarded")] == [10_000]


def test_sockets_wait_in_the_descriptor_store_of_systemd(tower):
    manager = tower.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    manager.bind(address := str(tower.directory / "notify"))
    manager.settimeout(60)
    environment = os.environ | {"NOTIFY_SOCKET": address}
    predecessor = tower.start_serving(env=environment)
    native, http = tower.connect_socket(), tower.connect_socket(is_http=True)
    native.sendall(encode_requests([1]) + (frame := encode_requests([2]))[:15])
    http.sendall(REQUEST + REQUEST[:-20])
    read_records(native, 1)
    read_response(http, stream := tower.enter_context(http.makefile("rb")))

    predecessor.send_signal(signal.SIGTERM)

    text, (descriptor,), _, _ = socket.recv_fds(manager, 100, 1)
    tower.callback(os.close, descriptor)
    assert text.split() == [b"FDSTORE=1", b"FDNAME=handover", b"FDPOLL=0"] and predecessor.wait(60) == 0
    native.sendall(frame[15:])
    http.sendall(REQUEST[-20:])
    (new := tower.connect_socket()).sendall(encode_requests([3]))
    patch = f'os.dup2({descriptor}, 3); os.environ.update(LISTEN_PID=str(os.getpid()), LISTEN_FDNAMES="handover")'
    patch += '; resolve_name("cellcascade.tower.handover.successor")._STORED_SOCKETS_TIMEOUT_S = 60'
    interruption = f'; signal_before("cli.daemons", "run_daemon", {signal.SIGTERM})'
    assert tower.start_process(patch=patch + interruption, env=environment, pass_fds=[descriptor]).wait(60)
    assert not select.select([manager], [], [], 0)[0]  # The interrupted start has left the sockets in the store.
    # An adopted connection can start the arrival clock before the first accept.
    patch += '; resolve_name("cellcascade.tower.api.arrival_clock:ArrivalClock").get_accept_bound_ns'
    patch += " = lambda clock: clock._get_time_ns()"
    tower.start_serving(patch=patch, env=environment, pass_fds=[descriptor])
    records = [read_records(connection, 1)[0][0] for connection in (native, new)]
    assert [(item["request_id"], item["source"]) for item in records] == [
        (2, Source.LOCAL_FALLBACK),
        (3, Source.LOCAL_FALLBACK),
    ]
    read_response(http, stream)
    assert manager.recv(100).split() == [b"FDSTOREREMOVE=1", b"FDNAME=handover"]

    assert tower.start_process("--detach", env=environment).wait(60) == 0
    assert manager.recv(100) == b"MAINPID=%d" % tower.read_events("handover_committed")[0]["successor_pid"]


@pytest.mark.xfail(strict=True, raises=InputError, reason="the descriptor store holds only sockets")
def test_restart_keeps_the_outcome_window(tower):
    manager = tower.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    manager.bind(address := str(tower.directory / "notify"))
    manager.settimeout(60)
    predecessor = tower.start_serving(env=os.environ | {"NOTIFY_SOCKET": address})
    with tower.connect_client() as client:
        decision = client.request_decision(0, FEATURES[0])
        predecessor.terminate()
        _, (descriptor,), _, _ = socket.recv_fds(manager, 100, 1)
        tower.callback(os.close, descriptor)
        assert predecessor.wait(60) == 0
        patch = f'os.dup2({descriptor}, 3); os.environ.update(LISTEN_PID=str(os.getpid()), LISTEN_FDNAMES="handover")'
        tower.start_serving(patch=patch, pass_fds=[descriptor])
        client.report_outcomes_by_id([decision.request_id], [1])
