import numpy as np
import pytest

from cellcascade.delta.codec import encode_update
from cellcascade.delta.patch import apply_patch
from cellcascade.errors import InputError
from cellcascade.generation.model_patch import ModelPatcher
from cellcascade.generation.model_store import has_model, save_model
from cellcascade.model.format.tensors import encode_spec, get_trainable_vector
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk
from tests.generation.sync_cluster import HEADS

BASE = create_mlp((33, 901, 703), HEADS, 1)
PATCHES = [
    encode_update(np.random.default_rng(seed).standard_normal(BASE.spec.parameter_count, np.float32)) for seed in (1, 2)
]
EXPECTED = apply_patch(apply_patch(BASE, PATCHES[0]), PATCHES[1])
CHUNK_BYTES = 5000


def receive_patch(directory, received, last_patch=PATCHES[1]):
    blobs = BlobStore(FileDisk(directory))
    spec_ref = blobs.write_blob(encode_spec(EXPECTED.spec))
    refs = [blobs.write_blob(PATCHES[0]), compute_blob_ref(last_patch)]
    patcher = ModelPatcher(blobs, save_model(blobs, BASE), refs, spec_ref)
    for offset in range(0, len(received), CHUNK_BYTES):
        patcher.add_chunk(offset, received[offset : offset + CHUNK_BYTES])
    blobs.write_blob(last_patch)
    return patcher, spec_ref


@pytest.mark.parametrize("damaged_offset", [None, 0, 100, len(PATCHES[1]) // 2, -1])
def test_patching_during_the_download_gives_the_same_bits_even_if_a_chunk_was_damaged(tmp_path, damaged_offset):
    received = bytearray(PATCHES[1])
    if damaged_offset is not None:
        received[damaged_offset] ^= 1
    patcher, spec_ref = receive_patch(tmp_path, received)
    assert has_model(BlobStore(FileDisk(tmp_path)), spec_ref) == (damaged_offset is None)
    assert get_trainable_vector(patcher.finish_model()).tobytes() == get_trainable_vector(EXPECTED).tobytes()
    assert has_model(BlobStore(FileDisk(tmp_path)), spec_ref)


def test_a_patch_that_gives_other_weights_stores_nothing(tmp_path):
    patcher, spec_ref = receive_patch(tmp_path, PATCHES[0], last_patch=PATCHES[0])
    with pytest.raises(InputError, match="do not reproduce"):
        patcher.finish_model()
    assert not has_model(BlobStore(FileDisk(tmp_path)), spec_ref) and not FileDisk(tmp_path).list_files("partial")
