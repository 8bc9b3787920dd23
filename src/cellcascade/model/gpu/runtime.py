"""The Runtime of a stored graph on a GPU."""

import bisect
import contextlib
import functools
import weakref
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import onnx
import torch
from numpy.typing import NDArray

from cellcascade.model.gpu.program import ProgramCompiler
from cellcascade.model.spec import Floats, ModelSpec

_CUDA_BATCH_SIZES = (16, 64, 128, 192, 256, 384, 512, 640, 768, 1024, 1280, 1536, 2048)
_CPU_BATCH_SIZES = (2, 16, 64)
_STREAM_COUNT = 32
"""PyTorch takes streams in rotation from a pool of this size for each priority."""


def initialize_device(device: str) -> bool:
    """Return whether `device` exists. Loading the CUDA libraries later would stall a worker that is serving."""
    # TF32 is the default for convolutions, and TORCH_ALLOW_TF32_CUBLAS_OVERRIDE makes it that for products.
    torch.backends.cudnn.allow_tf32 = torch.backends.cuda.matmul.allow_tf32 = False
    if device == "cpu":
        return True
    if not torch.cuda.is_available():
        return False
    _initialize_cublas(device)
    return True


def _initialize_cublas(device: str) -> None:
    matrix = torch.ones(8, 8, device=device)
    torch.addmm(matrix[0], matrix @ matrix, matrix).cpu()


@functools.cache
def _get_streams(device: str) -> tuple[Any, list[Any], Any]:
    """Return the loading stream, the unused capture streams and, with a higher priority, the serving stream.

    A graph keeps using the cuBLAS workspace of the stream that captured it, and some PyTorch versions free that
    workspace with any one such graph (pytorch/pytorch#193402). Each runtime therefore owns its capture stream.
    """
    loading_stream, *capture_streams = {torch.cuda.Stream(device) for _ in range(_STREAM_COUNT)}
    return loading_stream, capture_streams, torch.cuda.Stream(device, priority=-1)


class GpuRuntime:
    """Pads a batch to the next of a few sizes. On CUDA, each size is a captured graph, so that a call is one launch.

    The sizes share their buffers, so only one thread may call it at a time.
    """

    def __init__(
        self, spec: ModelSpec, graph: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]], device: str
    ) -> None:
        """Raise InputError if a GPU cannot compute `graph`."""
        is_cuda = device != "cpu"
        self._device = device
        self._sizes = _CUDA_BATCH_SIZES if is_cuda else _CPU_BATCH_SIZES
        self._features = torch.zeros(self._sizes[-1], spec.feature_count, pin_memory=is_cuda)
        self._logits = torch.zeros(self._sizes[-1], spec.logit_count, pin_memory=is_cuda)
        with torch.cuda.stream(_get_streams(device)[0]) if is_cuda else contextlib.nullcontext():
            compiler = ProgramCompiler(spec, graph, tensors, device)
            self._programs = [self._compile_size(compiler, size) for size in self._sizes]  # They own the weights.
            self._calls = _capture_graphs(self, self._programs, device) if is_cuda else self._programs

    def compute_logits(self, rows: Floats) -> Floats:
        features, logits = self._features.numpy(), self._logits.numpy()
        result = np.empty((len(rows), logits.shape[1]), np.float32)
        for start in range(0, len(rows), len(features)):
            batch = rows[start : start + len(features), : features.shape[1]]
            features[: len(batch)] = batch
            self._calls[bisect.bisect_left(self._sizes, len(batch))]()
            result[start : start + len(batch)] = logits[: len(batch)]
        return result

    def _compile_size(self, compiler: ProgramCompiler, row_count: int) -> Callable[[], object]:
        features, logits, device = self._features[:row_count], self._logits[:row_count], self._device
        run_program = compiler.compile_program(features.to(device))
        return lambda: logits.copy_(run_program(features.to(device, non_blocking=True)), non_blocking=True)


def _capture_graphs(owner: GpuRuntime, programs: list[Callable[[], object]], device: str) -> list[Callable[[], object]]:
    """Return for each of `programs`, in order of size, a function that replays it and waits without the GIL."""
    loading_stream, unused_streams, serving_stream = _get_streams(device)
    if not unused_streams:
        raise MemoryError(f"each of the {_STREAM_COUNT - 1} capture streams belongs to a loaded model")
    graphs, capture_stream = [torch.cuda.CUDAGraph() for _ in programs], unused_streams.pop()
    completion = torch.cuda.Event(blocking=True)  # The default event busy-waits.

    def replay_graph(graph: Any) -> None:
        with torch.cuda.stream(serving_stream):
            graph.replay()
            completion.record()
        completion.synchronize()

    def release_graphs() -> None:
        for graph in graphs:
            graph.reset()
        unused_streams.append(capture_stream)

    weakref.finalize(owner, release_graphs).atexit = False
    with torch.cuda.stream(capture_stream):
        _initialize_cublas(device)
    loading_stream.synchronize()
    torch.cuda.empty_cache()  # Otherwise the memory of the graphs of unloaded generations is never reused.
    memory_pool = torch.cuda.graph_pool_handle()
    for graph, program in zip(reversed(graphs), reversed(programs), strict=True):
        with torch.cuda.stream(capture_stream):
            graph.capture_begin(memory_pool, capture_error_mode="thread_local")  # Another thread is serving.
            try:
                program()
            finally:
                graph.capture_end()
        replay_graph(graph)  # The first replay uploads the graph.
    return [functools.partial(replay_graph, graph) for graph in graphs]
