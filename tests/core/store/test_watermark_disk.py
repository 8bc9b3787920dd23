"""A checkpoint that is restored together with its watermark from a file backup is not current."""

import shutil
import time
from random import Random

import pytest

from cellcascade.core.store import watermark_disk
from cellcascade.core.store.checkpoint import CHECKPOINT_NAME
from cellcascade.core.store.watermark_disk import ORIGIN_NAME, WatermarkDisk
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.watermarked_file import Freshness, WatermarkedFile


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
