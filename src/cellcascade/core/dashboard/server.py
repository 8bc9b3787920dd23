"""A core site's read-only HTTP endpoints: the dashboard page, its JSON API and the fleet's metrics."""

import asyncio
import math
from collections.abc import Callable, Iterator
from importlib.resources import files

from aiohttp import web

from cellcascade.core.dashboard.fleet_status import FleetStatus
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.endpoints import HttpEndpoints, build_json_response
from cellcascade.telemetry.metrics import Sample
from cellcascade.telemetry.summary import FleetSummary, HubSummary, build_status_document

ASSETS = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
}
ASSET_HEADERS = {"Content-Security-Policy": "default-src 'self'; img-src data:", "Cache-Control": "no-cache"}
SUMMARY_CACHE_S = 1.0
"""A summary visits every tower, so all viewers share one."""


class Dashboard:
    def __init__(
        self, context: NodeContext, fleet_status: FleetStatus, get_overview: Callable[[], CoreStatus | None]
    ) -> None:
        self._context = context
        self._fleet_status = fleet_status
        self._get_overview = get_overview
        self._summary: FleetSummary | None = None
        self._summary_expiry_s = -math.inf
        self._summary_lock = asyncio.Lock()

    async def run(self) -> None:
        routes = [
            *(web.get(path, _get_asset) for path in ASSETS),
            web.get("/api/v1/status", self._get_status),
            web.get("/api/v1/towers/{id}", self._list_towers),
        ]
        await HttpEndpoints(self._context, routes, self._list_samples).run()

    async def _get_status(self, request: web.Request) -> web.Response:
        status = build_status_document(self._get_overview(), await self._get_summary())
        return build_json_response({"site_id": self._context.node_id, **status})

    async def _list_towers(self, request: web.Request) -> web.Response:
        return build_json_response(self._fleet_status.create_summarizer().list_towers(request.match_info["id"]))

    async def _get_summary(self) -> FleetSummary:
        loop = asyncio.get_running_loop()
        async with self._summary_lock:
            if self._summary is None or loop.time() >= self._summary_expiry_s:
                self._summary = await asyncio.to_thread(self._fleet_status.create_summarizer().summarize_fleet)
                self._summary_expiry_s = loop.time() + SUMMARY_CACHE_S
            return self._summary

    async def _list_samples(self) -> list[Sample]:
        return list(self._generate_samples(await self._get_summary()))

    def _generate_samples(self, summary: FleetSummary) -> Iterator[Sample]:
        overview = self._get_overview()
        yield Sample("is_leader", int(overview is not None and overview.leader_id == self._context.node_id))
        if overview:
            yield Sample("releases_paused", int(overview.paused))
            yield Sample("queued_deltas", overview.queued_delta_count)
        release = overview.release if overview else None
        if release:
            yield Sample("head_generation", release.head)
            yield Sample("released_generation", release.released)
            yield Sample("canary_generation", release.canary or 0)
        for hub in summary.hubs:
            totals = self._fleet_status.compute_hub_totals(hub.id)
            for key, value in (_compute_hub_gauges(hub, release.released if release else 0) | totals).items():
                yield Sample(f"fleet_{key}", value, {"hub": hub.id})


async def _get_asset(request: web.Request) -> web.Response:
    name, media_type = ASSETS[request.path]
    body = (files(__package__) / "assets" / name).read_bytes()
    return web.Response(body=body, content_type=media_type, charset="utf-8", headers=ASSET_HEADERS)


def _compute_hub_gauges(hub: HubSummary, released: int) -> dict[str, float]:
    """No label holds a tower ID or a generation number, so the number of series depends only on the hub count."""
    generation_counts = hub.towers.generation_counts
    return {
        "towers": hub.towers.tower_count,
        "connected_towers": hub.towers.connected_count,
        "outdated_towers": sum(count for generation, count in generation_counts.items() if generation < released),
        "connected_machines": sum(machine.generation is not None for machine in hub.machines),
        "outbox_deltas": hub.towers.outbox_deltas,
        "max_tower_budget_ratio": hub.towers.max_budget_ratio,
        "access_budget_ratio": hub.access_budget_ratio,
        "core_budget_ratio": hub.core_budget_ratio,
        "certificate_expiry_timestamp_seconds": hub.certificate_expiry_timestamp_seconds or math.nan,
    }
