"""Unmodified tritonclient and curl against the HTTP API and the real decision service, on a tower without a hub."""

import asyncio
import contextlib
import http.client
import json
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import numpy as np
import pytest
import tritonclient.http as triton
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.background.jobs import run_to_completion
from cellcascade.errors import InputError
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.model.format.rows import check_rows
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType, Gate, Head
from cellcascade.telemetry.endpoints import HttpEndpoints
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.api.inference_api import InferenceApi
from cellcascade.tower.api.inference_tensors import decode_request
from cellcascade.tower.api.service import DecisionService
from tests.telemetry.support import build_fleet, create_context, find_free_port, run_components, run_listener
from tests.waiting import wait_until

MODEL = create_mlp((3, 8), (Head(DecisionType.HANDOFF, 4), Head(DecisionType.INTERFERENCE, 2)), seed=0)
GATES = (Gate(DecisionType.HANDOFF, 0, 1, 1), Gate(DecisionType.INTERFERENCE, 1, 1, 1))
"""No handoff row escalates, and every interference row does."""
FEATURES = np.random.default_rng(0).standard_normal((5, 3), np.float32)


@pytest.fixture
async def tower():
    port, outcomes = find_free_port(), []
    context = create_context(build_fleet(http_port=port), "tower-0-0")
    link = SimpleNamespace(scheduler=LinkScheduler(context.fleet.links, 1e6, None, context.metrics, 0.0))
    link.set_polled = link.receive_datagrams = lambda *_: None

    def add_outcomes(rows):
        check_rows(rows, MODEL.spec)
        outcomes.append(rows)

    with tempfile.TemporaryDirectory() as directory:
        service = DecisionService(context, link, Path(directory, "tower.sock"), add_outcomes, EscalationAccount())
        (
            await service.prepare_generation(
                SimpleNamespace(number=7, feature_count=3, gates=GATES, content_checksum=0), MODEL
            )
        )()
        async with (
            run_components(service, service.history),
            run_listener(HttpEndpoints(context, InferenceApi(context, service).list_routes()), port),
        ):
            yield SimpleNamespace(address=f"127.0.0.1:{port}", service=service, outcomes=outcomes, context=context)


async def call_triton(tower, operation):
    def run_client():
        with triton.InferenceServerClient(tower.address) as client:
            return operation(client)

    return await asyncio.to_thread(run_client)


async def post_request(tower, path, **arguments):
    async with aiohttp.request("POST", f"http://{tower.address}/v2/models/{path}", **arguments) as response:
        return response.status, await response.json()


def build_body(**overrides):
    return {"inputs": [{"name": "features", "datatype": "FP32", "shape": [1, 3], "data": [1, 2, 3]} | overrides]}


def compute_probabilities(features, columns):
    exponentials = np.exp(load_runtime(MODEL).compute_logits(features)[:, columns])
    return exponentials / exponentials.sum(axis=1, keepdims=True)


@pytest.mark.parametrize(("binary", "compression"), [(True, None), (False, None), (True, "gzip"), (False, "deflate")])
async def test_tritonclient_gets_the_decisions_and_outputs_that_the_metadata_describes(tower, binary, compression):
    metadata = await call_triton(tower, lambda client: client.get_model_metadata("interference"))
    features = triton.InferInput("features", [5, 3], "FP32").set_data_from_numpy(FEATURES, binary_data=binary)
    outputs = (
        None
        if binary
        else [triton.InferRequestedOutput(output["name"], binary_data=False) for output in metadata["outputs"]]
    )
    result = await call_triton(
        tower,
        lambda client: client.infer(
            "interference", [features], "7", outputs, "request-1", request_compression_algorithm=compression
        ),
    )
    expected = compute_probabilities(FEATURES, slice(4, 6))
    np.testing.assert_allclose(result.as_numpy("probabilities"), expected, atol=1e-5)
    assert result.as_numpy("action").tolist() == expected.argmax(axis=1).tolist()
    assert result.as_numpy("source").astype(str).tolist() == ["local_fallback"] * 5
    assert set(result.as_numpy("fallback_reason").astype(str)) <= {"hub_unreachable", "local_deadline"}
    response = result.get_response()
    assert (response["model_version"], response["id"], metadata["versions"]) == ("7", "request-1", ["7"])
    for described, actual in zip(metadata["outputs"], response["outputs"], strict=True):
        assert described | {"shape": [5, *described["shape"][1:]]} == {key: actual[key] for key in described}
        assert ("data" not in actual) == binary


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
async def test_curl_sends_nested_json(tower):
    body = json.dumps(build_body(shape=[5, 3], data=FEATURES.tolist()) | {"outputs": [{"name": "probabilities"}]})
    command = ["curl", "-sSf", "--noproxy", "*", "-d", body, f"{tower.address}/v2/models/handoff/infer"]
    (output,) = json.loads(await asyncio.to_thread(subprocess.check_output, command))["outputs"]
    np.testing.assert_allclose(output["data"], compute_probabilities(FEATURES, slice(4)).ravel(), atol=1e-5)


