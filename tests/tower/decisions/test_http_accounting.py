"""Labels and counters describe what HTTP clients got, and only permitted users train the model."""

import asyncio
import contextlib
import errno
import json
import os
import pwd
import re
import socket
from types import SimpleNamespace
from unittest.mock import Mock

import aiohttp
import numpy as np
import psutil
import pytest

from cellcascade.telemetry import http_connection
from cellcascade.tower.api import inference_api, inference_tensors, peer_access
from tests.cascade import draw_features


@pytest.fixture
def post_rows(address):
    async def post_request(features, endpoint="infer", **arguments):
        inputs = [{"name": "features", "datatype": "FP32", "shape": features.shape, "data": features.tolist()}]
        inputs += [{"name": "labels", "datatype": "UINT8", "shape": [1], "data": [0]}] * (endpoint == "outcomes")
        url = f"http://{address}/v2/models/handoff/{endpoint}"
        async with aiohttp.request("POST", url, **arguments or {"json": {"inputs": inputs}}) as response:
            outputs = (await response.json()).get("outputs", [])
            return response.status, {output["name"]: output["data"] for output in outputs}

    return post_request


async def test_stall_after_reading_the_receive_age_makes_the_answer_a_fallback(tower, post_rows, monkeypatch):
    def unpack_before_stall(_):
        tower.now_ns += 30_000_000
        return (0,)

    await tower.activate_generation(1, threshold=0)
    monkeypatch.setattr(http_connection, "_TCP_INFO", SimpleNamespace(size=56, unpack=unpack_before_stall))
    _, outputs = await post_rows(draw_features(1))
    assert outputs["fallback_reason"] == ["local_deadline"]


async def test_age_counts_from_the_first_part_of_each_request(tower, address, monkeypatch):
    """A body that exceeds the receive window arrives in parts, the last of them after a stall of the tower."""

    async def send_request(path, stall_ms=0):
        head = f"POST /v2/models/handoff/{path} HTTP/1.1\r\nHost: tower\r\nContent-Length: {len(body)}\r\n"
        writer.write(f"{head}Expect: 100-continue\r\n\r\n".encode() + body[:10])
        await reader.readuntil(b"\r\n\r\n")
        tower.now_ns += stall_ms * 10**6
        writer.write(body[10:])
        size_bytes = int(re.search(rb"Content-Length: (\d+)", await reader.readuntil(b"\r\n\r\n"))[1])
        outputs = json.loads(await reader.readexactly(size_bytes)).get("outputs", [])
        tower.now_ns += 10**9  # An idle time is no age.
        return [output["data"] for output in outputs if output["name"] == "source"]

    await tower.activate_generation(1, threshold=0)
    monkeypatch.setattr(http_connection, "_TCP_INFO", SimpleNamespace(size=56, unpack=lambda _: (0,)))
    row = draw_features(1)
    tensor = {"name": "features", "datatype": "FP32", "shape": row.shape, "data": row.tolist()}
    body = json.dumps({"inputs": [tensor]}).encode()
    reader, writer = await asyncio.open_connection(*address.split(":"))
    assert await send_request("infer", stall_ms=300) == [["local_fallback"]]
    assert await send_request("infer") == [["local"]]
    assert await send_request("outcomes") == []
    assert await send_request("infer") == [["local"]]
    writer.close()


@pytest.mark.parametrize(("delay_ms", "reasons"), [(30, {"", "local_deadline"}), (70, {"timeout", "local_deadline"})])
async def test_labels_that_are_set_in_the_response_are_counted(tower, post_rows, monkeypatch, delay_ms, reasons):
    encode_response, delays_ns = inference_api.encode_response, [delay_ms * 10**6]

    def encode_slowly(*arguments):
        tower.now_ns += delays_ns.pop() if delays_ns else 0
        return encode_response(*arguments)

    monkeypatch.setattr(inference_api, "encode_response", encode_slowly)
    monkeypatch.setattr(http_connection, "_TCP_INFO", SimpleNamespace(size=56, unpack=lambda _: (0,)))
    _, outputs = await post_rows(draw_features(20))
    assert set(outputs["fallback_reason"]) == reasons
    for reason in reasons - {""}:
        assert tower.context.metrics[f"fallbacks_total:{reason}"] == outputs["fallback_reason"].count(reason)


