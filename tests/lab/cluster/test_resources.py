import subprocess
import sys

from cellcascade.lab.cluster.resources import ResourceMeter, sample_resources, sum_cpu_seconds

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


def test_pages_that_a_tower_shares_with_its_child_count_once():
    program = "import os, sys\ndata = b'1' * 100_000_000\nos.fork() or print(flush=True)\nsys.stdin.read()"
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-S", "-c", program], stdin=pipe, stdout=pipe, process_group=0) as process:
        process.stdout.readline()
        (sample,) = sample_resources([ResourceMeter("tower", "tower", group_id=process.pid)])
        assert 100e6 < sample.resident_bytes <= sample.peak_resident_bytes < 130e6


def test_cpu_time_includes_running_and_exited_children():
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-S", "-c", PROGRAM], stdin=pipe, stdout=pipe, process_group=0) as process:
        process.stdout.readline()
        assert 0.35 < sum_cpu_seconds([ResourceMeter("tower", "tower", group_id=process.pid)]) < 0.58
