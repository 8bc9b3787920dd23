"""The default rollback on the state that an earlier release leaves when a recovery interrupts an import."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.core.recovery.pending_imports import PendingImports
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.test_command_survival import RecoveryFleet, lose_state
from tests.core.support import build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


async def interrupt_import(core, monkeypatch, version):
    """Lose the state while generation 3 is on canaries, and remove the fields that `version` does not store."""
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    await core.client.publish_models(build_pair(2), skip_validation=True)
    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == 3)
    monkeypatch.setattr(PendingImports, "run", mock.AsyncMock())
    await lose_state(core)
    await wait_until(lambda: core.list_events("read_back_finished"))
    replica = core.services[await core.get_leader_id()].replica
    state = replace((base := await replica.read_snapshot()).state, interrupted_baseline=None)
    if version == "0.3.0":
        recovered = replace(state.recovered_release, recovery=None)
        state = replace(state, interrupted_import=None, recovered_release=recovered)
    await replica.commit_state(base, state)


@pytest.mark.parametrize(("version", "is_lost_again"), [("0.3.0", False), ("0.4.0", False), ("0.4.0", True)])
@run_on_core(run_simulated_hub, tower_count=25)
async def test_rollback_ends_the_interrupted_import_and_the_next_goes_back(core, monkeypatch, version, is_lost_again):
    await interrupt_import(core, monkeypatch, version)
    if is_lost_again:
        await lose_state(core)

    for expected in (build_pair(1), build_pair()):
        await core.client.roll_back()

        assert (await core.client.fetch_models()).hub.spec == expected.hub.spec


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
@run_on_core(run_simulated_hub, tower_count=25)
async def test_rollback_withdraws_a_generation_that_was_learned_after_the_recovery(core, monkeypatch, version):
    await interrupt_import(core, monkeypatch, version)
    RecoveryFleet(core)
    await core.fold_deltas(build_delta(0, lineage=2))
    await wait_until(lambda: core.get_snapshot().released.kind == "learned")
    learned = core.get_snapshot().released.tower.spec

    await core.client.roll_back()

    assert core.get_snapshot().released.tower.spec != learned
