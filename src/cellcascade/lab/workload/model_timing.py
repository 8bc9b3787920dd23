"""Times the hub model alone on the CPUs of each hub machine, because speed varies between CPUs and over minutes."""

import asyncio
import os
import time
from collections import defaultdict
from collections.abc import Collection, Mapping

import msgspec
import numpy as np

from cellcascade.config.fleet import Role
from cellcascade.lab.cluster.host import Host
from cellcascade.lab.cluster.placement import restrict_affinity
from cellcascade.lab.history import MODEL_TIMINGS_NAME, ModelTiming
from cellcascade.lab.workload.models import load_pair
from cellcascade.model.serving.runtime import Runtime, load_runtime
from cellcascade.model.spec import Floats

_BATCH_ROW_COUNTS = (48, 96, 240)
"""The matrix kernels are fastest at multiples of 12 rows. The runtime splits a batch of more than 240."""
_CONCURRENT_TIMING_S = 0.5


def record_model_timing(host: Host) -> None:
    """Append a ModelTiming of the last hub model that the scenario publishes, if `model.hub_timing_s` is set."""
    machine_ids = host.plan.list_nodes(host.paths.host_index, Role.HUB)
    if (duration_s := host.plan.scenario.model.hub_timing_s) and machine_ids:
        cpus = {machine_id: host.reserved_cpus.get(machine_id) or os.sched_getaffinity(0) for machine_id in machine_ids}
        _append_timing(host, ModelTiming(_time_model(*_load_hub_model(host), cpus, duration_s)))


async def record_concurrent_timings(host: Host) -> None:
    """Time the model on the reserved CPUs of a killed hub machine. Busy cores are slower than those of an idle host."""
    machine_ids = host.plan.list_nodes(host.paths.host_index, Role.HUB)
    if not (host.plan.scenario.model.hub_timing_s and host.plan.scenario.quotas.hub_cpu_count and machine_ids):
        return
    runtime, features = await asyncio.to_thread(_load_hub_model, host)
    while True:
        stopped_ids = {daemon.plan.name for daemon in host.daemons if daemon.is_stopped()} & set(machine_ids)
        if cpus := {node_id: host.reserved_cpus[node_id] for node_id in stopped_ids & host.reserved_cpus.keys()}:
            rates = await asyncio.to_thread(_time_model, runtime, features, cpus, _CONCURRENT_TIMING_S)
            _append_timing(host, ModelTiming(dict.fromkeys(machine_ids, max(rates.values())), time.monotonic_ns()))
        else:
            await asyncio.sleep(_CONCURRENT_TIMING_S)


def _append_timing(host: Host, timing: ModelTiming) -> None:
    host.appender.append_bytes(host.paths.host_history / MODEL_TIMINGS_NAME, msgspec.json.encode(timing) + b"\n")


def _load_hub_model(host: Host) -> tuple[Runtime, Floats]:
    """Return the runtime and rows for it."""
    model = load_pair(host.paths.plan, [host.plan.first_pair, *host.plan.published_pairs.values()][-1]).hub
    runtime = load_runtime(model, for_hub=True)
    features = np.random.default_rng(0).standard_normal((max(_BATCH_ROW_COUNTS), model.spec.feature_count), np.float32)
    for row_count in 2 * _BATCH_ROW_COUNTS:  # The first two calls of each size allocate memory.
        runtime.compute_logits(features[:row_count])
    return runtime, features


def _time_model(
    runtime: Runtime, features: Floats, cpus_by_machine: Mapping[str, Collection[int]], duration_s: float
) -> dict[str, float]:
    """Alternate machines and batch sizes for `duration_s` of CPU time, which excludes the time of other processes."""
    elapsed_s, round_count = defaultdict[tuple[str, int], float](float), 0
    while sum(elapsed_s.values()) < duration_s:
        for machine_id, cpus in cpus_by_machine.items():
            with restrict_affinity(cpus):
                runtime.compute_logits(features[:1])  # Load the weights into this CPU's cache.
                for row_count in _BATCH_ROW_COUNTS:
                    start_s = time.thread_time()
                    runtime.compute_logits(features[:row_count])
                    elapsed_s[machine_id, row_count] += time.thread_time() - start_s
        round_count += 1
    return {
        machine_id: max(round_count * count / elapsed_s[machine_id, count] for count in _BATCH_ROW_COUNTS)
        for machine_id in cpus_by_machine
    }
