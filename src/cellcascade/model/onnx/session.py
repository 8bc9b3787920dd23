"""Runs a graph whose weights are stored apart from it in ONNX Runtime."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper, numpy_helper

from cellcascade.model.onnx.c_api import NativeSession, OnnxRuntimeError
from cellcascade.model.onnx.graph import FEATURES_NAME
from cellcascade.model.spec import Floats, ModelSpec

_MAX_INLINE_BYTES = 4096
_MAX_COPIED_BYTES = 64 << 20
_BUFFER_ROWS = 256


class OnnxSession(NativeSession):
    """A session of a graph and its tensors.

    ONNX Runtime copies and repacks constants, which makes small batches several times faster. The smallest tensors,
    up to _MAX_COPIED_BYTES in total, are therefore constants. The others, and lookup tables, are inputs, which it
    reads in place, so processes and generations share their memory maps.
    """

    def __init__(self, graph: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]]) -> None:
        """Take ownership of `graph`."""
        shared_tensors = {}
        constants = {}  # Passed beside the graph, because serializing them would hold the GIL.
        table_names = {node.input[0] for node in graph.graph.node if node.op_type == "Gather"}
        total_bytes = 0
        for name, array in sorted(tensors.items(), key=lambda item: item[1].nbytes):
            total_bytes += array.nbytes
            data_type = helper.np_dtype_to_tensor_dtype(array.dtype)
            if array.nbytes <= _MAX_INLINE_BYTES:
                graph.graph.initializer.append(numpy_helper.from_array(array, name))
            elif total_bytes <= _MAX_COPIED_BYTES and name not in table_names:
                placeholder = graph.graph.initializer.add(
                    name=name, data_type=data_type, dims=array.shape, data_location=onnx.TensorProto.EXTERNAL
                )
                placeholder.external_data.add(key="location", value="constants")
                constants[name] = array
            else:
                graph.graph.input.append(helper.make_tensor_value_info(name, data_type, array.shape))
                shared_tensors[name] = array
        output_names = [output.name for output in graph.graph.output]
        super().__init__(graph.SerializeToString(), constants, shared_tensors, output_names)


class OnnxRuntime:
    """The Runtime of a stored graph. It reuses its buffers, so only one thread may use it at a time."""

    def __init__(self, spec: ModelSpec, graph: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]]) -> None:
        self._session = OnnxSession(graph, tensors)
        self._feature_count = spec.feature_count
        self._features = np.empty((_BUFFER_ROWS, spec.feature_count), np.float32)
        self._logits = np.empty((_BUFFER_ROWS, spec.logit_count), np.float32)
        self._bindings_by_row_count: dict[int, tuple[Floats, Floats, Callable[[], None]]] = {}

    def compute_logits(self, rows: Floats) -> Floats:
        if (row_count := len(rows)) > _BUFFER_ROWS:
            return self._compute_halves(rows)
        features, logits, run_session = self._bindings_by_row_count.get(row_count) or self._bind_rows(row_count)
        features[...] = rows[:, : self._feature_count]
        try:
            run_session()
        except OnnxRuntimeError:  # An operator rejected a value, such as an index. Only such rows fail.
            if row_count > 1:
                return self._compute_halves(rows)
            logits.fill(np.nan)
        return logits.copy()

    def _compute_halves(self, rows: Floats) -> Floats:
        return np.concatenate([self.compute_logits(half) for half in np.array_split(rows, 2)])

    def _bind_rows(self, row_count: int) -> tuple[Floats, Floats, Callable[[], None]]:
        features, logits = self._features[:row_count], self._logits[:row_count]
        binding = features, logits, self._session.bind_buffers({FEATURES_NAME: features}, [logits])
        self._bindings_by_row_count[row_count] = binding
        return binding
