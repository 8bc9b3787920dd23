"""A core that has lost its disks reads the released hub model back at a small share of a hub's budget."""

import asyncio
import contextlib

import pytest

from cellcascade.core.store.hub_source import HubSource, compute_read_rate
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import UnreachableError
from tests.core.recovery.test_core_loss import restore_disks
from tests.core.support import build_pair
from tests.core.virtual_core import run_on_core

SLOW_READ = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="2 GB take 53 minutes at 5% of 100 Mbps")


@pytest.mark.parametrize("model_mb", [40, pytest.param(2000, marks=SLOW_READ)])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_recovering_core_commits_a_rollback_within_30_minutes(core, monkeypatch, model_mb):
    await core.client.publish_models(pair := build_pair(1), True, True)
    await asyncio.sleep(5)
    sizes = {tensor.blob.sha256: tensor.blob.size_bytes for tensor in pair.hub.spec.tensors}
    delay_s_per_byte = model_mb * 1e6 / sum(sizes.values()) / compute_read_rate(core.network.fleet)
    read_chunk = HubSource.read_chunk

    async def read_scaled_chunk(source, request):
        """Take as long for the tensors of generation 2 as for `model_mb`."""
        await asyncio.sleep(request.length * delay_s_per_byte * (request.sha256 in sizes))
        return await read_chunk(source, request)

    monkeypatch.setattr(HubSource, "read_chunk", read_scaled_chunk)
    restore_disks(core)

    number = 0
    async with asyncio.timeout(1800):
        while not number:
            with contextlib.suppress(UnreachableError):
                number = await core.client.roll_back(1)
    assert core.get_snapshot().manifests[number].restores == 1
