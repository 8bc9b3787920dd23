"""The main thread of a worker: moves requests from its endpoint through the scheduler to the model, and back."""

import math
import select
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor, wait
from typing import NoReturn

import numpy as np

from cellcascade.hub.escalation.endpoint import EscalationEndpoint, Handle
from cellcascade.hub.escalation.model_loader import LoadedModel
from cellcascade.hub.escalation.scheduler import ModelCall, Scheduler
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats

_MIN_OVERLAPPED_CALL_S = 0.001
"""Passing a shorter call to another thread costs more than the overlap gains."""


class ServingLoop:
    def __init__(self, endpoint: EscalationEndpoint, has_spare_processor: bool) -> None:
        """With `has_spare_processor`, a GPU or a second core, a busy worker's I/O continues during model calls."""
        self.busy_since_s = math.inf
        """The start of the current iteration, or infinity while the loop waits for a request."""
        self._endpoint = endpoint
        self._scheduler = Scheduler(endpoint.get_tower_id, time.monotonic())
        self._models: Mapping[int, ServedModel] = {}
        self._model_thread = (
            ThreadPoolExecutor(1, initializer=np.seterr, initargs=("ignore",)) if has_spare_processor else None
        )
        self._unsent_answers: tuple[ModelCall[Handle], Floats] | None = None
        self._iteration_s = 0.0
        self._answered_row_count = 0
        self._model_time_s = self._busy_s = 0.0

    def set_models(self, models: Mapping[int, LoadedModel]) -> None:
        """Serve exactly `models`. Another thread may call this."""
        for loaded in models.values():
            self._scheduler.costs.setdefault(loaded.model, loaded.cost)
        self._models = {number: loaded.model for number, loaded in models.items()}

    def get_totals(self) -> dict[str, float]:
        return {
            "escalations_answered_total": self._answered_row_count,
            "escalations_shed_total": self._scheduler.shed_row_count,
            "escalation_requests_rejected_total": self._endpoint.rejected_request_count,
            "model_seconds_total": self._model_time_s,
            "busy_seconds_total": self._busy_s,
        }

    def serve_forever(self) -> NoReturn:
        while True:
            start_s = self.busy_since_s = time.monotonic()
            self.serve_call()
            self._iteration_s = time.monotonic() - start_s
            self._busy_s += self._iteration_s
            if not (self._scheduler.has_requests() or self._endpoint.has_backlog or self._unsent_answers):
                self.busy_since_s = math.inf
                if (idle_s := self._scheduler.get_poll_interval_s() - self._iteration_s) > 0:
                    select.select([], [], [], idle_s)  # time.sleep fails under libfaketime, which the lab uses.
                self._endpoint.wait_until_readable()

    def serve_call(self) -> None:
        """Receive, and make at most one model call. An overlapped call is answered after the next one has started."""
        self._receive_requests()
        if not self._scheduler.has_requests():
            self._send_responses()
            return
        call = self._scheduler.take_call(time.monotonic())
        is_busy = self._scheduler.rate_controller.is_busy()
        if self._model_thread and is_busy and call.predicted_s >= _MIN_OVERLAPPED_CALL_S:
            future = self._model_thread.submit(_time_call, call)
            self._send_responses(call)
            while wait([future], max(call.predicted_s / 4, _MIN_OVERLAPPED_CALL_S)).not_done:
                self._receive_requests()
            self._record_answers(call, *future.result())
        else:
            self._send_responses(call)
            self._record_answers(call, *_time_call(call))
            self._send_responses()

    def _receive_requests(self) -> None:
        endpoint, controller, start_s = self._endpoint, self._scheduler.rate_controller, time.monotonic()
        rejected_count = endpoint.rejected_request_count
        # The head of a backlog is about to expire. Decoding it only to refuse it would keep the worker behind.
        groups = endpoint.receive_requests(self._models, start_s + 2 * self._iteration_s * endpoint.has_backlog)
        now_s = time.monotonic()
        controller.record_io(now_s - start_s, expired_count=endpoint.rejected_request_count - rejected_count)
        self._scheduler.add_requests(groups, now_s)
        endpoint.rate_limit = controller.get_rate_limit()

    def _record_answers(self, call: ModelCall[Handle], probabilities: Floats, elapsed_s: float) -> None:
        self._scheduler.record_duration(call, elapsed_s)
        self._answered_row_count += len(probabilities)
        self._model_time_s += elapsed_s
        self._unsent_answers = call, probabilities

    def _send_responses(self, next_call: ModelCall[Handle] | None = None) -> None:
        """Send the answers of the previous call, and the refusals of `next_call`."""
        start_s = time.monotonic()
        if self._unsent_answers:
            (call, probabilities), self._unsent_answers = self._unsent_answers, None
            self._endpoint.send_answers(call.requests.handles, call.requests.row_counts, probabilities, call.reason)
        if next_call and (handles := next_call.refused_handles):
            self._endpoint.send_answers(handles, [0] * len(handles), None, next_call.reason)
        self._scheduler.rate_controller.record_io(time.monotonic() - start_s)


def _time_call(call: ModelCall[Handle]) -> tuple[Floats, float]:
    start_s = time.monotonic()
    return call.requests.compute_probabilities(), time.monotonic() - start_s
