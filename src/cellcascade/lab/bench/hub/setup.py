"""What the processes of the hub benchmark share."""

from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from cellcascade.lab.scenario.plan import load_plan
from cellcascade.lab.workload.models import load_pair
from cellcascade.model.serving.runtime import load_runtime

System = Literal["cellcascade", "mosec", "grpc"]

PEER_PORT = 8000
WARMUP_S = 0.5


class LoadStep(msgspec.Struct):
    """Poisson requests from one load process. The measurement starts WARMUP_S after `start_s`."""

    requests_per_s: float
    rows_per_request: int
    start_s: float
    duration_s: float


class StepResult(msgspec.Struct):
    latencies_ms: bytes
    """One float32 per request, from its scheduled time. It is infinite unless every row got an answer."""
    wrong_answer_count: int


class PeerModel:
    """The hub model in the runtime that hub workers use. A peer returns raw logits, which spares it the softmax."""

    def __init__(self, plan_directory: Path) -> None:
        model = load_pair(plan_directory, load_plan(plan_directory).first_pair).hub
        self._spec = model.spec
        self._runtime = load_runtime(model, for_hub=True)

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
