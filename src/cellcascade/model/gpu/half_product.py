"""Matrix products with float16 operands, whose inputs, sums and results keep the range of float32."""

import math

import torch
from torch import Tensor

from cellcascade.model.onnx.float16_emulation import MAX_HALF_WEIGHT, MIN_HALF_SCALE


class HalfProduct:
    """Computes `values @ weight + bias`.

    The weight and each row are scaled by their largest magnitudes before they are rounded. No operand can then
    overflow, and a row's result does not depend on its batch.
    """

    def __init__(self, weight: Tensor) -> None:
        self._weight_scale = max(float(weight.abs().amax()) / MAX_HALF_WEIGHT, MIN_HALF_SCALE)
        self._weight = (weight / self._weight_scale).half()
        if not weight.is_cuda:  # PyTorch has no such kernel for CPUs. A product of two float16 values is exact.
            self._weight = self._weight.float()

    def __call__(self, values: Tensor, bias: Tensor | None = None) -> Tensor:
        rows = values.reshape(-1, values.shape[-1])
        row_scales = torch.linalg.vector_norm(rows, math.inf, 1, keepdim=True).clamp_min_(MIN_HALF_SCALE)
        rounded = torch.div(rows, row_scales, out=torch.empty_like(rows, dtype=torch.float16))
        if rows.is_cuda:
            product = torch.mm(rounded, self._weight, out_dtype=torch.float32)
        else:
            product = rounded.float() @ self._weight
        bias = product.new_zeros(()) if bias is None else bias
        product = torch.addcmul(bias, product, row_scales, value=self._weight_scale)
        return product.reshape(*values.shape[:-1], -1)
