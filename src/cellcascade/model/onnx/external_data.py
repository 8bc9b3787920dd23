"""The references of an ONNX graph to other files. A stored graph has none, because no hash would cover them."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import onnx
from onnx import AttributeProto, TensorProto, external_data_helper

from cellcascade.errors import InputError


def check_external_paths(proto: onnx.ModelProto, directory: Path) -> None:
    for entry in (entry for tensor in _iterate_external_tensors(proto) for entry in tensor.external_data):
        for name in (entry.value, *Path(entry.value).parents[:-1]) if entry.key == "location" else ():
            if (link := directory / name).is_symlink():
                raise InputError(
                    f"its external data is behind the symbolic link {link}, which ONNX does not follow; "
                    f"replace the link with a copy of {link.resolve()}"
                )


def embed_external_data(proto: onnx.ModelProto, directory: Path) -> None:
    """ONNX's own function for a whole model skips sparse tensors. It refuses a path outside `directory`."""
    for tensor in _iterate_external_tensors(proto):
        external_data_helper.load_external_data_for_tensor(tensor, str(directory))
        tensor.ClearField("data_location")
        tensor.ClearField("external_data")


def check_self_contained(proto: onnx.ModelProto) -> None:
    """ONNX Runtime would read external data from the working directory of each process."""
    for tensor in _iterate_external_tensors(proto):
        raise InputError(
            f"tensor {tensor.name!r} of the model's graph refers to external data; publish its ONNX file again"
        )


def _iterate_external_tensors(proto: onnx.ModelProto) -> Iterator[TensorProto]:
    attributes = [attribute for function in proto.functions for attribute in function.attribute_proto]
    attributes += [attribute for function in proto.functions for node in function.node for attribute in node.attribute]
    tensors = (*_iterate_graph_tensors(proto.graph), *_iterate_attribute_tensors(attributes))
    return filter(external_data_helper.uses_external_data, tensors)


def _iterate_graph_tensors(graph: onnx.GraphProto) -> Iterator[TensorProto]:
    yield from graph.initializer
    yield from (part for sparse in graph.sparse_initializer for part in (sparse.values, sparse.indices))
    yield from _iterate_attribute_tensors(attribute for node in graph.node for attribute in node.attribute)


def _iterate_attribute_tensors(attributes: Iterable[AttributeProto]) -> Iterator[TensorProto]:
    for attribute in attributes:
        yield from (attribute.t, *attribute.tensors)
        for sparse in (attribute.sparse_tensor, *attribute.sparse_tensors):
            yield from (sparse.values, sparse.indices)
        for graph in (attribute.g, *attribute.graphs) if attribute.HasField("g") else attribute.graphs:
            yield from _iterate_graph_tensors(graph)
