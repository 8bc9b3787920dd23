"""Either process fails at each step of a handover."""

import contextlib
import os
import shutil
import signal
import subprocess

import psutil
import pytest

from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.identity.keyring import get_deployment_id
from cellcascade.node.deployment_marker import claim_directory
from cellcascade.settings.revocations import REVOCATIONS_FILE, Revocations
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import write_record
from tests.cascade import create_pair, draw_features
from tests.waiting import block_until

STEPS = {
    "imports": '"cli.daemons", "run_daemon"',
    "model": '"tower.daemon:Tower", "preload_generation"',
    "sessions": '"link.datagram.tower_link:TowerLink", "set_estimates"',
}
FEATURES = draw_features(1)[0]


def start_stopped_successor(tower, step):
    tower.wait_until_stopped(
        process := tower.start_process("--take-over", patch=f"signal_before({STEPS[step]}, {signal.SIGSTOP})")
    )
    return process


def test_successors_that_die_leave_the_tower_serving_and_replaceable(tower):
    predecessor = tower.start_serving()
    with tower.connect_client() as client:
        for count, target in enumerate(STEPS.values(), start=1):
            assert tower.start_process("--detach", patch=f"signal_before({target}, {signal.SIGKILL})").wait(60) == 1
            block_until(lambda count=count: len(tower.read_events("handover_failed")) == count)
            assert client.request_decision(0, FEATURES).generation == 1 and predecessor.poll() is None
        assert tower.start_process("--detach").wait(60) == 0 and predecessor.wait(60) == 0
        assert client.request_decision(0, FEATURES).generation == 1


@pytest.mark.parametrize("step", STEPS)
def test_successor_that_hangs_is_killed(tower, step):
    patch = """
import asyncio
timeouts, create_timeout = {}, asyncio.timeout
asyncio.timeout = lambda delay_s: timeouts.__setitem__(delay_s, create_timeout(delay_s)) or timeouts[delay_s]
timeout_s = resolve_name("cellcascade.tower.handover.predecessor").PREPARATION_TIMEOUT_S
signal.signal(signal.SIGUSR1, lambda *_: timeouts[timeout_s].reschedule(0))
"""
    predecessor = tower.start_serving(patch=patch)
    successor = start_stopped_successor(tower, step)
    block_until(lambda: tower.read_events("handover_started"))
    assert tower.request_generation() == 1
    predecessor.send_signal(signal.SIGUSR1)  # The timeout expires now.
    assert successor.wait(60) == -signal.SIGKILL
    assert tower.read_events("handover_failed") and tower.request_generation() == 1


def test_second_successor_and_a_start_without_the_option_are_refused(tower):
    predecessor, first = tower.start_serving(), start_stopped_successor(tower, "model")
    assert tower.start_process("--take-over").wait(60) == 1 and "another handover is in progress" in tower.read_log()
    assert tower.start_process().wait(60) == 2 and "to replace it, add --take-over" in tower.read_log()
    first.send_signal(signal.SIGCONT)
    assert predecessor.wait(60) == 0 and tower.request_generation() == 1 and first.poll() is None


def test_successor_that_cannot_load_the_model_changes_no_file(tower):
    tower.start_serving()
    path = tower.directory / "data/tower/blobs" / create_pair(1).tower.spec.tensors[0].blob.sha256
    path.write_bytes(damaged := b"x" * path.stat().st_size)
    assert tower.start_process("--detach").wait(60) == 1 and "cannot load the active generation" in tower.read_log()
    assert tower.request_generation() == 1 and path.read_bytes() == damaged


def test_successor_with_unusable_directories_fails_before_the_commit(tower):
    predecessor = tower.start_serving()
    claim_directory(FileDisk(tower.directory / "foreign/tower"), "other")
    shutil.copytree(tower.directory / "data/tower/blobs", tower.directory / "copy/tower/blobs")
    read_only_patch = """
def change_mode(path, *arguments, chmod=os.chmod, **options):
    if str(path).endswith("data/tower"):
        raise OSError(30, os.strerror(30))
    chmod(path, *arguments, **options)
os.chmod = change_mode
"""
    cases = [
        ([], read_only_patch, "Read-only file system"),
        (["--watermark-directory=foreign"], "", "holds files of another deployment"),
        ([], 'os.access = lambda path, mode: str(path) != "run"', "the run directory run is not writable"),
        (["--data=copy"], "", "the successor must use the data directory"),
    ]
    for options, patch, message in cases:
        assert tower.start_process("--detach", *options, patch=patch).wait(60) == 1 and message in tower.read_log()
        assert predecessor.poll() is None and tower.request_generation() == 1


def test_detached_successor_outlives_the_terminal_of_its_command(tower):
    tower.start_serving()
    command = tower.start_process("--detach", stdout=subprocess.PIPE)
    assert command.communicate(timeout=60)[0] == b"" and command.returncode == 0
    with contextlib.suppress(ProcessLookupError):
        os.killpg(command.pid, signal.SIGHUP)
    assert tower.request_generation() == 1


@pytest.mark.parametrize(
    "option", ["--unknown", "--fleet=missing", "--run-directory=" + 110 * "r"], ids=lambda text: text[:9]
)
def test_failed_start_under_systemd_delays_the_restart(tower, option):
    patch = 'import time; time.sleep = lambda delay_s: os.write(2, b"delay: %g s" % delay_s)'
    patch += '; resolve_name("cellcascade.cli.main")._START_DURATION_S = 60'
    process = tower.start_process(option, patch=patch, env=os.environ | {"NOTIFY_SOCKET": "notify"})
    assert process.wait(60) and "delay: 1 s" in tower.read_log()


