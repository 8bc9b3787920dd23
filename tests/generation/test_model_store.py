import numpy as np
import pytest

from cellcascade.generation.model_store import copy_model, save_model
from cellcascade.lab.workload.lookup_table import add_lookup_table
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.storage.blob_store import MIN_MAPPED_BYTES, BlobStore, MissingBlobError
from cellcascade.storage.file_disk import FileDisk
from tests.generation.sync_cluster import HEADS


def test_a_copied_model_is_unaffected_by_damage_to_its_files(tmp_path):
    blobs = BlobStore(FileDisk(tmp_path))
    model = add_lookup_table(create_mlp((4, 4), HEADS, 1), 2 * MIN_MAPPED_BYTES + 1000, is_trainable=True, seed=1)
    spec_ref = save_model(blobs, model)
    copy = copy_model(blobs, spec_ref)
    for tensor in model.spec.tensors:
        with (tmp_path / "blobs" / tensor.blob.sha256).open("r+b") as file:
            file.write(b"damage")
    np.testing.assert_equal(copy.tensors, model.tensors)
    with pytest.raises(MissingBlobError):
        copy_model(blobs, spec_ref)


def test_only_matching_trainable_tensors_of_a_patched_model_are_reused(tmp_path):
    blobs = BlobStore(FileDisk(tmp_path))
    model, other_model = (add_lookup_table(create_mlp((4, 4), HEADS, seed), 1000, False, seed) for seed in (1, 2))
    spec_ref = save_model(blobs, model)
    copy = copy_model(blobs, spec_ref, model)
    for tensor in model.spec.tensors:
        assert np.shares_memory(copy.tensors[tensor.name], model.tensors[tensor.name]) == tensor.trainable
        assert not copy.tensors[tensor.name].flags.writeable
    np.testing.assert_equal(copy_model(blobs, spec_ref, other_model).tensors, model.tensors)
