"""A loaded fleet of an earlier release upgrades to this checkout, one node at a time."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.upgrade.old_release import install_old_release

pytestmark = pytest.mark.cluster


def check_upgrade(tmp_path, version):
    old_python = install_old_release(tmp_path / "old", version)
    command = [sys.executable, "-m", "tools.upgrade.check", old_python, sys.executable]
    command += [tmp_path / "fleet", "--towers-per-hub=1", f"--core-count={3 if shutil.which('etcd') else 1}"]
    # The share of timely answers depends on the machine, so only the rehearsal on idle CPUs has a limit for it.
    command += ["--min-on-time-share=0"]

    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)

    assert result.returncode == 0, result.stdout + result.stderr
    phases = json.loads(result.stdout)["on_time"]
    assert len(phases) == 4 and all(phase.get("on_time") for phase in phases.values()), phases


@pytest.mark.timeout(900)
def test_no_answer_changes_and_nothing_is_lost(tmp_path):
    check_upgrade(tmp_path, "0.5.0")