async def test_every_row_of_a_failed_request_counts_as_an_error(tower, post_rows):
    await tower.activate_generation(1, threshold=0)
    features = draw_features(100).astype(np.float64)
    features[7, 0] = 1e300
    assert (await post_rows(features))[0] == 400
    assert tower.context.metrics["client_errors_total:non_finite"] == 100


@pytest.mark.filterwarnings("ignore::ResourceWarning")
async def test_unreadable_body_counts_as_an_error(tower, post_rows):
    assert (await post_rows(draw_features(1), data=bytes(2 << 20)))[0] == 413
    assert (await post_rows(draw_features(1), data=b"text", headers={"Content-Encoding": "gzip"}))[0] == 400
    assert tower.context.metrics["client_errors_total:wrong_feature_count"] == 2


async def test_local_user_needs_access_to_the_client_socket_to_post_outcomes(tower, post_rows, monkeypatch):
    tower.socket_path.chmod(0o770)
    assert (await post_rows(draw_features(1), "outcomes"))[0] == 200
    monkeypatch.setattr(peer_access, "_find_user_id", lambda *_: os.getuid() + 54321)
    assert (await post_rows(draw_features(1), "outcomes"))[0] == 403
    assert (await post_rows(draw_features(1)))[0] == 200 and len(tower.outcomes) == 1


@pytest.mark.parametrize("error", [OSError(errno.EPROTONOSUPPORT, "Protocol not supported"), None])
async def test_local_outcomes_are_refused_with_the_cause_without_socket_diagnostics(
    tower, post_rows, monkeypatch, error
):
    """Without netlink diagnostics, the socket call fails. Without only tcp_diag, no socket is found."""
    with monkeypatch.context() as patch:
        patch.setattr(peer_access, "_find_user_id", Mock(side_effect=error, return_value=None))
        assert (await post_rows(draw_features(1), "outcomes"))[0] == 503 and not tower.outcomes
        assert "tcp_diag" in tower.context.conditions["socket_diagnostics_unavailable"]
        assert (await post_rows(draw_features(1)))[0] == 200
        assert peer_access.is_peer_permitted(("203.0.113.2", 1), ("203.0.113.1", 8000), tower.socket_path)
    assert (await post_rows(draw_features(1), "outcomes"))[0] == 200
    assert "socket_diagnostics_unavailable" not in tower.context.conditions


