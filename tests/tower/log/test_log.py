"""The decision log's limits, its disk faults and its searches."""

import asyncio
import errno
import math
import threading
from collections import Counter
from unittest.mock import Mock

import numpy as np
import pytest

from cellcascade.config.decision_log import DecisionLogSettings
from cellcascade.link.rpc import UnreachableError
from cellcascade.protocol.client import Source
from cellcascade.storage.file_disk import FileDisk
from cellcascade.telemetry.decision_messages import DecisionCounts, DecisionQuery
from cellcascade.tower.log import responder, search, store, writer
from cellcascade.tower.log.batches import Batch
from tests.cascade import draw_features
from tests.telemetry.support import run_components
from tests.tower.log.support import MODEL, START_S, LoggingTower, count_classes
from tests.waiting import wait_until

BATCH_COUNTS = {"rare_action": 20, "escalation_or_fallback": 50, "ordinary": 930}
START_MS = 1000 * START_S


@pytest.fixture
async def tower(tmp_path):
    tower = LoggingTower(tmp_path)
    await tower.start_process()
    yield tower
    await tower.stop_process()


async def check_account(tower, batch_count, **fields):
    """Each decision is returned or counted as dropped. Return the dropped counts."""
    answer, records = await tower.query_log(**fields)
    dropped = Counter(answer.dropped.counts if answer.dropped else {})
    assert count_classes(records) + dropped == {name: count * batch_count for name, count in BATCH_COUNTS.items()}
    assert len({record.request_id for record in records}) == len(records)
    return dropped


async def test_query_selects_by_time_id_source_type_and_action(tower):
    request_ids = [tower.add_decisions() for _ in range(3)][1]
    second = {"since_ms": START_MS + 1000, "until_ms": START_MS + 2000}
    for fields, expected in [
        (second, request_ids),
        (second | {"source": Source.LOCAL_FALLBACK}, request_ids[1::20]),
        (second | {"action_name": "1", "decision_type": 0}, request_ids[::50]),
        ({"request_id": request_ids[7]}, [request_ids[7]]),
        ({"request_id": 2**64 - 1}, []),
        ({"action_name": "absent"}, []),
        ({"decision_type": 1}, []),
    ]:
        answer, records = await tower.query_log(**fields)
        assert [record.request_id for record in records] == list(expected)
        assert (answer.dropped, answer.next_ms, answer.oldest_ms) == (None, None, START_MS)
        assert ("no class is named 'absent'" in (answer.error or "")) == (fields == {"action_name": "absent"})


async def test_every_decision_with_a_repeated_id_is_found_among_many_clients(tower):
    for first_id in (0, *(index << 30 for index in range(1, 40)), 0):
        tower.next_id = first_id
        tower.add_decisions(10)
    assert [len((await tower.query_log(request_id=key))[1]) for key in (3, (17 << 30) + 9, 2**64 - 1)] == [2, 1, 0]


@pytest.mark.parametrize("step_s", [-3, -7200, 10**9])
async def test_clock_step_loses_no_record_and_the_limit_keeps_the_earliest(tower, step_s):
    times_ms = []
    for offset_s in (100, 101, 100 + step_s, 101 + step_s, 102):
        tower.time_s = START_S + offset_s
        times_ms += [1000 * tower.time_s] * 1000
        await tower.write_batches(1)
    assert not await check_account(tower, 5)
    answer, records = await tower.query_log(limit=2500)
    assert ([record.time_ms for record in records], answer.next_ms) == (sorted(times_ms)[:2500], sorted(times_ms)[2500])


@pytest.mark.parametrize("limit", [300, 600, 1000, 1700])
async def test_query_continues_after_a_millisecond_with_more_records_than_its_limit(tower, limit):
    for offset_s in (0, 1, 0):  # After the clock's step, two batches share a millisecond.
        tower.time_s = START_S + offset_s
        await tower.write_batches(1)
    answer, records = await tower.query_log(limit=limit)
    for _ in range(math.ceil(3000 / limit) - 1):
        answer, page = await tower.query_log(limit=limit, since_ms=answer.next_ms, skip_count=answer.next_skip_count)
        records += page
    assert answer.next_ms is None
    assert len({record.request_id for record in records}) == len(records) == 3000


