"""A loaded fleet of release 0.4.3 upgrades to this checkout, one node at a time.

The archive has `src/cellcascade` of commit ab5ed87, so the test needs neither the repository's history nor a network.
"""

import json
import shlex
import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

pytestmark = pytest.mark.cluster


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


@pytest.mark.timeout(900)
def test_no_answer_changes_and_nothing_is_lost(tmp_path):
    command = [sys.executable, "-m", "tools.upgrade.check", install_old_release(tmp_path / "old"), sys.executable]
    command += [tmp_path / "fleet", "--towers-per-hub=1", f"--core-count={3 if shutil.which('etcd') else 1}"]
    # The share of timely answers depends on the machine, so only the rehearsal on idle CPUs has a limit for it.
    command += ["--min-on-time-share=0"]

    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)

    assert result.returncode == 0, result.stdout + result.stderr
    phases = json.loads(result.stdout)["on_time"]
    assert len(phases) == 4 and all(phase.get("on_time") for phase in phases.values()), phases
