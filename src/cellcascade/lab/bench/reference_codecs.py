"""The codecs that the sync benchmark compares with the production codec, each set to compress at least 20 times.

Each returns the vector that the receiver would decode, and the size of the encoding.
"""

from collections.abc import Callable

import numpy as np

from cellcascade.delta.codec import BLOCK_SIZE, compute_update_bytes
from cellcascade.model.format.tensors import split_trainable_vector
from cellcascade.model.spec import Floats, ModelSpec

Codec = Callable[[Floats, ModelSpec], tuple[Floats, int]]

_TOP_K_SHARE = 0.045
_RANK = 5


def compress_signs(vector: Floats, spec: ModelSpec) -> tuple[Floats, int]:
    """Keep the signs and each block's mean magnitude, without a transform."""
    blocks = np.pad(vector, (0, -len(vector) % BLOCK_SIZE)).reshape(-1, BLOCK_SIZE)
    decoded = np.copysign(np.abs(blocks).mean(axis=1, keepdims=True), blocks)
    return decoded.reshape(-1)[: len(vector)], compute_update_bytes(spec.parameter_count)


def compress_top_k(vector: Floats, spec: ModelSpec) -> tuple[Floats, int]:
    """Keep the largest values, each as a float16 and a 16-bit index gap."""
    kept_count = int(spec.parameter_count * _TOP_K_SHARE)
    indices = np.argpartition(np.abs(vector), -kept_count)[-kept_count:]
    decoded = np.zeros_like(vector)
    decoded[indices] = vector[indices].astype(np.float16)
    return decoded, 4 * kept_count


def compress_low_rank(vector: Floats, spec: ModelSpec) -> tuple[Floats, int]:
    """Keep float16 factors of each matrix, found by subspace iteration, and the biases in float32."""
    decoded, size_bytes = vector.copy(), 0
    for tensor in split_trainable_vector(spec, decoded).values():
        if tensor.ndim == 1:
            size_bytes += tensor.nbytes
            continue
        right = np.random.default_rng(0).standard_normal((_RANK, tensor.shape[1]), np.float32)
        for _ in range(3):
            left = np.linalg.qr(tensor @ right.T).Q
            right = left.T @ tensor
        tensor[...] = np.matmul(left.astype(np.float16), right.astype(np.float16), dtype=np.float32)
        size_bytes += 2 * (left.size + right.size)
    return decoded, size_bytes
