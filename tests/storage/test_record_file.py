import pytest

from cellcascade.errors import InputError
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_dispensable_record, read_record, write_record
from tests.storage.support import inject_read_error


def test_every_truncation_and_bit_flip_reads_as_missing():
    disk = VirtualDisk()
    write_record(disk, "record", [1, 2])
    assert read_record(disk, "record", list[int]) == [1, 2]
    data = disk.read_file("record")
    for index in range(len(data)):
        for damaged in (data[:index], data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]):
            disk.write_file("record", damaged)
            assert read_record(disk, "record", list[int]) is None


def test_intact_record_of_another_format_is_an_error():
    disk = VirtualDisk()
    write_record(disk, "record", "text")
    with pytest.raises(InputError, match="record has a format that this release cannot read"):
        read_record(disk, "record", list[int])


def test_a_file_that_the_device_cannot_read_is_an_error(tmp_path, monkeypatch):
    disk = FileDisk(tmp_path)
    write_record(disk, "record", [1, 2])
    inject_read_error(monkeypatch, tmp_path / "record")
    with pytest.raises(OSError, match=r"Input/output error: .*record"):
        read_record(disk, "record", list[int])
    assert read_dispensable_record(disk, "record", list[int]) is None
