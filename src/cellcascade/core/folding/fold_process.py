"""Builds the candidate of a large round in a child process (journal/core-load.md).

In a thread, the work on thousands of samples would take the GIL at each system call of the event loop.
"""

import copy
import dataclasses
import functools
import os
import pickle
import subprocess
import sys
from typing import BinaryIO, cast

from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding.candidate import Candidate, build_candidate
from cellcascade.delta.merge import BatchSum, SampleSet
from cellcascade.delta.patch import apply_patch
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_store import load_model
from cellcascade.model.spec import Gate, ModelPair
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.disk import Disk
from cellcascade.storage.file_disk import FileDisk

MIN_SAMPLE_COUNT = 1000
"""Fewer samples take less time than the start of a process."""
_ATTEMPT_COUNT = 2


def fold_batches(
    disk: Disk,
    manifest: Manifest,
    parent: ModelPair,
    batch_sum: BatchSum,
    state: bytes | None,
    settings: LearningSettings,
    generation: int,
    trusted_rows: bytes | None = None,
) -> Candidate:
    """Return the result of `build_candidate`, or raise OSError. `disk` stores `parent`.

    What has ended a child could end the core, so it is only repeated in a child. If it keeps doing so, the deltas are
    folded without any labelled row, and the candidate is rejected.
    """
    if len(batch_sum.sample_set.samples) < MIN_SAMPLE_COUNT or not isinstance(disk, FileDisk):
        return build_candidate(parent, batch_sum, state, settings, generation, trusted_rows)
    run_child = functools.partial(_run_child, disk, manifest, parent)
    for _ in range(_ATTEMPT_COUNT):
        try:
            return run_child(batch_sum, (state, settings, generation, trusted_rows))
        except ChildProcessError as error:
            rejection = f"the round's labelled rows cannot be evaluated: {error}"
    deltas_only = copy.copy(batch_sum)
    deltas_only.sample_set = SampleSet(0)
    return dataclasses.replace(run_child(deltas_only, (None, settings, generation)), rejection=rejection)


def _run_child(
    disk: FileDisk, manifest: Manifest, parent: ModelPair, batch_sum: BatchSum, arguments: tuple[object, ...]
) -> Candidate:
    with open(os.memfd_create("round"), "w+b", 0) as file:
        _replace_content(file, (disk.root, manifest, batch_sum, arguments))
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        if code := subprocess.run([sys.executable, "-P", "-m", __name__], stdin=file, env=environment).returncode:
            cause = f"signal {-code}" if code < 0 else f"exit status {code}"
            raise ChildProcessError(f"the process that folds the round ended with {cause}")
        candidate, gates = cast(tuple[Candidate, tuple[Gate, ...]], pickle.load(file))
    hub = parent.hub if candidate.hub_patch is None else apply_patch(parent.hub, candidate.hub_patch)
    return dataclasses.replace(candidate, pair=ModelPair(apply_patch(parent.tower, candidate.tower_patch), hub, gates))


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