def test_peer_is_identified_only_while_its_socket_is_open(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as client:
            addresses = client.getsockname(), client.getpeername()
            assert peer_access._find_user_id(*addresses) == os.getuid()
        assert not peer_access.is_peer_permitted(*addresses, tmp_path)
        assert peer_access._find_user_id(listener.getsockname(), ("127.0.0.1", 1)) is None


@pytest.mark.parametrize("listener_host", ["127.0.0.1", "203.0.113.1"])
def test_peer_without_a_socket_is_refused_at_every_address_of_the_machine(tmp_path, listener_host):
    interfaces = psutil.net_if_stats()
    hosts = [
        item.address
        for name, items in psutil.net_if_addrs().items()
        for item in items
        if item.family == socket.AF_INET and interfaces[name].isup
    ]
    for host in [*hosts, "127.0.0.2", "::ffff:127.0.0.2"]:
        assert not peer_access.is_peer_permitted((host, 1), (listener_host, 8000), tmp_path), host


@pytest.mark.parametrize(
    ("peer_host", "listener_host", "expected"),
    [
        ("203.0.113.2", "203.0.113.1", True),
        ("2001:db8::2", "2001:db8::1", True),
        ("203.0.113.2", "127.0.0.1", False),
        ("2001:db8::2", "::1", False),
    ],
)
def test_only_a_listener_beyond_loopback_has_peers_on_other_machines(tmp_path, peer_host, listener_host, expected):
    assert peer_access.is_peer_permitted((peer_host, 1), (listener_host, 8000), tmp_path) == expected


def test_peer_that_is_bound_to_an_interface_is_identified():
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        client.connect(listener.getsockname())
        assert peer_access._find_user_id(client.getsockname(), client.getpeername()) == os.getuid()


@pytest.mark.parametrize(("group_offset", "mode", "expected"), [(0, 0o770, True), (0, 0o755, False), (7, 0o775, False)])
def test_group_membership_gives_write_access(group_offset, mode, expected):
    user = pwd.getpwnam("nobody")
    status = SimpleNamespace(st_uid=1, st_gid=user.pw_gid + group_offset, st_mode=mode)
    assert peer_access.has_write_access(user.pw_uid, status) == expected


@pytest.mark.parametrize(("stall_ms", "source"), [(15, "local"), (21, "local_fallback")])
async def test_label_is_true_at_the_write_and_a_later_stall_changes_no_answer(
    tower, post_rows, monkeypatch, stall_ms, source
):
    """The tower first stalls while it encodes the response, and then in the system call that sends it."""
    encode_message = http_connection.Request.encode_message
    send_message = http_connection.HttpConnection.send_message

    def encode_with_stall(response, *arguments):
        tower.now_ns = start_ns + stall_ms * 10**6
        return encode_message(response, *arguments)

    def send_with_stall(response, message):
        write_ages_ns.append(tower.now_ns - start_ns)
        tower.now_ns += 30_000_000
        send_message(response, message)

    await tower.activate_generation(1, threshold=0)
    monkeypatch.setattr(http_connection, "_TCP_INFO", SimpleNamespace(size=56, unpack=lambda _: (0,)))
    _, expected = await post_rows(features := draw_features(1))
    monkeypatch.setattr(http_connection.Request, "encode_message", encode_with_stall)
    monkeypatch.setattr(http_connection.HttpConnection, "send_message", send_with_stall)
    start_ns, write_ages_ns = tower.now_ns, []

    _, outputs = await post_rows(features)

    assert (outputs["source"], write_ages_ns) == ([source], [stall_ms * 10**6])
    assert outputs["probabilities"] == outputs["local_probabilities"] == expected["probabilities"]


async def test_pipelined_request_does_not_hide_the_age_of_its_predecessor(tower, address, monkeypatch):
    def unpack_receive_age(_):
        return ((tower.now_ns - last_sent_ns) // 10**6,)

    await tower.activate_generation(1, threshold=0)
    monkeypatch.setattr(http_connection, "_TCP_INFO", SimpleNamespace(size=56, unpack=unpack_receive_age))
    row = draw_features(1)
    body = json.dumps({"inputs": [{"name": "features", "datatype": "FP32", "shape": row.shape, "data": row.tolist()}]})
    reader, writer = await asyncio.open_connection(*address.split(":"))
    with contextlib.closing(writer):
        for stall_ms in (0, 300):  # The tower does not run in between.
            last_sent_ns = tower.now_ns = tower.now_ns + stall_ms * 10**6
            head = f"POST /v2/models/handoff/infer HTTP/1.1\r\nHost: tower\r\nContent-Length: {len(body)}\r\n\r\n"
            writer.write((head + body).encode())
        assert b"local_fallback" in await reader.readuntil(b"fallback_reason")


async def test_request_whose_decoding_pauses_gets_its_decisions(post_rows, monkeypatch):
    monkeypatch.setattr(inference_tensors, "_MAX_STEP_S", -1)
    status, outputs = await post_rows(draw_features(200))
    assert (status, len(outputs["action"])) == (200, 200)
    assert (await post_rows(draw_features(200)[:, :7]))[0] == 400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HTTP clients on other machines have no credentials")
def test_unauthenticated_peer_on_another_machine_may_not_post_outcomes(tmp_path, monkeypatch):
    monkeypatch.setattr(peer_access, "_find_user_id", lambda peer, local: None)
    monkeypatch.setattr(peer_access, "_is_local_address", lambda peer: False)
    assert not peer_access.is_peer_permitted(("192.0.2.2", 50000), ("192.0.2.1", 8000), tmp_path)
