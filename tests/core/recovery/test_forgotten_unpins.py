"""An `unpin` stays in force after the release has dropped its subject, and no lost `pin` is taken for such a one."""

import pytest
from msgspec.structs import replace

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.policy.state import CoreState
from cellcascade.generation import commands
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.support import copy_disks
from tests.core.recovery.test_command_survival import lose_state
from tests.core.support import build_pair
from tests.core.virtual_core import run_on_core

UNPIN_COUNT = 18


@pytest.fixture(autouse=True)
def forget_early(monkeypatch):
    monkeypatch.setattr(commands, "MAX_UNPINNED_SUBJECT_COUNT", UNPIN_COUNT - 2)


@pytest.mark.parametrize("medium", ["old_disk", "backup"])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_old_state_does_not_pin_a_generation_again(core, medium):
    await core.client.set_pinned(1, True)
    disks = copy_disks(core)
    await write_backup(core.client, backup := VirtualDisk())
    await core.client.set_pinned(1, False)
    await core.client.publish_models(build_pair(1), True, True)
    for _ in range(UNPIN_COUNT):
        number = await core.client.roll_back(1)
        for is_pinned in (True, False):
            await core.client.set_pinned(number, is_pinned)

    await (lose_state(core, disks) if medium == "old_disk" else restore_backup(core.client, backup))

    assert (await core.get_release()).pinned == ()


def set_pinned(state, number, is_pinned):
    pinned = {*state.release.pinned, number} if is_pinned else set(state.release.pinned) - {number}
    return state.update_release(pinned=tuple(sorted(pinned))).add_request("id", commands.format_pin_subject(number))


def test_merge_tells_a_lost_pin_from_one_that_a_later_recovery_has_unpinned():
    seen = set_pinned(CoreState(), 1, True)
    lost = set_pinned(seen, 2, True).release
    release = replace(seen.release, sequence=500 * commands.MAX_RELEASES_PER_GENERATION)
    state = set_pinned(CoreState(release=release, min_generation=500), 1, False)
    for number in range(500, 500 + UNPIN_COUNT):
        state = set_pinned(set_pinned(state, number, True), number, False)

    for own, other in ((state.release, lost), (lost, state.release)):
        merged = commands.merge_commands(own, [other])
        assert merged.pinned == commands.merge_commands(lost, [merged]).pinned == (2,)
    assert not commands.has_newer_command(seen.release, state.release)


def test_pin_from_before_many_recoveries_does_not_return():
    old = set_pinned(CoreState(), 1, True)
    state = set_pinned(old, 1, False)
    for number in range(100, 100 + UNPIN_COUNT):
        release = replace(state.release, sequence=number * commands.MAX_RELEASES_PER_GENERATION)
        state = set_pinned(set_pinned(CoreState(release=release, min_generation=number), number, True), number, False)

    assert commands.merge_commands(state.release, [old.release]).pinned == ()
