import subprocess
import sys

from cellcascade.lab.cluster.resources import ResourceMeter, sum_cpu_seconds

PROGRAM = """
import os, sys, time
for is_exiting in (True, False):
    if not os.fork():
        while time.process_time() < 0.2:
            pass
        if not is_exiting:
            print(flush=True)
            sys.stdin.read()
        os._exit(0)
    os.wait()
"""


def test_cpu_time_includes_running_and_exited_children():
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-S", "-c", PROGRAM], stdin=pipe, stdout=pipe, process_group=0) as process:
        process.stdout.readline()
        assert 0.35 < sum_cpu_seconds([ResourceMeter("tower", "tower", group_id=process.pid)]) < 0.58
