"""Applies patches while the last one is still arriving, so that little work follows its last byte. This blocks."""

import dataclasses
import itertools
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from cellcascade.background.objects import BackgroundObject
from cellcascade.background.shared_memory import allocate_buffers
from cellcascade.delta.codec import BLOCK_SIZE, SignUpdate, count_blocks, iterate_chunks, parse_update
from cellcascade.errors import InputError
from cellcascade.generation.model_store import load_model, load_spec
from cellcascade.model.format.tensors import pair_trainable_slices, split_trainable_vector
from cellcascade.model.spec import Model, ModelSpec
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, BlobWriter

WRITE_PARAMETER_COUNT = 1 << 18


class ModelPatcher:
    def __init__(self, blobs: BlobStore, base_ref: BlobRef, patches: Sequence[BlobRef], spec_ref: BlobRef) -> None:
        self._blobs = blobs
        self._base, self._spec = load_model(blobs, base_ref), load_spec(blobs, spec_ref)
        if _describe_layout(self._base.spec) != _describe_layout(self._spec):
            raise InputError(f"models {base_ref.sha256} and {spec_ref.sha256} differ in more than trainable values")
        self._patches = patches
        self._start_over()

    def _start_over(self) -> None:
        self._last_patch = memoryview(bytearray(self._patches[-1].size_bytes))
        self._received_bytes = 0
        self._vector = allocate_buffers([4 * self._spec.parameter_count])[0].view("float32")
        self._steps = self._write_tensors()

    def add_chunk(self, offset: int, data: bytes) -> None:
        """Take unverified bytes of the last patch. After a gap or invalid data, `finish_model` does all the work."""
        if offset == self._received_bytes:
            try:
                self._advance(data)
            except InputError:
                self._start_over()

    def finish_model(self) -> Model:
        """Return the stored model without its frozen tensors. Raise InputError if its hashes are wrong."""
        patch = self._blobs.read_blob(self._patches[-1])
        if not patch.startswith(self._last_patch[: self._received_bytes]):
            self._start_over()
        try:
            self._advance(patch[self._received_bytes :])
        except InputError:
            for ref in self._base.spec.list_blobs():  # The base was probably damaged after its verification.
                self._blobs.verify_blob(ref.sha256)
            raise
        tensors = split_trainable_vector(self._spec, self._vector)
        return dataclasses.replace(self._base, spec=self._spec, tensors=tensors)

    def _advance(self, data: bytes) -> None:
        self._last_patch[self._received_bytes : self._received_bytes + len(data)] = data
        self._received_bytes += len(data)
        for _ in itertools.takewhile(bool, self._steps):
            pass

    def _write_tensors(self) -> Iterator[bool]:
        """Hash and store each range once it is patched. Yield False whenever more of the last patch is needed."""
        patched_counts, patched_count, offset = self._patch_vector(), 0, 0
        for ref in (tensor.blob for tensor in self._spec.tensors if tensor.trainable):
            writer, tensor_end = BlobWriter(self._blobs, ref), offset + ref.size_bytes // 4
            while offset < tensor_end:
                end = min(offset + WRITE_PARAMETER_COUNT, tensor_end)
                while patched_count < end:
                    count = next(patched_counts)
                    patched_count = count or patched_count
                    yield count is not None
                writer.append_data(self._vector[offset:end].data.cast("B"))
                offset = end
            if not writer.commit_blob():
                raise InputError(f"the patches do not reproduce tensor {ref.sha256}")

    def _patch_vector(self) -> Iterator[int | None]:
        """Yield the number of parameters that are final, or None if more of the last patch is needed."""
        parameter_count, copied_count = len(self._vector), 0
        block_count, base_slices = count_blocks(parameter_count), pair_trainable_slices(self._base, self._vector)

        def wait_for_blocks(count: int) -> Iterator[None]:
            """A patch ends with one bit per parameter of each block."""
            while self._received_bytes < len(self._last_patch) - (block_count - count) * BLOCK_SIZE // 8:
                yield

        yield from wait_for_blocks(0)
        updates = [parse_update(self._blobs.read_blob(ref), parameter_count) for ref in self._patches[:-1]]
        updates.append(parse_update(self._last_patch, parameter_count))
        for blocks in list(iterate_chunks(block_count)):
            yield from wait_for_blocks(blocks.stop)
            end = min(blocks.stop * BLOCK_SIZE, parameter_count)
            while copied_count < end:
                original, copy = next(base_slices)
                copy[:] = original
                copied_count += len(copy)
            for update in updates:
                part = SignUpdate(update.magnitudes[blocks], update.packed_signs[blocks])
                part.add_to(self._vector[blocks.start * BLOCK_SIZE : end])
            yield end


def add_patch_chunk(patcher: BackgroundObject[ModelPatcher], offset: int, data: bytes) -> None:
    patcher.value.add_chunk(offset, data)


def finish_patching(patcher: BackgroundObject[ModelPatcher]) -> Model:
    return patcher.value.finish_model()


def _describe_layout(spec: ModelSpec) -> ModelSpec:
    """Return `spec` without the hashes of its trainable tensors."""
    tensors = (replace(tensor, blob=BlobRef("", 0)) if tensor.trainable else tensor for tensor in spec.tensors)
    return replace(spec, tensors=tuple(tensors))
