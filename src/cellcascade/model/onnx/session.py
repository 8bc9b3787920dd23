"""Runs a graph whose weights are stored apart from it in ONNX Runtime."""

import os
from collections.abc import Mapping
from typing import Any

os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")  # ONNX Runtime reads it at import.

import numpy as np
import onnx
import onnxruntime
from numpy.typing import NDArray
from onnx import helper, inliner, numpy_helper

from cellcascade.model import batch_process
from cellcascade.model.onnx.example_row import read_example_row
from cellcascade.model.onnx.graph import FEATURES_NAME, is_dense_layer
from cellcascade.model.onnx.guards import add_value_checks, guard_integer_division
from cellcascade.model.spec import Floats, ModelSpec

_MAX_INLINE_BYTES = 4096
_MAX_CALL_ROWS = 240
"""The activations of more rows no longer fit the CPU cache. The matrix kernels take 12 rows at a time."""
_FATAL_LOG_SEVERITY = 4  # Errors are raised too, and stderr holds only JSON lines.


class OnnxRuntimeError(RuntimeError):
    """ONNX Runtime rejected a graph or an input. Its own exceptions have no common base class."""


class OnnxSession:
    """A session of a graph and its tensors on the CPU. Several threads may use it at once.

    ONNX Runtime copies and repacks constants, which makes small batches several times faster. Embedding tables gain
    nothing from that, so they are inputs, which it reads in place. So are the large matrices in a batch process.
    """

    def __init__(
        self,
        graph: onnx.ModelProto,
        tensors: Mapping[str, NDArray[Any]],
        thread_count: int = 1,
        has_value_checks: bool = False,
    ) -> None:
        """Take ownership of `graph`. With `has_value_checks`, the outputs of `add_value_checks` follow its own."""
        graph = inliner.inline_local_functions(graph) if graph.functions else graph
        self._tables = {}
        constants = {}  # Passed beside the graph, because serializing them would hold the GIL.
        table_names = list_table_names(graph)
        if (process := batch_process.current) and (matrix_names := _list_large_matrices(graph, tensors)):
            table_names, thread_count = table_names | matrix_names, process.thread_count
        for name, array in tensors.items():
            data_type = helper.np_dtype_to_tensor_dtype(array.dtype)
            if array.nbytes <= _MAX_INLINE_BYTES:
                graph.graph.initializer.append(numpy_helper.from_array(array, name))
            elif name in table_names:
                graph.graph.input.append(helper.make_tensor_value_info(name, data_type, array.shape))
                self._tables[name] = array
            else:
                placeholder = graph.graph.initializer.add(
                    name=name, data_type=data_type, dims=array.shape, data_location=onnx.TensorProto.EXTERNAL
                )
                placeholder.external_data.add(key="location", value="constants")
                constants[name] = onnxruntime.OrtValue.ortvalue_from_numpy(np.ascontiguousarray(array))
        self.check_types = add_value_checks(graph) if has_value_checks else []
        guard_integer_division(graph)
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = thread_count
        options.log_severity_level = _FATAL_LOG_SEVERITY
        options.enable_mem_pattern = False  # It would cache one allocation plan for each batch size.
        options.add_session_config_entry("session.force_spinning_stop", "1")  # Threads spin only during a call.
        options.add_external_initializers(list(constants), list(constants.values()))
        self._output_names = [output.name for output in graph.graph.output]
        self._session = _create_session(graph, options)

    def compute_outputs(self, inputs: dict[str, NDArray[Any]]) -> list[NDArray[Any]]:
        try:
            outputs: list[NDArray[Any]] = self._session.run(self._output_names, inputs | self._tables)
        except Exception as error:
            raise OnnxRuntimeError(str(error)) from error
        return outputs


def list_table_names(graph: onnx.ModelProto) -> set[str]:
    return {node.input[0] for node in graph.graph.node if node.op_type == "Gather"}


