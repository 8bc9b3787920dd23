"""No fsync covers much more than MAX_SYNC_BYTES."""

import errno
import os
import stat
from random import Random
from unittest import mock

import numpy as np
import pytest

from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk

MIB = 1 << 20
DATA = Random(0).randbytes(10 * MIB)
REF = compute_blob_ref(DATA)


@pytest.mark.parametrize("is_download", [False, True])
def test_large_blob_is_synced_in_pieces(tmp_path, monkeypatch, is_download):
    blobs, statuses = BlobStore(FileDisk(tmp_path)), []
    monkeypatch.setattr(os, "fsync", lambda descriptor: statuses.append(os.fstat(descriptor)))

    if is_download:
        for offset in range(0, len(DATA), MIB):
            blobs.append_partial(REF.sha256, offset, DATA[offset : offset + MIB])
        assert blobs.commit_partial(REF.sha256)
    else:
        blobs.disk.write_file(f"blobs/{REF.sha256}", np.frombuffer(DATA, np.float32).data)

    assert [item.st_size / MIB for item in statuses if stat.S_ISREG(item.st_mode)] == [4, 8, 10]
    assert blobs.read_blob(REF) == DATA


def test_download_whose_piece_fails_to_sync_is_discarded(tmp_path, monkeypatch):
    blobs = BlobStore(FileDisk(tmp_path))
    monkeypatch.setattr(blobs.disk, "sync_file", mock.Mock(side_effect=OSError(errno.EIO, "Input/output error")))

    with pytest.raises(OSError, match="Input/output"):
        blobs.append_partial(REF.sha256, 0, DATA[: 5 * MIB])

    assert blobs.get_partial_size(REF.sha256) == 0
