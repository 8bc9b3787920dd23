"""The `tower`, `hub` and `core` commands."""

import argparse
import asyncio
import atexit
import fcntl
import os
import resource
import signal
import sys
import traceback
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import uvloop

from cellcascade.admin.validation import check_fleet
from cellcascade.background.process import BackgroundProcess, current_process
from cellcascade.config.fleet import Role
from cellcascade.errors import InputError, get_first_error
from cellcascade.link.identity.credentials import Credentials, load_credentials
from cellcascade.link.identity.keyring import get_deployment_id
from cellcascade.link.sockets import is_closed_tls_error
from cellcascade.node.context import NodeContext
from cellcascade.node.directories import NodeDirectories
from cellcascade.node.log import EventLog
from cellcascade.node.process import FleetFile, disable_huge_pages, limit_collection_pauses
from cellcascade.node.takeover import Launch
from cellcascade.settings.store import SettingsStore
from cellcascade.storage.archive_disk import open_archive

THREAD_SWITCH_INTERVAL_S = 0.0002
"""How long a background thread may keep the interpreter lock from the event loop. Python's default is 5 ms."""
TOWER_THREAD_COUNT = 8
"""A tower's threads only read and write small files. A stalled data disk blocks up to six, and a rollback needs one."""

Node = tuple[NodeContext, Credentials, SettingsStore, NodeDirectories]
NodeRunner = Callable[[list[Node]], Coroutine[None, None, None]]


def run_daemon(role_name: str, options: argparse.Namespace, launch: Launch) -> None:
    role = Role(role_name)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    fleet_file = FleetFile(options.fleet, lambda fleet: check_fleet(fleet, options.id))
    run_nodes = _import_runner(role, options, launch)
    if role != Role.CORE:
        disable_huge_pages()
    if role == Role.TOWER:  # The fork precedes all threads, keys and locks on data directories.
        BackgroundProcess(options.core_count, can_fork=True)
    nodes = [_create_node(role, node_id, fleet_file, options, launch.predecessor is not None) for node_id in options.id]
    # Once threads exist, each growth of the descriptor table blocks the process for an RCU grace period.
    os.close(fcntl.fcntl(2, fcntl.F_DUPFD, min(descriptor_limit, 4096) - 1))
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    try:
        uvloop.run(_run_nodes(role, nodes, run_nodes, fleet_file))
    except ExceptionGroup as group:
        error = get_first_error(group)
        details = "".join(traceback.format_exception(error))
        nodes[0][0].log.emit_event("node_failed", "error", reason=str(error), traceback=details)
        sys.exit(1)
    if role == Role.TOWER:  # Freeing every object would take 0.1 s from the successor, or delay the next start.
        atexit.register(os._exit, 0)


def _create_node(
    role: Role, node_id: str, fleet_file: FleetFile, options: argparse.Namespace, is_successor: bool = False
) -> Node:
    if fleet_file.fleet.get_role(node_id) != role:
        raise InputError(f"{options.fleet} has no {role} node with the ID {node_id!r}")
    watermark = (options.watermark_directory or options.run_directory) / node_id
    volatile = options.run_directory / node_id
    directories = NodeDirectories(options.data / node_id, watermark, options.credentials / node_id, volatile)
    credentials = load_credentials(options.credentials / node_id)
    credentials.check_holder(node_id)
    context = NodeContext(node_id, fleet_file.fleet, directories.disk, EventLog(node_id))
    context.has_persistent_watermark = options.watermark_directory is not None
    deployment_id = get_deployment_id(credentials.keyring.verify_keys)
    if is_successor:
        directories.open_for_reading(context, deployment_id)
    elif role is Role.TOWER and not directories.try_lock():
        raise InputError(
            f"another process is already running with the data directory {directories.disk.root}; "
            "to replace it, add --take-over, and repeat its --id and --run-directory options"
        )
    else:
        directories.open_for_writing(context, deployment_id)
    if options.archive:
        context.archive = open_archive(options.archive)
    settings = SettingsStore(context, credentials, lambda fleet: check_fleet(fleet, [node_id]))
    return context, credentials, settings, directories


def _import_runner(role: Role, options: argparse.Namespace, launch: Launch) -> NodeRunner:
    """Import only the code of `role`, which keeps a tower small and quick to start."""
    if role == Role.TOWER:
        from cellcascade.tower.daemon import Tower
        from cellcascade.tower.process import run_towers

        async def run_tower_nodes(nodes: list[Node]) -> None:
            towers = {node[0].node_id: Tower(*node, options.run_directory) for node in nodes}
            await run_towers(towers, options.run_directory, launch)

        return run_tower_nodes
    if role == Role.HUB:
        from cellcascade.hub.daemon import run_hub

        return lambda nodes: run_hub(*nodes[0][:3], options.data / options.id[0])
    from cellcascade.core.daemon import run_core

    return lambda nodes: run_core(*nodes[0][:3], options.data / options.id[0])


async def _run_nodes(role: Role, nodes: list[Node], run_nodes: NodeRunner, fleet_file: FleetFile) -> None:
    """Run until SIGTERM or SIGINT. Cancellation makes each node drain."""
    asyncio.get_running_loop().set_exception_handler(_handle_loop_exception)
    if role == Role.TOWER:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(TOWER_THREAD_COUNT))
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_nodes(nodes))]
        handlers = [settings.handle_fleet_file for _, _, settings, _ in nodes]
        tasks.append(group.create_task(fleet_file.watch_changes(nodes[0][0].log, handlers)))
        supervisor = group.create_task(process.run(nodes[0][0].log)) if (process := current_process.get()) else None
        await asyncio.sleep(0)  # The nodes create their components.
        limit_collection_pauses(len(nodes))
        await stop_requested.wait()
        for task in tasks:
            task.cancel()
        if supervisor:  # A job that failed before its caller is cancelled would be logged as an error.
            await asyncio.wait(tasks)
            supervisor.cancel()
    for context, *_ in nodes:
        context.log.emit_event("node_stopped")


def _handle_loop_exception(loop: asyncio.AbstractEventLoop, details: dict[str, Any]) -> None:
    if not is_closed_tls_error(details):
        loop.default_exception_handler(details)
