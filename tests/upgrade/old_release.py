"""Release 0.4.3. The archive has `src/cellcascade` of commit ab5ed87, so it needs no repository history or network."""

import shlex
import subprocess
import sys
import tarfile
from pathlib import Path


def install_old_release(directory):
    """Return an interpreter that imports release 0.4.3, with the libraries of this environment."""
    with tarfile.open(Path(__file__).with_name("0.4.3-source.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)
    path = directory / "python"
    path.write_text(f'#!/bin/sh\nPYTHONPATH={shlex.quote(str(directory))} exec {shlex.quote(sys.executable)} "$@"\n')
    path.chmod(0o755)
    module_path = subprocess.check_output([path, "-c", "import cellcascade; print(cellcascade.__file__)"], text=True)
    assert module_path.startswith(str(directory))
    return path
