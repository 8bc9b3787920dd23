"""Describes the active generation in the Open Inference Protocol, and in Triton's model configuration extension."""

from cellcascade import __version__
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType
from cellcascade.tower.api.inference_tensors import MAX_ELEMENT_COUNT, MAX_ROW_COUNT, list_outputs

SERVER_METADATA = {
    "name": "cellcascade",
    "version": __version__,
    "extensions": ["binary_tensor_data", "model_configuration", "outcomes"],
}
_SCALAR_SHAPE = (1,)
"""perf_analyzer cannot send an input that has only the row axis."""
_INPUT_DATATYPES = {"float32": "FP32", "int32": "INT32", "int64": "INT64"}


def describe_model(model: ServedModel, decision_type: DecisionType) -> dict[str, object]:
    return {
        "name": decision_type.label,
        "versions": [str(model.generation)],
        "platform": "cellcascade",
        "inputs": [
            {"name": item.name, "datatype": _INPUT_DATATYPES[item.dtype], "shape": [-1, *(item.shape or _SCALAR_SHAPE)]}
            for item in model.schema.inputs
        ],
        "outputs": [
            {"name": name, "datatype": datatype, "shape": [-1, *shape]}
            for name, datatype, shape in list_outputs(model.class_counts[decision_type])
        ],
        "class_names": model.schema.get_output(decision_type.label).class_names,
    }


def describe_configuration(model: ServedModel, decision_type: DecisionType) -> dict[str, object]:
    value_count = sum(item.value_count for item in model.schema.inputs)
    return {
        "name": decision_type.label,
        "platform": "cellcascade",
        "max_batch_size": min(MAX_ROW_COUNT, MAX_ELEMENT_COUNT // value_count),
        "input": [
            {
                "name": item.name,
                "data_type": f"TYPE_{_INPUT_DATATYPES[item.dtype]}",
                "dims": item.shape or _SCALAR_SHAPE,
                "optional": len(item.defaults) == item.value_count,
            }
            for item in model.schema.inputs
        ],
        "output": [
            {"name": name, "data_type": f"TYPE_{datatype.replace('BYTES', 'STRING')}", "dims": shape}
            for name, datatype, shape in list_outputs(model.class_counts[decision_type])
        ],
    }
