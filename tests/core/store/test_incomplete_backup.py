"""A backup of a core that has lost data holds the rest, and `backup` fails."""

import json

import msgspec
import pytest

from cellcascade.admin.backup import list_missing_content, restore_backup, write_backup
from cellcascade.cli import recovery
from cellcascade.core.policy.state import CoreState
from cellcascade.errors import InputError
from cellcascade.generation.recovery_messages import BackupIndex
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.model.format.rows import encode_rows
from tests.core.store.test_disk_faults import SINGLE_SITE, publish_pair
from tests.core.support import build_delta, build_rows
from tests.core.virtual_core import run_on_core


@run_on_core(core_ids=SINGLE_SITE)
async def test_backup_names_lost_content_and_holds_the_rest(core):
    spec_ref = core.get_snapshot().head.hub.spec
    await publish_pair(core, 1)
    await core.client.set_validation_rows(encode_rows(build_rows(500, 0)))
    assert list_missing_content(await write_backup(core.client, VirtualDisk())) == []
    for ref in (spec_ref, core.get_snapshot().state.validation_rows):
        core.nodes["east"].disk.delete_file(f"blobs/{ref.sha256}")

    index = await write_backup(core.client, backup := VirtualDisk())

    assert list_missing_content(index) == ["generation 1", "the trusted validation rows"]
    assert await restore_backup(core.client, backup) == [2]


@run_on_core(core_ids=SINGLE_SITE)
async def test_backup_of_a_compressed_state_has_its_history(core, monkeypatch):
    monkeypatch.setattr("cellcascade.core.store.state_codec.MAX_UNCOMPRESSED_STATE_BYTES", 0)
    await publish_pair(core, 1)

    index = await write_backup(core.client, VirtualDisk())

    assert b"compressed_history" in core.get_snapshot().record.value
    assert [record.generation for record in msgspec.msgpack.decode(index.state, type=CoreState).history] == [1, 2]


def test_command_fails_only_for_an_incomplete_backup(tmp_path, monkeypatch, capsys):
    state = msgspec.msgpack.encode(CoreState(retained=(1, 2)))
    monkeypatch.setattr(recovery, "call_core", lambda *arguments: BackupIndex(state, [1, 2], []))
    recovery.back_up_core(tmp_path / "complete", as_json=True)
    assert json.loads(capsys.readouterr().out)["missing"] == []

    monkeypatch.setattr(recovery, "call_core", lambda *arguments: BackupIndex(state, [2], []))
    with pytest.raises(InputError, match="the core lacks generation 1"):
        recovery.back_up_core(tmp_path / "incomplete", as_json=True)
    result = json.loads(capsys.readouterr().out)
    assert result == {"generations": [2], "archived": [], "size_bytes": 0, "missing": ["generation 1"]}


@run_on_core(core_ids=SINGLE_SITE)
async def test_backup_omits_lost_samples(core):
    await core.fold_deltas(build_delta(0))
    core.nodes["east"].disk.delete_file(f"blobs/{core.get_snapshot().state.samples.sha256}")

    index = await write_backup(core.client, backup := VirtualDisk())

    assert list_missing_content(index) == []
    assert await restore_backup(core.client, backup) == [1, 2]


@pytest.mark.parametrize("field_name", ["manifests", "ledger"])
@run_on_core(core_ids=SINGLE_SITE)
async def test_running_site_rewrites_a_lost_state_blob_for_the_backup(core, field_name):
    await core.fold_deltas(build_delta(0))
    await core.client.roll_back(to=1)  # The core's ledger now differs from that of its head.
    core.nodes["east"].disk.delete_file(f"blobs/{getattr(core.get_snapshot().state, field_name).sha256}")

    index = await write_backup(core.client, backup := VirtualDisk())

    assert list_missing_content(index) == []
    assert await restore_backup(core.client, backup) == [1, 2, 3]