def test_handover_is_refused_without_memory_for_a_second_model(tower):
    tower.start_serving(patch='resolve_name("cellcascade.tower.handover.predecessor").measure_available_bytes = int')
    assert tower.start_process("--detach").wait(60) == 1 and "a second model needs" in tower.read_log()
    assert tower.request_generation() == 1


def test_successor_that_has_missed_stored_settings_does_not_take_over(tower):
    tower.start_serving()
    successor = start_stopped_successor(tower, "model")
    os.utime(tower.directory / "etc/credentials/tower/ca.pem", (0, 0))
    successor.send_signal(signal.SIGCONT)
    assert successor.wait(60) == 1 and "have changed during the handover" in tower.read_log()
    assert tower.request_generation() == 1


def test_successor_adopts_the_revocations_that_are_stored_after_the_commit(tower):
    predecessor = tower.start_serving(
        patch=f'signal_before("tower.daemon:Tower", "release_outcomes", {signal.SIGSTOP})'
    )
    patch = """
resolve_name("cellcascade.tower.handover.successor")._PREDECESSOR_EXIT_TIMEOUT_S = 60
async def log_revocations(sync):
    sync._context.log.emit_event("revocations", serials=sorted(sync._context.fleet.revoked_certificates))
resolve_name("cellcascade.settings.sync:SettingsSync").run = log_revocations
"""
    successor = tower.start_process("--take-over", patch=patch)
    tower.wait_until_stopped(predecessor)
    directory = tower.directory / "etc/credentials/tower"
    deployment_id = get_deployment_id(load_credentials(directory).keyring.verify_keys)
    write_record(FileDisk(directory), REVOCATIONS_FILE, Revocations(deployment_id, frozenset({"ab"})))
    predecessor.send_signal(signal.SIGCONT)
    block_until(lambda: tower.read_events("revocations") or successor.poll() is not None)
    assert [event["serials"] for event in tower.read_events("revocations")] == [["ab"]]
    assert tower.request_generation() == 1


@pytest.mark.parametrize("step", STEPS)
def test_successor_of_a_crashed_process_serves_no_generation_below_its_watermark(tower, step):
    predecessor, successor = tower.start_serving(), start_stopped_successor(tower, step)
    predecessor.kill()
    predecessor.wait()
    tower.store_generation(2)  # As if the predecessor had activated it last.
    successor.send_signal(signal.SIGCONT)
    assert block_until(tower.request_generation) == 2


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_successor_gets_the_disk_from_a_predecessor_that_fails_after_the_commit(tower, signal_number):
    target = '"tower.daemon:Tower", "release_connections"'
    predecessor = tower.start_serving(patch=f"signal_before({target}, {signal_number})")
    tower.start_serving(
        "--take-over", patch='resolve_name("cellcascade.tower.handover.successor")._PREDECESSOR_EXIT_TIMEOUT_S = 0.1'
    )
    assert predecessor.wait(60) == -signal.SIGKILL and tower.request_generation() == 1


def test_failures_after_the_commit_leave_the_successor_serving(tower):
    predecessor = tower.start_serving()
    patch = """
def fail(*arguments):
    raise OSError(5, "injected")
resolve_name("cellcascade.node.directories:NodeDirectories").open_for_writing = fail
resolve_name("cellcascade.tower.process").bind_unix_socket = fail
resolve_name("cellcascade.tower.decisions.history:DecisionHistory").restore_block = fail
for path in ("log.writer:DecisionLog", "log.responder:QueryResponder", "decisions.input_monitor:InputMonitor"):
    resolve_name(f"cellcascade.tower.{path}").run = fail
"""
    assert tower.start_process("--detach", patch=patch).wait(60) == 0 and predecessor.wait(60) == 0
    block_until(lambda: len(tower.read_events("component_failed")) >= 3)
    assert all(map(tower.read_events, ["directory_open_failed", "handover_listen_failed", "handover_state_lost"]))
    assert tower.request_generation() == 1


def test_successor_gets_the_disk_from_a_killed_predecessor_that_cannot_exit(tower):
    tower.start_serving(patch=f'signal_before("tower.daemon:Tower", "release_outcomes", {signal.SIGSTOP})')
    patch = """
os.kill = lambda pid, number, kill=os.kill: number == signal.SIGKILL or kill(pid, number)
resolve_name("cellcascade.tower.handover.successor")._PREDECESSOR_EXIT_TIMEOUT_S = 0.1
"""
    tower.start_serving("--take-over", patch=patch)
    assert [event["generation"] for event in tower.read_events("generation_activated")] == [1, 1]


def test_without_a_running_process_only_the_foreground_option_starts(tower):
    assert tower.start_process("--detach").wait(60) == 1 and "no running tower listens" in tower.read_log()
    tower.start_serving("--take-over")


def test_detached_successor_yields_only_until_its_takeover(tower):
    def read_priorities(pid):
        process = psutil.Process(pid)
        with open(f"/proc/{pid}/oom_score_adj") as file:
            cpus = [item.cpu_affinity() for item in (process, *process.children())]
            return os.sched_getscheduler(pid), file.read(), process.nice(), cpus

    expected = read_priorities(tower.start_serving().pid)
    command = tower.start_process("--detach", patch=f"signal_before({STEPS['model']}, {signal.SIGSTOP})")
    pid = block_until(lambda: tower.read_events("handover_started"))[0]["successor_pid"]
    block_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED)
    policy, oom_score, _, cpus = read_priorities(pid)
    assert policy in (os.SCHED_IDLE, os.SCHED_BATCH) and (oom_score, len(cpus[0])) == ("1000\n", 1)
    os.kill(pid, signal.SIGCONT)
    assert command.wait(60) == 0 and read_priorities(pid) == expected
