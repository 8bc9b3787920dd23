"""`publish` returns once a write quorum of hubs stores the models."""

import asyncio
from unittest import mock

import pytest

from cellcascade.admin.core_client import DOWNLOAD_STALL_TIMEOUT_S, UnconfirmedError
from cellcascade.hub.generations.chunk_relay import ChunkRelay
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import copy_disks, restore_disks
from tests.core.support import MACHINE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core


def fail_downloads(core, monkeypatch):
    """The machines still store releases."""
    for machine_id in MACHINE_IDS:
        monkeypatch.setattr(core.nodes[machine_id].disk, "append_file", mock.Mock(side_effect=OSError("I/O error")))


@pytest.mark.parametrize("delay_s", [0, 60])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_confirmed_import_survives_the_loss_of_the_core(core, monkeypatch, delay_s):
    await asyncio.sleep(5)
    fail_downloads(core, monkeypatch)
    asyncio.get_running_loop().call_later(20, monkeypatch.undo)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(delay_s)

    restore_disks(core)

    assert (await core.client.fetch_models()).tower.spec == build_pair(1).tower.spec


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=tuple("abcde"), tower_count=0)
async def test_confirmed_import_in_its_hub_stage_survives_the_loss_of_the_core_and_of_the_staged_machines(core):
    await asyncio.sleep(30)
    await core.client.publish_models(build_pair(1), skip_validation=True)
    release = core.get_snapshot().state.release
    assert release.staged == 2

    for machine_id in release.staged_machine_ids:
        core.nodes[machine_id].decommission()
    restore_disks(core)

    await core.get_leader_id()
    await wait_until(lambda: core.get_snapshot().head.kind == "import")
    assert (await core.client.fetch_models(core.get_snapshot().head.number)).hub.spec == build_pair(1).hub.spec


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_publish_reports_progress_and_waits_for_as_long_as_the_download_advances(core, monkeypatch):
    read_chunk, loop, progress = ChunkRelay.read_chunk, asyncio.get_running_loop(), []

    async def read_chunk_slowly(relay, request):
        await asyncio.sleep(DOWNLOAD_STALL_TIMEOUT_S / 4)
        return await read_chunk(relay, request)

    monkeypatch.setattr(ChunkRelay, "read_chunk", read_chunk_slowly)
    start_s = loop.time()

    await core.client.publish_models(build_pair(1), True, True, on_hub_progress=lambda *sizes: progress.append(sizes))

    assert loop.time() - start_s > 2 * DOWNLOAD_STALL_TIMEOUT_S
    assert any(0 < received_bytes < size_bytes for received_bytes, size_bytes in progress)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_publish_fails_if_the_download_stalls(core, monkeypatch):
    fail_downloads(core, monkeypatch)
    with pytest.raises(UnconfirmedError, match="download has not advanced for 300 s"):
        await core.client.publish_models(build_pair(1), True, True)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_publish_fails_if_each_attempt_of_the_download_fails_after_its_first_chunks(core, monkeypatch):
    read_chunk, pair = ChunkRelay.read_chunk, build_pair(1)
    hashes = {ref.sha256 for ref in pair.hub.spec.list_blobs()}

    async def read_first_chunks(relay, request):
        if request.sha256 in hashes:
            await asyncio.sleep(2)
            if request.offset:
                raise OSError("I/O error")
        return await read_chunk(relay, request)

    monkeypatch.setattr(ChunkRelay, "read_chunk", read_first_chunks)
    with pytest.raises(UnconfirmedError, match="download has not advanced"):
        await asyncio.wait_for(core.client.publish_models(pair, True, True), 3 * DOWNLOAD_STALL_TIMEOUT_S)


@pytest.mark.parametrize("recovery_count", [0, 1, 2])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_publish_returns_the_number_of_the_trial_that_a_recovery_has_started_again(
    core, monkeypatch, recovery_count
):
    await asyncio.sleep(30)
    fail_downloads(core, monkeypatch)
    numbers = []
    command = asyncio.create_task(core.client.publish_models(build_pair(1), True, on_commit=numbers.append))
    await wait_until(lambda: numbers)
    for _ in range(recovery_count):
        disks = copy_disks(core)
        await core.client.set_paused(False)  # Its absence from `disks` shows that they are old.
        restore_disks(core, disks)
        await asyncio.sleep(1)
        await wait_until(
            lambda: (head := core.get_snapshot().head) and head.kind == "import" and head.number > numbers[-1]
        )
        numbers.append(core.get_snapshot().head.number)
    monkeypatch.undo()

    assert await command == numbers[-1]
