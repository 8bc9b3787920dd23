"""The C client against a tower that is paused and restarted. PAUSE_COUNT=1000 gives the full check."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from random import Random

import numpy as np
import pytest

from cellcascade.client import FallbackReason, Source
from cellcascade.model.format.files import write_model_pair
from cellcascade.protocol.client import ErrorCode
from tests.cascade import compute_expected, create_pair
from tests.local_fleet import LocalFleet

pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not shutil.which("c++"), reason="no C++ compiler is installed")]

SOURCE_PATH = Path(__file__).with_name("record_decisions.c")
COMPILERS = {"blocking": ["cc", "-std=gnu11"], "polling": ["c++", "-std=c++11", "-xc++"]}
OPTIONS = ["-O2", "-Wall", "-Wextra", "-Wconversion", "-pedantic", "-Werror", f"-I{SOURCE_PATH.parents[2]}/include"]
CONNECTION_ERROR = 128
FEATURES = (
    np.float32([[(row + 1) * (index + 3) * (index + 7) % 67 - 33 for index in range(8)] for row in range(64)]) / 16
)


def test_labels_and_answers_are_true_through_pauses_and_a_restart(tmp_path):
    pair, random, clients = create_pair(1), Random(0), {}
    tower_path, hub_path = write_model_pair(pair, tmp_path, "safetensors")
    with LocalFleet(tmp_path / "fleet") as fleet:
        fleet.initialize(["core"], {"h": ["t"]}, {})
        fleet.start_nodes("core", "hub", "tower")
        for mode, compiler in COMPILERS.items():
            subprocess.run([*compiler, *OPTIONS, SOURCE_PATH, "-o", tmp_path / mode], check=True)
        fleet.run_command("publish", "--tower", tower_path, "--hub", hub_path)
        fleet.request_decisions("t", 0, FEATURES)
        for mode in COMPILERS:
            with (tmp_path / f"{mode}.txt").open("w") as output:
                command, pipe = [tmp_path / mode, fleet.directory / "run/t.sock", mode], subprocess.PIPE
                clients[mode] = fleet.enter_context(subprocess.Popen(command, stdin=pipe, stdout=output, stderr=pipe))
        for index in range(int(os.environ.get("PAUSE_COUNT", 40))):
            for processes in [[fleet.processes["t"]], clients.values()][: 1 + index % 2]:
                for signal_number, duration_s in ((signal.SIGSTOP, 0.1), (signal.SIGCONT, random.uniform(0.03, 0.08))):
                    for process in processes:
                        process.send_signal(signal_number)
                    time.sleep(duration_s)
        fleet.processes["t"].kill()
        fleet.start_node("t")
        fleet.request_decisions("t", 0, FEATURES)
        time.sleep(0.3)
        summaries = {mode: client.communicate()[1].decode().split(maxsplit=2) for mode, client in clients.items()}
    tower_answers, hub_answers = (compute_expected(model, FEATURES)[:, 0] for model in (pair.tower, pair.hub))
    for mode, (row_count, refused_count, message) in summaries.items():
        assert refused_count == "1" and "label 200" in message
        indices, min_ages_ns, ages_ns, errors, sources, reasons, answers = np.loadtxt(tmp_path / f"{mode}.txt").T
        assert sorted(indices) == list(range(int(row_count)))
        assert set(errors) - {ErrorCode.NOT_READY} == {0, CONNECTION_ERROR} and errors[-1] == 0
        assert set(sources) >= set(Source) and set(reasons) >= {FallbackReason.LOCAL_DEADLINE, FallbackReason.TIMEOUT}
        deadlines_ns = np.select([sources == Source.LOCAL, sources == Source.ESCALATED], [20e6, 60e6], np.inf)
        # A pause of the client can separate its clock reading from the library's, with a probability near 0.0001.
        assert not (min_ages_ns > deadlines_ns).any() and (ages_ns > deadlines_ns).sum() <= 1
        rows = indices.astype(int) % len(FEATURES)
        expected = np.where(sources == Source.ESCALATED, hub_answers[rows], tower_answers[rows])
        np.testing.assert_allclose(answers[errors == 0], expected[errors == 0], atol=1e-4)
        print(mode, np.unique(sources, return_counts=True), "late labels:", (ages_ns > deadlines_ns).sum())
