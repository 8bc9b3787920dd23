"""A generation's tower model, in the serving process and in the background process."""

import asyncio
import functools
import mmap
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from cellcascade.background.jobs import run_job
from cellcascade.background.objects import BackgroundObject
from cellcascade.background.pacing import lower_priority
from cellcascade.generation.manifest import Manifest
from cellcascade.model.serving.fallback import FallbackModel
from cellcascade.model.serving.runtime import needs_quantization, quantize_model
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Gate, Model

_LOADER_THREAD = ThreadPoolExecutor(1, initializer=lower_priority)
"""A runtime cannot be passed between processes. ONNX Runtime releases the interpreter lock while it creates one."""


class TowerModel(ServedModel):
    def __init__(self, generation: int, feature_count: int, gates: Sequence[Gate], model: Model) -> None:
        super().__init__(generation, feature_count, gates, model, for_hub=False)
        self.fallback = FallbackModel(self.heads, gates, self.schema)
        for array in model.tensors.values():  # Otherwise the event loop takes the page faults of a lookup table.
            array.reshape(-1).view("uint8")[:: mmap.PAGESIZE].sum()
        self.background_copy = BackgroundObject(ServedModel, generation, feature_count, gates, model, for_hub=False)


def create_tower_model(manifest: Manifest, model: Model) -> TowerModel:
    """Like `load_tower_model`, for a process that does not serve yet. This blocks."""
    model = quantize_model(model) if needs_quantization(model) else model
    return TowerModel(manifest.number, manifest.feature_count, manifest.gates, model)


async def load_tower_model(manifest: Manifest, model: Model) -> TowerModel:
    if needs_quantization(model):
        model = await run_job(quantize_model, model)
    load_model = functools.partial(TowerModel, manifest.number, manifest.feature_count, manifest.gates, model)
    return await asyncio.get_running_loop().run_in_executor(_LOADER_THREAD, load_model)