@pytest.mark.parametrize(
    ("path", "expected"),
    [
        ("health/live", {"live": True}),
        ("health/ready", {"live": True, "ready": True}),
        ("models/handoff/ready", {"name": "handoff", "ready": True}),
    ],
)
async def test_health_response_has_a_json_body(tower, path, expected):
    async with aiohttp.request("GET", f"http://{tower.address}/v2/{path}") as response:
        assert await response.json() == expected


async def test_health_follows_the_active_generation(tower):
    def read_health(client):
        versions = [client.is_model_ready("handoff", version) for version in ("", "7", "6")]
        return [client.is_server_live(), client.is_server_ready(), *versions]

    assert "binary_tensor_data" in (await call_triton(tower, lambda client: client.get_server_metadata()))["extensions"]
    assert await call_triton(tower, read_health) == [True, True, True, True, False]
    await tower.service.drain()
    assert await call_triton(tower, read_health) == [True, False, False, False, False]
    async with aiohttp.request("GET", f"http://{tower.address}/v2/models/handoff/ready") as response:
        assert await response.json() == {"name": "handoff", "ready": False}
    status, body = await post_request(tower, "handoff/infer", json=build_body())
    assert status == 503 and body["error"].startswith("not_ready")


@pytest.mark.parametrize(
    ("path", "body", "status", "message"),
    [
        ("paging/infer", build_body(), 404, "serves handoff, interference"),
        ("handoff/versions/6/infer", build_body(), 404, "runs 7"),
        ("handoff/infer", [], 400, "Expected `object`"),
        ("handoff/infer", build_body(name="x"), 400, "expected ['features']"),
        ("handoff/infer", build_body(datatype="BYTES"), 400, "datatype 'BYTES'"),
        ("handoff/infer", build_body(shape=[3, 1]), 400, "expected [N, 3]"),
        ("handoff/infer", build_body(shape=[0, 3], data=[]), 400, "at least one value"),
        ("handoff/infer", build_body(data=[[1], [2], [3]]), 400, "shape [1, 3]"),
        ("handoff/infer", build_body(data=[[1, 2], 3]), 400, "shape [1, 3]"),
        ("handoff/infer", build_body(data=[1, "2", 3]), 400, "got `str` - at `$[1]`"),
        ("handoff/infer", build_body(shape=[1025, 3], data=[0] * 3075), 400, "exceeds 1024 rows"),
        ("handoff/infer", build_body(shape=[9] * 170_000), 400, "exceeds 65536 values"),
        ("handoff/infer", build_body(data=[[[[0]]]] * 3000), 400, "8192 arrays"),
        ("handoff/infer", build_body(data=[0] * 32769), 400, "32768 elements"),
        ("handoff/infer", build_body(shape=[2, 3], data=[1, 2, 3, 4, 5, 1e300]), 400, "(row 1)"),
        ("handoff/infer", build_body(data=None, parameters={"binary_data_size": 12}), 400, "shape [1, 3]"),
        ("handoff/infer", build_body() | {"outputs": [{"name": "x"}]}, 400, "unknown output 'x'"),
    ],
)
async def test_invalid_request_is_rejected_with_its_cause(tower, path, body, status, message):
    actual_status, response = await post_request(tower, path, json=body)
    assert actual_status == status and message in response["error"]
    assert sum(count for key, count in tower.context.metrics.items() if key.startswith("client_errors_total")) >= 1


async def test_only_valid_outcomes_reach_training(tower):
    for label, expected_status in ((2, 400), (257, 400), (0.5, 400), (-1, 400), (1, 200)):
        body = build_body()
        body["inputs"].append({"name": "labels", "datatype": "INT64", "shape": [1], "data": [label]})
        assert (await post_request(tower, "interference/outcomes", json=body))[0] == expected_status
    (rows,) = tower.outcomes
    assert (rows.decision_types.tolist(), rows.features.tolist(), rows.labels.tolist()) == ([1], [[1, 2, 3]], [1])


