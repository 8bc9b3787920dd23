import errno
import itertools
import os
from random import Random

import pytest

from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import (
    CHECKSUM_BLOCK_BYTES,
    MAX_POSTPONED_COLLECTION_COUNT,
    MIN_MAPPED_BYTES,
    BlobStore,
    MissingBlobError,
    UnreadableBlobError,
)
from cellcascade.storage.file_disk import FileDisk
from tests.storage.support import inject_read_error

DATA = Random(1).randbytes(MIN_MAPPED_BYTES + 1000)
REF = compute_blob_ref(DATA)


@pytest.fixture
def disk(tmp_path):
    return FileDisk(tmp_path)


@pytest.fixture
def blobs(disk):
    return BlobStore(disk)


def flip_byte(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def test_adopts_a_pre_seeded_file(disk, blobs):
    disk.write_file(f"blobs/{REF.sha256}", DATA)
    assert blobs.has_blob(REF)
    assert blobs.map_blob(REF) == DATA


@pytest.mark.parametrize("method_name", ["read_blob", "map_blob"])
@pytest.mark.parametrize("content", [flip_byte(DATA, 70_000), DATA[:-1], b""], ids=["flipped", "truncated", "empty"])
def test_deletes_a_corrupt_file_on_first_use(disk, blobs, method_name, content):
    disk.write_file(f"blobs/{REF.sha256}", content)
    with pytest.raises(MissingBlobError):
        getattr(blobs, method_name)(REF)
    assert disk.list_files("blobs") == []
    assert blobs.lost_blob_count == 1


def test_write_repairs_a_corrupt_file(disk, blobs):
    disk.write_file(f"blobs/{REF.sha256}", flip_byte(DATA, 5))
    assert blobs.write_blob(DATA) == REF
    assert blobs.read_blob(REF) == DATA


def test_stores_an_empty_blob(blobs):
    ref = blobs.write_blob(b"")
    assert blobs.has_blob(ref)
    assert blobs.map_blob(ref) == b""


def test_reads_unaligned_ranges(blobs):
    blobs.write_blob(DATA)
    random = Random(2)
    for _ in range(100):
        offset, length = random.randrange(len(DATA)), random.randrange(1, 200_000)
        assert blobs.read_range(REF.sha256, offset, length) == DATA[offset : offset + length]


def test_a_range_past_the_end_does_not_discard_the_blob(blobs):
    blobs.write_blob(DATA)
    assert blobs.read_range(REF.sha256, 2**63, 10) is None
    assert blobs.read_partial_range(REF.sha256, 2**63, 10) is None
    assert blobs.has_blob(REF)


def test_does_not_serve_a_range_that_was_damaged_after_verification(disk, blobs):
    blobs.write_blob(DATA)
    disk.write_file(f"blobs/{REF.sha256}", flip_byte(DATA, CHECKSUM_BLOCK_BYTES + 7))
    assert blobs.read_range(REF.sha256, 0, 100) == DATA[:100]
    assert blobs.read_range(REF.sha256, CHECKSUM_BLOCK_BYTES, 100) is None
    assert not blobs.has_blob(REF)
    assert blobs.lost_blob_count == 1


def test_resumes_a_partial_download_in_a_new_process(disk, blobs):
    blobs.append_partial(REF.sha256, 0, DATA[:5000])
    restarted = BlobStore(disk)
    assert restarted.count_missing_bytes(REF) == len(DATA) - 5000
    assert restarted.read_range(REF.sha256, 0, 100) is None
    restarted.append_partial(REF.sha256, 4000, DATA[4000:])
    assert restarted.commit_partial(REF.sha256)
    assert restarted.read_blob(REF) == DATA
    assert disk.list_files("partial") == []


def test_rejects_a_chunk_that_leaves_a_gap(blobs):
    with pytest.raises(MissingBlobError, match="expected at least 10"):
        blobs.append_partial(REF.sha256, 10, DATA[10:20])


def test_discards_a_download_with_the_wrong_hash(blobs):
    blobs.append_partial(REF.sha256, 0, flip_byte(DATA, 9))
    assert not blobs.commit_partial(REF.sha256)
    assert blobs.count_missing_bytes(REF) == len(DATA)


def test_garbage_collection_keeps_only_retained_blobs_and_downloads(disk, blobs):
    retained, _ = blobs.write_blob(b"retained"), blobs.write_blob(b"unreferenced")
    blobs.append_partial(REF.sha256, 0, DATA[:10])
    blobs.append_partial("0" * 64, 0, b"abandoned")
    blobs.collect_garbage([retained, REF])
    assert disk.list_files("blobs") == [retained.sha256]
    assert disk.list_files("partial") == [REF.sha256]
    assert blobs.lost_blob_count == 0


def test_a_partial_read_that_races_with_an_append_returns_no_other_range(disk, blobs, monkeypatch):
    blobs.append_partial(REF.sha256, 0, DATA[:100])
    read_file = disk.read_file

    def append_and_read_file(*arguments):
        blobs.append_partial(REF.sha256, 100, DATA[100:200])
        return read_file(*arguments)

    monkeypatch.setattr(disk, "read_file", append_and_read_file)
    assert blobs.read_partial_range(REF.sha256, 200, 100) is None


def test_neither_trusts_nor_deletes_a_file_that_the_device_cannot_read(disk, blobs, monkeypatch):
    blobs.write_blob(DATA)
    with monkeypatch.context() as patch:
        inject_read_error(patch, disk.root / "blobs" / REF.sha256)
        assert blobs.read_range(REF.sha256, 0, 10) is None
        assert not blobs.has_blob(REF)
        assert blobs.count_missing_bytes(REF) == len(DATA)
        with pytest.raises(UnreadableBlobError, match="Input/output error"):
            blobs.read_blob(REF)
    assert blobs.read_blob(REF) == DATA
    assert blobs.read_errors == {}


def test_a_read_error_postpones_a_bounded_number_of_collections():
    blobs = BlobStore(disk := VirtualDisk())
    spec, tensor = blobs.write_blob(b"spec"), blobs.write_blob(b"tensor")
    disk.unreadable_names.add(f"blobs/{spec.sha256}")
    assert not blobs.verify_blob(spec.sha256)
    for _ in range(MAX_POSTPONED_COLLECTION_COUNT):
        assert not blobs.collect_garbage([spec]) and blobs.has_blob(tensor)
    assert blobs.collect_garbage([spec])
    assert disk.list_files("blobs") == [spec.sha256]
    blobs.write_blob(b"spec")
    assert blobs.read_blob(spec) == b"spec"


def test_an_archive_keeps_a_corrupt_file(disk):
    disk.write_file(f"blobs/{REF.sha256}", flip_byte(DATA, 5))
    with pytest.raises(MissingBlobError):
        BlobStore(disk, is_archive=True).map_blob(REF)
    assert disk.list_files("blobs") == [REF.sha256]


def test_garbage_collection_skips_foreign_files(disk, blobs):
    disk.write_file("blobs/model.onnx", b"data")
    blobs.collect_garbage([])
    assert disk.list_files("blobs") == ["model.onnx"]


def test_discards_a_download_whose_fsync_failed(blobs, monkeypatch):
    def raise_writeback_error(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    blobs.append_partial(REF.sha256, 0, DATA)
    monkeypatch.setattr(os, "fsync", raise_writeback_error)
    with pytest.raises(OSError, match="Input/output error"):
        blobs.commit_partial(REF.sha256)
    assert blobs.count_missing_bytes(REF) == len(DATA)


def test_an_adopted_file_is_durable():
    disk = VirtualDisk()
    disk.append_file(f"blobs/{REF.sha256}", DATA)
    assert BlobStore(disk).has_blob(REF)
    assert disk.read_durable_file(f"blobs/{REF.sha256}") is not None


@pytest.mark.parametrize("read_index", range(2))
@pytest.mark.parametrize("method_name", ["read_range", "verify_blob"])
def test_collection_during_a_read_is_not_counted_as_corruption(monkeypatch, method_name, read_index):
    disk, read_indices = VirtualDisk(), itertools.count()
    blobs, read_file = BlobStore(disk), disk.read_file
    ref = blobs.write_blob(b"data")

    def read_during_collection(*arguments):
        is_collected = next(read_indices) == read_index
        data = read_file(*arguments)
        if is_collected:
            blobs.collect_garbage([])
        return data if read_index else read_file(*arguments)

    monkeypatch.setattr(disk, "read_file", read_during_collection)
    for _ in range(2):
        getattr(blobs, method_name)(ref.sha256, *((0, 4) if method_name == "read_range" else ()))

    assert not blobs.has_blob(ref) and blobs.lost_blob_count == 0


def test_collection_during_a_write_is_not_counted_as_corruption(disk, blobs, monkeypatch):
    write_file = disk.write_file

    def write_and_collect(*arguments):
        write_file(*arguments)
        blobs.collect_garbage([])

    monkeypatch.setattr(disk, "write_file", write_and_collect)
    assert not blobs.has_blob(blobs.write_blob(b"data")) and blobs.lost_blob_count == 0
