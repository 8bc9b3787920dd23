"""Towers pay for a datagram in advance, so the overhead constants must be upper bounds."""

import pytest

from cellcascade.protocol import escalation
from cellcascade.protocol.escalation import Advice, Message, Response, encode_payload, encode_requests

MAX_NUMBER = 2**32 - 1


@pytest.mark.parametrize("answer_count", [0, 1, 15])
def test_response_fits_its_reserved_bytes(answer_count):
    advice = Advice(100, 100, False, escalation.MAX_RATE_LIMIT)
    payload = encode_payload(Response(MAX_NUMBER, 127, advice, [bytes(300)] * answer_count))
    assert len(payload) <= escalation.RESPONSE_OVERHEAD_BYTES + answer_count * (escalation.ANSWER_OVERHEAD_BYTES + 300)


@pytest.mark.parametrize("body_bytes", [1, 971, 972, 1942, 200 * 971])
def test_request_parts_fit_the_payload_limit(body_bytes):
    message = Message(escalation.MESSAGE_ID_COUNT - 1, escalation.BACKUP, 255, bytes(body_bytes))
    payloads = encode_requests(MAX_NUMBER, [message], 1000, checksum=2**32 - 1)
    assert max(map(len, payloads)) <= 1000 and len(payloads) <= escalation.count_parts(body_bytes, 1000)
    assert sum(len(escalation.decode_request(payload).messages[0].body) for payload in payloads) == body_bytes
