"""Runs the core's model evaluations in a child process, so that a crash of a model's runtime does not end the site.

In a thread, the work on thousands of samples would also take the GIL at each system call of the event loop
(journal/core-load.md).
"""

import contextlib
import copyreg
import functools
import math
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, TypeVar, cast

from cellcascade.errors import InputError
from cellcascade.model import batch_process
from cellcascade.model.format.tensors import assemble_model
from cellcascade.model.spec import Model, ModelSpec
from cellcascade.node.limits import count_cores
from cellcascade.node.memory_file import create_memory_file
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, MissingBlobError
from cellcascade.storage.file_disk import FileDisk

ResultT = TypeVar("ResultT")

_MAX_CRASH_COUNT = 2
_MAX_THREAD_COUNT = 16
_MAX_ALARM_S = 2**31 - 1
_EXIT_TIMEOUT_S = 5.0
"""A normal exit stops the worker processes of a plug-in, but also waits for any thread that it has left."""
_KILL_RETRY_DELAYS_S = (1.0, 2.0, 4.0, 8.0)
"""SIGKILL usually means that the machine is short of memory, which other processes may have caused."""


def run_in_child(blobs: BlobStore, function: Callable[..., ResultT], *arguments: object) -> ResultT:
    """Return `function(*arguments)`, or raise its InputError or OSError. `blobs` stores each model in `arguments`.

    Raise ChildProcessError if the children keep ending without either. On a simulated disk, no child is used.
    """
    if not isinstance(disk := blobs.disk, FileDisk):
        return function(*arguments)
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    crash_count, delays_s, refs = 0, list(_KILL_RETRY_DELAYS_S), set[BlobRef]()

    def reduce_model(model: Model) -> Any:
        """A model may have gigabytes, so the child reads it from the disk."""
        refs.update(model.spec.list_blobs())
        return _load_stored_model, (disk.root, model.spec)

    while crash_count < _MAX_CRASH_COUNT:
        with open(create_memory_file("evaluation"), "w+b", 0) as file:
            _replace_content(file, (function, arguments), {Model: reduce_model})
            code = subprocess.run([sys.executable, "-P", "-m", __name__], stdin=file, env=environment).returncode
            if not code and os.fstat(file.fileno()).st_size:  # A plug-in can exit with 0 before there is a result.
                if isinstance(result := pickle.load(file), MissingBlobError):
                    for ref in refs:  # Only the site's own store reports and repairs a blob.
                        blobs.verify_blob(ref.sha256)
                if isinstance(result, Exception):
                    raise result
                return cast(ResultT, result)
        if code == os.EX_IOERR:  # The models are not at fault, so the caller repeats the work later.
            raise OSError("the process that evaluates the models could not write its result")
        if code == -signal.SIGALRM:  # Another attempt would delay the round by the same time.
            raise ChildProcessError("the process that evaluates the models exceeded its time limit")
        if code == -signal.SIGKILL and delays_s:
            time.sleep(delays_s.pop(0))
        else:
            crash_count += 1
    cause = f"signal {-code}" if code < 0 else f"exit status {code}"
    raise ChildProcessError(f"the process that evaluates the models ended with {cause}")


@contextlib.contextmanager
def limit_child_time(timeout_s: float) -> Iterator[None]:
    """In a child, have the kernel end the process after `timeout_s`, even if the block holds the GIL."""
    if batch_process.current is None:
        yield
        return
    signal.alarm(math.ceil(min(timeout_s, _MAX_ALARM_S)))
    try:
        yield
    finally:
        signal.alarm(0)


def _replace_content(file: BinaryIO, value: object, reducers: dict[type, Callable[[Any], Any]]) -> None:
    file.seek(0)
    with open(file.fileno(), "wb", closefd=False) as writer:  # Unlike `file`, it completes a partial write.
        pickler = pickle.Pickler(writer, protocol=5)
        pickler.dispatch_table = copyreg.dispatch_table | reducers
        pickler.dump(value)
    file.seek(0)


def _load_stored_model(root: Path, spec: ModelSpec) -> Model:
    return assemble_model(spec, {ref: _open_blob_store(root).map_blob(ref) for ref in spec.list_blobs()})


@functools.cache
def _open_blob_store(root: Path) -> BlobStore:
    return BlobStore(FileDisk(root, is_read_only=True))


def _serve_request(file: BinaryIO) -> None:
    try:
        function, arguments = pickle.load(file)
        file.truncate(0)
        result = function(*arguments)
    except (InputError, OSError) as error:
        result = error
    except SystemExit as error:  # The parent must not take a plug-in's status for EX_IOERR.
        sys.exit(repr(error))
    try:
        _replace_content(file, result, {})
    except OSError:
        sys.exit(os.EX_IOERR)


if __name__ == "__main__":
    # The site's event loop and etcd keep one core.
    batch_process.current = batch_process.BatchProcess(min(max(int(count_cores()) - 1, 1), _MAX_THREAD_COUNT))
    exit_code = 1
    try:
        with open(0, "r+b", buffering=0) as standard_input:
            _serve_request(standard_input)
        exit_code = 0
    finally:
        timer = threading.Timer(_EXIT_TIMEOUT_S, os._exit, [exit_code])
        timer.daemon = True
        timer.start()
        print(end="", flush=True)
