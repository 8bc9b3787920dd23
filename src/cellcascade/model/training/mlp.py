"""Backpropagation and gradient descent for the built-in MLP."""

from collections.abc import Callable, Iterable, Iterator, Mapping

import numpy as np

from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.mlp import INPUT_OFFSET_NAME, INPUT_SCALE_NAME, list_layers
from cellcascade.model.spec import Floats, LabelledRows, Model, ModelSpec
from cellcascade.model.training.dense import limit_learning_rate, limit_row_norms, multiply_in_slices, update_weight


def train_mlp(
    model: Model, parameters: dict[str, Floats], batches: Iterable[LabelledRows], learning_rate: float
) -> Iterator[None]:
    """The Trainer of the built-in model."""

    def apply_gradient(layer_name: str, inputs: Floats, output_gradient: Floats) -> Iterator[None]:
        inputs = limit_row_norms(inputs)
        output_step = output_gradient * limit_learning_rate(inputs, learning_rate)
        parameters[f"{layer_name}.bias"] -= output_step.sum(axis=0)
        return update_weight(parameters[f"{layer_name}.weight"], inputs, output_step)

    return backpropagate_batches(model.spec, model.tensors | parameters, batches, apply_gradient)


def backpropagate_batches(
    spec: ModelSpec,
    tensors: Mapping[str, Floats],
    batches: Iterable[LabelledRows],
    apply_gradient: Callable[[str, Floats, Floats], Iterator[None]],
) -> Iterator[None]:
    """For each batch and trainable layer, run `apply_gradient(layer_name, inputs, output_gradient)`."""
    layers, softmax = list_layers(tensors), HeadSoftmax(spec.heads)
    trainable_names = {tensor.name for tensor in spec.tensors if tensor.trainable}
    first_index = 0 if "layer0.weight" in trainable_names else 1
    for batch in batches:
        inputs = [batch.features[:, : spec.feature_count]]
        if INPUT_OFFSET_NAME in tensors:
            inputs[0] = (inputs[0] - tensors[INPUT_OFFSET_NAME]) * tensors[INPUT_SCALE_NAME]
        for weight, bias in layers[:-1]:
            product = yield from multiply_in_slices(inputs[-1], weight)
            inputs.append(np.maximum(product + bias, 0))
        gradient = softmax.compute_logit_gradient(inputs[-1] @ layers[-1][0] + layers[-1][1], batch)
        for index in reversed(range(first_index, len(layers))):
            output_gradient = gradient
            if index > first_index:
                gradient = (yield from multiply_in_slices(gradient, layers[index][0].T)) * (inputs[index] > 0)
            yield from apply_gradient(f"layer{index}", inputs[index], output_gradient)
