"""Models in a blob store. These functions block."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from cellcascade.background.shared_memory import allocate_buffers
from cellcascade.model.format.tensors import assemble_model, collect_blobs, compute_spec_ref, decode_spec
from cellcascade.model.spec import Model, ModelSpec
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, MissingBlobError
from cellcascade.storage.disk import Disk

COPY_SLICE_BYTES = 256 << 10


def save_model(blobs: BlobStore, model: Model) -> BlobRef:
    """Store `model` durably and return the reference of its spec. Tensors that the store holds are not read."""
    for ref, data in collect_blobs(model).items():
        if not blobs.has_blob(ref) and blobs.write_blob(data) != ref:
            raise MissingBlobError(f"the data of blob {ref.sha256} changed after the model was loaded")
    return compute_spec_ref(model.spec)


def load_spec(blobs: BlobStore, spec_ref: BlobRef) -> ModelSpec:
    return decode_spec(blobs.read_blob(spec_ref))


def load_model(blobs: BlobStore, spec_ref: BlobRef) -> Model:
    """Return the model with verified, read-only tensors, or raise MissingBlobError."""
    spec = load_spec(blobs, spec_ref)
    return assemble_model(spec, {ref: blobs.map_blob(ref) for ref in spec.list_blobs()})


def copy_model(blobs: BlobStore, spec_ref: BlobRef, patched_model: Model | None = None) -> Model:
    """Like `load_model`, but copied into memory, so that later damage to the files cannot change the model.

    The trainable tensors of `patched_model` are already in memory, and are used wherever their hashes match.
    """
    spec = load_spec(blobs, spec_ref)
    copies = _collect_trainable_blobs(patched_model) if patched_model else {}
    missing_refs = [ref for ref in dict.fromkeys(spec.list_blobs()) if ref not in copies]
    for ref, buffer in zip(missing_refs, allocate_buffers([ref.size_bytes for ref in missing_refs]), strict=True):
        copies[ref] = _copy_blob(blobs, ref, buffer)
    return assemble_model(spec, copies)


def read_model(disk: Disk, spec_ref: BlobRef) -> Model:
    """Like `copy_model`, for a process that is starting: it reads each file only once, and changes none."""
    spec = load_spec(BlobStore(disk, is_archive=True), spec_ref)
    refs = list(dict.fromkeys(spec.list_blobs()))
    buffers = dict(zip(refs, allocate_buffers([ref.size_bytes for ref in refs]), strict=True))
    for ref, buffer in buffers.items():
        digest = hashlib.sha256()
        for offset in range(0, ref.size_bytes, COPY_SLICE_BYTES):
            digest.update(
                data := disk.read_file(f"blobs/{ref.sha256}", offset, COPY_SLICE_BYTES)[: len(buffer) - offset]
            )
            buffer[offset : offset + len(data)] = np.frombuffer(data, np.uint8)
        if digest.hexdigest() != ref.sha256:
            raise MissingBlobError(f"blob {ref.sha256} is corrupt")
    return assemble_model(spec, {ref: buffer.data.toreadonly() for ref, buffer in buffers.items()})


def list_model_blobs(blobs: BlobStore, spec_ref: BlobRef) -> list[BlobRef]:
    """Return `spec_ref` and, if the store holds that spec, the blobs that it names."""
    try:
        return [spec_ref, *load_spec(blobs, spec_ref).list_blobs()]
    except MissingBlobError:
        return [spec_ref]


def has_model(blobs: BlobStore, spec_ref: BlobRef) -> bool:
    return all(blobs.has_blob(ref) for ref in list_model_blobs(blobs, spec_ref))


def _collect_trainable_blobs(model: Model) -> dict[BlobRef, memoryview]:
    tensors = (tensor for tensor in model.spec.tensors if tensor.trainable)
    return {tensor.blob: model.tensors[tensor.name].data.cast("B").toreadonly() for tensor in tensors}


def _copy_blob(blobs: BlobStore, ref: BlobRef, buffer: NDArray[np.uint8]) -> memoryview:
    for offset in range(0, ref.size_bytes, COPY_SLICE_BYTES):
        data = blobs.read_range(ref.sha256, offset, COPY_SLICE_BYTES)
        if data is None:
            raise MissingBlobError(f"blob {ref.sha256} is missing or corrupt")
        buffer[offset : offset + COPY_SLICE_BYTES] = np.frombuffer(data, np.uint8)
    return buffer.data.toreadonly()
