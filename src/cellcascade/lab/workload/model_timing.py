"""Times the hub model alone on the CPUs of each hub machine, because speed varies between CPUs and over minutes."""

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
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import Model

_BATCH_ROW_COUNTS = (48, 96, 192, 256)
"""The matrix kernels are fastest at multiples of 12 rows. The runtime splits a batch of more than 256."""


def record_model_timing(host: Host) -> None:
    """Append a ModelTiming of the last hub model that the scenario publishes, if `model.hub_timing_s` is set."""
    plan = host.plan
    machine_ids = plan.list_nodes(host.paths.host_index, Role.HUB)
    if plan.scenario.model.hub_timing_s and machine_ids:
        model = load_pair(host.paths.plan, [plan.first_pair, *plan.published_pairs.values()][-1]).hub
        cpus = {machine_id: host.reserved_cpus.get(machine_id) or os.sched_getaffinity(0) for machine_id in machine_ids}
        line = msgspec.json.encode(time_model(model, cpus, plan.scenario.model.hub_timing_s)) + b"\n"
        host.appender.append_bytes(host.paths.host_history / MODEL_TIMINGS_NAME, line)


def time_model(model: Model, cpus_by_machine: Mapping[str, Collection[int]], duration_s: float) -> ModelTiming:
    """Alternate machines and batch sizes for `duration_s` of CPU time, which excludes the time of other processes."""
    runtime = load_runtime(model, for_hub=True)
    features = np.random.default_rng(0).standard_normal((max(_BATCH_ROW_COUNTS), model.spec.feature_count), np.float32)
    for row_count in 2 * _BATCH_ROW_COUNTS:  # The first two calls of each size allocate memory.
        runtime.compute_logits(features[:row_count])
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
    return ModelTiming(
        {
            machine_id: max(round_count * count / elapsed_s[machine_id, count] for count in _BATCH_ROW_COUNTS)
            for machine_id in cpus_by_machine
        }
    )
