"""The tower's decision path: client requests in, local inference and the gate, decisions or escalations out."""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from cellcascade.generation.manifest import Manifest
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.node.context import NodeContext
from cellcascade.node.process import run_isolated
from cellcascade.protocol.client import ErrorCode, Records, get_decision_dtype
from cellcascade.telemetry.actions import ACTION_KEYS
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.api.arrival_clock import ArrivalClock
from cellcascade.tower.api.calls import Call, Calls
from cellcascade.tower.api.client_listener import ClientListener
from cellcascade.tower.api.native_api import NativeApi
from cellcascade.tower.decisions.decider import MAX_QUEUED_ROWS, Decider
from cellcascade.tower.decisions.history import DecisionHistory
from cellcascade.tower.decisions.model_health import ModelHealth
from cellcascade.tower.decisions.outcomes_by_id import OutcomeResolver
from cellcascade.tower.decisions.replay import RequestReplay
from cellcascade.tower.decisions.step_loop import EscalationLink, StepLoop
from cellcascade.tower.deltas.tower_model import TowerModel, load_tower_model

_CONDITION_INTERVAL_S = 1.0


class DecisionService:
    def __init__(
        self,
        context: NodeContext,
        link: EscalationLink,
        socket_path: Path,
        on_outcomes: Callable[[LabelledRows], None],
        account: EscalationAccount,
        get_time_ns: Callable[[], int] = time.monotonic_ns,
    ) -> None:
        self.socket_path = socket_path
        self.replay = RequestReplay(context)
        self.history = DecisionHistory(context)
        self.outcome_resolver = OutcomeResolver(context, self.history, on_outcomes)
        self._context = context
        self._on_outcomes = on_outcomes
        self._get_time_ns = get_time_ns
        self.arrival_clock = clock = ArrivalClock(get_time_ns)
        self._decider = Decider(
            context.metrics, self.replay.recent_rows, self.history, get_time_ns, clock.start, account
        )
        self.queue_requests, self.reject_requests = self._decider.queue_requests, self._decider.reject_requests
        self.count_errors, self.has_backlog = self._decider.count_errors, self._decider.queue.has_backlog
        self._steps = StepLoop(context, link, self._decider, account, get_time_ns)
        self.schedule_poll = self._steps.schedule_poll
        self.calls = Calls(context.metrics, self._decider, self.history, self._steps.request_step, get_time_ns)
        self.listener = ClientListener(
            context, socket_path, NativeApi(self).handle_frames, self._steps, get_time_ns, clock
        )
        self._is_draining = False

    @property
    def active(self) -> ServedModel | None:
        """The generation for new requests. None while the tower is not ready."""
        return self._decider.active

    async def run(self) -> None:
        monitor = asyncio.create_task(run_isolated(self._context, "ModelHealth", self._monitor_model))
        try:
            await self.listener.run()
        finally:
            monitor.cancel()
            self._steps.stop()
            self.arrival_clock.stop()

    async def drain(self) -> None:
        """Answer new requests with NOT_READY, and return when every accepted request has its decision."""
        self._is_draining = True
        self._decider.active = None
        while self.has_pending_rows():
            await asyncio.sleep(0.005)
            self._steps.run_step()

    def has_pending_rows(self) -> bool:
        return bool(self._decider.queued_row_count) or self._steps.escalator.has_pending_rows()

    def probe_workers(self, model: ServedModel) -> None:
        """Ask the hubs' workers for the generation of `model`, which need not be active."""
        self._steps.set_model(model)

    def list_ready_workers(self) -> list[tuple[str, int]]:
        return self._steps.escalator.list_ready_workers(self._get_time_ns() / 1e9)

    async def prepare_generation(
        self, manifest: Manifest, model: Model, loaded_model: TowerModel | None = None
    ) -> Callable[[], None]:
        """Load the tower model of `manifest`, and return the function that makes it the active generation."""
        served_model = loaded_model or await load_tower_model(manifest, model)
        served_model.checksum = manifest.content_checksum
        health = await asyncio.to_thread(ModelHealth, served_model)

        def activate_generation() -> None:
            if not self._is_draining:
                self._decider.active, self._decider.health = served_model, health
                self._steps.set_model(served_model)
            self.replay.start_replay(served_model)
            for decision_type, class_count in served_model.class_counts.items():
                for key in ACTION_KEYS[decision_type][:class_count]:
                    self._context.metrics.setdefault(key, 0)
            self._context.metrics.update(
                generation=manifest.number, generation_decisions=0, generation_low_confidence=0
            )

        return activate_generation

    def get_unready_reason(self, decision_type: int | None = None) -> str | None:
        """Return why the tower cannot answer rows of `decision_type`, or of some type if that is None."""
        if self.active is None:
            return ErrorCode.NOT_READY.format_message(0)
        if self._decider.queued_row_count >= MAX_QUEUED_ROWS:
            return "the tower's request queue is full"
        failures = self._decider.health.describe_failures(self._get_time_ns())
        return next((text for key, text in failures.items() if decision_type in (None, key)), None)

    async def request_decisions(self, decision_types: ArrayLike, features: Floats, age_ns: int = 0) -> Records:
        """Return one decision record per row of `features`, in order, for a request that was issued `age_ns` ago."""
        dtype = get_decision_dtype(self.active.gate.class_count if self.active else 0)

        def join_records(local_records: list[bytes], records: list[bytes]) -> Records:
            return np.frombuffer(b"".join([record.ljust(dtype.itemsize, b"\0") for record in records]), dtype)

        if not len(features):
            return join_records([], [])
        type_list, finished = np.broadcast_to(decision_types, len(features)).tolist(), asyncio.Queue[Call]()
        self.calls.start_call(type_list, features, self._get_time_ns() - age_ns, finished.put_nowait)
        return self.calls.build_response(await finished.get(), join_records)

    def add_outcomes(self, rows: LabelledRows) -> None:
        """Pass `rows`, which have the active generation's schema, on for training, or raise InputError."""
        if len(rows):
            self._on_outcomes(rows)

    async def _monitor_model(self) -> None:
        while True:
            failures = self._decider.health.describe_failures(self._get_time_ns()) if self.active else {}
            self._context.set_condition("model_failing", "; ".join(failures.values()) or None)
            await asyncio.sleep(_CONDITION_INTERVAL_S)
