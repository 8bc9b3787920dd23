import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.errors import InputError
from cellcascade.protocol.client import FrameDecoder, build_outcomes, build_requests, encode_frame

FRAMES = st.lists(st.tuples(st.integers(0, 255), st.integers(0, 65535), st.binary(max_size=40)), max_size=5)


def test_records_have_the_documented_bytes():
    features = np.array([[1.0]], np.float32)
    request = encode_frame(1, 1, build_requests(2, 3, 1, features).tobytes())
    assert request == bytes.fromhex("02 01 0100 18000000  0200000000000000 0300000000000000 01 000000 0000803f")
    assert build_outcomes(1, 2, features).tobytes() == bytes.fromhex("01 02 0000 0000803f")


@given(FRAMES, st.integers(1, 30))
def test_frames_survive_any_segmentation(frames, segment_bytes):
    stream, decoder, decoded = b"".join(encode_frame(*frame) for frame in frames), FrameDecoder(), []
    for start in range(0, len(stream), segment_bytes):
        decoded += decoder.decode_frames(stream[start : start + segment_bytes])
    assert decoded == frames


@given(FRAMES, st.integers(0, 60), st.binary(min_size=1, max_size=4))
def test_corrupt_stream_decodes_to_its_own_prefix_or_raises_input_error(frames, offset, inserted):
    stream = b"".join(encode_frame(*frame) for frame in frames)
    stream = stream[:offset] + inserted + stream[offset:]
    decoder = FrameDecoder()
    try:
        decoded = decoder.decode_frames(stream)
    except InputError:
        return
    assert stream.startswith(b"".join(encode_frame(*frame) for frame in decoded))
