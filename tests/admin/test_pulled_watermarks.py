"""`fleet pull` keeps the watermark directories of `fleet migrate`, but follows a deliberate removal."""

import re

from cellcascade.admin.deployment import migrate_fleet_file
from cellcascade.config.fleet import load_fleet


def remove_watermarks(directory):
    path = directory / "fleet.toml"
    path.write_text(re.sub(r'(?m)^watermark_directory = .*\n|, watermark_directory = "[^"]*"', "", path.read_text()))
    assert list_watermarks(load_fleet(path)) == {None}


def list_watermarks(fleet):
    return {node.watermark_directory for node in (*fleet.cores, *fleet.machines_by_id.values())}


async def test_pull_keeps_the_watermarks_that_a_push_from_the_old_file_lacks(core):
    remove_watermarks(core.directory)
    await core.push()
    old = core.copy_directory("old")
    assert migrate_fleet_file(core.directory / "fleet.toml")
    await core.push(lambda deployment: deployment.remove_tower("tower-1"), directory=old)

    await core.pull(core.directory)
    await core.push()

    assert None not in list_watermarks(core.get_fleet()) and "tower-1" not in core.get_fleet().towers_by_id


async def test_pull_follows_the_removal_of_pushed_watermarks(core):
    await core.push()
    remove_watermarks(other := core.copy_directory("other"))
    await core.push(directory=other)

    await core.pull(core.directory)

    assert list_watermarks(load_fleet(core.directory / "fleet.toml")) == {None}
