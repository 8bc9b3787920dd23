"""Models with layers that are large enough for reduced precision."""

import numpy as np

from cellcascade.model.format.tensors import replace_spec, replace_tensors
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.spec import DecisionType, Head

HEADS = (Head(DecisionType.HANDOFF, 2),)


def create_reduced_model(seed=0, precision="int8", widths=(4, 256, 256, 256)):
    device = "gpu" if precision == "float16" else "cpu"
    return replace_spec(create_mlp(widths, HEADS, seed), precision=precision, device=device)


def tune_model(model, seed=0, relative_deviation=0.05):
    generator = np.random.default_rng(seed)
    tensors = {item.name: model.tensors[item.name] for item in model.spec.tensors if item.trainable}
    return replace_tensors(
        model,
        {
            name: array + relative_deviation * array.std() * generator.standard_normal(array.shape, np.float32)
            for name, array in tensors.items()
        },
    )
