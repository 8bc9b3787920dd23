"""A patch is an encoded update. It defines a generation's model from its parent's."""

from cellcascade.delta.codec import parse_update
from cellcascade.model.format.tensors import get_trainable_vector, replace_trainable_vector
from cellcascade.model.spec import Model


def apply_patch(model: Model, patch: bytes | memoryview) -> Model:
    """Return the patched model, which is the same on any CPU. It shares its frozen tensors with `model`."""
    update = parse_update(patch, model.spec.parameter_count)
    vector = get_trainable_vector(model)
    update.add_to(vector)
    return replace_trainable_vector(model, vector)
