"""A rollback is confirmed only by the weights that a recovery would release."""

import asyncio

import pytest

from cellcascade.hub.generations.retention import GenerationRetention
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.support import build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("holder", ["rollback", "successor"])
@run_on_core(run_simulated_hub)
async def test_withheld_fold_of_the_abandoned_lineage_confirms_no_rollback(core, monkeypatch, holder):
    await asyncio.sleep(5)
    await core.client.publish_models(build_pair(1), True, True)
    select_complete = GenerationRetention._select_complete

    def select_all_but_rollbacks(retention, numbers):
        manifests = retention._store.manifests
        return select_complete(
            retention, [key for key in numbers if not (key in manifests and manifests[key].restores)]
        )

    monkeypatch.setattr(GenerationRetention, "_select_complete", select_all_but_rollbacks)
    rollback = asyncio.create_task(core.client.roll_back(1))
    await core.wait_for_head(3)
    await core.submit_batch(build_batch(build_delta(0, lineage=2)))
    await core.wait_for_commit(4)
    await asyncio.sleep(30)
    assert core.get_snapshot().state.get_verdict(4) == "withheld" and not rollback.done()

    if holder == "rollback":
        monkeypatch.undo()
    else:
        await core.client.publish_models(build_pair(2), True, True)
    await wait_until(rollback.done)
    assert rollback.result() == 3
