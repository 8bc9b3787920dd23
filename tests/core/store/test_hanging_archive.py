"""A hanging or failing archive fails only the requests that need it."""

import asyncio
import errno
import threading

import pytest

from cellcascade.core.release import branch_limit
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import RejectedError, UnreachableError
from cellcascade.storage import archive_disk
from cellcascade.storage.archive_disk import open_archive
from cellcascade.storage.file_disk import FileDisk
from tests.core.folding.test_branch_limit import build_harmful_delta, list_delta_states, submit_rejected_rounds
from tests.core.store.test_disk_faults import SINGLE_SITE
from tests.core.support import build_batch, build_delta, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


class Hang:
    """Between `start` and `stop`, each access to a FileDisk blocks."""

    def __init__(self):
        self.threads, self._stopped, self._patch = [], threading.Event(), pytest.MonkeyPatch()

    def start(self):
        self._patch.setattr(archive_disk, "READ_TIMEOUT_S", 0.2)
        for name in ("_get_path", "_create_directory"):
            self._patch.setattr(FileDisk, name, self._block_call)

    def stop(self):
        self._patch.undo()
        self._stopped.set()
        for thread in set(self.threads) - {threading.current_thread()}:
            thread.join()

    def _block_call(self, name):
        self.threads.append(threading.current_thread())
        assert self._stopped.wait(20), "the caller has no timeout"
        raise OSError(errno.ESTALE, "Stale file handle")


@pytest.fixture
def hang():
    yield (hang := Hang())
    hang.stop()


def test_hanging_archive_opens(tmp_path, hang):
    hang.start()
    with pytest.raises(OSError, match="not answered an earlier call"):
        open_archive(tmp_path).write_file("a", b"data")


@run_on_core(core_ids=SINGLE_SITE, retained_generations=2, retained_branches=2)
async def test_hanging_archive_is_reported_and_blocks_no_rollback(core, tmp_path, hang):
    node = core.nodes["east"]
    node.archive = open_archive(tmp_path)
    node.restart()
    await submit_rejected_rounds(core, 5)
    await core.client.set_validation_rows(None)
    hang.start()

    with pytest.raises(RejectedError, match="archive has not answered"):
        await core.client.roll_back(to=2)
    with pytest.raises(UnreachableError, match="archive has not answered"):
        await list_delta_states(core, 1)
    number = await core.client.roll_back(to=core.get_snapshot().state.branch_tips[0])
    await wait_until(lambda: "archive has not answered" in node.context.conditions.get("archive_failed", ""))
    assert len(hang.threads) == 1 and hang.threads[0].daemon

    hang.stop()
    await wait_until(lambda: "archive_failed" not in node.context.conditions)
    assert list(tmp_path.glob(f"manifests/{number}.*"))
    await core.client.roll_back(to=2)


@run_on_core(retained_generations=2, retained_branches=2)
async def test_failing_archive_at_the_branch_limit_stops_no_round_that_extends_a_tip(core, monkeypatch):
    await submit_rejected_rounds(core, 3)
    archives, get_size = [node.archive for node in core.nodes.values()], VirtualDisk.get_size

    def get_size_or_fail(disk, name):
        if disk in archives:
            raise OSError(errno.EIO, "Input/output error")
        return get_size(disk, name)

    monkeypatch.setattr(VirtualDisk, "get_size", get_size_or_fail)
    await core.submit_batch(build_batch(build_harmful_delta(3)))
    await asyncio.sleep(2 * PERIOD_S)
    await core.client.set_validation_rows(None)
    lineage = await core.client.roll_back(to=2)
    await core.submit_batch(build_batch(build_delta(4, lineage=lineage)))

    await wait_until(lambda: build_delta(4).id in core.get_snapshot().ledger)
    assert not core.list_events("leadership_resigned") and not core.list_events("branch_archived")


@run_on_core(core_ids=SINGLE_SITE, retained_generations=2, retained_branches=2)
async def test_branch_with_an_unreadable_ledger_is_not_reported_as_expired(core):
    await submit_rejected_rounds(core, 5)
    archive = core.nodes["east"].archive
    archive.unreadable_names.add(f"blobs/{core.get_snapshot().manifests[2].ledger.sha256}")

    with pytest.raises(UnreachableError, match="unreadable ledgers"):
        await list_delta_states(core, 1)
    assert (await core.client.look_up_delta(build_delta(1).id)).state == "archived"


@run_on_core(core_ids=SINGLE_SITE, retained_generations=2, retained_branches=2)
async def test_repeated_lookups_start_no_second_search_of_a_slow_archive(core, monkeypatch):
    await submit_rejected_rounds(core, 5)
    searches, is_responsive, to_thread = [], asyncio.Event(), asyncio.to_thread

    async def delay_search(function, *arguments, **options):
        if function is branch_limit._is_delta_archived:
            searches.append(arguments)
            await is_responsive.wait()
        return await to_thread(function, *arguments, **options)

    monkeypatch.setattr(asyncio, "to_thread", delay_search)
    lookups = asyncio.gather(*(list_delta_states(core, 1) for _ in range(4)))
    await asyncio.sleep(15)
    search_count = len(searches)
    is_responsive.set()

    assert await lookups == [["archived"]] * 4
    assert search_count == 1


@run_on_core(core_ids=SINGLE_SITE, retained_generations=2, retained_branches=2)
async def test_lookup_gets_the_result_of_a_search_that_outlasts_its_call(core, monkeypatch):
    await submit_rejected_rounds(core, 5)
    to_thread = asyncio.to_thread

    async def delay_search(function, *arguments, **options):
        if function is branch_limit._is_delta_archived:
            await asyncio.sleep(10)
        return await to_thread(function, *arguments, **options)

    monkeypatch.setattr(asyncio, "to_thread", delay_search)

    assert await list_delta_states(core, 1) == ["archived"]
