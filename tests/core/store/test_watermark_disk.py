"""A checkpoint that is restored together with its watermark from a file backup is not current."""

import os
import shutil
import time
from random import Random

import pytest

from cellcascade.core.store import watermark_disk
from cellcascade.core.store.checkpoint import CHECKPOINT_NAME
from cellcascade.core.store.watermark_disk import ORIGIN_NAME, STAMP_NAME, WatermarkDisk
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.spare_file_disk import SPARE_DIRECTORY
from cellcascade.storage.watermarked_file import Freshness, WatermarkedFile
from tests.storage.test_spare_file_disk import fail_file_creation


@pytest.fixture(autouse=True)
def remove_tolerance(monkeypatch):
    monkeypatch.setattr(watermark_disk, "MAX_CHANGE_TIME_ERROR_S", 0)


def open_checkpoint(directory):
    watermark = WatermarkDisk(directory / "watermark")
    watermark.clear_restored_stamp()
    file = WatermarkedFile(FileDisk(directory / "data"), watermark, CHECKPOINT_NAME, int, Random())
    file.read_record()
    return file


def test_restored_files_are_not_current_until_the_next_write(tmp_path):
    node, backup = tmp_path / "node", tmp_path / "backup"
    open_checkpoint(node).write_record(1, True)
    shutil.copytree(node, backup)
    assert open_checkpoint(node).freshness is Freshness.CURRENT
    open_checkpoint(node).write_record(2, True)
    time.sleep(0.05)  # File times advance with the kernel's tick.

    shutil.copytree(backup, node, dirs_exist_ok=True)

    assert [open_checkpoint(node).freshness for _ in range(2)] == [Freshness.OUTDATED] * 2
    open_checkpoint(node).write_record(3, True)
    assert open_checkpoint(node).freshness is Freshness.CURRENT


@pytest.mark.parametrize("origin", ["missing", "empty", "earlier"])
def test_crash_before_the_origin_is_written_keeps_the_checkpoint_current(tmp_path, origin):
    path = tmp_path / "watermark" / ORIGIN_NAME
    open_checkpoint(tmp_path).write_record(1, True)
    earlier = path.read_bytes()
    time.sleep(0.05)
    open_checkpoint(tmp_path).write_record(2, True)

    path.unlink() if origin == "missing" else path.write_bytes(earlier * (origin == "earlier"))

    assert open_checkpoint(tmp_path).freshness is Freshness.CURRENT


@pytest.mark.parametrize("has_spares", [False, True])
def test_restored_files_are_not_current_on_a_full_file_system(tmp_path, monkeypatch, has_spares):
    node, backup = tmp_path / "node", tmp_path / "backup"
    open_checkpoint(node).write_record(1, True)
    shutil.copytree(node, backup, ignore=None if has_spares else shutil.ignore_patterns(SPARE_DIRECTORY))
    shutil.rmtree(node)
    time.sleep(0.05)
    shutil.copytree(backup, node)

    with monkeypatch.context() as patch:
        fail_file_creation(patch)
        files = [open_checkpoint(node) for _ in range(2)]

    assert [file.freshness for file in files] == [Freshness.OUTDATED] * 2
    files[-1].write_record(2, True)
    files[-1].freshness = Freshness.OUTDATED
    assert files[-1].read_record() == 2 and files[-1].freshness is Freshness.CURRENT
    assert open_checkpoint(node).freshness is Freshness.CURRENT


def test_stamp_that_was_written_to_a_full_file_system_is_distinguished_from_its_copy(tmp_path, monkeypatch):
    disk = WatermarkDisk(tmp_path)
    disk.write_file(STAMP_NAME, b"the first")
    fail_file_creation(monkeypatch)

    disk.write_file(STAMP_NAME, b"second")

    assert not WatermarkDisk(tmp_path).clear_restored_stamp()
    time.sleep(0.05)
    (tmp_path / STAMP_NAME).write_bytes(b"second")
    assert WatermarkDisk(tmp_path).clear_restored_stamp()


def test_origin_keeps_its_block_while_it_is_rewritten(tmp_path, monkeypatch):
    disk, open_file, sizes = WatermarkDisk(tmp_path), os.open, []
    disk.write_file(STAMP_NAME, b"first")

    def record_origin_size(path, *arguments, **options):
        descriptor = open_file(path, *arguments, **options)
        if path == tmp_path / ORIGIN_NAME:
            sizes.append(os.fstat(descriptor).st_size)
        return descriptor

    monkeypatch.setattr(os, "open", record_origin_size)
    disk.write_file(STAMP_NAME, b"second")

    assert sizes and all(sizes)
