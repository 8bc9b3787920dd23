"""Outcomes that name a decision instead of carrying its features."""

import asyncio
import os
from types import SimpleNamespace

import aiohttp
import numpy as np
import pytest

from cellcascade.client import InputError, Source, TowerClient, records
from cellcascade.protocol.request_ids import allocate_request_ids
from cellcascade.tower.decisions import history as history_module
from cellcascade.tower.decisions import request_index
from tests.cascade import draw_features

FEATURES = draw_features(60)
TYPES = np.arange(60) % 2


@pytest.fixture(autouse=True)
def freeze_window(tower, monkeypatch):
    """Only `age_blocks` advances the time of the outcome window."""
    tower.loop_time_s, loop = 0.0, SimpleNamespace(time=lambda: tower.loop_time_s)
    monkeypatch.setattr(history_module, "asyncio", SimpleNamespace(get_running_loop=lambda: loop, sleep=asyncio.sleep))


def list_outcomes(tower):
    rows = [zip(item.features.tolist(), item.decision_types, item.labels, strict=True) for item in tower.outcomes]
    return [row for part in rows for row in part]


def age_blocks(tower, duration_s):
    history = tower.service.history
    history.seal_blocks()
    tower.loop_time_s += duration_s
    history.seal_blocks()


async def request_ids(client, features=FEATURES, decision_types=TYPES):
    return [decision.request_id for decision in await client.request_decisions(decision_types, features)]


async def test_outcomes_get_the_inputs_of_local_and_escalated_decisions_on_any_connection(tower, request_decisions):
    decisions = await request_decisions(TYPES, FEATURES)
    assert {decision.source for decision in decisions} == {Source.LOCAL, Source.ESCALATED}
    await tower.activate_generation(2)
    labels = np.arange(60) // 30
    with TowerClient(tower.socket_path, timeout_s=30) as client:
        await asyncio.to_thread(client.report_outcomes_by_id, [item.request_id for item in decisions], labels)
    assert list_outcomes(tower) == list(zip(FEATURES.tolist(), TYPES, labels, strict=True))


async def test_invalid_row_does_not_shift_the_inputs_of_its_neighbours(tower, client, monkeypatch):
    monkeypatch.setattr(records, "allocate_request_ids", lambda count: range(2**40, 2**40 + count))
    with pytest.raises(InputError):
        await client.request_decisions(0, [FEATURES[0], FEATURES[1] * np.nan, FEATURES[2]])
    with pytest.raises(InputError, match=f"1 have expired or are unknown .*{2**40 + 1}"):
        await client.report_outcomes_by_id([2**40 + 1, 2**40 + 2], 1)
    assert list_outcomes(tower) == [(FEATURES[2].tolist(), 0, 1)]


async def test_repeated_outcome_counts_once_and_a_contradiction_is_an_error(tower, client):
    first, second, *_ = await request_ids(client)
    await client.report_outcomes_by_id([first, first], 1)
    await client.report_outcomes_by_id(first, "1")
    with pytest.raises(InputError, match="2 already have another label"):
        await client.report_outcomes_by_id([first, second, second], [0, 0, 1])
    assert list_outcomes(tower) == [(FEATURES[0].tolist(), 0, 1), (FEATURES[1].tolist(), 1, 0)]


async def test_refused_label_can_be_corrected(tower, client):
    request_id = (await request_ids(client))[1]
    with pytest.raises(InputError, match="label 2"):
        await client.report_outcomes_by_id(request_id, 2)
    await client.report_outcomes_by_id(request_id, 1)
    assert len(list_outcomes(tower)) == 1


async def test_expired_id_is_an_error_and_is_counted_while_the_others_are_used(tower, client):
    old_ids = await request_ids(client)
    age_blocks(tower, 6)
    new_ids = await request_ids(client)
    age_blocks(tower, 10)
    with pytest.raises(InputError, match=rf"of 62 request IDs, 2 have expired .* 15\), such as \[{old_ids[0]}, "):
        await client.report_outcomes_by_id(old_ids[:2] + new_ids, 0)
    assert len(list_outcomes(tower)) == 60
    metrics = tower.context.metrics
    assert (metrics["expired_outcomes_total"], metrics["client_errors_total:invalid_outcome"]) == (2, 1)


async def test_window_lasts_at_twice_the_peak_rate_and_is_bounded_above_it(tower, client):
    await tower.activate_generation(2, threshold=0)
    first_ids = []
    for _ in range(17):
        first_ids.append((await request_ids(client, draw_features(4000), 0))[0])
        tower.service.history.seal_blocks()
    await client.report_outcomes_by_id(first_ids[2:], 0)
    with pytest.raises(InputError, match="1 have expired"):
        await client.report_outcomes_by_id(first_ids[0], 0)


