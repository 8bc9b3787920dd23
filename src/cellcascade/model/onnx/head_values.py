"""Finds the values of a graph on which the logits of one decision type depend."""

import onnx

from cellcascade.model.onnx.graph import iterate_input_names
from cellcascade.model.spec import DecisionType


def get_logits_name(decision_type: DecisionType) -> str:
    """Return the name of a head's logits in an imported graph."""
    return f"cellcascade/{decision_type.label}"


def get_combined_logits_name(decision_type: DecisionType) -> str:
    """Return the name of a head's logits in a graph of `combine_heads`."""
    return f"{decision_type.label}.cellcascade/head"


def map_dependent_types(graph: onnx.GraphProto, output_names: list[str]) -> dict[str, set[DecisionType]]:
    """Return, for each value that `output_names` need, the decision types whose columns depend on it.

    Nodes after a concatenation of heads, such as an adapter's or an export's, never mix their columns.
    """
    dependent_types = {name: set(DecisionType) for name in output_names}
    for node in reversed(graph.node):
        types = {item for name in node.output for item in dependent_types.get(name, ())}
        for name in filter(None, iterate_input_names(node)):
            own_types = _find_head_types(name) if node.op_type == "Concat" else None
            dependent_types.setdefault(name, set()).update(types & own_types if own_types else types)
    return dependent_types


def _find_head_types(name: str) -> set[DecisionType]:
    """Each import or combination adds a prefix to the names."""
    return {item for item in DecisionType if name.endswith((get_logits_name(item), get_combined_logits_name(item)))}
