"""An authenticated peer sends arbitrary frames."""

import asyncio

from hypothesis import given, settings
from hypothesis import strategies as st

from cellcascade.link.call_status import CallStatus
from cellcascade.link.datagram.call_server import CallServer
from cellcascade.link.datagram.frames import MAX_MESSAGE_BYTES, REQUEST_HEADER, RESULT_HEADER, RequestKind, ResponseKind
from cellcascade.link.datagram.outgoing_call import OutgoingCall

SIZES = st.integers(0, 8) | st.integers(0, 2**32 - 1)
DATA = st.binary(max_size=8)
REQUEST_HEADERS = st.builds(
    REQUEST_HEADER.pack, st.integers(0, 6), st.sampled_from([0, 1, 16]), SIZES, st.integers(0, 99)
)
RESPONSE_HEADERS = st.sampled_from([b"", b"\0", b"\1", b"\2", b"\3"]) | st.builds(
    RESULT_HEADER.pack, st.just(ResponseKind.RESULT), st.integers(0, 3), SIZES
)


async def answer_call(name, body):
    return CallStatus.OK, bytes(200)


@settings(max_examples=300)
@given(st.lists(st.binary(max_size=30) | st.builds(bytes.__add__, REQUEST_HEADERS, DATA), max_size=20))
def test_hub_answers_each_frame_at_most_once_and_within_its_limit(frames):
    responses = [[] for _ in frames]

    async def serve_frames():
        async with asyncio.TaskGroup() as tasks:
            server = CallServer(tasks, answer_call)
            for frame, frame_responses in zip(frames, responses, strict=True):
                server.handle_frame(frame, frame_responses.append, 0.0)
                if len(frame) % 2:
                    await asyncio.sleep(0)

    asyncio.run(serve_frames())
    for frame, frame_responses in zip(frames, responses, strict=True):
        assert len(frame_responses) <= 1
        for response in frame_responses:
            assert len(response) <= RESULT_HEADER.size + REQUEST_HEADER.unpack_from(frame)[3]


@settings(max_examples=300)
@given(st.integers(0, 20), st.lists(st.builds(bytes.__add__, RESPONSE_HEADERS, DATA), max_size=20))
def test_tower_finishes_a_call_or_has_a_next_frame_after_any_response(message_bytes, frames):
    call = OutgoingCall(1, bytes(message_bytes), max_payload_bytes=20)
    for frame in frames:
        if call.result is not None:
            break
        kind, offset = call.kind, call.queued_offsets[0]
        assert len(call.encode_next_frame(20)[0]) <= 20
        call.record_send(0.1, 0.0)
        call.handle_response(kind, offset, frame)
    assert call.result is not None or call.queued_offsets


def test_hub_refuses_fragments_beyond_the_message_limit():
    server, responses = CallServer(asyncio.TaskGroup(), answer_call), []
    for offset in range(0, 2 * MAX_MESSAGE_BYTES, 1000):
        server.handle_frame(REQUEST_HEADER.pack(RequestKind.PUSH, 0, offset, 0) + bytes(1000), responses.append, 0.0)
    assert responses.count(bytes([ResponseKind.DATA])) == MAX_MESSAGE_BYTES // 1000
