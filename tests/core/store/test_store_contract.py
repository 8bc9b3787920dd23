import asyncio
import contextlib
import shutil
import sqlite3
from unittest import mock

import pytest

from cellcascade.core.store.checkpoint import CheckpointFile
from cellcascade.core.store.etcd.member import EtcdMember
from cellcascade.core.store.etcd.membership import Bootstrap
from cellcascade.core.store.etcd.process import open_socket_directory
from cellcascade.core.store.etcd.store import EtcdStore
from cellcascade.core.store.interface import Record, StoreUnavailableError
from cellcascade.core.store.local import LocalStore
from cellcascade.link.rpc import Router
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import encode_record
from cellcascade.storage.watermarked_file import Freshness
from tests.core.store.etcd_member import retry_until_available
from tests.core.support import build_fleet


def create_context(directory):
    context = NodeContext("east", build_fleet(), FileDisk(directory), EventLog("east"))
    context.volatile = FileDisk(directory / "watermark")
    return context


@contextlib.asynccontextmanager
async def open_local_store(directory):
    file = CheckpointFile(create_context(directory))
    if file.checkpoint.state.version == 0:
        await file.save_checkpoint(Record(1))
    yield LocalStore(file, 0)


@contextlib.asynccontextmanager
async def open_etcd_store(directory):
    if shutil.which("etcd") is None:
        pytest.skip("etcd is not installed")
    context = create_context(directory)
    with open_socket_directory(directory / ("long-path" * 20)) as socket_directory:
        member = EtcdMember("east", ["east"], directory / "log", socket_directory, lambda size_bytes: 0)
        async with contextlib.aclosing(member), member.run_member(Bootstrap(("nonce",), Record(1), ("east",))):
            store = EtcdStore(context, mock.AsyncMock(), Router(), member, CheckpointFile(context))
            await retry_until_available(store.seed_state, Record(1))
            yield store


@pytest.fixture(params=[open_local_store, open_etcd_store])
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


async def test_single_site_replaces_its_state_only_while_it_has_its_watermark(tmp_path):
    async with open_local_store(tmp_path) as store:
        await store.swap_record("state", await store.read_record("state"), b"value")
    async with open_local_store(tmp_path) as store:
        assert await store.read_record("state") == Record(2 << 32, b"value")
    shutil.rmtree(tmp_path / "watermark")
    async with open_local_store(tmp_path) as store:
        record = await store.read_record("state")
        assert record.value == b"value"
        with pytest.raises(StoreUnavailableError, match="may be old"):
            await store.swap_record("state", record, b"next")


@pytest.mark.parametrize("name", ["core.sqlite", "etcd/checkpoint"])
async def test_state_of_an_earlier_release_is_imported(tmp_path, name):
    context, data = create_context(tmp_path), encode_record((7, b"state"))
    if name == "core.sqlite":
        with contextlib.closing(sqlite3.connect(tmp_path / name)) as connection, connection:
            connection.execute("CREATE TABLE records_v1 (key TEXT PRIMARY KEY, data BLOB NOT NULL)")
            connection.execute("INSERT INTO records_v1 VALUES ('state', ?)", [data])
    else:
        context.disk.write_file(name, data)
        context.disk.write_file("core.sqlite", b"corrupt" * 100)
    await CheckpointFile(context).import_old_store(context, tmp_path)
    assert CheckpointFile(context).checkpoint.state == Record(7, b"state", Freshness.UNKNOWN)


async def test_unreadable_state_of_an_earlier_release_is_not_taken_for_an_empty_one(tmp_path):
    context = create_context(tmp_path)
    (tmp_path / "core.sqlite").mkdir()  # Reading it fails, also for root.
    with pytest.raises(OSError, match=r"core\.sqlite"):
        await CheckpointFile(context).import_old_store(context, tmp_path)
