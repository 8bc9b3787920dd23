"""Quotas, cleanup, and the disk and clock faults, without a fleet."""

import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import closing
from random import Random

import psutil
import pytest

from cellcascade.errors import InputError
from cellcascade.lab.cluster.cleanup import Cleanup
from cellcascade.lab.cluster.idle_polling import poll_idle_cpus
from cellcascade.lab.cluster.placement import assign_reserved_cpus, sort_cpus
from cellcascade.lab.cluster.quotas import create_run_cgroup
from cellcascade.lab.faults.clock import build_clock_environment, set_clock_offset
from cellcascade.lab.faults.disk import copy_directory, corrupt_files


@pytest.fixture
def user_service(tmp_path):
    """The files of a cgroup v2 hierarchy in which the process is in a scope of a systemd user service."""
    (tmp_path / "fs/user.service/app.slice/terminal.scope").mkdir(parents=True)
    (tmp_path / "fs/user.service/cgroup.procs").touch()
    (tmp_path / "cgroup").write_text("0::/user.service/app.slice/terminal.scope\n")
    (tmp_path / "mountinfo").write_text(f"35 24 0:30 / {tmp_path}/fs rw shared:9 - cgroup2 cgroup2 rw,nsdelegate\n")
    return tmp_path / "fs/user.service"


@pytest.mark.parametrize(("cores", "expected"), [(0.25, "2500 10000"), (0.02, "1000 50000"), (None, "max 10000")])
def test_v2_quota_is_set_below_the_ancestor_that_delegates_cpu(tmp_path, user_service, cores, expected):
    (user_service / "cgroup.subtree_control").write_text("cpu memory pids\n")
    parent = create_run_cgroup(tmp_path)
    parent.create_child("tower").set_quota(cores)
    assert parent.path.parent == user_service
    assert (parent.path / "cgroup.subtree_control").read_text() == "+cpu"
    assert (parent.path / "tower/cpu.max").read_text() == expected


def test_v2_without_delegation_gives_the_reason(tmp_path, user_service):
    (user_service / "cgroup.subtree_control").write_text("cpuset memory\n")
    with pytest.raises(OSError, match="delegates the cpu controller"):
        create_run_cgroup(tmp_path)


def test_v2_group_that_has_processes_and_delegates_cpu_is_skipped(tmp_path, user_service):
    for path, group_type in ((user_service, "domain"), (user_service / "app.slice/terminal.scope", "domain threaded")):
        (path / "cgroup.procs").touch()
        (path / "cgroup.subtree_control").write_text("cpu\n")
        (path / "cgroup.type").write_text(f"{group_type}\n")
    assert create_run_cgroup(tmp_path).path.parent == user_service


@pytest.fixture
def cgroup():
    try:
        return create_run_cgroup()
    except OSError as error:
        pytest.skip(str(error))


def test_a_quota_above_that_of_an_ancestor_lifts_a_throttle(cgroup):
    child = cgroup.create_child("tower")
    with closing(Cleanup()) as cleanup:
        for group, cores in ((cgroup, 0.2), (child, 0.05), (child, 0.5)):
            cleanup.register_resource("cgroup", group.path)
            group.set_quota(cores)
        name, expected = ("cpu.cfs_quota_us", "-1\n") if child.version == 1 else ("cpu.max", "5000 10000\n")
        assert (child.path / name).read_text() == expected


def test_quota_limits_a_process_and_cleanup_removes_both(tmp_path, cgroup):
    with closing(Cleanup()) as cleanup:
        cleanup.register_resource("cgroup", cgroup.path)
        cleanup.register_resource("directory", tmp_path)
        process = subprocess.Popen([sys.executable, "-c", "while True: pass"], process_group=0)
        cleanup.register_resource("process_group", process.pid)
        cgroup.set_quota(0.1)
        cgroup.add_process(process.pid)
        start_s, initial_cpu_s = time.monotonic(), sum(psutil.Process(process.pid).cpu_times()[:2])
        time.sleep(1)
        assert sum(psutil.Process(process.pid).cpu_times()[:2]) - initial_cpu_s < 0.2 * (time.monotonic() - start_s)
    assert process.wait(10) == -signal.SIGKILL
    assert not cgroup.path.exists() and not tmp_path.exists()