@pytest.mark.parametrize(("first_id", "message"), [(0, "other connections"), (2**40, "several decisions")])
@pytest.mark.parametrize("age_s", [None, 1])
async def test_id_that_may_name_two_decisions_labels_neither(tower, client, monkeypatch, first_id, message, age_s):
    monkeypatch.setattr(records, "allocate_request_ids", lambda count: range(first_id, first_id + count))
    await request_ids(client)
    if age_s:
        age_blocks(tower, age_s)
    await request_ids(client, FEATURES + 1)
    with pytest.raises(InputError, match=message):
        await client.report_outcomes_by_id(first_id, 0)
    assert not tower.outcomes


@pytest.mark.parametrize(("ids", "labels"), [([1.5], 0), ([-1], 0), ([[1]], 0), (range(1025), 0), ([1, 2], [0] * 3)])
async def test_client_refuses_malformed_arguments(client, ids, labels):
    with pytest.raises(InputError, match=r"request_ids must be|labels has shape"):
        await client.report_outcomes_by_id(ids, labels)


async def test_invalid_label_refuses_the_outcomes_of_all_blocks_and_names_its_row(tower, client):
    ids = await request_ids(client)
    age_blocks(tower, 1)
    ids += await request_ids(client)
    with pytest.raises(InputError, match="row 70 has label 9"):
        await client.report_outcomes_by_id(ids, np.where(np.arange(120) == 70, 9, 1))
    assert not tower.outcomes


async def test_report_reads_no_sealed_block_beyond_its_own_rows(tower, client, monkeypatch):
    monkeypatch.setattr(request_index, "_MAX_RUN_ROWS", 200)
    ids = []
    for index in range(20):
        ids.append((await request_ids(client, FEATURES + index))[index])
        age_blocks(tower, 1)
    monkeypatch.delattr(history_module.Block, "get_records")
    with pytest.raises(InputError, match="6 have expired"):
        await client.report_outcomes_by_id(ids, 0)
    assert [row[0] for row in list_outcomes(tower)] == [(FEATURES + index)[index].tolist() for index in range(6, 20)]


def start_takeover(tower):
    """Make the history that of a successor, and return the predecessor's blocks."""
    history = tower.service.history
    parts = list(history.encode_window())
    age_blocks(tower, 100)
    tower.loop_time_s -= 100
    history.start_restoring()
    return parts


async def test_outcomes_wait_for_the_restored_window_while_their_connection_gets_decisions(tower, client):
    ids, history = await request_ids(client), tower.service.history
    await client.report_outcomes_by_id(ids[0], 1)
    parts = start_takeover(tower)
    new_id = (await request_ids(client, FEATURES + 1))[0]
    await client.report_outcomes_by_id(new_id, 1)
    known, unknown = (asyncio.create_task(client.report_outcomes_by_id(item, 1)) for item in (ids[:2], new_id + 1000))
    await asyncio.sleep(0)
    await request_ids(client)
    assert not known.done() and not unknown.done()
    for part in parts:
        history.restore_block(part)
    age_blocks(tower, 20)
    await known
    assert not unknown.done()
    history.finish_restoring()
    with pytest.raises(InputError, match="1 have expired or are unknown"):
        await unknown
    assert tower.context.metrics["expired_outcomes_total"] == 1
    assert [row[0] for row in list_outcomes(tower)] == [
        FEATURES[0].tolist(),
        (FEATURES[0] + 1).tolist(),
        FEATURES[1].tolist(),
    ]


async def test_http_outcomes_wait_for_the_restored_window(tower, client, address):
    async def post_outcome(request_id):
        values = {"request_id": request_id, "labels": 1}
        inputs = [{"name": name, "datatype": "UINT64", "shape": [1], "data": [item]} for name, item in values.items()]
        url = f"http://{address}/v2/models/handoff/outcomes"
        async with aiohttp.request("POST", url, json={"inputs": inputs}) as response:
            return response.status

    request_id = (await request_ids(client))[0]
    parts = start_takeover(tower)
    known, unknown = (asyncio.create_task(post_outcome(item)) for item in (request_id, request_id + 1000))
    assert not (await asyncio.wait([known, unknown], timeout=0.1))[0]
    for part in parts:
        tower.service.history.restore_block(part)
    assert await known == 200
    tower.service.history.finish_restoring()
    assert await unknown == 400 and len(list_outcomes(tower)) == 1


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_forked_process_does_not_repeat_the_ids_of_its_parent():
    next_id = allocate_request_ids(1).stop
    if not (process_id := os.fork()):
        os._exit(allocate_request_ids(1).start == next_id)
    assert os.waitpid(process_id, 0)[1] == 0
