import os
import subprocess
import sys

import msgspec

from cellcascade.hub.escalation.worker_messages import WorkerArguments


def test_worker_whose_control_process_has_ended_during_its_start_logs_nothing(tmp_path):
    arguments = WorkerArguments(0, None, 1, str(tmp_path), None)
    command = [sys.executable, "-m", "cellcascade.hub.escalation.worker", msgspec.json.encode(arguments)]
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as output:
        result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.PIPE, text=True)
    assert (result.returncode, result.stderr) == (0, "")
