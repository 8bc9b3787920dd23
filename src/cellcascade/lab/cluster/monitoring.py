"""Polls `status`, the dashboard and the metrics during the load, as an operator's monitoring does."""

import asyncio
import contextlib
import sys
import time
from collections.abc import Awaitable, Callable
from functools import partial

import aiohttp

from cellcascade.config.fleet import Role
from cellcascade.lab.cluster.host import Host
from cellcascade.lab.faults.effects import sleep_until
from cellcascade.lab.history import PollRecord
from cellcascade.lab.scenario.plan import OPERATOR_ID

POLL_TIMEOUT_S = 10.0


async def monitor_nodes(host: Host, start_s: float) -> list[PollRecord]:
    """Poll this host's core nodes and hub machines from the monotonic time `start_s`. The first host runs `status`."""
    scenario, records = host.plan.scenario, list[PollRecord]()
    if (interval_s := scenario.monitoring_interval_s) is None:
        return records

    async def repeat_poll(kind: str, poll: Callable[[], Awaitable[bool]]) -> None:
        due_s = start_s
        while due_s < start_s + scenario.duration_s:
            await sleep_until(due_s)
            duration_s = None
            with contextlib.suppress(OSError, aiohttp.ClientError):
                if await asyncio.wait_for(poll(), POLL_TIMEOUT_S):
                    duration_s = time.monotonic() - due_s
            records.append(PollRecord(kind, due_s - start_s, duration_s))
            due_s = max(due_s + interval_s, time.monotonic())

    async with asyncio.TaskGroup() as tasks:
        if host.paths.host_index == 0:
            tasks.create_task(repeat_poll("status", partial(_run_status, host)))
        for node in map(host.plan.fleet.get_node, host.plan.list_nodes(host.paths.host_index, Role.CORE, Role.HUB)):
            url = f"http://{node.http_host}:{node.http_port}"
            role = host.plan.fleet.get_role(node.id)
            tasks.create_task(repeat_poll(f"{role} metrics", partial(_fetch_url, f"{url}/metrics")))
            if node.id in host.plan.fleet.site_ids:
                tasks.create_task(repeat_poll("dashboard", partial(_fetch_url, f"{url}/api/v1/status")))
    return records


async def _fetch_url(url: str) -> bool:
    async with aiohttp.request("GET", url) as response:
        await response.read()
        return response.ok


async def _run_status(host: Host) -> bool:
    """Keep the output, which shows what an operator would have seen."""
    options = (
        "--fleet",
        host.paths.history / "fleet.toml",
        "--credentials",
        host.paths.plan / "credentials" / OPERATOR_ID,
    )
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "cellcascade", "status", "--json", *options, stdout=asyncio.subprocess.PIPE
    )
    try:
        output, _ = await process.communicate()
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
    host.appender.append_bytes(host.paths.host_history / "status.json", output)
    return bool(output)
