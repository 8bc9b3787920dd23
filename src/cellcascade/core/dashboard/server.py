"""A core site's read-only HTTP endpoints: the dashboard page, its JSON API and the fleet's metrics."""

import asyncio
import re
import time
from collections import deque
from collections.abc import Callable
from importlib.resources import files

import msgspec

from cellcascade.core.dashboard.fleet_metrics import list_core_samples, list_hub_samples
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.node.context import NodeContext
from cellcascade.node.loop_share import LoopShare
from cellcascade.telemetry.endpoints import HttpEndpoints, Route
from cellcascade.telemetry.http_connection import Request, Response, build_json_response
from cellcascade.telemetry.metrics import Sample
from cellcascade.telemetry.problems import build_node_document, build_status_document
from cellcascade.telemetry.summary import FleetSummary

ASSET_DIRECTORY = files(__package__) / "assets"
MEDIA_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript"}
ASSET_HEADERS = "Content-Security-Policy: default-src 'self'; img-src data:\r\nCache-Control: no-cache\r\n"
TREND_INTERVAL_S = 10.0
TREND_POINT_COUNT = 360
MAX_LABEL_VALUE_COUNT = 64
"""A label with more values, such as a site name, groups nothing. Selectors can still use it."""


class TrendPoint(msgspec.Struct):
    """The figures of the dashboard's tiles. None stands for an unknown value."""

    timestamp_seconds: float
    on_time_share: float | None
    decisions_per_s: float | None
    connected_count: int | None
    rollout_share: float | None


class Dashboard:
    def __init__(
        self, context: NodeContext, fleet_status: FleetStatus, get_overview: Callable[[], CoreStatus | None]
    ) -> None:
        self._context = context
        self._fleet_status = fleet_status
        self._get_overview = get_overview
        self._trend: deque[TrendPoint] = deque(maxlen=TREND_POINT_COUNT)
        self._fleet, self._fleet_loaded_s = context.fleet, time.time()

    async def run(self) -> None:
        routes = [
            Route("GET", "/", _get_asset),
            *(Route("GET", re.escape(f"/{asset.name}"), _get_asset) for asset in ASSET_DIRECTORY.iterdir()),
            Route("GET", "/api/v1/status", self._get_status),
            Route("GET", "/api/v1/labels", self._list_labels),
            Route("GET", "/api/v1/towers/(?P<query>.*)", self._list_towers),
        ]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(HttpEndpoints(self._context, routes, self._list_samples).run())
            while self._context.fleet.get_node(self._context.node_id).http_port:
                await asyncio.sleep(TREND_INTERVAL_S)
                self._trend.append(_create_trend_point(await self._fleet_status.get_summary(), self._get_overview()))

    async def _get_status(self, request: Request) -> Response:
        summary, core = await self._fleet_status.get_summary(), self._get_overview()
        trend = _widen_gaps([*self._trend, _create_trend_point(summary, core)])
        if self._fleet is not self._context.fleet:  # The page then reads the labels again.
            self._fleet, self._fleet_loaded_s = self._context.fleet, time.time()
        site = {"site_id": self._context.node_id, "trend": trend, "fleet_timestamp_seconds": self._fleet_loaded_s}
        return build_json_response(build_status_document(core, summary) | site)

    async def _list_towers(self, request: Request) -> Response:
        return build_json_response(
            build_node_document(await self._fleet_status.list_towers(request.parameters["query"]))
        )

    async def _list_labels(self, request: Request) -> Response:
        """Give each label value's towers as indices by hub. The page sums their states itself, at no cost here."""
        labels: dict[str, dict[str, dict[str, list[int]]]] = {}
        for hub_id, towers in self._context.fleet.towers_by_hub_id.items():
            for index, tower in enumerate(towers):
                for name, value in tower.labels.items():
                    if len(values := labels.setdefault(name, {})) <= MAX_LABEL_VALUE_COUNT:
                        values.setdefault(value.casefold(), {}).setdefault(hub_id, []).append(index)
        return build_json_response({name: item for name, item in labels.items() if len(item) <= MAX_LABEL_VALUE_COUNT})

    async def _list_samples(self) -> list[Sample]:
        summary, core = await self._fleet_status.get_summary(), self._get_overview()
        samples = [Sample("is_leader", int(core is not None and core.leader_id == self._context.node_id))]
        if core:
            samples += list_core_samples(core)
        released = core.release.released if core and core.release else 0
        samples += (
            Sample("fleet_drifted_towers", item.node_count, {"input": name})
            for name, item in summary.drifted_inputs.items()
        )
        share = LoopShare()
        for hub in summary.hubs:
            samples += list_hub_samples(hub, self._fleet_status.compute_hub_totals(hub.id), released)
            await share.pause_if_due()
        return samples


def _get_asset(request: Request) -> Response:
    name = request.head.path.removeprefix("/") or "index.html"
    body, media_type = (ASSET_DIRECTORY / name).read_bytes(), MEDIA_TYPES[name.rpartition(".")[2]]
    return Response(body, f"Content-Type: {media_type}; charset=utf-8\r\n{ASSET_HEADERS}".encode())


def _create_trend_point(summary: FleetSummary, core: CoreStatus | None) -> TrendPoint:
    towers, rollout_share = summary.towers, None
    if core and core.release and towers.connected_count:
        counts = (count for number, count in towers.generation_counts.items() if number >= core.release.released)
        rollout_share = sum(counts) / towers.connected_count
    if summary.has_outage:
        return TrendPoint(time.time(), None, None, None, rollout_share)
    traffic = towers.traffic
    return TrendPoint(
        time.time(), traffic.on_time_share, traffic.decisions_per_s, towers.connected_count, rollout_share
    )


def _widen_gaps(points: list[TrendPoint]) -> list[TrendPoint]:
    """A hub's towers disconnect before its last machine and return after its first, so these sums lack some."""
    indices = {index + step for index, point in enumerate(points) if point.connected_count is None for step in (-1, 1)}
    return [
        msgspec.structs.replace(point, decisions_per_s=None, connected_count=None) if index in indices else point
        for index, point in enumerate(points)
    ]
