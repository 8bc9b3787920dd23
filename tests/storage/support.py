import errno
import io
from pathlib import Path


def inject_read_error(monkeypatch, damaged_path):
    """Make each read of `damaged_path` fail, as it does on a bad sector."""
    open_path = Path.open

    class DamagedFile(io.FileIO):
        def read(self, size=-1):
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(
        Path, "open", lambda path, mode: (DamagedFile if path == damaged_path else open_path)(path, mode)
    )
