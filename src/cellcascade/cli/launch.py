"""Parses a daemon's arguments, and prepares its process for the imports. Only the standard library is loaded so far."""

import argparse
import atexit
import contextlib
import functools
import gc
import os
import signal
from pathlib import Path

from cellcascade.background.pacing import SameCpuPacer, list_thread_ids
from cellcascade.node.limits import count_cores
from cellcascade.node.service_manager import take_stored_socket
from cellcascade.node.takeover import (
    Launch,
    connect_predecessor,
    detach_process,
    get_handover_path,
    get_peer_credentials,
)

_OOM_SCORE_PATH = Path("/proc/self/oom_score_adj")


def prepare_daemon(role_name: str, description: str, arguments: list[str]) -> tuple[argparse.Namespace, Launch]:
    try:
        parser = _create_parser(role_name, description)
        options = parser.parse_args(arguments)
        options.core_count = min(count_cores(), len(options.id))
    finally:
        if signal.getsignal(signal.SIGALRM):  # Ends the pauses of `cli.main`.
            signal.signal(signal.SIGALRM, signal.SIG_IGN)
    if len(options.id) > (len(set(options.id)) if role_name == "tower" else 1):
        parser.error("--id may be repeated only for different towers")
    if role_name != "core":  # aiohttp's import would spend 0.1 s on the public authorities, which it never trusts.
        os.environ["SSL_CERT_FILE"] = os.devnull
    gc.disable()  # Until the imports have ended. Collections would take an eighth of their time.
    try:
        return options, _prepare_tower(options) if role_name == "tower" else Launch()
    except OSError as error:
        parser.exit(2, f"error: cannot take over: {error}\n")


def _prepare_tower(options: argparse.Namespace) -> Launch:
    if not (options.take_over or options.detach):
        return Launch(stored_sockets=take_stored_socket())
    report_success = detach_process() if options.detach else None
    if (predecessor := connect_predecessor(path := get_handover_path(options.run_directory, options.id))) is None:
        if options.detach:
            raise ConnectionError(f"no running tower listens on {path}; release 0.4.3 needs a restart")
        return Launch()
    cpu_limit, memory_limit = contextlib.ExitStack(), contextlib.ExitStack()
    with contextlib.suppress(OSError):  # If two models exhaust the memory, the kernel kills this process first.
        memory_limit.callback(_OOM_SCORE_PATH.write_text, _OOM_SCORE_PATH.read_text())
        _OOM_SCORE_PATH.write_text("1000")
    if pid := get_peer_credentials(predecessor)[0]:
        cpus = os.sched_getaffinity(0)
        cpu_limit.callback(_restore_policy, os.sched_getscheduler(0), os.sched_getparam(0), cpus)
        os.register_at_fork(after_in_child=lambda: os.sched_setaffinity(0, cpus))  # The background process.
        pacer = SameCpuPacer(options.core_count, pid, on_process_exit=cpu_limit.close)
        cpu_limit.enter_context(pacer.limit_cpu())
        atexit.register(cpu_limit.close)

    def restore_priorities() -> None:
        cpu_limit.close()
        with contextlib.suppress(OSError):
            memory_limit.close()

    return Launch(predecessor, None, report_success, cpu_limit.close, restore_priorities)


def _restore_policy(policy: int, parameters: os.sched_param, cpus: set[int]) -> None:
    for thread_id in list_thread_ids():
        with contextlib.suppress(OSError):
            os.sched_setaffinity(thread_id, cpus)
            os.sched_setscheduler(thread_id, policy, parameters)


def _create_parser(role_name: str, description: str) -> argparse.ArgumentParser:
    # To find the terminal's width, argparse would import shutil and with it two compression libraries.
    formatter = functools.partial(argparse.HelpFormatter, width=80)
    parser = argparse.ArgumentParser(f"cellcascade {role_name}", description=description, formatter_class=formatter)
    parser.add_argument("--fleet", type=Path, required=True, help="the fleet file; changes apply without a restart")
    parser.add_argument("--id", action="append", required=True, help="the node's ID in the fleet file")
    parser.add_argument("--data", type=Path, required=True, help="the node stores its data in DATA/ID")
    parser.add_argument("--credentials", type=Path, required=True, help="the node's keys are in CREDENTIALS/ID")
    parser.add_argument("--archive", type=Path, help="copy every delta and generation to this audit directory")
    parser.add_argument(
        "--run-directory",
        type=Path,
        default=Path("/run/cellcascade"),
        help="a tower's client socket is RUN_DIRECTORY/ID.sock (default: %(default)s)",
    )
    parser.add_argument(
        "--watermark-directory",
        type=Path,
        help="a directory that outlives reboots and is never restored from a backup or snapshot. The node records its "
        "progress in WATERMARK_DIRECTORY/ID (default: the run directory, which a reboot clears)",
    )
    if role_name == "tower":
        parser.add_argument(
            "--take-over",
            action="store_true",
            help="replace the process that runs with the same IDs and directories, if any, without losing a request",
        )
        parser.add_argument(
            "--detach",
            action="store_true",
            help="like --take-over, but continue in the background. Exit with status 0 once the new process serves, "
            "and otherwise leave the running one unchanged",
        )
    return parser
