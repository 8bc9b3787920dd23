"""Loads and measures the hub models of one worker process."""

import time
from collections.abc import Hashable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_store import load_spec
from cellcascade.hub.escalation.model_needs import estimate_load_bytes, get_structure
from cellcascade.model.format.tensors import assemble_model
from cellcascade.model.serving.cost import ModelCost, measure_cost
from cellcascade.model.serving.runtime import Runtime, RuntimeOptions, load_runtime
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, Model, ModelSpec
from cellcascade.node.limits import measure_available_bytes
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk


class LoadedModel(NamedTuple):
    model: ServedModel
    cost: ModelCost
    rows_per_s: float
    """The rate of all workers of the machine together."""


class _Timing(NamedTuple):
    thread_count: int
    cost: ModelCost


@dataclass
class _MeasuredRuntime:
    runtime: Runtime
    description: Model
    """The model without its tensors."""
    cost: ModelCost
    rows_per_s: float

    def compute_logits(self, rows: Floats) -> Floats:
        return self.runtime.compute_logits(rows)


class ModelLoader:
    """Hashes each blob after copying it into private memory, so no damage to a file can change an answer."""

    def __init__(
        self,
        data_directory: Path,
        worker_count: int,
        core_count: float,
        gpu_device: str | None,
        gpu_error: str | None = None,
    ) -> None:
        self._blobs = BlobStore(FileDisk(data_directory))
        self._worker_count = worker_count
        self._core_count = core_count
        self._gpu_device = gpu_device
        self._gpu_error = gpu_error or "this machine lacks one of them"
        self._copies: WeakValueDictionary[BlobRef, NDArray[np.uint8]] = WeakValueDictionary()
        """Generations share the tensors that their runtimes read in place."""
        self._runtimes: WeakValueDictionary[BlobRef, _MeasuredRuntime] = WeakValueDictionary()
        """By spec. A rollback to resident weights therefore needs neither time nor memory."""
        self._timings: dict[Hashable, _Timing] = {}
        """By structure."""

    def load_model(self, manifest: Manifest) -> LoadedModel:
        if (runtime := self._runtimes.get(spec_ref := manifest.hub.spec)) is None:
            runtime = self._runtimes[spec_ref] = self._load_runtime(load_spec(self._blobs, spec_ref))
        served = ServedModel(
            manifest.number, manifest.feature_count, manifest.gates, runtime.description, True, runtime
        )
        served.checksum = manifest.content_checksum
        return LoadedModel(served, runtime.cost, runtime.rows_per_s)

    def _load_runtime(self, spec: ModelSpec) -> _MeasuredRuntime:
        if spec.device == "gpu" and self._gpu_device is None:
            raise InputError(f"the hub model needs a CUDA GPU and the `gpu` extra; {self._gpu_error}")
        model = assemble_model(spec, {ref: self._copy_blob(ref) for ref in spec.list_blobs()})
        is_new = (structure := get_structure(spec)) not in self._timings
        timing = self._timings.get(structure)
        if timing and timing.thread_count > 1:  # A timing would compete for the cores with the generation in service.
            runtime = load_runtime(model, True, RuntimeOptions(timing.thread_count))
        else:
            runtime, timing = self._measure_model(model, 1)
        thread_count = timing.cost.count_threads(self._core_count / self._worker_count)
        if is_new and spec.device == "cpu" and thread_count > 1 and self._has_memory_for_trial(spec):
            threaded_runtime, threaded = self._measure_model(model, thread_count)
            if threaded.cost.is_much_faster(timing.cost):
                runtime, timing = threaded_runtime, threaded
        self._timings[structure] = timing
        concurrency = 1 if spec.device == "gpu" else min(self._worker_count, self._core_count)
        description = Model(model.spec, {}, schema=model.schema)
        return _MeasuredRuntime(runtime, description, timing.cost, concurrency * timing.cost.compute_hub_rows_per_s())

    def _has_memory_for_trial(self, spec: ModelSpec) -> bool:
        """A threaded runtime is loaded beside the first, beyond what the pool reserved. Each worker may do so now."""
        return self._worker_count * estimate_load_bytes(self._blobs, spec)[0] <= measure_available_bytes()

    def _measure_model(self, model: Model, thread_count: int) -> tuple[Runtime, _Timing]:
        runtime = load_runtime(model, True, RuntimeOptions(thread_count, self._gpu_device))
        get_time_s = time.perf_counter if model.spec.device == "gpu" or thread_count > 1 else time.thread_time
        return runtime, _Timing(
            thread_count, measure_cost(runtime.compute_logits, model.spec.feature_count, get_time_s)
        )

    def _copy_blob(self, ref: BlobRef) -> memoryview:
        if (copy := self._copies.get(ref)) is None:
            copy = self._copies[ref] = np.frombuffer(self._blobs.read_blob(ref), np.uint8)
        return copy.data
