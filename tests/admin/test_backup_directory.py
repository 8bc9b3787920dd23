import pytest

from cellcascade.admin.backup import INDEX_NAME, lock_backup_directory
from cellcascade.errors import InputError


def test_only_one_backup_writes_to_a_directory_and_only_an_interrupted_one_is_resumed(tmp_path):
    with lock_backup_directory(tmp_path / "backup") as disk:
        disk.write_file("blobs/a", b"data")
        with pytest.raises(InputError, match="another `backup` is writing"), lock_backup_directory(disk.root):
            pass
    with lock_backup_directory(disk.root):
        disk.write_file(INDEX_NAME, b"index")
    with pytest.raises(InputError, match=f"already contains {INDEX_NAME}"), lock_backup_directory(disk.root):
        pass


@pytest.mark.parametrize("name", ["blobs", "partial", ".tmp"])
def test_directory_with_foreign_files_is_refused(tmp_path, name):
    (tmp_path / name).mkdir()
    (tmp_path / name / ("0" * 64)).touch()
    with pytest.raises(InputError, match=f"already contains {name}"), lock_backup_directory(tmp_path):
        pass
    assert [path.name for path in tmp_path.iterdir()] == [name]
