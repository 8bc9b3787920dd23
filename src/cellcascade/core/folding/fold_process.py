"""Builds the candidate of a large round in a child process (journal/core-load.md).

In a thread, the work on thousands of samples would take the GIL at each system call of the event loop.
"""

import contextlib
import dataclasses
import os
import pickle
import subprocess
import sys
from typing import Any, BinaryIO, cast

from cellcascade.core.folding.candidate import Candidate, build_candidate
from cellcascade.delta.merge import BatchSum
from cellcascade.delta.patch import apply_patch
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_store import load_model
from cellcascade.model.spec import Gate, ModelPair
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.disk import Disk
from cellcascade.storage.file_disk import FileDisk

MIN_SAMPLE_COUNT = 1000
"""Fewer samples take less time than the start of a process."""


def fold_batches(disk: Disk, manifest: Manifest, parent: ModelPair, batch_sum: BatchSum, *arguments: Any) -> Candidate:
    """Return the result of `build_candidate`, which runs in this thread if the child fails. `disk` stores `parent`."""
    if len(batch_sum.sample_set.samples) >= MIN_SAMPLE_COUNT and isinstance(disk, FileDisk):
        with (
            contextlib.suppress(OSError, subprocess.CalledProcessError),
            open(os.memfd_create("round"), "w+b", 0) as file,
        ):
            _replace_content(file, (disk.root, manifest, batch_sum, arguments))
            environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
            subprocess.run([sys.executable, "-P", "-m", __name__], stdin=file, env=environment, check=True)
            candidate, gates = cast(tuple[Candidate, tuple[Gate, ...]], pickle.load(file))
            hub = parent.hub if candidate.hub_patch is None else apply_patch(parent.hub, candidate.hub_patch)
            pair = ModelPair(apply_patch(parent.tower, candidate.tower_patch), hub, gates)
            return dataclasses.replace(candidate, pair=pair)
    return build_candidate(parent, batch_sum, *arguments)


def _serve_request(file: BinaryIO) -> None:
    """The result omits the models, which may have gigabytes. The patches define them."""
    root, manifest, batch_sum, arguments = pickle.load(file)
    blobs = BlobStore(FileDisk(root, is_read_only=True))
    parent = ModelPair(load_model(blobs, manifest.tower.spec), load_model(blobs, manifest.hub.spec), manifest.gates)
    candidate = build_candidate(parent, batch_sum, *arguments)
    _replace_content(file, (dataclasses.replace(candidate, pair=None), candidate.pair.gates))  # type: ignore[arg-type]


def _replace_content(file: BinaryIO, value: object) -> None:
    file.seek(0)
    with open(file.fileno(), "wb", closefd=False) as writer:  # Unlike `file`, it completes a partial write.
        pickle.dump(value, writer, protocol=5)
    file.seek(0)


if __name__ == "__main__":
    with open(0, "r+b", buffering=0) as standard_input:
        _serve_request(standard_input)
