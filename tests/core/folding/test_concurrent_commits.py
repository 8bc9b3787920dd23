"""A finished fold is computed again only if a commit has changed one of its inputs."""

import asyncio

from cellcascade.core.folding import round_committer
from cellcascade.core.store import replicated_blobs
from tests.core.support import build_batch, build_delta, wait_until
from tests.core.virtual_core import run_on_core


def run_before_folds(monkeypatch, step):
    to_thread = asyncio.to_thread

    async def run_in_thread(function, *arguments, **keywords):
        if function is round_committer.fold_batches:
            await step()
        return await to_thread(function, *arguments, **keywords)

    monkeypatch.setattr(asyncio, "to_thread", run_in_thread)


@run_on_core()
async def test_fold_outlasts_repeated_commands_and_undoes_none(core, monkeypatch):
    run_before_folds(monkeypatch, lambda: asyncio.sleep(10))
    await core.submit_batch(build_batch(build_delta(0)))

    for index in range(60):
        await core.client.set_pinned(1, is_pinned := index % 2 == 0)
        await asyncio.sleep(1)
        assert (1 in core.get_snapshot().state.release.pinned) == is_pinned

    assert core.list_folded_sequences() == [0]
    assert len(core.list_events("round_folded")) == 1


@run_on_core()
async def test_fold_outlasts_commands_that_are_faster_than_its_replication(core, monkeypatch):
    async def upload_slowly(*arguments):
        await asyncio.sleep(0.4)
        await upload_blob(*arguments)

    upload_blob = replicated_blobs.upload_blob
    monkeypatch.setattr(replicated_blobs, "upload_blob", upload_slowly)
    await core.submit_batch(build_batch(build_delta(0)))

    for index in range(60):
        await core.client.set_pinned(1, index % 2 == 0)
        await asyncio.sleep(1.5)

    assert core.list_folded_sequences() == [0]


@run_on_core()
async def test_fold_is_computed_again_after_a_rollback(core, monkeypatch):
    async def roll_back_once():
        if core.get_snapshot().head.number == 2:
            await core.client.roll_back(1)

    await core.fold_deltas(build_delta(0))
    run_before_folds(monkeypatch, roll_back_once)
    await core.submit_batch(build_batch(build_delta(1)))
    await wait_until(lambda: core.list_folded_sequences() == [0, 1], timeout_s=600)

    assert len(core.list_events("round_folded")) == 3
    assert core.get_snapshot().state.get_verdict(4) == "withheld"
