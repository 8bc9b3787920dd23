import json
import os
import subprocess
import sys

import pytest

CODE = """
import json, os, resource, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
from cellcascade.node.priority import raise_priority

if sys.argv[1] == "root":
    os.setpriority(os.PRIO_PROCESS, 0, 0)
else:
    resource.setrlimit(resource.RLIMIT_NICE, (0, 0))
    if os.getuid() == 0:
        os.setuid(65534)
before, result = os.nice(0), raise_priority()
thread = ThreadPoolExecutor(1).submit(os.nice, 0).result()
print(json.dumps([before, result, os.nice(0), thread, int(subprocess.check_output(["nice"]))]))
"""


def measure_nicenesses(user):
    """Return the niceness before, the result, and those of the caller, a later thread and a later child process."""
    return json.loads(subprocess.check_output([sys.executable, "-c", CODE, user]))


@pytest.mark.skipif(subprocess.getoutput("nice -n -40 nice") != "-20", reason="the test needs CAP_SYS_NICE")
def test_only_the_calling_thread_gets_the_priority():
    assert measure_nicenesses("root") == [0, -10, -10, 0, 0]


def test_priority_stays_without_the_permission():
    assert measure_nicenesses("nobody")[:3] == [os.nice(0)] * 3
