"""Samples the requests that the tower has answered, and sets the condition `input_drift`."""

import asyncio
import contextlib
import zlib
from collections import defaultdict
from collections.abc import Callable

import msgspec
import numpy as np

from cellcascade.link.rpc import CallError, Transport
from cellcascade.model.input_profile import (
    PROFILE_ROW_COUNT,
    compute_profile,
    encode_profile,
    has_independent_rows,
    read_calibration_profile,
)
from cellcascade.model.schema import COLUMNS_PER_VALUE
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType, Floats
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.telemetry.messages import DRIFT_CONDITION, MAX_DRIFTED_INPUT_COUNT, MAX_NAME_LENGTH
from cellcascade.telemetry.peer_inputs import EXCHANGE_INPUTS, TowerInputs
from cellcascade.tower.decisions.drift_detector import DriftDetector, Finding
from cellcascade.tower.decisions.recent_rows import RecentRows

_SAMPLES_PER_REPORT = 4
_MAX_EXCHANGE_INTERVAL_S = 60.0
_EXCHANGE_BUDGET_SHARE = 0.005
"""Of the tower's link budget: a tenth of what control messages may always use."""


class InputMonitor:
    """Reads the rows that the replay keeps anyway, so it adds nothing to a request."""

    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        recent_rows: RecentRows,
        get_model: Callable[[], ServedModel | None],
    ) -> None:
        self.drifted_inputs: tuple[str, ...] = ()
        self._context = context
        self._transport = transport
        self._recent_rows = recent_rows
        self._get_model = get_model
        self._model: ServedModel | None = None
        self._column_names: list[str] = []
        self._detectors: dict[DecisionType, DriftDetector] = {}
        self._pending_rows: defaultdict[int, list[Floats]] = defaultdict(list)
        self._exchange_count = 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exchange_periodically())
            while True:
                await sleep_interval(lambda: self._context.fleet.telemetry.report_interval_s, 1 / _SAMPLES_PER_REPORT)
                if model := self._get_model():
                    await self._sample_rows(model)

    async def _sample_rows(self, model: ServedModel) -> None:
        if model is not self._model:
            self._set_model(model)
        for decision_type, features in self._recent_rows.read_new_features().items():
            (parts := self._pending_rows[decision_type]).append(features)
            if (row_count := sum(map(len, parts))) >= PROFILE_ROW_COUNT:
                await asyncio.sleep(0)  # Waiting requests go first.
                rows = np.concatenate(self._pending_rows.pop(decision_type))[:: row_count // PROFILE_ROW_COUNT]
                rows[:, model.schema.is_integer_column] = 0  # IDs differ between towers and days.
                profile, is_independent = compute_profile(rows), has_independent_rows(rows)
                await asyncio.sleep(0)
                detector, now_s = self._detectors[DecisionType(decision_type)], asyncio.get_running_loop().time()
                detector.add_profile(profile, now_s, is_independent=is_independent)
                self._update_condition()

    def _set_model(self, model: ServedModel) -> None:
        schema, previous, self._model = model.schema, self._model, model
        if previous is None or previous.schema.inputs != schema.inputs:
            self._detectors, self._exchange_count = {}, 0
            self._pending_rows.clear()
            self._column_names = [
                name if len(schema.inputs) == 1 or not item.value_names else f"{item.name}.{name}"
                for item in schema.inputs
                for name in item.list_value_names()
                for _ in range(COLUMNS_PER_VALUE[item.dtype])
            ]
        earlier, self._detectors = self._detectors, {}
        for gate in model.gates:
            calibration = read_calibration_profile(gate, schema)
            calibration[:, schema.is_integer_column] = 0
            detector = earlier.get(gate.decision_type) or DriftDetector(calibration)
            self._detectors[gate.decision_type] = detector.replace_calibration(calibration)
        self._update_condition()

    def _update_condition(self) -> None:
        findings: dict[str, Finding] = {}
        for detector in self._detectors.values():
            for finding in detector.list_findings():
                findings.setdefault(self._column_names[finding.column][:MAX_NAME_LENGTH], finding)
        self.drifted_inputs = tuple(sorted(findings, key=lambda name: -findings[name].shift)[:MAX_DRIFTED_INPUT_COUNT])
        explanation = "; ".join(_describe_finding(name, findings[name]) for name in self.drifted_inputs)
        self._context.set_condition(DRIFT_CONDITION, explanation or None)

    async def _exchange_periodically(self) -> None:
        """The interval starts short and grows, because towers that start together have no peers at first."""
        context, size_bytes = self._context, 0
        while True:
            interval_s = context.fleet.telemetry.report_interval_s * 2 ** min(self._exchange_count / 2, 16)
            bytes_per_s = _EXCHANGE_BUDGET_SHARE * context.fleet.get_tower_budget_mbps(context.node_id) * 1e6 / 8
            await asyncio.sleep(max(min(interval_s, _MAX_EXCHANGE_INTERVAL_S), size_bytes / bytes_per_s))
            if not context.is_parent_standby:  # Those towers are no peers, so the last reference stays.
                size_bytes = sum([await self._exchange_profile(*item) for item in list(self._detectors.items())])
                self._exchange_count += size_bytes > 0

    async def _exchange_profile(self, decision_type: DecisionType, detector: DriftDetector) -> int:
        """Call the first machine that answers, so that it hears from all towers. Return the bytes that this took."""
        if detector.usual is None or self._model is None or detector is not self._detectors.get(decision_type):
            return 0
        schema, size_bytes = self._model.schema, 0
        inputs_hash = zlib.crc32(msgspec.msgpack.encode(schema.inputs))
        request = TowerInputs(decision_type, inputs_hash, encode_profile(detector.usual.profile))
        for machine in self._context.fleet.get_hub(self._context.node_id).machines:
            size_bytes += len(request.profile)
            with contextlib.suppress(CallError):  # A machine of release 0.4.3 lacks the method.
                response = await self._transport.call_method(machine.id, EXCHANGE_INPUTS, request)
                detector.peers = response.decode_reference(schema.column_count) or detector.peers
                return size_bytes + len(response.profile) + len(response.scatter)
        return size_bytes


def _describe_finding(name: str, finding: Finding) -> str:
    if finding.is_stuck:
        return f"{name} is stuck at {finding.median:.4g}, unlike {finding.reference_name}"
    return (
        f"{name} has median {finding.median:.4g}, against {finding.expected_median:.4g} {finding.reference_name} "
        f"({finding.shift:.2g} SD)"
    )
