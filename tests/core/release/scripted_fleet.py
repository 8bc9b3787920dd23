"""Towers and hub machines that follow a virtual core's release and report what a test prescribes."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from dataclasses import dataclass

import msgspec
import numpy as np

from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import FLEET_FORMAT
from cellcascade.link.rpc import CallError
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.scores import HeadScore
from cellcascade.telemetry.messages import COUNTER_NAMES, REPORT_HUB, NodeReport
from cellcascade.telemetry.node_index import NodeIndex
from cellcascade.telemetry.report_filter import ReportFilter
from tests.core.support import MACHINE_IDS, SITE_IDS

STEP_S = 0.5
STEPS_PER_REPORT = 4
FAST_LOAD = LoadReport(None, 1.0, 50_000)


@dataclass(frozen=True)
class Behavior:
    requests_per_s: int = 200
    low_confidence_share: float = 0.05
    error: str = "non_finite"
    error_share: float = 0.0
    fallback: str = "timeout"
    fallback_share: float = 0.0
    log_loss: float = 0.3
    miss_cause: str = "other"
    has_valid_rows: bool = True
    overflow_share: float = 0.0
    shed_share: float = 0.0


class ScriptedFleet:
    """The callbacks receive the generation whose content a node runs: for a rollback, the one that it restores."""

    def __init__(self, core, get_behavior=lambda tower_id, content: Behavior(), seed=0):
        self.get_behavior = get_behavior
        self.get_load = lambda machine_id, content: FAST_LOAD
        self.disconnected_ids = set()
        self.stuck_ids = set()
        """Towers that report and cannot activate a generation."""
        self.worker_percent = 10
        self.round_trips_ms = {}
        self.replayed_row_count = 256
        self.get_report_changes = lambda tower_id, content: {}
        self.towers_by_generation = defaultdict(set)
        self._filters = defaultdict(ReportFilter)
        self._core, self._random = core, np.random.default_rng(seed)
        self._metrics = {tower_id: Counter() for tower_id in core.network.fleet.towers_by_id}
        core.nodes["admin"].process.spawn_task(self._run())

    def restart_towers(self, tower_ids):
        for tower_id in tower_ids:
            kept = {name: self._metrics[tower_id][name] for name in ("generation", "content", "restart_count")}
            self._metrics[tower_id] = Counter(kept) + Counter(restart_count=1)

    def _get_content(self, number):
        restores = self._core.get_snapshot().manifests[number].restores
        return self._get_content(restores) if restores else number

    async def _run(self):
        async with asyncio.TaskGroup() as tasks:
            while True:
                for _ in range(STEPS_PER_REPORT):
                    await asyncio.sleep(STEP_S)
                    release = self._core.get_snapshot().state.release
                    for tower_id in self._metrics:
                        self._serve_requests(tower_id, release)
                towers = {key: self._build_report(key) for key in self._metrics if key not in self.disconnected_ids}
                for machine_id in sorted(set(MACHINE_IDS) - self.disconnected_ids):
                    report = self._build_machine_report(machine_id, release)
                    for site_id in SITE_IDS:
                        tasks.create_task(self._send_report(machine_id, site_id, report, towers))
                    towers = {}

    async def _send_report(self, machine_id, site_id, report, towers):
        report_filter = self._filters[machine_id, site_id]
        with contextlib.suppress(CallError):
            request = report_filter.build_report(report, towers, NodeIndex(self._metrics))
            report_filter.handle_response(await self._core.nodes[machine_id].call_method(site_id, REPORT_HUB, request))

    def _serve_requests(self, tower_id, release):
        metrics = self._metrics[tower_id]
        if metrics["generation"]:
            behavior = self.get_behavior(tower_id, metrics["content"])
            request_count = int(behavior.requests_per_s * STEP_S)
            error_count = self._random.binomial(request_count, behavior.error_share)
            low_count = self._random.binomial(request_count - error_count, behavior.low_confidence_share)
            fallback_count = self._random.binomial(low_count, behavior.fallback_share)
            metrics.update(
                dict.fromkeys(("decisions_total", "generation_decisions"), request_count - error_count)
                | dict.fromkeys(("low_confidence_total", "generation_low_confidence"), low_count)
                | {f"client_errors_total:{behavior.error}": error_count, "escalated_total": low_count - fallback_count}
                | {f"fallbacks_total:{behavior.fallback}": fallback_count, "outcomes": request_count // 4}
                | {"overflow_rows_total": round(behavior.overflow_share * (low_count - fallback_count))}
                | {"shed_rows_total": round(behavior.shed_share * request_count)}
                | {f"escalation_misses_total:{behavior.miss_cause}": fallback_count}
                | {"model_failures_total": error_count * (behavior.error == "non_finite" and behavior.has_valid_rows)}
                | {"loss": self._random.gamma(request_count // 4 * behavior.log_loss)}
            )
        can_activate = tower_id not in self.disconnected_ids | self.stuck_ids
        if (target := release.get_target(tower_id)) > metrics["generation"] and can_activate:
            self.towers_by_generation[target].add(tower_id)
            contents = metrics["content"], self._get_content(target)
            old_share, new_share = (self.get_behavior(tower_id, content).low_confidence_share for content in contents)
            metrics["replayed"] = min(metrics["generation_decisions"], self.replayed_row_count)
            metrics["increase"] = self._random.binomial(metrics["replayed"], max(new_share - old_share, 0))
            metrics["generation"], metrics["content"] = target, contents[1]
            metrics["previous_loss"], metrics["previous_outcomes"] = metrics["loss"], metrics["outcomes"]
            for name in ("generation_decisions", "generation_low_confidence", "outcomes", "loss"):
                metrics[name] = 0

    def _build_report(self, tower_id):
        metrics = self._metrics[tower_id]
        report = NodeReport(
            1 + metrics["restart_count"],
            int(asyncio.get_running_loop().time() * 1000),
            tuple(metrics[name] for name in COUNTER_NAMES),
            *(metrics[name] for name in ("generation", "generation_decisions", "generation_low_confidence")),
            fleet_format=FLEET_FORMAT,
            replayed_rows=metrics["replayed"],
            replayed_low_confidence_increase=metrics["increase"],
            round_trip_ms=self.round_trips_ms.get(tower_id, 10),
            scores=(HeadScore(DecisionType.HANDOFF, metrics["loss"], (metrics["outcomes"], 0), (0, 0)),),
            previous_scores=(
                HeadScore(DecisionType.HANDOFF, metrics["previous_loss"], (metrics["previous_outcomes"],), (0,)),
            ),
        )
        return msgspec.structs.replace(report, **self.get_report_changes(tower_id, metrics["content"]))

    def _build_machine_report(self, machine_id, release):
        staged = release.staged if machine_id in release.staged_machine_ids else None
        numbers = filter(None, (release.rollback_target, release.released, release.canary, staged))
        loads = {number: self.get_load(machine_id, self._get_content(number)) for number in numbers}
        uptime_ms = int(asyncio.get_running_loop().time() * 1000)
        return NodeReport(
            1, uptime_ms, (), loads=loads, worker_utilization_percents=(self.worker_percent,), fleet_format=FLEET_FORMAT
        )
