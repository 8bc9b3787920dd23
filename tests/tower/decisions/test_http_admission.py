"""When the handling of HTTP requests overloads a tower, it refuses the excess before it parses them."""

import asyncio
import json
import re
from collections import Counter

import pytest

from tests.cascade import draw_features

BODY = json.dumps(
    {"inputs": [{"name": "features", "datatype": "FP32", "shape": [8], "data": draw_features(1)[0].tolist()}]}
)
INFER = f"POST /v2/models/handoff/infer HTTP/1.1\r\nHost: tower\r\nContent-Length: {len(BODY)}\r\n\r\n{BODY}".encode()
READY = b"GET /v2/health/ready HTTP/1.1\r\nHost: tower\r\n\r\n"
CONNECTION_COUNT = 40


@pytest.fixture
async def send_requests(tower, address):
    """Send `request` on every connection at once, and return the count of each status."""

    async def read_status(reader):
        head = await reader.readuntil(b"\r\n\r\n")
        body = await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
        assert head[9:12] == b"200" or json.loads(body)["error"].startswith("overloaded")
        return int(head[9:12])

    async def send_on_all(request=INFER, response_count=1):
        for _, writer in connections:
            writer.write(request)
        return Counter([await read_status(reader) for reader, _ in connections for _ in range(response_count)])

    await tower.activate_generation(1, threshold=0)
    connections = [await asyncio.open_connection(*address.split(":")) for _ in range(CONNECTION_COUNT)]
    await send_on_all(READY)
    yield send_on_all
    for _, writer in connections:
        writer.close()


def record_late_answers(tower, count, interval_ms, latency_ms=100):
    for _ in range(count):
        tower.now_ns += interval_ms * 10**6
        tower.service.calls.admission.record_answer(1, latency_ms * 10**6)


async def test_excess_is_refused_while_answers_are_late_and_the_connections_stay_usable(tower, send_requests):
    def compute_slowly(features):
        tower.now_ns += 3_000_000 * len(features)
        return compute_logits(features)

    compute_logits, tower.service.active.compute_logits = tower.service.active.compute_logits, compute_slowly
    tower.service._decider.queue.start_step = lambda now_ns: []  # The delay stands for that of the parser.
    assert await send_requests() == {200: CONNECTION_COUNT}
    for _ in range(3):
        statuses = await send_requests()

    assert 8 <= statuses[200] <= 16 and statuses[503] == CONNECTION_COUNT - statuses[200]
    assert tower.context.metrics["client_errors_total:overloaded"] >= statuses[503]
    tower.now_ns += 200_000_001
    assert await send_requests() == {200: CONNECTION_COUNT}


async def test_other_endpoints_and_pipelined_requests_keep_their_responses(tower, send_requests):
    record_late_answers(tower, count=30, interval_ms=10)
    assert await send_requests(READY) == {200: CONNECTION_COUNT}
    assert await send_requests(2 * INFER, response_count=2) == {200: 2 * CONNECTION_COUNT}
    record_late_answers(tower, count=30, interval_ms=10)
    assert (await send_requests())[503] > 0


@pytest.mark.parametrize(
    ("count", "interval_ms", "latency_ms"), [(100, 1, 1000), (10, 500, 100)], ids=["stall", "bursts"]
)
async def test_late_answers_without_a_sustained_overload_cause_no_refusal(
    tower, send_requests, count, interval_ms, latency_ms
):
    await send_requests()
    tower.now_ns += latency_ms * 10**6
    record_late_answers(tower, count, interval_ms, latency_ms)
    assert await send_requests() == {200: CONNECTION_COUNT}


async def test_slow_uploads_cause_no_refusal(tower, address, send_requests):
    reader, writer = await asyncio.open_connection(*address.split(":"))
    for _ in range(6):
        writer.write(INFER[: -len(BODY)].replace(b"Host:", b"Expect: 100-continue\r\nHost:"))
        await reader.readuntil(b"Continue\r\n\r\n")
        tower.now_ns += 70_000_000
        writer.write(BODY.encode())
        await reader.readuntil(b"}]}")
    writer.close()
    assert await send_requests() == {200: CONNECTION_COUNT}


@pytest.mark.parametrize("interval_ms", [20, 150])
async def test_refusals_end_within_200_ms_after_an_overload(tower, send_requests, interval_ms):
    record_late_answers(tower, count=30, interval_ms=10)
    assert (await send_requests())[503] > 0
    for _ in range(200 // interval_ms):
        tower.now_ns += interval_ms * 10**6
        statuses = await send_requests()
    assert statuses == {200: CONNECTION_COUNT}
