"""Finds the masked classes of probabilities that a graph computes from sigmoids or softmaxes.

A probability of 0 proves no mask, because a sigmoid rounds to 0 from a logit of about -18. A copy of the graph's last
nodes therefore runs on activations that ignore every logit except those of a mask.
"""

import copy
import functools
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.onnx.graph import NodeList, get_attributes
from cellcascade.model.onnx.output_kind import ACTIVATION_OPERATORS, OutputAnalyzer
from cellcascade.model.serving.heads import MIN_MASKED_LOGIT_GAP

_MAX_UNMASKED_GAP = float(np.nextafter(np.float32(MIN_MASKED_LOGIT_GAP), 0))


def add_mask_indicator(
    nodes: NodeList, name: str, analyzer: OutputAnalyzer, tensors: Mapping[str, NDArray[Any]]
) -> str | None:
    """Add a value with the shape of the probabilities `name` that is about 0 only for a masked class.

    Add nothing, and return None, if no activation before `name` can have a masked logit.
    """

    @functools.cache
    def copy_value(value: str) -> str:
        node = analyzer.get_probability_node(value)
        if node is None:
            return value
        if node.op_type in ACTIVATION_OPERATORS:
            if not analyzer.can_mask_logits(logits := node.input[0], tensors):
                return value
            attributes = get_attributes(node)
            logits = nodes.add_node("LogSoftmax", logits, **attributes) if node.op_type != "Sigmoid" else logits
            masks = nodes.add_node("Shrink", logits, lambd=_MAX_UNMASKED_GAP)
            return nodes.add_node(node.op_type, masks, **attributes)
        inputs = [copy_value(item) for item in node.input]
        if inputs == node.input:
            return value
        node = copy.deepcopy(node)
        node.input[:], node.output[:] = inputs, [f"{value}/mask/{len(nodes)}/{item}" for item in node.output]
        nodes.append(node)
        return f"{value}/mask/{len(nodes) - 1}/{value}"

    return None if (indicator := copy_value(name)) == name else indicator
