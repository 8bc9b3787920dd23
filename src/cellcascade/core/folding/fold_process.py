"""Builds and validates the candidate of a round in a child process."""

import copy
import dataclasses
import functools

from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding.candidate import Candidate, build_candidate
from cellcascade.core.folding.hub_training import has_trainer_plugin
from cellcascade.core.validation.child_process import run_in_child
from cellcascade.core.validation.model_checks import validate_import
from cellcascade.delta.merge import BatchSum, SampleSet
from cellcascade.delta.patch import apply_patch
from cellcascade.delta.records import Receipt
from cellcascade.errors import InputError
from cellcascade.model.spec import Gate, ModelPair
from cellcascade.storage.blob_store import BlobStore


def fold_batches(
    blobs: BlobStore,
    parent: ModelPair,
    released: ModelPair | None,
    batch_sum: BatchSum,
    state: bytes | None,
    settings: LearningSettings,
    generation: int,
    trusted_rows: bytes | None = None,
    trains_hub: bool = True,
) -> Candidate:
    """Return the result of `build_candidate`, which must also be able to replace `released`. `blobs` has both pairs.

    If the round keeps ending the child, it is repeated without the `hub_trainer` plug-in. If that fails too, its deltas
    are folded without any labelled row, and the candidate is rejected.
    """
    run_child = functools.partial(run_in_child, blobs, _build_patches, parent)
    child_sum = copy.copy(batch_sum)
    child_sum.entries = []  # Only the receipt needs them, and pickling 60,000 in both directions takes a second.
    fold_with_rows = functools.partial(run_child, released, child_sum, state, settings, generation, trusted_rows)
    try:
        try:
            candidate, gates = fold_with_rows(trains_hub)
        except ChildProcessError as error:
            if not (trains_hub and has_trainer_plugin(parent.hub, settings)):
                raise
            candidate, gates = fold_with_rows(False)
            candidate = dataclasses.replace(candidate, hub_error=f"with hub_trainer {settings.hub_trainer}, {error}")
    except (ChildProcessError, InputError) as error:
        child_sum.sample_set = SampleSet(0)
        candidate, gates = run_child(None, child_sum, None, settings, generation, None)
        candidate = dataclasses.replace(candidate, rejection=f"the round's labelled rows cannot be evaluated: {error}")
    hub = parent.hub if candidate.hub_patch is None else apply_patch(parent.hub, candidate.hub_patch)
    pair = ModelPair(apply_patch(parent.tower, candidate.tower_patch), hub, gates)
    return dataclasses.replace(candidate, pair=pair, receipt=Receipt(list(batch_sum.entries), candidate.receipt.step))


def _build_patches(
    parent: ModelPair,
    released: ModelPair | None,
    batch_sum: BatchSum,
    state: bytes | None,
    settings: LearningSettings,
    generation: int,
    trusted_rows: bytes | None,
    trains_hub: bool = True,
) -> tuple[Candidate, tuple[Gate, ...]]:
    """The result omits the models, which may have gigabytes. The patches define them."""
    candidate = build_candidate(parent, batch_sum, state, settings, generation, trusted_rows, trains_hub)
    if released is not None and not candidate.rejection:
        try:
            validate_import(candidate.pair, released, state, settings, trusted_rows, is_learned=True)
        except InputError as error:
            candidate = dataclasses.replace(candidate, rejection=str(error))
    return dataclasses.replace(candidate, pair=None), candidate.pair.gates  # type: ignore[arg-type]