async def test_byte_and_time_limits_of_a_query_name_where_it_stopped(tower, monkeypatch):
    tower.set_settings(store_inputs=True)
    await tower.write_batches(3)
    monkeypatch.setattr(search, "MAX_ANSWER_BYTES", 101 * 1500)
    answer, records = await tower.query_log(includes_inputs=True)
    assert (len(records), answer.next_ms) == (1500, START_MS + 1000)
    monkeypatch.setattr(search, "MAX_SEARCH_S", -1)
    answer, records = await tower.query_log(since_ms=START_MS + 1500)
    assert (records, answer.next_ms) == ([], START_MS + 1500)


async def test_inputs_are_stored_only_while_the_setting_is_on_and_deleted_afterwards(tower):
    await tower.write_batches(1)
    assert not tower.measure_size("*inputs")
    tower.set_settings(store_inputs=True)
    first_id = tower.add_decisions().start
    records = (await tower.query_log(includes_inputs=True))[1]
    assert all(record.features is None for record in records[:1000])
    assert np.array_equal([record.features for record in records[1000:]], draw_features(1000, first_id))
    for store_inputs in (False, True):
        tower.set_settings(store_inputs=store_inputs)
        assert all(record.features is None for record in (await tower.query_log(includes_inputs=True))[1])
        assert not tower.measure_size("*inputs")
    await tower.write_batches(1)
    assert sum(item.features is not None for item in (await tower.query_log(includes_inputs=True))[1]) == 1000


async def test_write_limit_drops_ordinary_decisions_first_and_holds_across_restarts(tower):
    tower.set_settings(daily_write_mb=0.2)
    await tower.write_batches(10)
    assert (await check_account(tower, 10)).keys() == {"ordinary"} and not tower.context.conditions
    for _ in range(10):
        await tower.stop_process()
        tower.time_s += 86400
        await tower.start_process(daily_write_mb=0.2)
        tower.add_decisions()
    tower.add_decisions()
    answer, _ = await tower.query_log()
    assert "dropping escalations" in answer.problem and answer.dropped.counts["escalation_or_fallback"]
    assert 45_000 < tower.measure_size() <= 50_100


