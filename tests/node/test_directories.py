import errno
import stat
from pathlib import Path

import pytest

from cellcascade.errors import InputError
from cellcascade.node.directories import NodeDirectories
from cellcascade.storage.file_disk import TEMPORARY_DIRECTORY, TEMPORARY_PREFIX
from tests.cascade import create_context


def open_data_directory(path):
    directories = NodeDirectories(path, path / "watermark", path / "credentials")
    directories.open_for_writing(create_context(), "deployment")
    return directories.disk


def test_locked_data_directory_is_private_and_refuses_a_second_daemon(tmp_path):
    tmp_path.chmod(0o755)
    open_data_directory(tmp_path)
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700
    with pytest.raises(InputError, match="already running"):
        open_data_directory(tmp_path)


def test_a_restart_deletes_the_temporary_file_of_an_interrupted_write(tmp_path):
    (tmp_path / TEMPORARY_DIRECTORY).mkdir()
    for prefix in ("", TEMPORARY_PREFIX):
        (tmp_path / TEMPORARY_DIRECTORY / f"{prefix}{'a' * 32}").touch()
    assert open_data_directory(tmp_path).list_files(TEMPORARY_DIRECTORY) == []


def test_node_starts_with_a_read_only_data_directory(tmp_path, monkeypatch):
    def change_mode(path, mode, chmod=Path.chmod):
        if path == tmp_path:
            raise OSError(errno.EROFS, "injected")
        chmod(path, mode)

    tmp_path.chmod(0o700)
    monkeypatch.setattr(Path, "chmod", change_mode)
    assert open_data_directory(tmp_path).root == tmp_path
