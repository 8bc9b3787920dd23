"""The `tower`, `hub` and `core` commands."""

import argparse
import asyncio
import fcntl
import functools
import os
import resource
import signal
import sys
import traceback
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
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
from cellcascade.node.deployment_marker import claim_directory
from cellcascade.node.limits import count_cores
from cellcascade.node.log import EventLog
from cellcascade.node.priority import raise_priority
from cellcascade.node.process import (
    FleetFile,
    disable_huge_pages,
    limit_collection_pauses,
    open_data_directory,
    open_watermark_directory,
)
from cellcascade.settings.store import SettingsStore
from cellcascade.storage.archive_disk import open_archive

THREAD_SWITCH_INTERVAL_S = 0.0002
"""How long a background thread may keep the interpreter lock from the event loop. Python's default is 5 ms."""
TOWER_THREAD_COUNT = 8
"""A tower's threads only read and write small files. A stalled data disk blocks up to six, and a rollback needs one."""

Node = tuple[NodeContext, Credentials, SettingsStore]
NodeRunner = Callable[[NodeContext, Credentials, SettingsStore], Coroutine[None, None, None]]


def run_daemon(role_name: str, description: str, arguments: list[str]) -> None:
    role = Role(role_name)
    options = _create_parser(role, description).parse_args(arguments)
    if len(options.id) > (len(set(options.id)) if role == Role.TOWER else 1):
        raise InputError("--id may be repeated only for different towers")
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    fleet_file = FleetFile(options.fleet, lambda fleet: check_fleet(fleet, options.id))
    run_node = _import_runner(role, options)
    if role != Role.CORE:
        disable_huge_pages()
    if role == Role.TOWER:  # The fork precedes all threads, keys and locks on data directories.
        BackgroundProcess(min(count_cores(), len(options.id)), can_fork=True)
    nodes = [_create_node(role, node_id, fleet_file, options) for node_id in options.id]
    # Once threads exist, each growth of the descriptor table blocks the process for an RCU grace period.
    os.close(fcntl.fcntl(2, fcntl.F_DUPFD, min(descriptor_limit, 4096) - 1))
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    if role == Role.TOWER:
        nodes[0][0].metrics["event_loop_niceness"] = raise_priority()
    try:
        uvloop.run(_run_nodes(role, nodes, run_node, fleet_file))
    except ExceptionGroup as group:
        error = get_first_error(group)
        details = "".join(traceback.format_exception(error))
        nodes[0][0].log.emit_event("node_failed", "error", reason=str(error), traceback=details)
        sys.exit(1)


def _create_parser(role: Role, description: str) -> argparse.ArgumentParser:
    # To find the terminal's width, argparse would import shutil and with it two compression libraries.
    formatter = functools.partial(argparse.HelpFormatter, width=80)
    parser = argparse.ArgumentParser(f"cellcascade {role}", description=description, formatter_class=formatter)
    parser.add_argument("--fleet", type=Path, required=True, help="the fleet file; changes apply without a restart")
    parser.add_argument("--id", action="append", required=True, help="the node's ID in the fleet file")
    parser.add_argument("--data", type=Path, required=True, help="the node stores its data in DATA/ID")
    parser.add_argument("--credentials", type=Path, required=True, help="the node's keys are in CREDENTIALS/ID")
    parser.add_argument("--archive", type=Path, help="copy every delta and generation to this audit directory")
    parser.add_argument(
        "--run-directory",
        type=Path,
        default=Path("/run/cellcascade"),
        help="a tower's client socket is RUN_DIRECTORY/ID.sock (default: %(default)s)",
    )
    parser.add_argument(
        "--watermark-directory",
        type=Path,
        help="a directory that outlives reboots and is never restored from a backup or snapshot. The node records its "
        "progress in WATERMARK_DIRECTORY/ID (default: the run directory, which a reboot clears)",
    )
    return parser


def _create_node(role: Role, node_id: str, fleet_file: FleetFile, options: argparse.Namespace) -> Node:
    if fleet_file.fleet.get_role(node_id) != role:
        raise InputError(f"{options.fleet} has no {role} node with the ID {node_id!r}")
    credentials = load_credentials(options.credentials / node_id)
    credentials.check_holder(node_id)
    disk = open_data_directory(options.data / node_id)
    context = NodeContext(node_id, fleet_file.fleet, disk, EventLog(node_id))
    if options.archive:
        context.archive = open_archive(options.archive)
    try:
        watermark = open_watermark_directory((options.watermark_directory or options.run_directory) / node_id)
        if role is not Role.TOWER:
            context.volatile = open_watermark_directory(options.run_directory / node_id)
    except OSError as error:
        raise InputError(
            f"cannot create the watermark: {error}; set --run-directory or --watermark-directory"
        ) from error
    context.watermark, context.has_persistent_watermark = watermark, options.watermark_directory is not None
    settings = SettingsStore(context, credentials, lambda fleet: check_fleet(fleet, [node_id]))
    for directory in (disk, watermark):
        claim_directory(directory, get_deployment_id(credentials.keyring.verify_keys))
    return context, credentials, settings


def _import_runner(role: Role, options: argparse.Namespace) -> NodeRunner:
    """Import only the code of `role`, which keeps a tower small and quick to start."""
    if role == Role.TOWER:
        from cellcascade.tower.daemon import run_tower

        return lambda context, credentials, settings: run_tower(context, credentials, settings, options.run_directory)
    if role == Role.HUB:
        from cellcascade.hub.daemon import run_hub

        return lambda context, credentials, settings: run_hub(
            context, credentials, settings, options.data / context.node_id
        )
    from cellcascade.core.daemon import run_core

    return lambda context, credentials, settings: run_core(
        context, credentials, settings, options.data / context.node_id
    )


async def _run_nodes(role: Role, nodes: list[Node], run_node: NodeRunner, fleet_file: FleetFile) -> None:
    """Run until SIGTERM or SIGINT. Cancellation makes each node drain."""
    asyncio.get_running_loop().set_exception_handler(_handle_loop_exception)
    if role == Role.TOWER:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(TOWER_THREAD_COUNT))
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_node(*node)) for node in nodes]
        handlers = [settings.handle_fleet_file for _, _, settings in nodes]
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
    for context, _, _ in nodes:
        context.log.emit_event("node_stopped")


def _handle_loop_exception(loop: asyncio.AbstractEventLoop, details: dict[str, Any]) -> None:
    if not is_closed_tls_error(details):
        loop.default_exception_handler(details)
