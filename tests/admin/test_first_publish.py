import asyncio
import os
import time

import pytest

from cellcascade.admin.core_client import UnconfirmedError
from cellcascade.admin.first_publish import MAX_MARKER_AGE_S, guard_marker, is_marker_old, write_marker
from cellcascade.link.rpc import RejectedError, UnreachableError
from tests.core.release.test_trials import scale_hub_logits
from tests.core.support import CORE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("has_time", [True, False])
def test_marker_becomes_old_after_a_day(tmp_path, monkeypatch, has_time):
    marker, later_s = tmp_path / "unpublished", time.time() + MAX_MARKER_AGE_S + 60
    write_marker(marker) if has_time else marker.touch()
    assert not is_marker_old(marker)

    monkeypatch.setattr(time, "time", lambda: later_s)
    if has_time:
        os.utime(marker, (later_s, later_s))  # A copy gets a new modification time.
    assert is_marker_old(marker)


async def publish_first(core, marker, pair):
    write_marker(marker)
    with guard_marker(marker) as remove_marker:
        return await core.client.publish_models(pair, before_commit=remove_marker)


@run_on_core(is_published=False)
async def test_unconfirmed_first_publish_removes_the_marker(core, tmp_path):
    await asyncio.sleep(5)
    core.nodes[CORE_IDS[2]].power_off()
    core.client.requires_hub = True

    with pytest.raises(UnconfirmedError):
        await publish_first(core, tmp_path / "unpublished", build_pair())

    assert core.get_snapshot().head.number == 1 and not list(tmp_path.iterdir())


@run_on_core(is_published=False)
async def test_marker_is_gone_before_the_commit_of_an_interrupted_publish(core, tmp_path):
    task = asyncio.create_task(publish_first(core, marker := tmp_path / "unpublished", build_pair()))
    await wait_until(lambda: core.list_events("commit_started"))
    assert not marker.exists()
    task.cancel()
    await asyncio.wait([task])
    assert not list(tmp_path.iterdir())


@run_on_core(is_published=False)
async def test_marker_stays_if_the_core_refuses_the_pair(core, tmp_path):
    with pytest.raises(RejectedError):
        await publish_first(core, marker := tmp_path / "unpublished", scale_hub_logits(float("nan")))
    assert list(tmp_path.iterdir()) == [marker] and not is_marker_old(marker)


@run_on_core(is_published=False)
async def test_marker_stays_if_no_site_is_reachable(core, tmp_path):
    for node_id in CORE_IDS:
        core.nodes[node_id].power_off()
    with pytest.raises(UnreachableError):
        await publish_first(core, marker := tmp_path / "unpublished", build_pair())
    assert marker.exists()
