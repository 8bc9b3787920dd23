"""`restore` fails if it returns no generation."""

import pytest

from cellcascade.admin.backup import write_backup
from cellcascade.cli import recovery
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.rpc import RejectedError
from tests.core.recovery.support import destroy_core_and_hub
from tests.core.support import build_delta, build_fleet, build_pair
from tests.core.virtual_core import PERIOD_S, VirtualCore, run_stub_hub


def test_restore_that_omits_every_generation_fails(tmp_path, monkeypatch):
    loop, backup = VirtualLoop(0), VirtualDisk()

    async def restore_after_new_first_publish(operation):
        fleet = build_fleet(("east",), generation_period_s=PERIOD_S, retained_generations=2)
        core = VirtualCore(loop, fleet, run_stub_hub)
        await core.client.publish_models(build_pair())
        for sequence in range(4):
            await core.fold_deltas(build_delta(sequence))
        assert 1 not in (await write_backup(core.client, backup)).generations
        await destroy_core_and_hub(core)
        assert await core.client.publish_models(build_pair(1)) == 1
        return await operation(core.client)

    monkeypatch.setattr(recovery, "FileDisk", lambda *arguments, **options: backup)
    monkeypatch.setattr(
        recovery, "call_core", lambda _, __, operation: loop.run_coroutine(restore_after_new_first_publish(operation))
    )
    with pytest.raises(RejectedError, match="has restored nothing"):
        recovery.restore_core(tmp_path)
