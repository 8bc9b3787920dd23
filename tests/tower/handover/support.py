"""Runs a daemon that sends itself a signal at a chosen step."""

import sys

PRELUDE = """
import os, signal
from pkgutil import resolve_name

def signal_before(path, name, signal_number):
    owner = resolve_name(f"cellcascade.{path}")
    function = getattr(owner, name)

    def call_after_signal(*arguments):
        setattr(owner, name, function)
        os.kill(os.getpid(), signal_number)
        return function(*arguments)

    setattr(owner, name, call_after_signal)
"""


def build_command(patch):
    """Return the equivalent of `cellcascade` that first runs the code `patch`."""
    return sys.executable, "-c", f"{PRELUDE}\n{patch}\nfrom cellcascade.cli.main import main\nmain()"
