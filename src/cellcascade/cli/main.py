"""The entry point of the `cellcascade` command."""

import gc
import io
import os
import select
import signal
import sys
import time

DAEMON_HELP = {
    "tower": "Run one or more towers: answer decisions, escalate, train and follow generations.",
    "hub": "Run a hub machine: answer escalations, save and merge deltas, and relay generations.",
    "core": "Run a core site or the witness: fold deltas, and sign and release generations.",
}
_FAILED_START_DELAY_S, _START_DURATION_S = 1.0, 10.0


def _pause_periodically(*_: object) -> None:
    """Use a tenth of a core until `prepare_daemon` has found the serving process, which shares the CPU quota."""
    select.select([], [], [], 0.009)
    signal.signal(signal.SIGALRM, _pause_periodically)
    signal.setitimer(signal.ITIMER_REAL, 0.001)


def main() -> None:
    start_s = time.monotonic()
    try:
        _run_command()
    except (Exception, SystemExit):
        # The unit restarts a tower without a delay, so one that fails at each start would occupy a core.
        is_restarted = sys.argv[1:2] == ["tower"] and "NOTIFY_SOCKET" in os.environ and "--detach" not in sys.argv
        if is_restarted and time.monotonic() < start_s + _START_DURATION_S:
            time.sleep(_FAILED_START_DELAY_S)
        raise


def _run_command() -> None:
    # NumPy, PyTorch and ONNX Runtime read these at import. Thread pools would exhaust a CPU quota in bursts.
    os.environ.setdefault("OMP_NUM_THREADS", "1")
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
    # Typer and Rich would add about 10 MB to each tower, so daemons parse their arguments without them.
    if is_daemon := sys.argv[1:] and sys.argv[1] in DAEMON_HELP:
        if {"--take-over", "--detach"} & {*sys.argv}:
            _pause_periodically()
        from cellcascade.cli.launch import prepare_daemon

        options, launch = prepare_daemon(sys.argv[1], DAEMON_HELP[sys.argv[1]], sys.argv[2:])
    from cellcascade.errors import InputError
    from cellcascade.link.rpc import CallError

    try:
        if is_daemon:
            from cellcascade.cli.daemons import run_daemon

            run_daemon(sys.argv[1], options, launch)
        else:
            if isinstance(sys.stdout, io.TextIOWrapper):  # Users' names and labels may not fit the locale.
                sys.stdout.reconfigure(errors="backslashreplace")
            gc.disable()  # Otherwise it repeatedly scans the imported modules.
            from cellcascade.cli.app import create_app

            app = create_app(DAEMON_HELP, *sys.argv[1:2])
            gc.freeze()
            gc.enable()
            app(prog_name="cellcascade")
    except (InputError, CallError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
