"""A worker's protocol logic: from datagrams to model calls, and from answers to responses. It performs no I/O."""

from collections.abc import Mapping

from cellcascade.errors import DECODE_ERRORS
from cellcascade.hub.escalation.load_controller import LoadController
from cellcascade.hub.escalation.model_call import ModelCall
from cellcascade.hub.escalation.requests import QueuedRequest, TowerState
from cellcascade.hub.escalation.scheduler import Scheduler
from cellcascade.link.datagram.envelope import (
    FIRST_WORKER_CHANNEL,
    MAX_LATENESS_S,
    HubSession,
    IncomingRequest,
    SessionTable,
)
from cellcascade.link.sockets import Arrival
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import NO_GUEST_ROWS, Advice, Response, decode_request, encode_payload

_IDLE_TOWER_TIMEOUT_S = 10.0
_QUOTA_PERIOD_S = 0.01
"""A worker that exhausts its CPU quota stops for the rest of this period, which the systemd units set."""


class RequestServer:
    def __init__(self, worker_index: int, core_share: float, now_s: float) -> None:
        self.sessions = SessionTable(FIRST_WORKER_CHANNEL + worker_index)
        self.scheduler = Scheduler()
        self.controller = LoadController(core_share, now_s)
        self.responses: list[tuple[IncomingRequest, bytes]] = []
        """The caller seals, sends and removes them."""
        self.is_stopping = False
        self.answered_row_count = self.backup_row_count = self.shed_row_count = self.rejected_request_count = 0
        self.guest_answered_row_count = self.guest_shed_row_count = 0
        """Both are also part of the totals above."""
        self._core_share = core_share
        self._is_contended = False
        self._models: Mapping[int, ServedModel] = {}
        self._towers: dict[HubSession, TowerState] = {}

    def set_models(self, costs: Mapping[ServedModel, ModelCost]) -> None:
        """Serve exactly the models in `costs`. Another thread may call this."""
        for model, cost in costs.items():
            self.scheduler.costs.setdefault(model, cost)
        self._models = {model.generation: model for model in costs}

    def add_datagrams(self, arrivals: list[Arrival], now_s: float, raw_offset_s: float = 0.0) -> None:
        """Queue the requests that need a model call, and answer the others."""
        controller, models, towers, queue = self.controller, self._models, self._towers, self.scheduler.queue
        if controller.update_advice(towers.values(), now_s):
            for session in [key for key, tower in towers.items() if tower.active_s < now_s - _IDLE_TOWER_TIMEOUT_S]:
                del towers[session]
            for session, state in towers.items():
                state.is_guest = session.is_guest
        envelopes = self.sessions.open_requests(arrivals, now_s - MAX_LATENESS_S, raw_offset_s)
        self.rejected_request_count += len(arrivals) - len(envelopes)
        controller.totals.datagram_count += len(arrivals)
        answered = []
        for envelope in envelopes:
            try:
                request = decode_request(envelope.payload)
            except DECODE_ERRORS:
                self.rejected_request_count += bool(envelope.payload)
                self.responses.append((envelope, b""))
                continue
            if (tower := towers.get(envelope.session)) is None and request.messages:
                tower = towers[envelope.session] = TowerState(envelope.session.is_guest, active_s=now_s)
            if request.part_count > 1 and tower:
                tower.join_parts(request)
            model = models.get(request.generation)
            if request.checksum and model and request.checksum != model.checksum:
                model = None
            if model is None or tower is None:
                reason = FallbackReason.NONE if model else FallbackReason.GENERATION_UNAVAILABLE
                response = Response(request.generation, reason, self._get_advice(envelope.session.is_guest), [])
                self.responses.append((envelope, encode_payload(response)))
                continue
            queued = tower.add_request(envelope, request, model)
            if tower.is_guest and controller.guest_advice.rate_limit == NO_GUEST_ROWS:
                self._refuse_request(queued, now_s)
                answered.append(queued)
            elif queued.row_count or None in [computation.answer for computation in queued.computations]:
                queue.append(queued)
            else:
                answered.append(queued)
        if answered:
            self._add_responses(answered)

    def record_discarded_datagrams(self, count: int) -> None:
        self.rejected_request_count += count
        self.controller.totals.discarded_datagram_count += count

    def take_call(self, now_s: float) -> ModelCall:
        """Return the next call, and refuse the requests that cannot wait. The scheduler's queue must not be empty."""
        controller = self.controller
        self.scheduler.is_overloaded = controller.is_overloaded or controller.advice.rate_limit > 0
        quota_time_s = controller.cost.predict_duration_s(len(self.scheduler.queue)) / self._core_share
        throttling_s = (1 - self._core_share) * min(quota_time_s, _QUOTA_PERIOD_S / 2)  # Short calls rarely reach it.
        call, refused = self.scheduler.take_call(
            now_s + throttling_s, controller.max_call_s, controller.advice.accepts_backups
        )
        self._is_contended = self.scheduler.costs[call.model].row_s * call.row_count > controller.max_call_s / 2
        for request in refused:
            self._refuse_request(request, now_s)
        if refused:
            self._add_responses(refused)
        return call

    def finish_call(self, call: ModelCall, probabilities: Floats, elapsed_s: float) -> None:
        call.store_answers(probabilities)
        self._add_responses(call.requests)
        if call.row_count:
            cost, totals = self.scheduler.record_call(call, elapsed_s), self.controller.totals
            row_count = min(sum([request.row_count for request in call.requests]), call.row_count)
            self.answered_row_count += row_count
            guest_row_count = sum([request.row_count for request in call.requests if request.tower.is_guest])
            self.guest_answered_row_count += min(guest_row_count, row_count)
            self.backup_row_count += call.row_count - row_count
            self.controller.cost = cost
            totals.answered_row_count += row_count
            totals.fixed_s += cost.fixed_s
            totals.row_s += row_count * cost.row_s
            totals.backup_s += (call.row_count - row_count) * cost.row_s

    def _refuse_request(self, request: QueuedRequest, now_s: float) -> None:
        self.shed_row_count += request.row_count
        request.tower.shed_row_count += request.row_count
        if request.tower.is_guest:
            self.guest_shed_row_count += request.row_count
        else:
            self.controller.record_shed_rows(request.row_count, now_s)
        for computation in request.computations:
            if computation.counter == request.envelope.counter:
                computation.body = computation.answer = b""

    def _get_advice(self, is_guest: bool) -> Advice | None:
        if self.is_stopping:
            return None
        return self.controller.guest_advice if is_guest else self.controller.advice

    def _add_responses(self, requests: list[QueuedRequest]) -> None:
        home_advice, guest_advice = self._get_advice(is_guest=False), self._get_advice(is_guest=True)
        is_busy = self._is_contended or not self.controller.advice.accepts_backups
        reason = int(FallbackReason.HUB_OVERLOADED if is_busy else FallbackReason.TIMEOUT)
        for request in requests:
            answers = []
            for computation in request.computations:  # In Python 3.11, a comprehension costs a function call.
                answers.append(computation.answer)
            advice = guest_advice if request.tower.is_guest else home_advice
            response = Response(request.model.generation, reason, advice, answers)
            self.responses.append((request.envelope, encode_payload(response)))
