"""A core node's watermark directory, which detects that its stamp was restored from a file backup.

No tool that copies files can preserve an inode's change time. A snapshot of a device or of the memory does.
"""

import contextlib
import os

import msgspec

from cellcascade.core.store.checkpoint import CHECKPOINT_NAME
from cellcascade.storage.record_file import HEADER, encode_record
from cellcascade.storage.spare_file_disk import SpareFileDisk

STAMP_NAME = f"{CHECKPOINT_NAME}.stamp"
ORIGIN_NAME = f"{CHECKPOINT_NAME}.origin"
"""The content and the change time of the last stamp that this node wrote."""
INVALID_STAMP = -1
"""No checkpoint has it."""
MAX_CHANGE_TIME_ERROR_S = 1.0
"""A power loss may undo the update of the change time by the stamp's rename."""


class WatermarkDisk(SpareFileDisk):
    _stamp_override: bytes | None = None
    """Replaces a restored stamp that could not be overwritten. The next start detects that stamp again."""

    def read_file(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        if name == STAMP_NAME and self._stamp_override is not None:
            return self._stamp_override[offset:][:length]
        return super().read_file(name, offset, length)

    def write_file(self, name: str, data: bytes | memoryview) -> None:
        super().write_file(name, data)
        if name == STAMP_NAME:
            self._stamp_override = None
            with contextlib.suppress(OSError):  # Not synced: without it, only the detection is lost.
                origin = bytes(data), self._get_path(name).stat().st_ctime
                # Without O_TRUNC, which would release the block that a full file system cannot allocate again.
                with open(os.open(self.root / ORIGIN_NAME, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
                    file.write(msgspec.msgpack.encode(origin))
                    file.truncate()

    def clear_restored_stamp(self) -> bool:
        """Replace the stamp if it is a copy, so that the checkpoint is OUTDATED. Return whether it was one."""
        try:
            data, change_time_s = msgspec.msgpack.decode(self.read_file(ORIGIN_NAME), type=tuple[bytes, float])
            path = self._get_path(STAMP_NAME)
            if path.read_bytes() != data or abs(path.stat().st_ctime - change_time_s) <= MAX_CHANGE_TIME_ERROR_S:
                return False
        except (OSError, msgspec.DecodeError):
            return False
        self._stamp_override = encode_record(INVALID_STAMP, HEADER)
        with contextlib.suppress(OSError):
            self.write_file(STAMP_NAME, self._stamp_override)
        return True
