"""Puts an imported model in the form that nodes serve, and builds the packages in which it travels. This blocks."""

from collections.abc import Mapping
from typing import NamedTuple

from cellcascade.model.format.grid import Grid, round_model
from cellcascade.model.format.package import encode_package
from cellcascade.model.format.tensors import compute_spec_ref, replace_tensors
from cellcascade.model.spec import Model
from cellcascade.storage.blob_ref import BlobRef

MAX_SIZE_RATIO = 0.9
MIN_SAVED_BYTES = 64 << 10
"""Each site stores a package in addition to its model, so it must be smaller than the alternative by both limits."""


class PackedModel(NamedTuple):
    model: Model
    packages: dict[BlobRef | None, bytes]
    """By the spec of the base."""


def pack_model(
    model: Model, grids: Mapping[str, Grid], base: Model | None, *, is_committed: bool = False
) -> PackedModel:
    """`base` is the model that sites hold. The tensors that `model` shares with it stay as they are.

    So do all those of a model that `is_committed` already, which thereby keeps its hash and its ledger.
    """
    held_refs = set(base.spec.list_blobs()) if base else set()
    rounded = round_model(model, grids)
    tensor_pairs = zip(model.spec.tensors, rounded.spec.tensors, strict=True)
    if kept_names := {old.name for old, new in tensor_pairs if old != new and (is_committed or old.blob in held_refs)}:
        rounded = replace_tensors(rounded, {name: model.tensors[name] for name in kept_names})
        grids = {name: grid for name, grid in grids.items() if name not in kept_names}
    refs, packages = set(rounded.spec.list_blobs()), dict[BlobRef | None, bytes]()
    size_bytes, new_bytes = (sum(ref.size_bytes for ref in items) for items in (refs, refs - held_refs))
    if 2 * new_bytes > size_bytes and _is_worthwhile(package := encode_package(rounded, grids), size_bytes):
        packages[None], new_bytes = package, min(new_bytes, len(package))
    if base and _is_worthwhile(package := encode_package(rounded, grids, base), new_bytes):
        packages[compute_spec_ref(base.spec)] = package
    return PackedModel(rounded, packages)


def _is_worthwhile(package: bytes, alternative_bytes: int) -> bool:
    return len(package) <= min(MAX_SIZE_RATIO * alternative_bytes, alternative_bytes - MIN_SAVED_BYTES)
