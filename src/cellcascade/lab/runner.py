"""Runs a scenario on this machine, or this machine's part of a run on several."""

import asyncio
import shutil
import signal
import tempfile
from contextlib import closing
from pathlib import Path

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.errors import InputError, get_first_error
from cellcascade.lab.checker.host_summary import SUMMARY_NAME, summarize_host
from cellcascade.lab.cluster.agent import Agent
from cellcascade.lab.cluster.cleanup import Cleanup
from cellcascade.lab.cluster.host import open_host
from cellcascade.lab.cluster.peers import Peers
from cellcascade.lab.scenario.expectation import EXPECTATIONS_NAME
from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.scenario.plan import HostPaths, Plan, load_plan
from cellcascade.lab.scenario.prepare import clear_output, prepare_run
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.lab.workload.models import preseed_blobs


def run_scenario(
    scenario: Scenario, output_directory: Path, traces_directory: Path | None = None, keep_data: bool = False
) -> None:
    """Run all of `scenario` on this machine, and write `output_directory`/history."""
    with reserve_address_block() as address_block:
        plan = prepare_run(scenario, output_directory, [], address_block, traces_directory)
        _run_host(plan, output_directory / "plan", output_directory, 0, traces_directory, keep_data)


def run_agent(
    prepared_directory: Path,
    host_index: int,
    work_directory: Path,
    output_directory: Path,
    traces_directory: Path | None,
) -> None:
    """Run one host of a prepared run. The raw history stays in `work_directory`; the output is its summary."""
    plan_directory = prepared_directory / "plan"
    plan = load_plan(plan_directory)
    if not 0 <= host_index < plan.host_count:
        raise InputError(f"the host index is {host_index}; the plan has hosts 0 to {plan.host_count - 1}")
    if len({directory.resolve() for directory in (prepared_directory, work_directory, output_directory)}) < 3:
        raise InputError("the prepared directory, --data and --output must be three different directories")
    clear_output(work_directory)
    clear_output(output_directory)
    _run_host(plan, plan_directory, work_directory, host_index, traces_directory, keep_data=False)
    summarize_host(work_directory / "history", host_index)
    _copy_run_description(plan_directory, output_directory / "history")
    source, target = (path / "history" / "hosts" / str(host_index) for path in (work_directory, output_directory))
    shutil.copytree(source / "archive", target / "archive")
    for name in (SUMMARY_NAME, "host.json", "resources.jsonl"):
        shutil.copy(source / name, target)


def _run_host(
    plan: Plan,
    plan_directory: Path,
    directory: Path,
    host_index: int,
    traces_directory: Path | None,
    keep_data: bool,
) -> None:
    if plan.scenario.topology.replicated_core and plan.list_nodes(host_index, Role.CORE) and not shutil.which("etcd"):
        raise InputError("topology.replicated_core needs etcd on PATH; install it, or set that key to false")
    with closing(Cleanup()) as cleanup:
        # The path of a Unix socket has at most 107 bytes, which the output directory may exceed.
        socket_directory = Path(tempfile.mkdtemp(prefix="cellcascade-"))
        cleanup.register_resource("directory", socket_directory)
        history, data = directory.resolve() / "history", directory.resolve() / "data"
        paths = HostPaths(plan_directory.resolve(), history, data, socket_directory, traces_directory, host_index)
        if not keep_data:
            cleanup.register_resource("directory", data)
        data.mkdir()
        _copy_run_description(plan_directory, history)
        if plan.scenario.preseed_blobs:
            preseed_blobs(plan, paths)
        try:
            asyncio.run(_run_stages(plan, paths, cleanup))
        except asyncio.CancelledError:
            raise KeyboardInterrupt from None
        except ExceptionGroup as group:
            raise get_first_error(group) from None


async def _run_stages(plan: Plan, paths: HostPaths, cleanup: Cleanup) -> None:
    task = asyncio.current_task()
    assert task is not None
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    peers = Peers(plan, paths.host_index)
    async with peers.connect(), open_host(plan, paths, cleanup, peers) as host:
        info = await Agent(host).run_stages()
    (paths.host_history / "host.json").write_bytes(msgspec.json.encode(info))


def _copy_run_description(plan_directory: Path, history_directory: Path) -> None:
    history_directory.mkdir()
    for name in ("run.json", "fleet.toml", EXPECTATIONS_NAME):
        shutil.copy(plan_directory / name, history_directory)
