"""Runs one task for each core site, as the fleet file changes."""

import asyncio
from collections.abc import Callable, Coroutine

from cellcascade.node.context import NodeContext


async def run_for_each_site(context: NodeContext, run_site: Callable[[str], Coroutine[None, None, None]]) -> None:
    """Start `run_site` with the ID of each site that the fleet has or gains, and cancel it if the site is removed."""
    fleet_changed, tasks = context.create_fleet_event(), dict[str, asyncio.Task[None]]()
    async with asyncio.TaskGroup() as group:
        while True:
            fleet_changed.clear()
            site_ids = context.fleet.site_ids
            for site_id in [key for key in tasks if key not in site_ids]:
                tasks.pop(site_id).cancel()
            for site_id in site_ids:
                if site_id not in tasks:
                    tasks[site_id] = group.create_task(run_site(site_id))
            await fleet_changed.wait()
