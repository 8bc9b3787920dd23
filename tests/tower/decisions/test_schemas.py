"""Clients of one schema against generations of another, through the native protocol and HTTP."""

import asyncio
import enum
from types import SimpleNamespace

import aiohttp
import numpy as np
import pytest
import tritonclient.http as triton

from cellcascade.client import AsyncTowerClient, DecisionType, InputError, TowerClient
from cellcascade.model.format.tensors import attach_schema
from cellcascade.model.schema import InputSpec, OutputSpec, Schema
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.spec import Gate, Head
from tests.cascade import compute_expected, create_pair, draw_features

OLD_CLASSES, NEW_CLASSES = OutputSpec("handoff", ("stay", "move")), OutputSpec("handoff", ("stay", "move", "dual"))
NARROW = Schema((InputSpec("features", "float32", (2,)),), (OLD_CLASSES,))
WIDE = Schema((InputSpec("features", "float32", (4,), defaults=(7, 8)),), (NEW_CLASSES,))
EXTENDED = Schema((*NARROW.inputs, InputSpec("beams", "float32", (2,), defaults=(7, 8))), (NEW_CLASSES,))
CELL_ID = InputSpec("cell_id", "int64", ())
TYPED = Schema((InputSpec("history", "float32", (2, 3)), CELL_ID), (OLD_CLASSES,))
HISTORY, LARGE_ID = np.arange(6, dtype=np.float32).reshape(2, 3), 2**60 + 1
TYPED_ROW = [*range(6), *CELL_ID.pack_values([LARGE_ID])[0]]


async def activate_schema(tower, generation, schema):
    """Return the list that receives the rows which the model computes."""
    heads = (Head(DecisionType.HANDOFF, len(schema.outputs[0].class_names)),)
    tower.model = attach_schema(create_mlp((schema.column_count, 4), heads, seed=0), schema)
    gates = (Gate(DecisionType.HANDOFF, 0, 1, 1),)
    manifest = SimpleNamespace(number=generation, feature_count=schema.column_count, gates=gates, content_checksum=0)
    (await tower.service.prepare_generation(manifest, tower.model))()
    rows, compute_logits = [], tower.service.active.compute_logits
    tower.service.active.compute_logits = lambda features: rows.extend(features.tolist()) or compute_logits(features)
    return rows


@pytest.mark.parametrize("new_schema", [WIDE, EXTENDED])
async def test_old_and_upgraded_clients_work_before_and_after_a_schema_change(tower, client, new_schema):
    async with AsyncTowerClient(tower.socket_path, 30, ignore_unknown=True) as upgraded_client:
        for generation, schema in enumerate([NARROW, new_schema, NARROW], start=2):
            rows = await activate_schema(tower, generation, schema)
            await client.request_decision(0, [1, 2])
            decision = await upgraded_client.request_decision(0, [1, 2, 3, 4])
            assert rows == ([[1, 2], [1, 2]] if schema is NARROW else [[1, 2, 7, 8], [1, 2, 3, 4]])
            assert decision.action_name == schema.outputs[0].class_names[decision.action]
            assert decision.class_names == schema.outputs[0].class_names
            for labels in (["dual", "move"], [2, 1]):
                await upgraded_client.report_outcomes(0, np.ones((2, 4)), labels)
                assert tower.outcomes.pop().labels.tolist() == ([1] if schema is NARROW else [2, 1])
            await client.report_outcomes(0, [[1, 2]], 1)
            assert tower.outcomes.pop().features.tolist() == rows[:1]
            assert await client.get_schema() == schema


async def test_named_inputs_reach_the_model_exactly_and_in_its_order(tower):
    rows = await activate_schema(tower, 2, TYPED)
    with TowerClient(tower.socket_path, 30) as client:
        await asyncio.to_thread(client.request_decision, 0, {"cell_id": LARGE_ID, "history": HISTORY})
        assert await asyncio.to_thread(client.get_schema) == TYPED
    assert rows == [TYPED_ROW]


@pytest.mark.parametrize(
    ("features", "message"),
    [
        ({"history": HISTORY}, "'cell_id' is missing"),
        ({"history": HISTORY.T, "cell_id": 1}, r"has shape \[1, 3, 2\]; expected \[N, 2, 3\]"),
        ({"history": HISTORY, "cell_id": 1.0}, "needs integers"),
        ({"history": HISTORY, "cell_id": 2**63}, "fit float32 or int64"),
        ({"history": HISTORY, "cell_id": 1, "cell": 1}, "unknown input 'cell'"),
        (np.zeros(TYPED.column_count), "expected 6 features"),
    ],
)
async def test_inputs_that_do_not_fit_the_schema_are_refused_with_the_cause(tower, client, features, message):
    await activate_schema(tower, 2, TYPED)
    with pytest.raises(InputError, match=message):
        await client.request_decision(0, features)


