import asyncio
import contextlib
import shutil

import pytest

from cellcascade.core.store.interface import CorruptStoreError, Record
from cellcascade.core.store.sqlite import SqliteStore
from tests.core.store.etcd_member import retry_until_available, run_member


@contextlib.asynccontextmanager
async def open_sqlite_store(directory):
    yield SqliteStore(directory / "core.sqlite")


@contextlib.asynccontextmanager
async def open_etcd_store(directory):
    flags = ["--heartbeat-interval=10", "--election-timeout=100"]
    async with run_member(directory / ("long-path" * 20), "a", *flags) as (_, store):
        await retry_until_available(store.seed_state, Record(1))
        yield store


@pytest.fixture(params=[open_sqlite_store, open_etcd_store])
def open_store(request, tmp_path):
    yield lambda: request.param(tmp_path)
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("key", ["state", "leader"])
async def test_swap_succeeds_only_on_the_current_record(open_store, key):
    async with open_store() as store:
        initial = await store.read_record(key)
        first = await store.swap_record(key, initial, b"\0same")
        second = await store.swap_record(key, first, b"\0same")

        assert initial.value == b"" and initial.version < first.version < second.version
        assert await store.swap_record(key, initial, b"late") is None
        assert await store.swap_record(key, first, b"late") is None
        assert await store.read_record(key) == second


async def test_one_of_many_concurrent_swaps_succeeds(open_store):
    async with open_store() as store:
        initial = await store.read_record("state")

        results = await asyncio.gather(*(store.swap_record("state", initial, bytes([index])) for index in range(10)))

        assert [record for record in results if record] == [await store.read_record("state")]
        assert await store.read_record("leader") == Record()


async def test_write_survives_a_restart(open_store):
    async with open_store() as store:
        expected = await store.swap_record("state", await store.read_record("state"), b"value")
    async with open_store() as store:
        assert await store.read_record("state") == expected


@pytest.mark.parametrize("damaged_bytes", [b"payload", b"SQLite format", b"CREATE TABLE"])
async def test_corrupt_sqlite_file_is_detected_and_set_aside(tmp_path, damaged_bytes):
    path = tmp_path / "core.sqlite"
    store = SqliteStore(path)
    await store.swap_record("state", Record(), b"payload")
    assert not store.discard_if_corrupt()
    path.write_bytes(path.read_bytes().replace(damaged_bytes, b"\xff" * len(damaged_bytes)))

    with pytest.raises(CorruptStoreError):
        await store.read_record("state")
    assert store.discard_if_corrupt()
    assert await store.read_record("state") == Record()
