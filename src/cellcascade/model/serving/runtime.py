"""Selects the inference implementation for a model."""

import dataclasses
import importlib.util
import math
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, Protocol

import numpy as np
import onnx
from numpy.typing import NDArray

from cellcascade.background.shared_memory import share_arrays
from cellcascade.errors import InputError
from cellcascade.model import batch_process
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.litert.conversion import convert_graph
from cellcascade.model.litert.marker import is_served_by_litert
from cellcascade.model.litert.runtime import LiteRtRuntime, release_pages
from cellcascade.model.onnx.graph import parse_graph
from cellcascade.model.onnx.legacy_tables import find_legacy_tables
from cellcascade.model.onnx.mlp_graph import build_mlp_graph
from cellcascade.model.onnx.quantization import quantize_graph
from cellcascade.model.onnx.session import OnnxRuntime
from cellcascade.model.serving.mlp import MlpRuntime, list_layers
from cellcascade.model.spec import Floats, Model

_EVALUATION_BATCH_ROWS = 1024
_MIN_THREAD_ROWS = 64
_LITERT_FILE_NAME = "litert"
_MIN_QUANTIZED_WEIGHT_COUNT = 1 << 19


class Runtime(Protocol):
    def compute_logits(self, rows: Floats) -> Floats:
        """Return a new array with the logits of `rows`, of which the model reads the leading columns.

        Apart from float32 rounding, a row's logits do not depend on the other rows. They are NaN or infinite if the
        model cannot evaluate the row. A runtime on the CPU is thread-safe.
        """


class RuntimeOptions(NamedTuple):
    thread_count: int = 1
    """The threads that share one call on the CPU."""
    gpu_device: str | None = None
    """The PyTorch device of models that were published for a GPU. Without one, they run on the CPU in float32."""


DEFAULT_OPTIONS = RuntimeOptions()


def load_runtime(model: Model, for_hub: bool = False, options: RuntimeOptions = DEFAULT_OPTIONS) -> Runtime:
    """Return the runtime with which a tower, or a hub if `for_hub` is set, serves `model`."""
    if (process := batch_process.current) and needs_quantization(model):  # Other runtimes cost little there.
        options = options._replace(thread_count=process.thread_count)
        return process.reuse_runtime((model.spec, for_hub), lambda: _create_runtime(model, for_hub, options))
    return _create_runtime(model, for_hub, options)


def _create_runtime(model: Model, for_hub: bool, options: RuntimeOptions) -> Runtime:
    if model.spec.device == "gpu" and options.gpu_device:
        return _load_gpu_runtime(model, options.gpu_device)
    if model.spec.kind == "onnx" and model.graph is None:  # Only `quantize_model` returns such a model.
        return LiteRtRuntime(model.spec, model.tensors[_LITERT_FILE_NAME], options.thread_count)
    is_quantized = needs_quantization(model)
    if model.spec.kind == "mlp" and not (is_quantized or for_hub or find_legacy_tables(model)):
        return MlpRuntime(model)
    graph, tensors = build_graph(model, for_large_batches=for_hub and not is_quantized)  # Conv has no int8 form here.
    if is_quantized and is_served_by_litert(graph):
        data, matrix_offset = convert_graph(model.spec, graph, tensors)
        runtime = LiteRtRuntime(model.spec, data, options.thread_count)
        release_pages(data[matrix_offset:])
        return runtime
    if is_quantized:
        graph, tensors = quantize_graph(graph, tensors)
    return OnnxRuntime(model.spec, graph, tensors, options.thread_count)


def needs_quantization(model: Model) -> bool:
    if model.spec.format_version == 1 and model.spec.kind == "mlp":  # Large ones were calibrated in int8.
        return any(weight.size >= _MIN_QUANTIZED_WEIGHT_COUNT for weight, _ in list_layers(model.tensors)[1:])
    return model.spec.precision == "int8"


def quantize_model(model: Model) -> Model:
    """Do the quantization of `load_runtime` in advance, for a tower. The result is valid only for `load_runtime`."""
    graph, tensors = build_graph(model)
    model = replace_spec(model, kind="onnx", precision="float32", tensors=())
    if is_served_by_litert(graph):
        return Model(
            model.spec, {_LITERT_FILE_NAME: convert_graph(model.spec, graph, tensors).data}, None, model.schema
        )
    graph, tensors = quantize_graph(graph, tensors)
    return dataclasses.replace(model, graph=graph.SerializeToString(), tensors=share_arrays(tensors))


def build_graph(model: Model, for_large_batches: bool = False) -> tuple[onnx.ModelProto, dict[str, NDArray[Any]]]:
    """Return the float32 graph of a model of either kind, and the tensors that it refers to."""
    if model.spec.kind == "mlp":
        return build_mlp_graph(model, for_large_batches)
    return parse_graph(model), model.tensors


def _load_gpu_runtime(model: Model, device: str) -> Runtime:
    if importlib.util.find_spec("torch") is None:
        raise InputError("a model for GPU hubs needs PyTorch: install cellcascade with the `gpu` extra")
    try:
        from cellcascade.model.gpu.runtime import GpuRuntime
    except Exception as error:  # PyTorch raises ImportError, OSError or others, depending on the broken library.
        raise InputError(f"a model for GPU hubs needs PyTorch, which cannot be imported: {error!r}") from error
    return GpuRuntime(model.spec, *build_graph(model), device)


def compute_all_logits(model: Model, rows: Floats, for_hub: bool = False) -> Floats:
    """Evaluate `model` once on any number of `rows`, in bounded memory."""
    runtime = load_runtime(model, for_hub)
    logits = np.empty((len(rows), model.spec.logit_count), np.float32)
    process, batch_row_count, error_handling = batch_process.current, _EVALUATION_BATCH_ROWS, np.geterr()
    run_batches: Callable[..., Iterator[None]] = map
    is_large = model.spec.parameter_count >= batch_process.MIN_SHARED_WEIGHT_COUNT
    if process and is_large and isinstance(runtime, MlpRuntime):  # The other runtimes have threads of their own.
        share = math.ceil(len(rows) / process.thread_count)
        run_batches, batch_row_count = process.executor.map, min(max(share, _MIN_THREAD_ROWS), batch_row_count // 2)

    def compute_batch(start: int) -> None:
        with np.errstate(**error_handling):  # A thread does not inherit it.
            logits[start : start + batch_row_count] = runtime.compute_logits(rows[start : start + batch_row_count])

    list(run_batches(compute_batch, range(0, len(rows), batch_row_count)))
    return logits
