"""The core loses its disks immediately after it has confirmed an import."""

import asyncio
from unittest import mock

import pytest

from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import restore_disks
from tests.core.support import MACHINE_IDS, build_pair
from tests.core.virtual_core import run_on_core

NO_WEIGHTS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the confirmation precedes the download")


@pytest.mark.parametrize("delay_s", [pytest.param(0, marks=NO_WEIGHTS), 60])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_confirmed_import_survives_the_loss_of_the_core(core, monkeypatch, delay_s):
    await asyncio.sleep(5)
    for machine_id in MACHINE_IDS:  # They store releases, but no weights for 20 s.
        monkeypatch.setattr(core.nodes[machine_id].disk, "append_file", mock.Mock(side_effect=OSError("I/O error")))
    asyncio.get_running_loop().call_later(20, monkeypatch.undo)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(delay_s)

    restore_disks(core)

    assert (await core.client.fetch_models()).tower.spec == build_pair(1).tower.spec
