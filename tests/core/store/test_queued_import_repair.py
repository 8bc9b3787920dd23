"""The blobs of a queued import are repaired like those of a retained generation."""

from tests.core.recovery.test_command_survival import queue_import
from tests.core.release.scripted_fleet import ScriptedFleet
from tests.core.support import CORE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core


@run_on_core(tower_count=25)
async def test_queued_import_survives_the_replacement_of_each_disk(core):
    await queue_import(core)
    await core.client.set_paused(True)
    for core_id in CORE_IDS:
        (node := core.nodes[core_id]).power_off()
        node.disk.restore_files({})
        core.events.clear()
        node.restart()
        await wait_until(lambda: core.list_events("recovery_finished"))
        refs = core.get_snapshot().state.queued_import.blobs
        assert all(f"blobs/{ref.sha256}" in node.disk.files for ref in refs)
    await core.client.set_paused(False)

    ScriptedFleet(core)

    await core.wait_for_head(3)
    assert (await core.client.fetch_models(3)).hub.spec == build_pair(2).hub.spec
