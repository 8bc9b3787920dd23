import os

from cellcascade.lab.faults.disk import copy_directory


def test_copies_empty_sparse_and_preallocated_files_exactly(tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    (source / "empty").touch()
    with (source / "log").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, 1 << 20)
        for offset in (0, 300_001, 2 << 20):
            os.pwrite(file.fileno(), b"record" * 20_000, offset)
        file.truncate(3 << 20)
    copy_directory(source, tmp_path / "target")
    for name in ("empty", "log"):
        assert (tmp_path / "target" / name).read_bytes() == (source / name).read_bytes()
