"""What the processes of the hub benchmark share."""

import os
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.lab.scenario.plan import load_plan
from cellcascade.lab.workload.models import load_pair
from cellcascade.model.litert.marker import set_litert_marker
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.runtime import RuntimeOptions, load_runtime
from cellcascade.model.spec import Floats

System = Literal["cellcascade", "mosec", "grpc"]

PEER_PORT = 8000
WARMUP_S = 0.5
DISTINCT_ROW_COUNT = 4096


class LoadStep(msgspec.Struct):
    """The requests of one load process. The measurement starts WARMUP_S after `start_s`."""

    requests_per_s: float
    rows_per_request: int
    start_s: float
    duration_s: float
    activation_s: float = 0.0
    """The towers move to generation 2, one by one, during this final part of the step."""


class StepResult(msgspec.Struct):
    latencies_ms: bytes
    """One float32 per request, from its scheduled time. It is infinite unless every row got an answer."""
    wrong_answer_count: int


class Reference(NamedTuple):
    """The rows of all requests, and their answers on the CPU by generation."""

    features: Floats
    decision_types: NDArray[np.uint8]
    logits: Floats
    """Of the peers, whose runtime may round differently."""
    probabilities: Floats


def write_reference(plan_directory: Path) -> None:
    plan, random = load_plan(plan_directory), np.random.default_rng(0)
    features = random.standard_normal((DISTINCT_ROW_COUNT, plan.scenario.load.feature_count), np.float32)
    decision_types = random.integers(len(plan.first_pair.gates), size=DISTINCT_ROW_COUNT, dtype=np.uint8)
    logits, probabilities, options = [], [], RuntimeOptions(len(os.sched_getaffinity(0)))
    for stored in (plan.first_pair, *plan.published_pairs.values()):
        pair = load_pair(plan_directory, stored)
        logits.append(load_runtime(set_litert_marker(pair.hub, is_set=False), options=options).compute_logits(features))
        own_logits = load_runtime(pair.hub, options=options).compute_logits(features)
        gate = ConfidenceGate(pair.hub.spec.heads, pair.gates)
        probabilities.append(gate.compute_hub_probabilities(own_logits, decision_types))
    np.savez(plan_directory / "reference.npz", features, decision_types, logits, probabilities)


def read_reference(plan_directory: Path) -> Reference:
    return Reference(*np.load(plan_directory / "reference.npz").values())


class PeerModel:
    """The hub model in ONNX Runtime or on the GPU. A peer returns raw logits, which spares it the softmax."""

    def __init__(self, plan_directory: Path) -> None:
        plan = load_plan(plan_directory)
        model = set_litert_marker(load_pair(plan_directory, plan.first_pair).hub, is_set=False)
        self._spec = model.spec
        self._runtime = load_runtime(model, True, RuntimeOptions(gpu_device=plan.fleet.workers.gpu_device))

    def answer_requests(self, payloads: list[bytes]) -> list[bytes]:
        features = np.frombuffer(b"".join(payloads), np.float32).reshape(-1, self._spec.feature_count)
        logits = self._runtime.compute_logits(features)
        output, feature_count, logit_count = logits.tobytes(), features.shape[1], logits.shape[1]
        responses, start = [], 0
        for payload in payloads:
            stop = start + len(payload) // feature_count * logit_count
            responses.append(output[start:stop])
            start = stop
        return responses
