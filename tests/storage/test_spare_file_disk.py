"""A watermark stays writable on a full file system."""

import errno
import os
from pathlib import Path

import pytest

from cellcascade.node.directories import open_watermark_directory
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.spare_file_disk import SPARE_DIRECTORY


def fail_file_creation(monkeypatch, error_number=errno.ENOSPC):
    open_path = Path.open

    def open_existing_file(path, *arguments, **options):
        if not path.exists():
            raise OSError(error_number, os.strerror(error_number))
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_existing_file)


def list_inodes(directory):
    return {path.stat().st_ino for path in directory.rglob("*")}


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT])
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_watermark_is_replaced_repeatedly_on_a_full_file_system(tmp_path, monkeypatch, error_number, is_upgraded):
    (FileDisk if is_upgraded else open_watermark_directory)(tmp_path).write_file("activation", b"first")
    if is_upgraded:
        open_watermark_directory(tmp_path)
    inodes = list_inodes(tmp_path)
    fail_file_creation(monkeypatch, error_number)
    for data in (b"the second", b"third", b"", b"the fifth"):
        open_watermark_directory(tmp_path).write_file("activation", data)
        assert FileDisk(tmp_path).read_file("activation") == data
        assert list_inodes(tmp_path) == inodes


def get_spare_bytes(directory):
    return (directory / SPARE_DIRECTORY / "activation").stat().st_blocks * 512


def test_sparse_spare_is_allocated_again(tmp_path):
    open_watermark_directory(tmp_path).write_file("activation", bytes(20_000))
    size_bytes = (path := tmp_path / SPARE_DIRECTORY / "activation").stat().st_size
    os.truncate(path, 0)
    os.truncate(path, size_bytes)

    open_watermark_directory(tmp_path)

    assert get_spare_bytes(tmp_path) >= 40_000


def test_spare_has_room_for_a_file_that_keeps_growing_on_a_full_file_system(tmp_path, monkeypatch):
    disk = open_watermark_directory(tmp_path)
    disk.write_file("activation", b"first")
    fail_file_creation(monkeypatch)
    for size_bytes in (4000, 5000, 9000, 13_000):
        assert get_spare_bytes(tmp_path) >= size_bytes
        disk.write_file("activation", data := os.urandom(size_bytes))
        assert disk.read_file("activation") == data


def test_failed_write_of_the_spare_keeps_the_old_content_and_raises_the_first_error(tmp_path, monkeypatch):
    disk, sync_descriptor = open_watermark_directory(tmp_path), os.fsync
    disk.write_file("activation", b"old")
    fail_file_creation(monkeypatch)

    def sync_only_directories(descriptor):
        if not os.path.isdir(descriptor):
            raise OSError(errno.EIO, "Input/output error")
        sync_descriptor(descriptor)

    monkeypatch.setattr(os, "fsync", sync_only_directories)
    with pytest.raises(OSError, match="No space"):
        disk.write_file("activation", b"new")
    assert disk.read_file("activation") == b"old"


def test_spares_leave_room_for_new_files_on_a_nearly_full_file_system(tmp_path, monkeypatch):
    def get_free_bytes(disk):
        return (32 << 10) - sum(path.stat().st_blocks * 512 for path in tmp_path.rglob("*") if path.is_file())

    monkeypatch.setattr(FileDisk, "get_free_bytes", get_free_bytes)
    disk = open_watermark_directory(tmp_path)
    for name in ("deployment", "activation", "record-key"):
        assert disk.get_free_bytes() > 0
        disk.write_file(name, b"first")
    assert get_spare_bytes(tmp_path) > 0


def test_write_through_the_spare_allocates_the_released_blocks_again(tmp_path, monkeypatch):
    disk = open_watermark_directory(tmp_path)
    disk.write_file("activation", b"first")
    fail_file_creation(monkeypatch)
    monkeypatch.setattr(FileDisk, "get_free_bytes", lambda disk: 0)
    disk.write_file("activation", b"second")
    assert get_spare_bytes(tmp_path) >= 32 << 10