@pytest.mark.parametrize("binary", [True, False])
async def test_outcomes_name_decisions_by_the_request_id_output(tower, binary):
    features = triton.InferInput("features", [5, 3], "FP32").set_data_from_numpy(FEATURES)
    outputs = [triton.InferRequestedOutput("request_id", binary_data=binary)]
    result = await call_triton(tower, lambda client: client.infer("interference", [features], outputs=outputs))
    request_ids = result.as_numpy("request_id").tolist()

    def post_outcomes(model_name, ids, datatype="UINT64"):
        inputs = [{"name": "request_id", "datatype": datatype, "shape": [2], "data": ids}]
        inputs.append({"name": "labels", "datatype": "BYTES", "shape": [2], "data": ["1", "0"]})
        return post_request(tower, f"{model_name}/outcomes", json={"inputs": inputs})

    for arguments, message in [
        (("handoff", request_ids[:2]), "another decision type"),
        (("interference", request_ids[:2], "FP64"), "expected UINT64"),
        (("interference", [request_ids[0] - 1000] * 2), "expired"),
    ]:
        status, body = await post_outcomes(*arguments)
        assert status == 400 and message in body["error"]
    assert await post_outcomes("interference", request_ids[3:]) == (200, {"row_count": 2})
    assert await post_outcomes("interference", request_ids[3:]) == (200, {"row_count": 0})
    (rows,) = tower.outcomes
    assert (rows.features.tolist(), rows.labels.tolist()) == (FEATURES[3:].tolist(), [1, 0])


async def test_large_pipelined_responses_arrive_whole_and_in_order(tower):
    reader, writer = await asyncio.open_connection(*tower.address.split(":"))
    request_ids = [str(index) * 900_000 for index in range(8)]  # Together they exceed the socket buffers.
    with contextlib.closing(writer):
        for request_id in request_ids:
            body = json.dumps(build_body() | {"id": request_id}).encode()
            writer.write(b"POST /v2/models/handoff/infer HTTP/1.1\r\nHost: tower\r\n")
            writer.write(b"Content-Length: %d\r\n\r\n%s" % (len(body), body))
        await asyncio.sleep(0.2)
        for request_id in request_ids:
            head = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
            assert head.startswith(b"HTTP/1.1 200") and json.loads(body)["id"] == request_id


async def test_time_in_the_kernel_counts_against_the_deadline(tower):
    with contextlib.closing(http.client.HTTPConnection(tower.address)) as connection:
        connection.request("POST", "/v2/models/handoff/infer", json.dumps(build_body()))
        time.sleep(0.05)
        outputs = json.load(await asyncio.to_thread(connection.getresponse))["outputs"]
    assert [output["data"] for output in outputs[3:5]] == [["local_fallback"], ["local_deadline"]]


async def test_tower_whose_model_fails_is_not_ready(tower, monkeypatch):
    def read_readiness(client):
        return [client.is_server_ready(), client.is_model_ready("handoff"), client.is_model_ready("interference")]

    await tower.service.request_decisions(0, np.full((20, 3), np.nan, np.float32))
    assert await call_triton(tower, read_readiness) == [True, True, True]
    monkeypatch.setattr(ServedModel, "compute_logits", lambda _, rows: np.full((len(rows), 6), np.nan, np.float32))
    await tower.service.request_decisions(0, np.ones((20, 3), np.float32))
    assert await call_triton(tower, read_readiness) == [False, False, True]
    (
        await tower.service.prepare_generation(
            SimpleNamespace(number=8, feature_count=3, gates=GATES, content_checksum=0), MODEL
        )
    )()
    assert await call_triton(tower, read_readiness) == [False, False, False]
    await wait_until(lambda: "generation 8" in tower.context.conditions.get("model_failing", ""))
    monkeypatch.undo()
    await tower.service.request_decisions([0, 1], FEATURES[:2])
    assert await call_triton(tower, read_readiness) == [True, True, True]


@given(st.lists(st.integers(-1, 3), max_size=3), st.integers(-1, 13), st.binary(max_size=13), st.integers(-2, 2))
def test_binary_request_is_rejected_or_decoded_exactly(shape, size_bytes, payload, length_error):
    header = json.dumps(build_body(shape=shape, data=None, parameters={"binary_data_size": size_bytes})).encode()
    headers = {"Inference-Header-Content-Length": str(len(header) + length_error)}
    with contextlib.suppress(InputError):
        features = run_to_completion(decode_request(headers, header + payload))[1]["features"]
        assert (list(features.shape), features.tobytes()) == (shape, payload[length_error:])
