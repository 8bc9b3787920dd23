"""Releases 0.4.3 and 0.5.0. Their archives have `src/cellcascade` of commits ab5ed87 and 7b9618af."""

import shlex
import subprocess
import sys
import tarfile
from pathlib import Path


def install_old_release(directory, version="0.4.3"):
    """Return an interpreter that imports release `version`, with the libraries of this environment."""
    with tarfile.open(Path(__file__).with_name(f"{version}-source.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)
    path = directory / "python"
    path.write_text(f'#!/bin/sh\nPYTHONPATH={shlex.quote(str(directory))} exec {shlex.quote(sys.executable)} "$@"\n')
    path.chmod(0o755)
    module_path = subprocess.check_output([path, "-c", "import cellcascade; print(cellcascade.__file__)"], text=True)
    assert module_path.startswith(str(directory))
    return path
