"""With cold CPU caches, a tower's CPU time follows its numbers of steps and calls (journal/busy-tower-cost.md)."""

import asyncio
import socket
import sys
from unittest import mock

import numpy as np
import pytest

from cellcascade.protocol.client import FrameKind, build_requests, encode_frame
from cellcascade.tower.api.client_listener import ClientConnection
from tests.cascade import FEATURE_COUNT, draw_features

PAYLOAD = build_requests(np.arange(4), 1, 0, draw_features(4)).tobytes()


def count_tower_calls(function):
    """Return the Python calls of the tower's own modules, and the calls of built-in functions that they make."""
    call_count = 0

    def record_event(frame, event, _):
        nonlocal call_count
        call_count += event in ("call", "c_call") and frame.f_globals["__name__"].startswith("cellcascade.tower.")

    sys.setprofile(record_event)
    try:
        function()
    finally:
        sys.setprofile(None)
    return call_count


@pytest.mark.parametrize(("threshold", "escalated_count", "max_call_count"), [(0, 0, 70), (2, 4, 210)])
async def test_request_of_four_rows_needs_few_calls(tower, client, threshold, escalated_count, max_call_count):
    def answer_request():
        payload = build_requests(np.arange(4), tower.now_ns, 0, draw_features(4)).tobytes()
        tower.service.queue_requests(FEATURE_COUNT, payload, lambda width, records: None, (tower.now_ns, tower.now_ns))
        tower.service._steps.run_step()
        while not tower.held_responses.empty():
            tower.link.deliver_response(tower.held_responses.get_nowait())

    await tower.activate_generation(1, threshold)
    await client.request_decision(0, draw_features(1)[0])
    tower.held_responses, metrics = asyncio.Queue(), tower.context.metrics
    answer_request()
    metrics.update(decisions_total=0, escalated_total=0)

    assert count_tower_calls(answer_request) <= max_call_count
    assert (metrics["decisions_total"], metrics["escalated_total"]) == (4, escalated_count)


@pytest.mark.parametrize(
    ("frame_counts", "expected_poll_count"),
    [([2, 1, 1, 1, 1, 1] * 10, 0), ([2] * 10, 7), ([2] * 10 + [0] * 8 + [2, 1, 1] * 2, 14)],
)
async def test_only_repeated_overlaps_start_polls(frame_counts, expected_poll_count):
    tower_socket, client_socket = socket.socketpair()
    with tower_socket, client_socket:
        tower_socket.setblocking(False)
        clock = mock.Mock(get_accept_bound_ns=lambda: 0, get_read_bound_ns=lambda: 0)
        connection, poll_count = ClientConnection(tower_socket, mock.Mock(), mock.Mock(), lambda: 0, clock), 0
        for frame_count in frame_counts:
            client_socket.sendall(frame_count * encode_frame(FrameKind.REQUESTS, FEATURE_COUNT, PAYLOAD))
            assert sum(len(payloads) for _, _, payloads in connection.read_frames()) == frame_count
            poll_count += connection.poll_credit > 0

    assert poll_count == expected_poll_count
