"""Only one import waits for a trial."""

import asyncio

import pytest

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