def _list_large_matrices(graph: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]]) -> set[str]:
    names = {node.input[1] for node in graph.graph.node if is_dense_layer(node, tensors)}
    return names if sum(tensors[name].size for name in names) >= batch_process.MIN_SHARED_WEIGHT_COUNT else set()


def _create_session(graph: onnx.ModelProto, options: Any) -> Any:
    try:
        return onnxruntime.InferenceSession(
            graph.SerializeToString(), options, ["CPUExecutionProvider"], enable_fallback=False
        )
    except Exception as error:
        raise OnnxRuntimeError(str(error)) from error


class OnnxRuntime:
    """The Runtime of a stored graph on the CPU."""

    def __init__(
        self, spec: ModelSpec, graph: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]], thread_count: int = 1
    ) -> None:
        self.example_row = read_example_row(graph)
        self._session = OnnxSession(graph, tensors, thread_count, has_value_checks=True)
        self._check_columns = [spec.mark_logit_columns(types) for types in self._session.check_types]
        self._row_axes: list[int | None] | None = None
        self._feature_count = spec.feature_count
        self._logit_count = spec.logit_count

    def compute_logits(self, rows: Floats) -> Floats:
        if len(rows) > _MAX_CALL_ROWS:
            return self._compute_slices(rows, _MAX_CALL_ROWS)
        shape = (len(rows), self._logit_count)
        try:
            logits, *checks = self._session.compute_outputs({FEATURES_NAME: rows[:, : self._feature_count]})
            if logits.shape == shape and (not checks or self._mark_rejected_rows(rows, logits, checks)):
                return logits
        except OnnxRuntimeError:  # An operator without a check rejected a value. Only such rows fail.
            pass
        return self._compute_slices(rows, (len(rows) + 1) // 2) if len(rows) > 1 else np.full(shape, np.nan, np.float32)

    def compute_substituted_logits(self, rows: Floats) -> Floats:
        """Return the logits of `rows`, with a valid value instead of each index or category that the graph rejects."""
        try:
            return self._session.compute_outputs({FEATURES_NAME: rows[:, : self._feature_count]})[0]
        except OnnxRuntimeError:
            return self.compute_logits(rows)

    def _mark_rejected_rows(self, rows: Floats, logits: Floats, checks: list[NDArray[np.bool_]]) -> bool:
        """Set the heads that depend on a failed check to NaN in its rows. Return False if those rows are unknown."""
        for index, is_invalid in enumerate(checks):
            if not is_invalid.any():
                continue
            self._row_axes = self._row_axes or self._find_row_axes(rows[:1])
            if len(rows) == 1:
                logits[0, self._check_columns[index]] = np.nan
                continue
            if (axis := self._row_axes[index]) is None or is_invalid.shape[axis] != len(rows):
                return False
            is_rejected = is_invalid.swapaxes(0, axis).reshape(len(rows), -1).any(axis=1)
            logits[np.ix_(is_rejected, self._check_columns[index])] = np.nan
        return True

    def _find_row_axes(self, row: Floats) -> list[int | None]:
        """Return the axis of each check that has one element per row, if it is the only one that grows with them."""
        inputs = ({FEATURES_NAME: row[:, : self._feature_count].repeat(count, axis=0)} for count in (1, 2))
        row_axes: list[int | None] = []
        for single, double in zip(*(self._session.compute_outputs(item)[1:] for item in inputs), strict=True):
            axes = [axis for axis, size in enumerate(double.shape) if single.shape[axis : axis + 1] != (size,)]
            row_axes.append(axes[0] if len(axes) == 1 and double.shape[axes[0]] == 2 else None)
        return row_axes

    def _compute_slices(self, rows: Floats, slice_rows: int) -> Floats:
        starts = range(0, len(rows), slice_rows)
        return np.concatenate([self.compute_logits(rows[start : start + slice_rows]) for start in starts])
