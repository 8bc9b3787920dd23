"""What the control process knows about a hub model without loading it."""

from collections.abc import Hashable

from cellcascade.model.spec import ModelSpec
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore


def get_structure(spec: ModelSpec) -> Hashable:
    """Return what determines the memory and time that a model needs: everything but the values of its weights."""
    return spec.graph, spec.precision, spec.device, tuple((tensor.name, tensor.shape) for tensor in spec.tensors)


def estimate_load_bytes(blobs: BlobStore, spec: ModelSpec) -> tuple[int, set[BlobRef]]:
    """Return a worker's peak memory for loading all but the lookup tables, and those tables."""
    table_names = _read_table_names(blobs, spec.graph) if spec.graph else set()
    dense_bytes = sum(tensor.blob.size_bytes for tensor in spec.tensors if tensor.name not in table_names)
    copy_count = 1 if spec.device == "gpu" else 2 if spec.precision == "int8" else 3.25
    return int(copy_count * dense_bytes), {tensor.blob for tensor in spec.tensors if tensor.name in table_names}


def _read_table_names(blobs: BlobStore, graph: BlobRef) -> set[str]:
    """These imports take 0.2 s. After a start they overlap those of the workers, and delay no session."""
    import onnx

    from cellcascade.model.onnx.session import list_table_names

    return list_table_names(onnx.load_from_string(blobs.read_blob(graph)))
