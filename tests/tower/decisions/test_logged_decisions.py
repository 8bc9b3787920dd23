"""The log holds what the decision service has sent, and a replay reproduces it."""

import asyncio
import dataclasses

import aiohttp
import msgspec
import numpy as np
import pytest

from cellcascade.admin.decision_records import decode_records
from cellcascade.admin.decision_replay import DecisionReplayer
from cellcascade.background.jobs import run_to_completion
from cellcascade.config.decision_log import DecisionLogSettings
from cellcascade.model.format.tensors import attach_schema
from cellcascade.protocol.client import FallbackReason, Source, get_decision_dtype
from cellcascade.storage.file_disk import FileDisk
from cellcascade.telemetry.decision_messages import DecisionQuery
from cellcascade.tower.log.search import search_log
from cellcascade.tower.log.writer import DecisionLog
from tests.cascade import CLASS_COUNT, compute_expected, create_manifest, create_pair, draw_features
from tests.telemetry.support import run_components
from tests.tower.decisions.slow_model import create_distilled_pair, slow_down_model

FEATURES = draw_features(60)
TYPES = np.arange(60) % 2


@pytest.fixture
async def read_log(tower, tmp_path):
    context, settings = tower.context, DecisionLogSettings(min_free_mb=0, store_inputs=True)
    context.disk, context.fleet = FileDisk(tmp_path), msgspec.structs.replace(context.fleet, decision_log=settings)
    log = DecisionLog(context, tower.service.history)

    async def read_records():
        assert await log.wait_for_flush(20)
        answer = run_to_completion(search_log(context.disk, DecisionQuery(1, "tower", includes_inputs=True), []))
        return sorted(decode_records(answer), key=lambda record: record.request_id)

    async with run_components(log):
        yield read_records


async def test_log_has_each_final_decision_once_with_both_models_probabilities(tower, client, read_log):
    decisions = await client.request_decisions(TYPES, FEATURES)
    await tower.activate_generation(2)
    tower.held_responses = asyncio.Queue()
    call = asyncio.create_task(client.request_decisions(TYPES[:30], FEATURES[:30]))
    await tower.held_responses.get()
    tower.now_ns += 58_000_000
    decisions += await call
    await tower.service.drain()
    records, pair = await read_log(), create_pair(1)
    assert {record.source for record in records} == set(Source)
    for index, (record, decision) in enumerate(zip(records, decisions, strict=True)):
        if index < 60 or decision.reason is FallbackReason.TIMEOUT:  # The client has relabelled the others as late.
            assert (record.source, record.reason) == (decision.source, decision.reason)
        for name in ("request_id", "generation", "action", "action_name", "tower_confidence"):
            assert getattr(record, name) == getattr(decision, name)
        row, decision_type = FEATURES[[index % 60]], TYPES[index % 60]
        assert (tuple(record.probabilities), record.features.tolist()) == (decision.probabilities, row[0].tolist())
        expected = compute_expected(create_pair(record.generation).tower, row, decision_type)[0]
        assert record.tower_probabilities == pytest.approx(expected, abs=1e-5)
        expected = compute_expected(pair.hub, row, decision_type)[0] if record.source is Source.ESCALATED else None
        assert record.hub_probabilities == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize("generation", [1, 2])
async def test_replay_gives_what_the_tower_serves_with_that_generation(tower, client, read_log, generation):
    await client.request_decisions(TYPES, FEATURES)
    records = await read_log()
    await tower.activate_generation(generation)
    DecisionReplayer(generation, create_pair(generation)).replay_records(records)
    for record, decision in zip(records, await client.request_decisions(TYPES, FEATURES), strict=True):
        assert (record.replay.source, record.replay.action) == (decision.source, decision.action)
        assert record.replay.probabilities == pytest.approx(decision.probabilities, abs=1e-5)


async def test_replay_follows_the_names_of_reordered_values(tower, client, read_log):
    await client.request_decisions(TYPES, FEATURES)
    records, pair = await read_log(), create_pair(1)
    names = tuple(f"value_{index}" for index in range(FEATURES.shape[1]))
    schema, reversed_schema = (
        msgspec.structs.replace(
            pair.schema, inputs=(msgspec.structs.replace(pair.schema.inputs[0], value_names=order),)
        )
        for order in (names, names[::-1])
    )
    for record in records:
        record.schema, record.features = reversed_schema, record.features[::-1]
    pair = dataclasses.replace(pair, tower=attach_schema(pair.tower, schema), hub=attach_schema(pair.hub, schema))
    DecisionReplayer(1, pair).replay_records(records)
    for record in records:
        assert record.replay.probabilities == pytest.approx(record.probabilities, abs=1e-5)


async def test_shed_rows_are_logged_replayed_and_take_outcomes(tower, client, read_log):
    pair, features = create_distilled_pair(threshold=0), draw_features(1000)
    (await tower.service.prepare_generation(create_manifest(1, pair), pair.tower))()
    slow_down_model(tower, tower.service.active)
    decisions = await client.request_decisions(0, features)
    records = await read_log()
    DecisionReplayer(1, pair).replay_records(records)
    for record, decision in zip(records, decisions, strict=True):
        assert (record.tower_probabilities is None, record.replay.action) == (
            decision.is_fallback_model,
            decision.action,
        )
        assert record.replay.probabilities == pytest.approx(decision.probabilities, abs=1e-5)
    shed = [index for index, decision in enumerate(decisions) if decision.is_fallback_model]
    await client.report_outcomes_by_id([decisions[index].request_id for index in shed], 1)
    assert shed and np.concatenate([rows.features for rows in tower.outcomes]).tolist() == features[shed].tolist()


async def test_log_has_the_fallbacks_to_which_the_tower_relabels_a_late_http_response(tower, read_log):
    def encode_late(local_records, records):
        tower.now_ns += 70_000_000
        return np.frombuffer(b"".join(records), get_decision_dtype(CLASS_COUNT))

    tower.service.calls.start_call([0] * 60, FEATURES, tower.now_ns, (finished := asyncio.Queue()).put_nowait)
    sent = tower.service.calls.build_response(await finished.get(), encode_late)
    records = await read_log()
    assert {record.reason for record in records} == {FallbackReason.LOCAL_DEADLINE, FallbackReason.TIMEOUT}
    assert [(record.source, record.reason, record.probabilities) for record in records] == list(
        zip(sent["source"], sent["reason"], sent["probabilities"].tolist(), strict=True)
    )


async def test_log_omits_the_rows_of_a_failed_http_request_even_if_a_flush_precedes_its_end(tower, read_log, address):
    async def post_rows(features):
        inputs = [{"name": "features", "datatype": "FP32", "shape": features.shape, "data": features.tolist()}]
        url = f"http://{address}/v2/models/handoff/infer"
        async with aiohttp.request("POST", url, json={"inputs": inputs}) as response:
            return response.status

    assert await post_rows(FEATURES[:7]) == 200
    tower.held_responses = asyncio.Queue()
    failing = asyncio.create_task(post_rows(np.concatenate([FEATURES, np.full_like(FEATURES[:1], 4e9)])))
    response = await tower.held_responses.get()
    reading = asyncio.create_task(read_log())
    await asyncio.wait([reading], timeout=0.2)
    tower.link.deliver_response(response)
    await tower.service.drain()
    assert await failing == 400
    await reading
    assert len(await read_log()) == 7
