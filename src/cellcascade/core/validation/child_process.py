"""Runs the core's model evaluations in a child process, so that a crash of a model's runtime does not end the site.

In a thread, the work on thousands of samples would also take the GIL at each system call of the event loop
(journal/core-load.md).
"""

import functools
import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO, TypeVar, cast

from cellcascade.errors import InputError
from cellcascade.model.format.tensors import assemble_model
from cellcascade.model.spec import Model, ModelSpec
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.disk import Disk
from cellcascade.storage.file_disk import FileDisk

ResultT = TypeVar("ResultT")

_ATTEMPT_COUNT = 2


def run_in_child(disk: Disk, function: Callable[..., ResultT], *arguments: object) -> ResultT:
    """Return `function(*arguments)`, or raise its InputError or OSError. `disk` stores each model in `arguments`.

    Raise ChildProcessError if two children end without either. A child cannot read a simulated disk, so none is used.
    """
    if not isinstance(disk, FileDisk):
        return function(*arguments)
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    for _ in range(_ATTEMPT_COUNT):
        with open(os.memfd_create("evaluation"), "w+b", 0) as file:
            _replace_content(file, (function, arguments), disk.root)
            code = subprocess.run([sys.executable, "-P", "-m", __name__], stdin=file, env=environment).returncode
            if not code:
                if isinstance(result := pickle.load(file), Exception):
                    raise result
                return cast(ResultT, result)
    cause = f"signal {-code}" if code < 0 else f"exit status {code}"
    raise ChildProcessError(f"the process that evaluates the models ended with {cause}")


def _replace_content(file: BinaryIO, value: object, root: Path | None = None) -> None:
    """With a `root`, a model is written as a reference to its blobs there, because it may have gigabytes."""
    file.seek(0)
    with open(file.fileno(), "wb", closefd=False) as writer:  # Unlike `file`, it completes a partial write.
        pickler = pickle.Pickler(writer, protocol=5)
        if root is not None:
            pickler.dispatch_table = {Model: lambda model: (_load_stored_model, (root, model.spec))}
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
        result = function(*arguments)
    except (InputError, OSError) as error:
        result = error
    _replace_content(file, result)


if __name__ == "__main__":
    with open(0, "r+b", buffering=0) as standard_input:
        _serve_request(standard_input)