def test_default_limits_keep_two_days_of_a_quarter_of_the_peak_rate(tmp_path):
    """The sizes are divided by 1,000. A record has 30 bytes, and a batch covers half an hour."""
    defaults = DecisionLogSettings()
    settings = DecisionLogSettings(defaults.max_size_mb / 1e3, defaults.daily_write_mb / 1e3, 0)
    rates = {"rare_action": 400, "escalation_or_fallback": 100, "ordinary": 1500}
    log, daily_bytes = store.LogStore(FileDisk(tmp_path), 0), Counter()
    for time_s in range(0, 5 * 86400, 1800):
        parts = {name: bytes(rate * 30 * 1800 // 1000) for name, rate in rates.items()}
        batch = Batch(DecisionCounts(1000 * time_s, 1000 * time_s, rates), MODEL.schema, [], parts)
        log.apply_settings(settings, time_s)
        debt_bytes, written = log.debt_bytes, log.append_batch(batch, log.select_parts(batch))
        daily_bytes[time_s // 86400] += log.debt_bytes - debt_bytes
        assert {"rare_action", "escalation_or_fallback"} <= set(
            written
        ) and log.size_bytes <= 1e6 * settings.max_size_mb
    assert max(daily_bytes.values()) <= 1e6 * settings.daily_write_mb
    hours = {segment.hour for segment, part in store.list_files(FileDisk(tmp_path)) if part == "rare_action"}
    assert hours >= set(range(3 * 24, 5 * 24))


async def test_size_limit_deletes_ordinary_decisions_first_and_then_the_oldest(tower):
    tower.set_settings(max_size_mb=0.15)
    for _ in range(20):
        await tower.write_batches(1)
        assert tower.measure_size() <= 150_000
    assert (await check_account(tower, 20)).keys() == {"ordinary"}
    await tower.write_batches(100)
    answer, records = await tower.query_log(action_name="1")
    assert tower.measure_size() <= 150_000 and START_MS < answer.oldest_ms == records[0].time_ms
    assert records[-1].time_ms == START_MS + 119_000 and answer.dropped.counts.keys() == {"ordinary"}
    tower.set_settings(max_size_mb=0)
    assert await tower.log.wait_for_flush(20) and not tower.measure_size()
    assert "max_size_mb is 0" in (await tower.query_log())[0].error


async def test_log_keeps_a_limited_number_of_hours(tower, monkeypatch):
    monkeypatch.setattr(store, "MAX_HOUR_COUNT", 2)
    for hour in range(4):
        tower.time_s = START_S + 3600 * hour
        await tower.write_batches(1)
    assert not await check_account(tower, 2, since_ms=START_MS + 7_200_000)
    assert (await tower.query_log())[0].oldest_ms == START_MS + 7_200_000


async def test_log_shrinks_when_other_files_fill_the_disk(tower, monkeypatch):
    tower.set_settings(min_free_mb=1)
    await tower.write_batches(10)
    monkeypatch.setattr(FileDisk, "get_free_bytes", lambda disk: 1_050_000 - tower.measure_size())
    await tower.write_batches(1)
    assert (await check_account(tower, 11)).keys() == {"ordinary"} and tower.measure_size() <= 50_000


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS, errno.EIO])
async def test_failed_and_torn_writes_are_counted_and_the_log_continues(tower, monkeypatch, error_number):
    append_file = FileDisk.append_file

    def append_half(disk, name, data):
        if error_number != errno.EROFS:
            append_file(disk, name, data[: len(data) // 2])
        raise OSError(error_number, "injected")

    await tower.write_batches(1)
    with monkeypatch.context() as patch:
        patch.setattr(FileDisk, "append_file", append_half)
        await tower.write_batches(2)
        assert {segment.sequence for segment, _ in store.list_files(tower.context.disk)} == {1}
        assert "injected" in tower.context.conditions["decision_log_incomplete"]
        assert sum((await check_account(tower, 3)).values()) == 2000
    await tower.write_batches(1)
    assert not tower.context.conditions and tower.context.metrics["unlogged_decisions_total:rare_action"] == 40
    await tower.stop_process()
    await tower.start_process()
    assert sum((await check_account(tower, 4)).values()) == 2000


@pytest.mark.parametrize("part", ["header", "index", "ordinary", "ordinary_inputs"])
@pytest.mark.parametrize("damage", [lambda data: data[:-9], lambda data: data[:-9] + bytes(9)])
async def test_damaged_end_of_a_file_costs_only_its_records(tower, part, damage):
    tower.set_settings(store_inputs=True)
    await tower.write_batches(2)
    await tower.stop_process()
    (path,) = (tower.directory / "decisions").glob(f"*.{part}")
    path.write_bytes(damage(path.read_bytes()))
    await tower.start_process(store_inputs=True)
    await tower.write_batches(1)
    dropped = await check_account(tower, 2 if part == "index" else 3, includes_inputs=True)
    assert sum(dropped.values()) == {"header": 2000, "ordinary": 930}.get(part, 0)


async def test_crash_is_noted_where_decisions_may_be_missing_and_a_stop_is_not(tower, monkeypatch):
    tower.time_s = START_S - 2
    await tower.write_batches(1)
    await tower.stop_process()
    await tower.start_process()
    await tower.write_batches(1)
    assert (await tower.query_log())[0].dropped is None
    tower.log.unsaved_counts[0] = DecisionCounts(START_MS - 90_000, START_MS - 80_000, {"ordinary": 1})
    tower.time_s -= 1
    await tower.write_batches(1)
    tower.add_decisions()
    with monkeypatch.context() as patch:
        patch.setattr(writer, "_STOP_TIMEOUT_S", 0)
        await tower.stop_process()
    await tower.start_process()
    answer, records = await tower.query_log(since_ms=START_MS)
    assert (records, answer.dropped) == ([], DecisionCounts(START_MS - 1000, START_MS + 59_000, {"crash": 0}))


async def test_stalled_disk_blocks_only_the_writer_and_bounds_its_memory(tower, monkeypatch):
    is_stalled, is_released, append_file = threading.Event(), threading.Event(), FileDisk.append_file

    def append_slowly(*arguments):
        is_stalled.set()
        is_released.wait(30)
        append_file(*arguments)

    monkeypatch.setattr(FileDisk, "append_file", append_slowly)
    monkeypatch.setattr(writer, "MAX_PENDING_ROWS", 3000)
    with monkeypatch.context() as patch:
        patch.setattr(responder, "FLUSH_TIMEOUT_S", 0.05)
        tower.add_decisions()
        assert "did not respond" in (await tower.query_log())[0].error
    await asyncio.to_thread(is_stalled.wait, 30)
    for _ in range(10):
        tower.add_decisions()
        tower.history.seal_blocks()
    assert "too slow" in tower.context.conditions["decision_log_incomplete"]
    is_released.set()
    answer, records = await tower.query_log()
    assert (len(records), answer.dropped.counts) == (4000, {"unclassified": 7000})


async def crash_process(tower, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(writer, "_STOP_TIMEOUT_S", 0)
        await tower.stop_process()


@pytest.mark.parametrize("has_earlier_batch", [False, True])
async def test_crash_is_noted_after_any_idle_time_and_a_crash_loop_adds_no_files(tower, monkeypatch, has_earlier_batch):
    await tower.write_batches(has_earlier_batch)
    assert await tower.log.wait_for_flush(20)
    tower.time_s += 3 * 3600
    since_ms = 1000 * tower.time_s
    for _ in range(3):
        tower.add_decisions()
        await crash_process(tower, monkeypatch)
        await tower.start_process()
        answer, records = await tower.query_log(since_ms=since_ms)
        assert (records, answer.dropped) == ([], DecisionCounts(START_MS, 1000 * tower.time_s, {"crash": 0}))
    assert len(list((tower.directory / "decisions").glob("*.index"))) == 1 + has_earlier_batch
    assert (await tower.query_log(since_ms=1000 * tower.time_s + 1))[0].dropped is None


@pytest.mark.parametrize("is_successor", [False, True])
async def test_successor_that_ends_before_it_has_the_disk_is_noted_as_a_crash(tower, is_successor):
    await tower.write_batches(1)
    tower.log.has_successor = True
    await tower.stop_process()
    await tower.start_process(has_predecessor=is_successor)
    assert ((await tower.query_log())[0].dropped is None) == is_successor


async def test_unreadable_and_undeletable_index_costs_only_its_hour(tower, monkeypatch):
    def fail_for_first_index(method):
        def call_method(disk, name, *arguments):
            if name == f"decisions/1_{START_S // 3600}.index":
                raise OSError(errno.EUCLEAN, "injected")
            return method(disk, name, *arguments)

        return call_method

    await tower.write_batches(1)
    await tower.stop_process()
    for name in ("get_size", "read_file", "delete_file"):
        monkeypatch.setattr(FileDisk, name, fail_for_first_index(getattr(FileDisk, name)))
    tower.time_s += 7200
    await tower.start_process()
    await tower.write_batches(1)
    answer, records = await tower.query_log()
    assert (len(records), answer.dropped) == (1000, DecisionCounts(START_MS, START_MS + 3_599_999, {"damaged": 0}))
    monkeypatch.setattr(store, "MAX_HOUR_COUNT", 1)
    await tower.write_batches(1)
    assert not await check_account(tower, 2, since_ms=START_MS + 7_200_000)
    assert "cannot delete" in tower.context.conditions["decision_log_incomplete"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lines of an index have no checksum")
async def test_damaged_index_line_that_is_valid_json_gets_a_note(tower):
    await tower.write_batches(1)
    await tower.stop_process()
    [path] = tower.context.disk.root.glob("decisions/*.index")
    path.write_bytes(path.read_bytes().replace(b'"last_ms":18', b'"last_ms":10'))  # One bit of the time.
    await tower.start_process()
    answer, records = await tower.query_log(since_ms=START_MS)
    assert len(records) == 1000 or answer.dropped


async def test_surge_is_written_before_the_flush_interval_ends(tower, monkeypatch):
    monkeypatch.setattr(writer, "FLUSH_INTERVAL_S", 1000)
    assert await tower.log.wait_for_flush(20)
    tower.add_decisions(32_000)
    tower.history.seal_blocks()
    await wait_until(lambda: tower.context.metrics["logged_decisions_total:rare_action"] == 640)


async def test_repeated_upload_has_the_same_payload(tower):
    blobs = []

    async def call_method(machine_id, method, chunk, timeout_s):
        blobs.append(chunk.header)
        raise UnreachableError("injected")

    query_responder = responder.QueryResponder(
        tower.context, Mock(call_method=call_method, chunk_bytes=99), tower.log, lambda query: True
    )
    async with run_components(query_responder):
        for count in (1, 2):
            tower.add_decisions()
            query_responder.set_queries("machine", [DecisionQuery(1, "tower")])
            await wait_until(lambda count=count: len(blobs) == count)
    assert blobs[0] == blobs[1]
