"""A shed row gets the fallback model's answer through every interface."""

import asyncio
import json
import shutil
import subprocess
from pathlib import Path

import aiohttp
import numpy as np
import pytest

from cellcascade.client import FallbackReason, Source
from cellcascade.model.serving.fallback import FallbackModel
from cellcascade.protocol.client import DecisionFlag, ErrorCode
from tests.cascade import HEADS, compute_expected, create_manifest, draw_features
from tests.tower.decisions.slow_model import create_distilled_pair, slow_down_model
from tests.upgrade.old_release import install_old_release

FEATURES = draw_features(1000)
OLD_CLIENT_CODE = """
import json, sys
from cellcascade.client import TowerClient
decisions = TowerClient(sys.argv[1], timeout_s=60).request_decisions(0, json.load(sys.stdin))
print(json.dumps([(item.source.name, item.reason.name, item.probabilities) for item in decisions]))
"""


@pytest.fixture(autouse=True)
async def activate_slow_model(tower):
    pair = create_distilled_pair(threshold=0)
    (await tower.service.prepare_generation(create_manifest(1, pair), pair.tower))()
    slow_down_model(tower, tower.service.active)


def check_answers(probabilities, is_shed, features=FEATURES):
    pair = create_distilled_pair(threshold=0)
    fallback = FallbackModel(HEADS, pair.gates, pair.schema).answer_rows(np.zeros(len(features), np.uint8), features)[0]
    expected = np.where(np.array(is_shed)[:, np.newaxis], fallback, compute_expected(pair.tower, features))
    np.testing.assert_allclose(np.reshape(probabilities, expected.shape), expected, atol=1e-5)
    assert 0.1 < np.mean(is_shed) < 0.9


async def test_python_clients_get_every_row_of_a_large_call_in_time(tower, request_decisions):
    start_ns = tower.now_ns
    decisions = await request_decisions(0, FEATURES)
    check_answers([item.probabilities for item in decisions], [item.is_fallback_model for item in decisions])
    shed = [item for item in decisions if item.is_fallback_model]
    assert {(item.source, item.reason, item.generation) for item in shed} == {
        (Source.LOCAL_FALLBACK, FallbackReason.LOCAL_DEADLINE, 1)
    }
    assert all(item.action == np.argmax(item.probabilities) for item in shed) and tower.now_ns - start_ns < 57e6
    metrics = tower.context.metrics
    assert metrics["shed_rows_total"] == len(shed) and metrics["decisions_total"] == len(FEATURES)
    assert sum(metrics[f"actions_total:handoff:{action}"] for action in range(3)) == len(FEATURES)


async def test_http_response_marks_the_shed_rows(address):
    inputs = [{"name": "features", "datatype": "FP32", "shape": FEATURES.shape, "data": FEATURES.tolist()}]
    async with aiohttp.request(
        "POST", f"http://{address}/v2/models/handoff/infer", json={"inputs": inputs}
    ) as response:
        outputs = {output["name"]: output["data"] for output in (await response.json())["outputs"]}
    check_answers(outputs["probabilities"], outputs["is_fallback_model"])
    assert set(np.array(outputs["source"])[outputs["is_fallback_model"]]) == {"local_fallback"}


async def test_client_of_the_previous_release_reads_the_answers(tower, tmp_path):
    command = [install_old_release(tmp_path), "-c", OLD_CLIENT_CODE, tower.socket_path]
    output = await asyncio.to_thread(subprocess.check_output, command, input=json.dumps(FEATURES.tolist()), text=True)
    sources, reasons, probabilities = map(np.array, zip(*json.loads(output), strict=True))
    is_shed = np.abs(probabilities - compute_expected(create_distilled_pair().tower, FEATURES)).max(axis=1) > 1e-5
    check_answers(probabilities, is_shed)
    assert set(zip(sources[is_shed], reasons[is_shed], strict=True)) == {("LOCAL_FALLBACK", "LOCAL_DEADLINE")}


@pytest.mark.skipif(not shutil.which("cc"), reason="no C compiler is installed")
async def test_c_client_gets_the_flag(tower, tmp_path):
    slow_down_model(tower, tower.service.active, call_ns=5_000_000, row_ns=0)
    source_path, program_path = Path(__file__).parents[2] / "client/send_burst.c", tmp_path / "send_burst"
    subprocess.run(["cc", f"-I{source_path.parents[2]}/include", source_path, "-o", program_path], check=True)
    with subprocess.Popen([program_path, tower.socket_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdin.write(FEATURES[:200].tobytes())
        process.stdin.close()
        process.stdout.readline()  # The tower is blocked until all rows are in its socket.
        rows = sorted(map(json.loads, (await asyncio.to_thread(process.stdout.read)).splitlines()))
    check_answers([row[2:] for row in rows], [row[1] for row in rows], FEATURES[:200])


async def test_invalid_shed_rows_get_their_own_errors(tower):
    features, decision_types = FEATURES.copy(), np.zeros(len(FEATURES), np.uint8)
    features[300, 0], features[301, 7], decision_types[302:304] = np.nan, 2e9, [9, 1]
    records = (await tower.service.request_decisions(decision_types, features))[299:304]
    assert records["error"].tolist() == [0, *[ErrorCode.NON_FINITE] * 2, ErrorCode.UNKNOWN_DECISION_TYPE, 0]
    assert set(records["flags"][[0, 4]]) == {DecisionFlag.FALLBACK_MODEL}
    assert records["class_count"][[0, 4]].tolist() == [3, 2] and records["probabilities"][4, 2] == 0
