"""An import that waits does not replace what a later command has released."""

import asyncio

import pytest

from cellcascade.core.release.importer import Importer
from cellcascade.core.store.replica import ConflictError
from cellcascade.link.rpc import RejectedError
from tests.core.support import build_pair
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("delay_s", [0, 5])
@run_on_core(tower_count=25)
async def test_no_earlier_import_replaces_a_later_one_without_a_canary(core, delay_s):
    await core.client.publish_models(build_pair(1), skip_validation=True)
    commands = []
    for seed in (2, 3):
        commands.append(asyncio.create_task(core.client.publish_models(build_pair(seed), skip_validation=True)))
        await asyncio.sleep(delay_s)
    await asyncio.sleep(5)

    number = await core.client.publish_models(build_pair(4), True, True)

    errors = await asyncio.gather(*commands, return_exceptions=True)
    assert all(isinstance(error, RejectedError) for error in errors)
    assert sorted(("already waits" in str(error), "superseded" in str(error)) for error in errors) == [
        (False, True),
        (True, False),
    ]
    await asyncio.sleep(60)
    assert core.get_snapshot().head.number == number


@run_on_core(tower_count=25)
async def test_import_is_queued_at_once_after_a_conflict(core, monkeypatch):
    await core.client.publish_models(build_pair(1), skip_validation=True)
    queue_import, errors = Importer._queue_import, [ConflictError("another commit came first")]

    async def conflict_once(*arguments):
        if errors:
            raise errors.pop()
        await queue_import(*arguments)

    monkeypatch.setattr(Importer, "_queue_import", conflict_once)
    wait_for_trial, queued_states = Importer._wait_for_trial, []

    async def record_wait(importer):
        queued_states.append(core.get_snapshot().state.queued_import is not None)
        await wait_for_trial(importer)

    monkeypatch.setattr(Importer, "_wait_for_trial", record_wait)
    command = asyncio.create_task(core.client.publish_models(build_pair(2), skip_validation=True))
    await asyncio.sleep(5)

    command.cancel()
    assert queued_states and all(queued_states)
