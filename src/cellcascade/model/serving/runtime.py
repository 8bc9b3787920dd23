"""Selects the inference implementation for a model."""

from typing import NamedTuple, Protocol

import numpy as np

from cellcascade.model.onnx.graph import parse_graph
from cellcascade.model.onnx.mlp_graph import build_mlp_graph
from cellcascade.model.onnx.session import OnnxRuntime
from cellcascade.model.serving.mlp import MlpRuntime, list_layers
from cellcascade.model.spec import Floats, Model

_EVALUATION_BATCH_ROWS = 1024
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
    layers = list_layers(model.tensors) if model.spec.kind == "mlp" else []
    large_layers = [index for index in range(1, len(layers)) if layers[index][0].size >= _MIN_QUANTIZED_WEIGHT_COUNT]
    if layers and not large_layers and not for_hub:
        return MlpRuntime(model)
    if layers:
        graph, tensors = build_mlp_graph(model, quantized_layers=large_layers, for_large_batches=for_hub)
    else:
        graph, tensors = parse_graph(model), model.tensors
    return OnnxRuntime(model.spec, graph, tensors, options.thread_count)


def compute_all_logits(model: Model, rows: Floats, for_hub: bool = False) -> Floats:
    """Evaluate `model` once on any number of `rows`, in bounded memory."""
    runtime = load_runtime(model, for_hub)
    logits = np.empty((len(rows), model.spec.logit_count), np.float32)
    for start in range(0, len(rows), _EVALUATION_BATCH_ROWS):
        batch = slice(start, start + _EVALUATION_BATCH_ROWS)
        logits[batch] = runtime.compute_logits(rows[batch])
    return logits
