"""`rollback` names a known fault of the models that it restores."""

import pytest

from cellcascade.cli.releases import restore_generation
from cellcascade.generation.load_report import LoadReport
from tests.core.release.test_suspect_imports import fold_samples, get_suspicion, publish_unvalidated
from tests.core.release.test_trials import scale_hub_logits, start_fleet, wait_for_verdict
from tests.core.support import build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize(("to", "restores", "suspect"), [(None, 1, None), (2, 2, 2)])
@run_on_core()
async def test_rollback_names_a_suspicion_only_if_it_restores_the_import(core, to, restores, suspect):
    await publish_unvalidated(core, scale_hub_logits(-1))
    await fold_samples(core, build_delta(0, 2, 500, "t0"))

    result, text = await restore_generation(core.client, to)

    assert result == {"generation": 4, "restores": restores, "suspect_ancestor": suspect, "failed_ancestor": None}
    assert ("suspect" in text) == ("use --to with a generation before 2" in text) == bool(suspect)


@run_on_core()
async def test_default_rollback_says_that_its_only_candidates_are_suspect(core):
    await publish_unvalidated(core, scale_hub_logits(-1))
    await fold_samples(core, build_delta(0, 2, 500, "t0"))
    replica = core.services[await core.get_leader_id()].replica
    base = await replica.read_snapshot()
    state = base.state.update_record(1, verdict="unhealthy", reason="its trial failed")
    await replica.commit_state(base, state)
    await wait_until(lambda: core.get_snapshot().state.release.rollback_target == 2)
    assert await get_suspicion(core)

    result, text = await restore_generation(core.client, None)

    assert (result["restores"], result["suspect_ancestor"]) == (2, 2)
    assert "It is suspect: the outcomes of one tower contradict the models of import 2" in text


@run_on_core()
async def test_rollback_says_that_it_restores_a_failed_generation(core):
    await start_fleet(core, new_load=LoadReport(None, 225, 0))
    await wait_for_verdict(core, await core.client.publish_models(build_pair(1), skip_canary=True))
    await core.client.roll_back()

    result, text = await restore_generation(core.client, 2)

    assert result["failed_ancestor"] == 2 and "generation 2, which failed" in text
