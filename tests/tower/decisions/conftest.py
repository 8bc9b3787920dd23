"""A decision service on a real socket, and its clients. Their common clock is frozen unless a test moves it."""

import asyncio
import contextlib
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from cellcascade.client import (
    AsyncTowerClient,
    TowerClient,
    async_client,
    records,
    session,
    sync_client,
)
from cellcascade.link.datagram.schedule import Schedule
from cellcascade.model.format.rows import check_rows
from cellcascade.node.process import run_components
from cellcascade.telemetry.endpoints import HttpEndpoints
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.api.inference_api import InferenceApi
from cellcascade.tower.api.service import DecisionService
from tests.cascade import (
    MemoryLink,
    create_context,
    create_manifest,
    create_pair,
)
from tests.telemetry import support


class TowerUnderTest:
    def __init__(self, socket_path):
        self.socket_path = socket_path
        self.now_ns = time.monotonic_ns()
        self.context = create_context()
        self.link = MemoryLink(self.context, self._transmit, lambda: self.now_ns / 1e9)
        self.service = DecisionService(
            self.context, self.link, socket_path, self._add_outcomes, EscalationAccount(), lambda: self.now_ns
        )
        self.outcomes = []
        self.held_responses = None

    async def start_service(self):
        self._task = asyncio.create_task(run_components(self.context, self.service, self.service.history))
        await asyncio.sleep(0)
        await asyncio.sleep(0)

    async def stop_service(self):
        self._task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._task

    async def activate_generation(self, generation, threshold=0.2):
        pair = create_pair(generation, threshold)
        self.model = pair.tower
        (await self.service.prepare_generation(create_manifest(generation, pair), pair.tower))()

    def _add_outcomes(self, rows):
        check_rows(rows, self.model.spec)
        self.outcomes.append(rows)

    def _transmit(self, response):
        if self.held_responses is None:
            asyncio.get_running_loop().call_soon(self.link.deliver_response, response)
        else:
            self.held_responses.put_nowait(response)


@pytest.fixture
async def tower(monkeypatch):
    schedule = Schedule(send_interval_s=0, attempt_count=2)  # The clock is frozen.
    monkeypatch.setattr("cellcascade.tower.escalation.escalator.plan_schedule", lambda _: schedule)
    callback_errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, details: callback_errors.append(details))
    with tempfile.TemporaryDirectory() as directory:  # The path of tmp_path can exceed the limit of a Unix socket.
        tower = TowerUnderTest(Path(directory, "tower.sock"))
        for module in (async_client, records, session, sync_client):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic_ns=lambda: tower.now_ns))
        await tower.start_service()
        await tower.activate_generation(1)
        yield tower
        await tower.stop_service()
    assert not callback_errors


@pytest.fixture
async def client(tower):
    async with AsyncTowerClient(tower.socket_path, timeout_s=30) as client:
        yield client


@pytest.fixture(params=["blocking", "asyncio"])
def request_decisions(request, tower, client):
    with TowerClient(tower.socket_path, timeout_s=30) as blocking_client:
        if request.param == "blocking":
            yield lambda *arguments: asyncio.to_thread(blocking_client.request_decisions, *arguments)
        else:
            yield client.request_decisions


@pytest.fixture
async def address(tower):
    port = support.find_free_port()
    context = support.create_context(support.build_fleet(http_port=port), "tower-0-0")
    routes, read_clock = InferenceApi(tower.context, tower.service).list_routes(), tower.service.arrival_clock
    endpoints = HttpEndpoints(
        context,
        routes,
        get_time_ns=lambda: tower.now_ns,
        read_clock=read_clock,
        schedule_poll=tower.service.schedule_poll,
    )
    async with support.run_listener(endpoints, port):
        yield f"127.0.0.1:{port}"
