from random import Random

import pytest

from cellcascade.errors import InputError
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.storage.record_file import MAGIC, encode_record, read_record
from cellcascade.storage.watermarked_file import Freshness, WatermarkedFile


class Node:
    def __init__(self):
        self.disk, self.watermark, self.random = VirtualDisk(), VirtualDisk(), Random(0)
        assert self.restart() == (None, Freshness.OUTDATED)
        self.file.write_record("first", is_current=True)

    def restart(self):
        self.file = WatermarkedFile(self.disk, self.watermark, "name", str, self.random)
        return self.file.read_record(), self.file.freshness


def test_restart_restore_and_reboot_are_distinguished():
    node = Node()
    old_files = dict(node.disk.files)
    node.file.write_record("second", is_current=True)
    assert node.restart() == ("second", Freshness.CURRENT)
    node.disk.restore_files(old_files)
    assert node.restart() == ("first", Freshness.OUTDATED)
    node.watermark.restore_files({})
    assert node.restart() == ("first", Freshness.UNKNOWN)
    node.file.write_record("third", is_current=False)
    assert node.restart() == ("third", Freshness.UNKNOWN)


def test_write_without_its_watermark_is_current_until_another_write_replaces_it():
    node = Node()
    node.watermark.is_full = True
    with pytest.raises(OSError, match="No space"):
        node.file.write_record("unconfirmed", is_current=True)
    node.watermark.is_full, old_files = False, dict(node.disk.files)
    assert node.restart() == ("unconfirmed", Freshness.CURRENT)
    node.file.write_record("confirmed", is_current=True)
    node.disk.restore_files(old_files)
    assert node.restart() == ("unconfirmed", Freshness.OUTDATED)


def test_record_file_of_version_1_is_read_and_a_later_version_is_named():
    disk = VirtualDisk()
    disk.restore_files({"old": encode_record("text"), "new": encode_record("text", MAGIC + b"\x03")})
    assert read_record(disk, "old", str) == "text"
    with pytest.raises(InputError, match="format version 3"):
        read_record(disk, "new", str)
