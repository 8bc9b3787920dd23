import errno
import os
from pathlib import Path

import pytest

from cellcascade.storage.archive_disk import open_archive
from cellcascade.storage.file_disk import TEMPORARY_DIRECTORY, TEMPORARY_PREFIX, FileDisk


def test_write_syncs_the_data_then_the_directory_entry(tmp_path, monkeypatch):
    disk = FileDisk(tmp_path / "data" / "node")
    synced_paths = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_paths.append(os.readlink(f"/proc/self/fd/{descriptor}")))
    disk.write_file("deltas/a", b"payload")
    root, temporary_file, directory = synced_paths
    assert root == str(disk.root)
    assert os.path.dirname(temporary_file) == str(disk.root / TEMPORARY_DIRECTORY)
    assert directory == str(disk.root / "deltas")


def test_failed_write_keeps_the_old_content_and_no_temporary_file(tmp_path, monkeypatch):
    disk = FileDisk(tmp_path)
    disk.write_file("a", b"old")

    def raise_disk_full(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", raise_disk_full)
    with pytest.raises(OSError, match="No space"):
        disk.write_file("a", b"new")
    assert disk.read_file("a") == b"old"
    assert disk.list_files(TEMPORARY_DIRECTORY) == []


def test_opening_deletes_only_its_own_old_temporary_files(tmp_path):
    FileDisk(tmp_path)
    recent_name, old_name, foreign_names = TEMPORARY_PREFIX + "0" * 32, TEMPORARY_PREFIX + "1" * 32, ["f" * 32, "notes"]
    (tmp_path / TEMPORARY_DIRECTORY / recent_name).touch()
    for name in (old_name, *foreign_names):
        (tmp_path / TEMPORARY_DIRECTORY / name).touch()
        os.utime(tmp_path / TEMPORARY_DIRECTORY / name, (0, 0))
    assert FileDisk(tmp_path).list_files(TEMPORARY_DIRECTORY) == [recent_name, *foreign_names]


def test_a_file_with_a_damaged_inode_is_substituted(tmp_path, monkeypatch):
    disk = FileDisk(tmp_path)
    disk.write_file("deltas/a", b"old")

    def wrap_method(method):
        def call_method(*arguments, **options):
            if tmp_path / "deltas/a" in arguments:
                raise OSError(errno.EUCLEAN, "Structure needs cleaning")
            return method(*arguments, **options)

        return call_method

    with monkeypatch.context() as patch:
        for name in ("open", "lstat", "stat", "replace", "unlink"):
            patch.setattr(Path, name, wrap_method(getattr(Path, name)))
        disk.write_file("deltas/a", b"new")
        assert disk.read_file("deltas/a") == b"new"
    assert FileDisk(tmp_path).read_file("deltas/a") == b"new"  # The error was transient.
    assert disk.list_files("deltas") == ["a"]
    disk.delete_file("deltas/a")
    assert disk.get_size("deltas/a") is None


def test_a_failing_archive_opens_and_works_after_its_repair(tmp_path):
    (tmp_path / TEMPORARY_DIRECTORY).touch()
    archive = open_archive(tmp_path)
    with pytest.raises(FileExistsError):
        archive.write_file("a", b"data")
    (tmp_path / TEMPORARY_DIRECTORY).unlink()
    archive.write_file("a", b"data")
    assert archive.read_file("a") == b"data"
