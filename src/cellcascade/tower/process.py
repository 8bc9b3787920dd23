"""The life of a tower process: it gets the link, the sockets and the disk, and passes them on when it ends."""

import asyncio
import functools
import os
import signal
import socket
from pathlib import Path

from cellcascade.errors import InputError
from cellcascade.link.budget.tower_budget import BudgetPart
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.node.priority import raise_priority
from cellcascade.node.process import RESTART_DELAY_S, drain_before_cancel
from cellcascade.node.takeover import Launch, get_handover_path
from cellcascade.tower.api.client_listener import bind_unix_socket
from cellcascade.tower.daemon import Tower
from cellcascade.tower.handover.channel import Channel
from cellcascade.tower.handover.predecessor import Predecessor
from cellcascade.tower.handover.successor import Successor


async def run_towers(towers: dict[str, Tower], run_directory: Path, launch: Launch) -> None:
    """Run until cancelled, then answer the requests in progress before the link closes."""
    path, predecessor = get_handover_path(run_directory, list(towers)), Predecessor(towers)

    async def serve_until_takeover() -> None:
        async with asyncio.TaskGroup() as tasks:
            for tower in towers.values():
                tasks.create_task(tower.run())
            if launch.predecessor and not os.access(run_directory, os.W_OK | os.X_OK):
                raise InputError(f"the run directory {run_directory} is not writable")
            await _start_towers(towers, launch, is_restart=path.exists())
            with await _bind_handover_socket(path, towers[min(towers)].context, launch) as listener:
                await predecessor.wait_for_takeover(listener)
            signal.raise_signal(signal.SIGTERM)

    await drain_before_cancel(serve_until_takeover(), predecessor.release_towers)


async def _bind_handover_socket(path: Path, context: NodeContext, launch: Launch) -> socket.socket:
    """A successor already serves, so it retries after a failure. Either way, the command that has started it ends."""
    failures = FailureLog(context.log, "handover_listen_failed")
    while True:
        try:
            listener = bind_unix_socket(path)
            path.chmod(0o600)
            return listener
        except (InputError, OSError) as error:
            if not launch.predecessor:
                raise
            failures.record_failure(error)
        finally:
            if launch.report_success:
                launch.report_success()
        await asyncio.sleep(RESTART_DELAY_S)


async def _start_towers(towers: dict[str, Tower], launch: Launch, is_restart: bool) -> None:
    @functools.cache  # Runs once.
    def raise_priorities() -> None:
        launch.restore_priorities()
        next(iter(towers.values())).context.metrics["event_loop_niceness"] = raise_priority()

    successor = Successor(towers, launch, on_commit=raise_priorities)
    if launch.predecessor:
        await successor.take_over(Channel(launch.predecessor))
    raise_priorities()
    for tower in towers.values():
        if not launch.predecessor:
            await tower.preload_stored_generation()
        if tower.service.active is None:
            tower.context.log.emit_event("node_started")
            has_run = is_restart or tower.get_preloaded_generation()
            tower.link.set_budget_part(BudgetPart.RESTARTED if has_run else BudgetPart.WHOLE)
        tower.may_use_link.set()
        tower.may_use_disk.set()
    if launch.stored_sockets:
        await successor.adopt_stored_sockets(Channel(launch.stored_sockets))
    for tower in towers.values():
        tower.may_use_sockets.set()
