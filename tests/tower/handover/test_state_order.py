"""The size and the order of the predecessor's messages."""

import os
from types import SimpleNamespace

import pytest

from cellcascade.model.client_schema import ClientSchema
from cellcascade.model.format.rows import allocate_rows
from cellcascade.telemetry.http_connection import HttpConnectionState
from cellcascade.tower.api.connection_state import LateFrames, NativeConnectionState
from cellcascade.tower.daemon import RecentDecisions, _send_sample
from cellcascade.tower.deltas.reservoir import OutcomeSample
from cellcascade.tower.handover.state_sender import StateSender


def test_buffers_of_stalled_clients_follow_the_other_state():
    sent_states, buffer = [], bytes(1 << 20)

    def send_message(transfer, descriptor):
        assert descriptor is None or os.path.samestat(os.fstat(descriptor), os.stat(os.devnull))
        sent_states.append(transfer.state)

    uploads = [HttpConnectionState(buffer, index, 0, 0, 0) for index in range(20)]
    unread = [NativeConnectionState(0, b"", buffer, ClientSchema(), None, 0, 0), LateFrames(0, b"")]
    others = [NativeConnectionState(1, b"", b"", ClientSchema(), None, 0, 0), LateFrames(1, b""), RecentDecisions(b"")]
    sender = StateSender(SimpleNamespace(send_message=send_message))
    with open(os.devnull) as file:
        for state in (*uploads, *unread, *others):
            sender.send_state("tower", state, file.fileno() if hasattr(state, "unsent") else None)
    sender.send_deferred_states()
    assert sent_states == [*uploads[:8], *others, *uploads[8:], *unread]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the successor copies the sample in one step")
def test_large_sample_is_passed_in_small_messages():
    states = []
    _send_sample(lambda state, descriptor: states.append(state), OutcomeSample(allocate_rows(4096, 1024), 10_000, 1))
    assert max(len(state.rows) for state in states) <= 2 << 20
