"""Content-addressed files, verified against their hashes."""

import contextlib
import errno
import hashlib
import itertools
import re
import struct
import threading
import zlib
from array import array
from collections.abc import Iterable, Iterator

from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.disk import MAX_SYNC_BYTES, Disk, is_resource_error

CHECKSUM_BLOCK_BYTES = 64 << 10
CHECKSUM_BYTES = 4
MIN_MAPPED_BYTES = 1 << 20
"""Smaller blobs are copied, which costs no file descriptor and isolates the reader from later damage to the file."""
RESERVE_BYTES = 256 << 20
MAX_POSTPONED_COLLECTION_COUNT = 8
"""After this many consecutive collections, a read error counts as permanent, and no longer lets the disk fill."""


class MissingBlobError(FileNotFoundError):
    """The blob is absent, or it was corrupt and has been deleted."""


class UnreadableBlobError(MissingBlobError):
    """The blob's file returned an I/O error. It is kept until it can be read, or a verified copy replaces it."""


class BlobStore:
    """Complete blobs in `blobs/<sha256>`, and interrupted downloads in `partial/<sha256>`.

    There is no index: a file is hashed on its first use in each process, so pre-seeded files are adopted and
    corrupt ones are deleted. Methods block and are thread-safe; coroutines call them as jobs or in threads.
    """

    def __init__(self, disk: Disk, is_archive: bool = False) -> None:
        """With `is_archive`, a read changes no file, not even a corrupt one."""
        self.disk = disk
        self._is_archive = is_archive
        self._block_checksums: dict[str, array[int]] = {}
        """The CRC-32 of each block of each verified blob, so that a range can be checked without the whole file."""
        self._partial_lock = threading.Lock()
        self._collection_lock = threading.Lock()
        self.lost_blob_count = 0
        """Rises when a blob is found corrupt, disappears after verification, or starts or stops being unreadable."""
        self.damaged_blob_count = 0
        """The blobs that were found corrupt, or that disappeared after verification. No unreadable blob counts."""
        self.read_errors: dict[str, str] = {}
        """By hash, the blobs whose last read failed. They count as missing, so that callers fetch them again."""
        self._has_new_read_error = False
        self._postponed_collection_count = 0
        self._protected_hashes: dict[str, set[str]] = {}

    def has_blob(self, ref: BlobRef) -> bool:
        """Return whether the store holds a verified copy of `ref`."""
        if ref.sha256 in self._block_checksums and self._has_size(ref):
            return True
        return self.verify_blob(ref.sha256)

    def may_have_blob(self, ref: BlobRef) -> bool:
        """Like `has_blob`, from the file's size, without hashing it."""
        return ref.sha256 not in self.read_errors and self._has_size(ref)

    def has_file(self, sha256: str) -> bool:
        """Return whether the blob may have a file. If `has_blob` is False, that file is unreadable, and not lost."""
        try:
            return self.disk.get_size(f"blobs/{sha256}") is not None
        except OSError:
            return True

    def verify_blob(self, sha256: str) -> bool:
        """Hash the file even if it was verified before, delete it if it is corrupt, and return whether it is intact."""
        try:
            with self._track_read(sha256):
                checksums = self._compute_block_checksums(f"blobs/{sha256}", sha256)
            if checksums is not None and sha256 not in self._block_checksums and not self._is_archive:
                self.disk.sync_file(f"blobs/{sha256}")  # It may be pre-seeded, or its writer killed before an fsync.
        except FileNotFoundError:
            if self._block_checksums.pop(sha256, None) is not None:
                self.lost_blob_count += 1
                self.damaged_blob_count += 1
            return False
        if checksums is None:
            self._discard_corrupt_blob(sha256)
            return False
        return self._register_blob(sha256, checksums)

    def _register_blob(self, sha256: str, checksums: "array[int]") -> bool:
        """Record the blob as verified, unless a collection has just deleted it, which would later look like a loss."""
        self._clear_read_error(sha256)
        with self._collection_lock:
            if is_present := self.disk.get_size(f"blobs/{sha256}") is not None:
                self._block_checksums[sha256] = checksums
        return is_present

    def write_blob(self, data: bytes | memoryview) -> BlobRef:
        """Store `data` durably, unless the store already holds it."""
        ref = compute_blob_ref(data)
        if not self.has_blob(ref):
            self.disk.write_file(f"blobs/{ref.sha256}", data)
            self._register_blob(ref.sha256, _compute_checksums(data))
        return ref

    def read_blob(self, ref: BlobRef) -> bytes:
        """Return a verified copy of the blob, or raise MissingBlobError."""
        with self._track_read(ref.sha256):
            data = self.disk.read_file(f"blobs/{ref.sha256}")
        if compute_blob_ref(data).sha256 == ref.sha256:
            return data
        self._discard_corrupt_blob(ref.sha256)
        raise MissingBlobError(f"blob {ref.sha256} is missing or corrupt")

    def map_blob(self, ref: BlobRef) -> memoryview:
        """Return a read-only view, memory-mapped if the blob is large, or raise MissingBlobError."""
        if ref.size_bytes >= MIN_MAPPED_BYTES and self.has_blob(ref):
            return self.disk.map_file(f"blobs/{ref.sha256}")
        return memoryview(self.read_blob(ref))

    def read_range(self, sha256: str, offset: int, length: int) -> bytes | None:
        """Return up to `length` verified bytes from `offset`, or None if the blob is missing, corrupt or unreadable."""
        if sha256 not in self._block_checksums and not self.verify_blob(sha256):
            return None
        first_block, skipped_bytes = divmod(offset, CHECKSUM_BLOCK_BYTES)
        end_block = -(-(offset + length) // CHECKSUM_BLOCK_BYTES)
        expected = self._block_checksums.get(sha256, array("I"))[first_block:end_block]
        if not expected:
            return None
        try:
            data = self.disk.read_file(f"blobs/{sha256}", offset - skipped_bytes, len(expected) * CHECKSUM_BLOCK_BYTES)
        except OSError:  # `verify_blob` classifies the error.
            data = b""
        if _compute_checksums(data) != expected:
            self.verify_blob(sha256)  # This does not count a blob that garbage collection has just deleted.
            return None
        return data[skipped_bytes : skipped_bytes + length]

    def read_checksums(self, sha256: str, offset: int, length: int) -> bytes | None:
        """Return a range of the blob's encoded block checksums, or None if the blob is missing or corrupt."""
        if sha256 not in self._block_checksums:
            self.verify_blob(sha256)
        checksums = self._block_checksums.get(sha256, ())
        return struct.pack(f"<{len(checksums)}I", *checksums)[offset : offset + length] or None

    def get_free_bytes(self) -> int:
        return self.disk.get_free_bytes()

    def count_missing_bytes(self, ref: BlobRef) -> int:
        """Estimate from file sizes, without hashing, how many bytes of `ref` remain to be downloaded."""
        if self.may_have_blob(ref):
            return 0
        return max(0, ref.size_bytes - self.get_partial_size(ref.sha256))

    def check_free_space(self, refs: Iterable[BlobRef]) -> None:
        """Raise OSError unless the missing bytes of `refs` fit, and leave as many again, up to RESERVE_BYTES."""
        missing_bytes = sum(map(self.count_missing_bytes, set(refs)))
        reserve_bytes = min(missing_bytes, RESERVE_BYTES)
        if missing_bytes + reserve_bytes > max(free_bytes := self.get_free_bytes(), 0):
            needed = f"{missing_bytes:,} more bytes and a reserve of {reserve_bytes:,}"
            raise OSError(errno.ENOSPC, f"No space left for {needed}; the disk has {free_bytes:,} free")

    def get_partial_size(self, sha256: str) -> int:
        try:
            return self.disk.get_size(f"partial/{sha256}") or 0
        except OSError:
            self.discard_partial(sha256)
            return 0

    def discard_partial(self, sha256: str) -> None:
        try:
            self.disk.delete_file(f"partial/{sha256}")
        except OSError:  # A file with a damaged inode can only be substituted.
            self.disk.write_file(f"partial/{sha256}", b"")

    def append_partial(self, sha256: str, offset: int, data: bytes | memoryview) -> None:
        """Add the chunk at `offset` to a download. Bytes that another attempt has already appended are skipped."""
        with self._partial_lock:
            size_bytes = self.get_partial_size(sha256)
            if size_bytes < offset:
                raise MissingBlobError(f"partial blob {sha256} has {size_bytes} bytes; expected at least {offset}")
            self.disk.append_file(f"partial/{sha256}", data[size_bytes - offset :])
        if (offset + len(data)) // MAX_SYNC_BYTES > size_bytes // MAX_SYNC_BYTES:
            self._sync_partial(sha256)

    def read_partial_range(self, sha256: str, offset: int, length: int) -> bytes | None:
        """Return a range of a download in progress, or None. Only the receiver's final hash check verifies it."""
        if self.get_partial_size(sha256) < offset + length:
            return None
        try:
            data = self.disk.read_file(f"partial/{sha256}", offset, length)
        except OSError:
            return None
        return data if len(data) == length else None

    def find_damaged_offsets(self, sha256: str, encoded_checksums: bytes) -> list[int]:
        """Return the offsets of a finished download's blocks that differ from another node's `read_checksums`."""
        blocks = zip(itertools.count(0, CHECKSUM_BLOCK_BYTES), struct.iter_unpack("<I", encoded_checksums))
        return [
            offset
            for offset, (expected,) in blocks
            if zlib.crc32(self.disk.read_file(f"partial/{sha256}", offset, CHECKSUM_BLOCK_BYTES)) != expected
        ]

    def repair_partial(self, sha256: str, offset: int, data: bytes) -> None:
        self.disk.write_range(f"partial/{sha256}", offset, data)

    def commit_partial(self, sha256: str, keep_damaged: bool = False) -> bool:
        """Turn a finished download into a durable blob. If its hash differs, return False, and by default delete it."""
        name = f"partial/{sha256}"
        try:
            checksums = self._compute_block_checksums(name, sha256)
        except OSError as error:
            if not is_resource_error(error):  # Its source still has the data.
                self.discard_partial(sha256)
            raise
        if checksums is None:
            if not keep_damaged:
                self.disk.delete_file(name)
            return False
        self._promote_partial(sha256, checksums)
        return True

    def _sync_partial(self, sha256: str) -> None:
        name = f"partial/{sha256}"
        try:
            self.disk.sync_file(name)
        except OSError:  # Linux reports a writeback error once, so a retry would succeed without writing the data.
            self.disk.delete_file(name)
            raise

    def _promote_partial(self, sha256: str, checksums: "array[int]") -> None:
        self._sync_partial(sha256)
        self.disk.rename_file(f"partial/{sha256}", f"blobs/{sha256}")
        self._register_blob(sha256, checksums)

    def retry_unreadable_blobs(self) -> None:
        for sha256 in list(self.read_errors):
            self.verify_blob(sha256)

    def collect_garbage(self, retained: Iterable[BlobRef], unresolved_keys: Iterable[str] = ()) -> bool:
        """Delete every blob and partial download that `retained` does not list, or return False.

        A read error postpones the collection, because it may have hidden references from the caller.
        Each of `unresolved_keys` stands for a file whose references the caller cannot read. The blobs that existed when
        a key was first passed stay until a call omits it. Later blobs are collected, so that the disk does not fill.
        """
        self._protected_hashes = {
            key: self._protected_hashes[key] if key in self._protected_hashes else set(self.disk.list_files("blobs"))
            for key in unresolved_keys
        }
        self.retry_unreadable_blobs()
        has_read_error, self._has_new_read_error = self._has_new_read_error, False
        self._postponed_collection_count = self._postponed_collection_count + 1 if has_read_error else 0
        if 0 < self._postponed_collection_count <= MAX_POSTPONED_COLLECTION_COUNT:
            return False
        retained_hashes = {ref.sha256 for ref in retained}
        self._delete_other_files("blobs", retained_hashes.union(*self._protected_hashes.values()))
        self._delete_other_files("partial", retained_hashes)
        return True

    def delete_partials(self, retained: Iterable[BlobRef]) -> None:
        """Delete every partial download that `retained` does not list."""
        self._delete_other_files("partial", {ref.sha256 for ref in retained})

    def _delete_other_files(self, directory: str, retained_hashes: set[str]) -> None:
        """Skip the files that are not named like a blob, and those that the disk fails to delete."""
        for name in self.disk.list_files(directory):
            if name not in retained_hashes and re.fullmatch("[0-9a-f]{64}", name):
                with self._collection_lock, contextlib.suppress(OSError):
                    if directory == "blobs":
                        self._block_checksums.pop(name, None)
                        self.read_errors.pop(name, None)
                    self.disk.delete_file(f"{directory}/{name}")

    def _has_size(self, ref: BlobRef) -> bool:
        try:
            return self.disk.get_size(f"blobs/{ref.sha256}") == ref.size_bytes
        except OSError:
            return False

    @contextlib.contextmanager
    def _track_read(self, sha256: str) -> Iterator[None]:
        """Update `read_errors` with the result of the block, and convert its errors to MissingBlobError."""
        try:
            yield
        except FileNotFoundError:
            self._clear_read_error(sha256)
            raise MissingBlobError(f"blob {sha256} is missing or corrupt") from None
        except OSError as error:
            if is_resource_error(error):
                raise
            self._block_checksums.pop(sha256, None)
            self._has_new_read_error = True
            self.lost_blob_count += sha256 not in self.read_errors
            self.read_errors[sha256] = str(error)
            raise UnreadableBlobError(f"cannot read blob {sha256}: {error}") from error
        self._clear_read_error(sha256)

    def _clear_read_error(self, sha256: str) -> None:
        if self.read_errors.pop(sha256, None) is not None:
            self.lost_blob_count += 1

    def _compute_block_checksums(self, name: str, sha256: str) -> "array[int] | None":
        """Return the block checksums of file `name`, or None if its hash is not `sha256`."""
        digest, checksums, read_bytes = hashlib.sha256(), array("I"), 16 * CHECKSUM_BLOCK_BYTES
        for offset in itertools.count(0, read_bytes):
            if not (data := self.disk.read_file(name, offset, read_bytes)):
                break
            digest.update(data)
            checksums += _compute_checksums(data)
        return checksums if digest.hexdigest() == sha256 else None

    def _discard_corrupt_blob(self, sha256: str) -> None:
        self._block_checksums.pop(sha256, None)
        if not self._is_archive:
            self.disk.delete_file(f"blobs/{sha256}")
        self.lost_blob_count += 1
        self.damaged_blob_count += 1


class BlobWriter:
    """Verifies and stores a blob that the caller computes in pieces, without reading it back."""

    def __init__(self, blobs: BlobStore, ref: BlobRef) -> None:
        self._blobs = blobs
        self._sha256 = ref.sha256
        self._is_stored = blobs.has_blob(ref)
        self._digest, self._checksums, self._size_bytes = hashlib.sha256(), array("I"), 0
        if not self._is_stored:
            blobs.discard_partial(ref.sha256)

    def append_data(self, data: memoryview) -> None:
        assert self._size_bytes % CHECKSUM_BLOCK_BYTES == 0, "only the last piece may end inside a block"
        self._digest.update(data)
        if not self._is_stored:
            self._checksums += _compute_checksums(data)
            self._blobs.append_partial(self._sha256, self._size_bytes, data)
        self._size_bytes += len(data)

    def commit_blob(self) -> bool:
        """Make the blob durable, or return False if its hash differs."""
        is_correct = self._digest.hexdigest() == self._sha256
        if not is_correct:
            self._blobs.disk.delete_file(f"partial/{self._sha256}")
        elif not self._is_stored:
            self._blobs._promote_partial(self._sha256, self._checksums)
        return is_correct


def _compute_checksums(data: bytes | memoryview) -> "array[int]":
    view = memoryview(data).cast("B")
    offsets = range(0, len(view), CHECKSUM_BLOCK_BYTES)
    return array("I", [zlib.crc32(view[offset : offset + CHECKSUM_BLOCK_BYTES]) for offset in offsets])