@pytest.mark.parametrize("seed", range(8))
def test_corruption_changes_the_file_but_not_its_other_hard_link(tmp_path, seed):
    content = b"data" * 10 + bytes(4096)
    (tmp_path / "node").mkdir()
    (tmp_path / "shared").write_bytes(content)
    os.link(tmp_path / "shared", tmp_path / "node/blob")
    assert len(corrupt_files(tmp_path / "node", "**/*", 3, Random(seed))) == 1
    assert (tmp_path / "node/blob").read_bytes()[:40] != content[:40]
    assert (tmp_path / "shared").read_bytes() == content


def test_snapshot_leaves_out_sockets(tmp_path, monkeypatch):
    (tmp_path / "node/etcd").mkdir(parents=True)
    monkeypatch.chdir(tmp_path / "node/etcd")
    (tmp_path / "node/etcd/wal").write_text("entries")
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("client.sock")
        copy_directory(tmp_path / "node", tmp_path / "copy")
    assert os.listdir(tmp_path / "copy/etcd") == ["wal"]


def test_clock_step_moves_only_the_wall_clock_of_a_running_process(tmp_path):
    try:
        environment = os.environ | build_clock_environment(tmp_path / "offset")
    except InputError as error:
        pytest.skip(str(error))
    script = (
        "import asyncio, sys, threading, time, uvloop\n"
        "for _ in sys.stdin:\n"
        "    threading.Event().wait(0.1); uvloop.run(asyncio.sleep(0.1))\n"
        "    print(time.time(), time.monotonic(), flush=True)"
    )
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", script], stdin=pipe, stdout=pipe, env=environment, bufsize=0) as child:
        try:
            for offset_s in (0, -86_400, 3600):
                set_clock_offset(tmp_path / "offset", offset_s)
                time.sleep(1.1)
                start_s = time.monotonic()
                child.stdin.write(b"\n")
                wall_s, monotonic_s = map(float, child.stdout.readline().split())
                assert wall_s - time.time() == pytest.approx(offset_s, abs=10)
                assert start_s + 0.19 < monotonic_s < time.monotonic()
        finally:
            child.kill()


@pytest.mark.parametrize(
    ("share", "cpu_count", "expected"),
    [(0.5, 8, [[7], [6], [5]]), (0.5, 4, [[3, 2]] * 3), (1, 2, [[1]] * 3), (0.5, 1, []), (0, 8, [])],
)
def test_towers_get_reserved_cpus_and_leave_at_least_one(prepare_shard, share, cpu_count, expected):
    plan, _ = prepare_shard([], f"quotas.tower_cpu_share={share}")
    assert list(assign_reserved_cpus(plan, 0, range(cpu_count)).values()) == expected


@pytest.mark.parametrize(("cpu_count", "expected_count"), [(64, 2), (4, 0)])
def test_hub_machines_get_disjoint_cpus_if_the_host_has_enough(prepare_shard, cpu_count, expected_count):
    plan, _ = prepare_shard([], "quotas.hub_cpu_count=2")
    assignment = assign_reserved_cpus(plan, 0, range(cpu_count))
    assert len(set().union(*assignment.values())) == expected_count * len(plan.fleet.machines_by_id)


def test_idle_polling_is_pinned_at_idle_priority_and_ends_with_the_run():
    cpu = min(os.sched_getaffinity(0))
    cleanup = Cleanup()
    other_children = set(psutil.Process().children())
    with closing(cleanup), poll_idle_cpus([cpu], cleanup):
        (process,) = set(psutil.Process().children()) - other_children
        assert process.cpu_affinity() == [cpu]
        assert os.sched_getscheduler(process.pid) == os.SCHED_IDLE
    assert not process.is_running()


def test_the_cpu_that_handles_disk_interrupts_is_not_reserved(prepare_shard, tmp_path):
    path = tmp_path / "softirqs"
    path.write_text("      CPU0 CPU1 CPU2 CPU3\nTIMER: 9 9 9 1\nBLOCK: 0 0 0 7\n")
    plan, _ = prepare_shard([], "quotas.tower_cpu_share=0.75")
    assert list(assign_reserved_cpus(plan, 0, sort_cpus(range(4), path)).values()) == [[2], [1], [0]]