@pytest.mark.parametrize("binary", [True, False])
async def test_tritonclient_sends_typed_inputs_and_named_labels(tower, address, binary):
    rows = await activate_schema(tower, 2, TYPED)
    inputs = [
        triton.InferInput("cell_id", [1], "INT64").set_data_from_numpy(np.array([LARGE_ID]), binary),
        triton.InferInput("history", [1, 2, 3], "FP32").set_data_from_numpy(HISTORY[np.newaxis], binary),
        triton.InferInput("labels", [1], "BYTES").set_data_from_numpy(np.array(["move"], object), binary),
    ]

    def call_tower():
        with triton.InferenceServerClient(address) as client:
            config = client.get_model_config("handoff")
            return config, client.infer("handoff", inputs[:2])

    config, result = await asyncio.to_thread(call_tower)
    assert [(item["data_type"], item["dims"]) for item in config["input"]] == [
        ("TYPE_FP32", [2, 3]),
        ("TYPE_INT64", [1]),
    ]
    assert result.as_numpy("action_name").astype(str)[0] == OLD_CLASSES.class_names[result.as_numpy("action")[0]]
    body, header_bytes = triton.InferenceServerClient.generate_request_body(inputs)
    headers = {"Inference-Header-Content-Length": str(header_bytes or len(body))}
    async with aiohttp.request("POST", f"http://{address}/v2/models/handoff/outcomes", data=body, headers=headers):
        (outcomes,) = tower.outcomes
    assert rows == outcomes.features.tolist() == [TYPED_ROW] and outcomes.labels.tolist() == [1]


async def test_http_response_of_an_escalated_row_includes_the_local_answer(tower, address):
    await tower.activate_generation(1, threshold=2)
    features = draw_features(1)
    body = {"inputs": [{"name": "features", "datatype": "FP32", "shape": features.shape, "data": features.tolist()}]}
    async with aiohttp.request("POST", f"http://{address}/v2/models/handoff/infer", json=body) as response:
        outputs = {output["name"]: output["data"] for output in (await response.json())["outputs"]}
    expected = compute_expected(create_pair(1).tower, features)[0]
    assert outputs["local_probabilities"] == pytest.approx(expected, abs=1e-4)
    assert outputs["local_action"] == [expected.argmax()]


@pytest.mark.parametrize(("ignore_unknown", "expected_rows"), [(False, []), (True, [[1, 2]])])
async def test_http_request_chooses_whether_surplus_values_are_an_error(tower, address, ignore_unknown, expected_rows):
    rows = await activate_schema(tower, 2, NARROW)
    tensor = {"name": "features", "datatype": "FP32", "shape": [1, 4], "data": [1, 2, 3, 4]}
    body = {"inputs": [tensor], "parameters": {"ignore_unknown": ignore_unknown}}
    async with aiohttp.request("POST", f"http://{address}/v2/models/handoff/infer", json=body) as response:
        assert (response.ok, rows) == (ignore_unknown, expected_rows)


@pytest.mark.parametrize(
    ("input_names", "expected_row"),
    [(["beams", "features"], [1, 2, 3, 4]), (["features", "cell_id", "beams"], [1, 2, 5, 0, 0, 3, 4])],
)
async def test_flat_row_fills_the_float_inputs_in_order(tower, input_names, expected_row):
    specs = {item.name: item for item in (*EXTENDED.inputs, InputSpec("cell_id", "int64", (), (5,)))}
    rows = await activate_schema(tower, 2, Schema(tuple(map(specs.get, input_names)), (OLD_CLASSES,)))
    async with AsyncTowerClient(tower.socket_path, 30, ignore_unknown=True) as client:
        await client.request_decision(0, [1, 2, 3, 4])
        await client.report_outcomes(0, [[1, 2, 3, 4]], 1)
    assert rows == tower.outcomes.pop().features.tolist() == [expected_row]


