"""Selects the inference implementation for a model."""

from typing import Protocol

import numpy as np

from cellcascade.model.serving.mlp import MlpRuntime, list_layers
from cellcascade.model.spec import Floats, Model

_EVALUATION_BATCH_ROWS = 1024
_MIN_QUANTIZED_WEIGHT_COUNT = 1 << 19


class Runtime(Protocol):
    def compute_logits(self, rows: Floats) -> Floats:
        """Return a new array with the logits of `rows`, of which the model reads the leading columns.

        Apart from float32 rounding, a row's logits do not depend on the other rows. They are NaN or infinite if the
        model cannot evaluate the row.
        """


def load_runtime(model: Model, for_hub: bool = False) -> Runtime:
    """Return the runtime with which a tower, or a hub if `for_hub` is set, serves `model`."""
    layers = list_layers(model.tensors) if model.spec.kind == "mlp" else []
    large_layers = [index for index in range(1, len(layers)) if layers[index][0].size >= _MIN_QUANTIZED_WEIGHT_COUNT]
    if layers and not large_layers and not for_hub:
        return MlpRuntime(model)

    # ONNX Runtime adds 35 MB of resident memory, which a tower with a small model does not need.
    from cellcascade.model.onnx.graph import parse_graph
    from cellcascade.model.onnx.mlp_graph import build_mlp_graph
    from cellcascade.model.onnx.session import OnnxRuntime

    if layers:
        return OnnxRuntime(
            model.spec, *build_mlp_graph(model, quantized_layers=large_layers, for_large_batches=for_hub)
        )
    return OnnxRuntime(model.spec, parse_graph(model), model.tensors)


def compute_all_logits(model: Model, rows: Floats, for_hub: bool = False) -> Floats:
    """Evaluate `model` once on any number of `rows`, in bounded memory."""
    runtime = load_runtime(model, for_hub)
    logits = np.empty((len(rows), model.spec.logit_count), np.float32)
    for start in range(0, len(rows), _EVALUATION_BATCH_ROWS):
        batch = slice(start, start + _EVALUATION_BATCH_ROWS)
        logits[batch] = runtime.compute_logits(rows[batch])
    return logits