async def test_surplus_values_of_a_named_input_do_not_reach_another_input(tower):
    rows = await activate_schema(tower, 2, EXTENDED)
    async with AsyncTowerClient(tower.socket_path, 30, ignore_unknown=True) as client:
        await client.request_decision(0, {"features": [1, 2, 3, 4]})
    assert rows == [[1, 2, 7, 8]]


async def test_request_without_any_known_input_is_not_answered_from_defaults(tower):
    await activate_schema(tower, 2, Schema((InputSpec("history", "float32", (2, 3), (0,) * 6),), (OLD_CLASSES,)))
    async with AsyncTowerClient(tower.socket_path, 30, ignore_unknown=True) as client:
        with pytest.raises(InputError, match="unknown input 'features'"):
            await client.request_decision(0, HISTORY)


async def test_type_of_each_label_decides_whether_it_is_an_index_or_a_name(tower):
    await activate_schema(tower, 2, Schema(NARROW.inputs, (OutputSpec("handoff", ("1", "2", "3")),)))
    name = enum.Enum("Names", {"SECOND": "2"}, type=str).SECOND
    async with AsyncTowerClient(tower.socket_path, 30, ignore_unknown=True) as client:
        for labels, expected in ((np.array([2, 1], object), [2, 1]), (["2", "1"], [1, 0]), (name, [1, 1])):
            await client.report_outcomes(0, np.ones((2, 2)), labels)
            assert tower.outcomes.pop().labels.tolist() == expected
        await client.report_outcomes(0, np.ones((2, 2)), [np.array(2), np.array(0)])
        assert tower.outcomes.pop().labels.tolist() == [2, 0]
        for labels in ([0, "2"], ["2", None], ["2", np.nan]):
            with pytest.raises(InputError, match="only class indices or only class names"):
                await client.report_outcomes(0, np.ones((2, 2)), labels)


@pytest.mark.parametrize(("ignore_unknown", "expected_rows"), [(False, [[1, 2, 3, 4]]), (True, [])])
async def test_long_http_features_are_a_flat_row_unless_that_is_ambiguous(
    tower, address, ignore_unknown, expected_rows
):
    rows = await activate_schema(tower, 2, EXTENDED)
    tensor = {"name": "features", "datatype": "FP32", "shape": [1, 4], "data": [1, 2, 3, 4]}
    body = {"inputs": [tensor], "parameters": {"ignore_unknown": ignore_unknown}}
    async with aiohttp.request("POST", f"http://{address}/v2/models/handoff/infer", json=body) as response:
        assert (response.ok, rows) == (not ignore_unknown, expected_rows)


async def test_outcome_by_id_is_mapped_to_the_schema_of_the_active_generation(tower, client):
    await activate_schema(tower, 2, NARROW)
    narrow = await client.request_decision(0, [1, 2])
    await activate_schema(tower, 3, EXTENDED)
    extended, second = await client.request_decisions(0, [[3, 4, 5, 6], [5, 6, 7, 8]])
    await client.report_outcomes_by_id(narrow.request_id, "dual")
    await activate_schema(tower, 4, NARROW)
    with pytest.raises(InputError, match="'dual'"):
        await client.report_outcomes_by_id(extended.request_id, "dual")
    async with AsyncTowerClient(tower.socket_path, 30, ignore_unknown=True) as upgraded_client:
        await upgraded_client.report_outcomes_by_id([extended.request_id] * 2, ["dual", "move"])
    await client.report_outcomes_by_id(second.request_id, "move")
    outcomes = [(*rows.features.tolist(), *rows.labels) for rows in tower.outcomes]
    assert outcomes == [([1, 2, 7, 8], 2), ([3, 4], 1), ([5, 6], 1)]


def create_named_schema(*value_names):
    return Schema((InputSpec("features", "float32", (len(value_names),), value_names=value_names),), (OLD_CLASSES,))


async def test_outcome_by_id_follows_the_names_of_reordered_values(tower, client):
    await activate_schema(tower, 2, create_named_schema("rsrp", "speed"))
    first, second = await client.request_decisions(0, [[1, 2], [3, 4]])
    await activate_schema(tower, 3, create_named_schema("speed", "rsrp"))
    await client.report_outcomes_by_id(first.request_id, "move")
    await activate_schema(tower, 4, create_named_schema("speed", "load"))
    with pytest.raises(InputError, match="lack values of input 'features'"):
        await client.report_outcomes_by_id(second.request_id, "move")
    assert [rows.features.tolist() for rows in tower.outcomes] == [[[2, 1]]]
