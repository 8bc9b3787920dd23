"""Measures the etcd core under the calls of a whole fleet, before, during and after an outage of the leading site.

Each hub machine runs the production generation sync, delta service and telemetry, and calls the core over mutual TLS
within its link budget. Its disk and its LAN are in memory. Towers are replaced by their reports and their deltas.
An operator runs `cellcascade status`, and reads the metrics and the dashboard, every 10 s. In the phase
`commands`, the operator also publishes a tower model of 4 MB, rolls it back while hubs still download it,
and then rolls back to it.
"""

import argparse
import asyncio
import contextlib
import functools
import gc
import itertools
import math
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from cellcascade import __version__
from cellcascade.admin.core_client import connect_core
from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.cli.tables import format_fields
from cellcascade.config.deltas import DeltaSettings
from cellcascade.config.fleet import Hub, Role, Tower
from cellcascade.config.release import ReleaseSettings
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.records import Delta, DeltaContent, DeltaId
from cellcascade.delta.sample import Sample, SampleOrigin, encode_sample
from cellcascade.errors import InputError
from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import FLEET_FORMAT, Manifest
from cellcascade.hub.deltas.service import DeltaService
from cellcascade.hub.deltas.verdicts import DeltaState, VerdictEntry, VerdictTable
from cellcascade.hub.generations.sync import HubGenerationSync
from cellcascade.lab.bench.core import build_fleet, read_peak_bytes
from cellcascade.lab.bench.core_processes import OPERATOR_ID, CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.signer import SimulatedSigner
from cellcascade.link.http.server import HttpServer
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.rpc import CallError, Empty, Peer, Priority, Router
from cellcascade.model.format.rows import select_rows
from cellcascade.model.spec import ModelPair
from cellcascade.model.training.action_costs import CostComparison
from cellcascade.model.training.pair import train_model_pair
from cellcascade.model.training.scores import CostSums, HeadScore
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.node.process import run_components
from cellcascade.settings.messages import LIST_SETTINGS
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.file_disk import FileDisk
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.telemetry.messages import COUNTER_NAMES, LINK_COUNTERS, NodeReport
from cellcascade.telemetry.reporting import HubTelemetry

PHASE_DURATIONS_S = {"before": 30, "outage": 40, "after": 20, "commands": 30}
HUB_LOG_NAME = "hubs.log"
HTTP_PORT = 6400
POLL_INTERVAL_S = 10
START_TIMEOUT_S = 180
"""A site needs several seconds to read a fleet file of 60,000 towers, and then connects to every hub machine."""
COMMANDS_TIMEOUT_S = 150
ROLLBACK_DELAY_S = 8
WORKLOAD = RadioSimulator(64)
SAMPLE_ROW_COUNT = 32
SAMPLE_POOL = WORKLOAD.draw_evaluation_rows(20_000, 1)
COSTS = CostSums(2**31, 5000, 9.0, 9.0)
SCORES = tuple(
    HeadScore(head.decision_type, 40.0, (2500,) * head.class_count, (2000,) * head.class_count, COSTS)
    for head in WORKLOAD.heads
)
COMPARISONS = tuple(CostComparison(head.decision_type, False, 500, 90.0, 90.0, 40.0) for head in WORKLOAD.heads)
PUBLISHED_WIDTHS = (960, 960)


class InlineExecutor(ThreadPoolExecutor):
    """Runs each call in the event loop's thread, because VirtualDisk is not thread-safe."""

    def submit(self, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Future[Any]:
        future: Future[Any] = Future()
        try:
            future.set_result(function(*arguments, **keywords))
        except Exception as error:
            future.set_exception(error)
        return future


async def report_loads(manifests: list[Manifest]) -> dict[int, LoadReport]:
    return {manifest.number: LoadReport(rows_per_s=1e6) for manifest in manifests}


class Machine(HttpTransport):
    """A hub machine without workers and tower links. Calls to the machines in `routers` stay in this process."""

    def __init__(self, core: CoreProcesses, machine_id: str, routers: dict[str, Router]) -> None:
        log_disk, credentials = FileDisk(core.directory), core.load_credentials(machine_id)

        def write_event(event: dict[str, Any]) -> None:
            if event["event"] != "delta_stored":  # The operator's process reads this log every second.
                log_disk.append_file(HUB_LOG_NAME, msgspec.json.encode(event | {"time": time.time()}) + b"\n")

        log = EventLog(machine_id, write_event)
        self.context = NodeContext(machine_id, core.fleet, VirtualDisk(), log)
        self.context.watermark = self.context.volatile = VirtualDisk()
        super().__init__(self.context, credentials)
        self.routers, self.router = routers, routers[machine_id]
        self.sync = HubGenerationSync(self.context, self, self.router, credentials.keyring, report_loads)
        self.deltas = DeltaService(self.context, self, self.router, self.sync, SimulatedSigner())
        self.server = HttpServer(self.context, credentials, self.router)
        self.telemetry = HubTelemetry(self.context, self, self.router, self.sync.get_load_reports)

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        if peer_id in self.routers:
            return await self.routers[peer_id].dispatch_request(Peer(self.context.node_id, Role.HUB), name, body)
        return await super().send_request(peer_id, name, body, priority, timeout_s)


@functools.lru_cache(4096)
def build_report(uptime_ms: int, generation: int) -> NodeReport:
    """Return the report of a tower with 400 decisions/s, of which it escalates 5%."""
    decision_count, escalated_count, account = uptime_ms * 2 // 5, uptime_ms // 50, EscalationAccount()
    account.record_times(0.001, 0.002, 0.02, 0.003, escalated_count)
    counters = dict.fromkeys(COUNTER_NAMES, 0) | dict.fromkeys(LINK_COUNTERS, 200 * escalated_count)
    counters |= dict.fromkeys(("low_confidence_total", "escalated_total"), escalated_count)
    return NodeReport(
        boot_id=1,
        uptime_ms=uptime_ms,
        counters=tuple((counters | {"decisions_total": decision_count}).values()),
        generation=generation,
        generation_decisions=decision_count,
        generation_low_confidence=escalated_count,
        certificate_expiry_timestamp_seconds=2**31,
        replayed_rows=256,
        software_version=__version__,
        scores=SCORES,
        round_trip_ms=20,
        loss_ppm=1000,
        mtu_bytes=1500,
        histograms=account.encode_histograms(),
        previous_scores=SCORES,
        fleet_format=FLEET_FORMAT,
        oldest_retained_base=generation,
        is_standby_usable=True,
        standby_round_trip_ms=30,
        cost_comparisons=COMPARISONS,
        action_counts=tuple((decision_count // 8,) * head.class_count for head in WORKLOAD.heads),
    )


def build_delta(delta_id: DeltaId, content: DeltaContent, generation: int, row_index: int) -> Delta:
    rows = select_rows(SAMPLE_POOL, slice(row_index, row_index + SAMPLE_ROW_COUNT))
    sample = encode_sample(Sample(SampleOrigin(delta_id.tower_id, 300, generation), rows), None)
    return Delta(delta_id, replace(content, base_generation=generation, sample=sample))


async def run_tower(tower_id: str, machines: list[Machine], content: DeltaContent) -> None:
    """Report at the fleet's interval, and store one accepted delta per period on every machine."""
    context = machines[0].context
    interval_s, machine_index = context.fleet.telemetry.report_interval_s, context.random.randrange(len(machines))
    peer, boot_id = Peer(tower_id, Role.TOWER), context.random.getrandbits(32)  # Equal reports would share caches.
    known_release, generation = None, 0
    await asyncio.sleep(context.random.random() * interval_s)
    for report_index in itertools.count(context.random.randrange(1000)):
        machine = machines[machine_index % len(machines)]
        head, release = machine.sync.get_head(), machine.sync._state.release
        if release and release is not known_release:
            known_release, generation = release, max(generation, release.get_target(tower_id))
        report = replace(build_report(int(1000 * interval_s * report_index), generation), boot_id=boot_id)
        try:
            await machine.telemetry._handle_report(peer, report)
        except CallError:
            machine_index += 1
        sequence, phase = divmod(report_index, int(context.fleet.release.generation_period_s / interval_s))
        if generation and phase == 0:
            row_index = context.random.randrange(len(SAMPLE_POOL.labels) - SAMPLE_ROW_COUNT)
            delta = build_delta(DeltaId(tower_id, "0" * 16, sequence), content, generation, row_index)
            payload = compute_blob_ref(data := msgspec.msgpack.encode(delta))
            for store in (machine.deltas.store for machine in machines):
                await store.write_copy(delta.id, payload, data)
                store.verdicts.merge_peer(
                    VerdictTable(
                        open_entries={delta.id: VerdictEntry(DeltaState.ACCEPTED, payload, base_generation=head)}
                    )
                )
        await asyncio.sleep(interval_s)


async def poll_settings(machine: Machine) -> None:
    """Make the calls of a machine's SettingsSync to the core."""
    for site_id in itertools.cycle(machine.context.fleet.site_ids):
        await asyncio.sleep(machine.context.random.uniform(7.2, 8.8))  # Every other poll goes to a peer.
        with contextlib.suppress(CallError):
            await machine.call_method(site_id, LIST_SETTINGS, Empty(), 1.5)


async def run_hubs(core: CoreProcesses, hubs: tuple[Hub, ...], content: DeltaContent) -> None:
    asyncio.get_running_loop().set_default_executor(InlineExecutor())
    gc.set_threshold(100_000, 10, 1000)  # Collections over the state of 60 machines would stall this process.
    async with asyncio.TaskGroup() as tasks:
        for hub in hubs:
            routers = {machine.id: Router() for machine in hub.machines}
            machines = [Machine(core, machine_id, routers) for machine_id in routers]
            for machine in machines:
                components = machine.sync, machine.deltas, machine.telemetry, machine.server
                tasks.create_task(run_components(machine.context, *components))
                tasks.create_task(poll_settings(machine))
            for tower in core.fleet.towers_by_hub_id[hub.id]:
                tasks.create_task(run_tower(tower.id, machines, content))


async def publish_models(core: CoreProcesses, pair: ModelPair) -> None:
    async with connect_core(core.fleet, core.load_credentials(), START_TIMEOUT_S) as client:
        number = await client.publish_models(pair)
    await asyncio.wait_for(wait_for_machines(core, "generation_loaded", number), START_TIMEOUT_S)


def read_hub_events(core: CoreProcesses) -> list[dict[str, Any]]:
    return msgspec.json.Decoder().decode_lines((core.directory / HUB_LOG_NAME).read_bytes().rpartition(b"\n")[0])


def list_site_events(core: CoreProcesses, name: str) -> list[dict[str, Any]]:
    events = [event for site_id in core.fleet.site_ids for event in core.list_events(site_id, name)]
    return sorted(events, key=lambda event: event["time"])


async def time_commands(core: CoreProcesses, pair: ModelPair) -> dict[str, object]:
    """Return the seconds that each step has taken, up to the first error."""
    times: dict[str, object] = {}
    try:
        async with asyncio.timeout(COMMANDS_TIMEOUT_S), connect_core(core.fleet, core.load_credentials()) as client:
            release, start_s = (await client.get_status()).release, time.time()
            number = await client.publish_models(pair, skip_validation=True, skip_canary=True)
            times["publish_confirmed_s"] = round(time.time() - start_s, 2)
            times["publish_committed_s"] = round(find_commit_time_s(core, number) - start_s, 2)
            for name, target in (("rollback", release and release.released), ("second_rollback", number)):
                await asyncio.sleep(ROLLBACK_DELAY_S)
                start_s = time.time()
                number = await client.roll_back(target)
                times[f"{name}_confirmed_s"] = round(time.time() - start_s, 2)
                times[f"{name}_committed_s"] = round(find_commit_time_s(core, number) - start_s, 2)
                times[f"{name}_at_last_hub_s"] = round(
                    await wait_for_machines(core, "head_learned", number) - start_s, 2
                )
                await wait_for_machines(core, "generation_loaded", number)
    except (CallError, InputError, TimeoutError) as error:
        times["command_error"] = repr(error)
    return times


async def wait_for_machines(core: CoreProcesses, event_name: str, number: int) -> float:
    """Return the time by which every hub machine had logged `event_name` for generation `number` or a later one."""
    times_s: dict[str, float] = {}
    while len(times_s) < len(core.fleet.machines_by_id):
        await asyncio.sleep(1)
        events = (event for event in reversed(read_hub_events(core)) if event["event"] == event_name)
        times_s = {event["node"]: event["time"] for event in events if event["generation"] >= number}
    return max(times_s.values())


def find_commit_time_s(core: CoreProcesses, number: int) -> float:
    return next(item["time"] for item in list_site_events(core, "generation_committed") if item["generation"] == number)


def list_fold_times(core: CoreProcesses, start_s: float) -> list[float]:
    """Return the seconds from the commit until it was final, for each fold that became final after `start_s`."""
    commit_times = {event["generation"]: event["time"] for event in list_site_events(core, "generation_committed")}
    return [
        round(event["time"] - commit_times[event["generation"]], 2)
        for event in list_site_events(core, "fold_finalized")
        if event["time"] > start_s and event["generation"] in commit_times
    ]


def read_totals(core: CoreProcesses, site_id: str) -> Counter[str]:
    daemon, events = psutil.Process(core.processes[site_id].pid), read_hub_events(core)
    batches = [event for event in events if event["event"] == "batch_submitted"]
    hub_processes = [psutil.Process(child.pid) for child in multiprocessing.active_children()]
    return Counter(
        daemon_cpu_ms=round(1000 * sum(daemon.cpu_times()[:4])),
        etcd_cpu_ms=round(
            1000 * sum(sum(child.cpu_times()[:2]) for child in daemon.children() if child.name() == "etcd")
        ),
        hubs_cpu_ms=round(1000 * sum(sum(process.cpu_times()[:2]) for process in hub_processes)),
        generations=len(core.list_events(site_id, "generation_committed")),
        elections=len(list_site_events(core, "leadership_acquired")),
        failed_heartbeats=len(core.list_events(site_id, "heartbeat_failed")),
        failed_polls=sum(event["event"] == "core_poll_failed" and event["site"] == site_id for event in events),
        accepted_deltas=sum(event["delta_count"] for event in batches if not event["overlap_count"]),
        batches=len(batches),
        overlapping_batches=sum(event["overlap_count"] > 0 for event in batches),
    )


def monitor_site(core: CoreProcesses, site_id: str, duration_s: int) -> dict[str, list[float]]:
    """Poll for `duration_s`, and return the seconds that each poll took. A failed poll takes infinitely long."""
    url = f"http://{core.fleet.cores_by_id[site_id].host}:{HTTP_PORT}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    command = [sys.executable, "-m", "cellcascade", "status", "--credentials", f"credentials/{OPERATOR_ID}"]
    polls: dict[str, Callable[[], object]] = {
        "status_s": lambda: subprocess.run(command, cwd=core.directory, capture_output=True, check=True),
        "metrics_s": lambda: opener.open(f"{url}/metrics", timeout=30).read(),
        "dashboard_s": lambda: opener.open(f"{url}/api/v1/status", timeout=30).read(),
    }

    def time_poll(poll: Callable[[], object], delay_s: float) -> float:
        time.sleep(delay_s)
        start_s = time.monotonic()
        try:
            poll()
        except (OSError, subprocess.CalledProcessError):
            return math.inf
        return round(time.monotonic() - start_s, 2)

    with ThreadPoolExecutor(duration_s) as executor:
        futures = {
            name: [executor.submit(time_poll, poll, delay_s) for delay_s in range(start_s, duration_s, POLL_INTERVAL_S)]
            for start_s, (name, poll) in zip((7, 1, 4), polls.items(), strict=True)
        }
        time.sleep(duration_s)
    return {name: [future.result() for future in group] for name, group in futures.items()}


def measure_phases(core: CoreProcesses, phases: dict[str, int], published: ModelPair) -> list[dict[str, Any]]:
    """Return one row per phase, for the site that leads at its start, or survives it."""
    rows = []
    for phase, duration_s in phases.items():
        leader_id = list_site_events(core, "leadership_acquired")[-1]["node"]
        for site_id in core.fleet.site_ids:
            core.signal_node(site_id, signal.SIGSTOP if (phase, site_id) == ("outage", leader_id) else signal.SIGCONT)
        if phase == "outage":
            (leader_id,) = set(core.fleet.site_ids) - {leader_id}
        start_totals, start_s = read_totals(core, leader_id), time.time()
        with ThreadPoolExecutor(1) as executor:
            monitoring = executor.submit(monitor_site, core, leader_id, duration_s)
            command_times = asyncio.run(time_commands(core, published)) if phase == "commands" else {}
        totals, elapsed_s = read_totals(core, leader_id), time.time() - start_s
        totals.subtract(start_totals)
        row: dict[str, Any] = {"phase": phase, "site": leader_id}
        for name in ("daemon", "etcd", "hubs"):
            row[f"{name}_cores"] = round(totals.pop(f"{name}_cpu_ms") / 1000 / elapsed_s, 2)
        row["daemon_peak_mb"] = read_peak_bytes(core.processes[leader_id].pid) // 10**6
        row["fold_final_s"] = list_fold_times(core, start_s)
        rows.append({**row, **totals, **monitoring.result(), **command_times})
    return rows


def summarize_phases(rows: list[dict[str, Any]]) -> dict[str, object]:
    """`site_cpu_cores` is that of the phase `before`. In JSON, the time of a failed poll is null."""
    return {
        "site_cpu_cores": next(round(row["daemon_cores"] + row["etcd_cores"], 2) for row in rows[1:]),
        "max_status_seconds": max(time_s for row in rows[1:] for time_s in row["status_s"]),
        "phases": rows,
    }


def start_core(core: CoreProcesses, stack: contextlib.ExitStack, site_cpu_count: int, competitor_count: int) -> None:
    """Give each site `site_cpu_count` CPUs, which it shares with its etcd member and `competitor_count` busy loops."""
    cpus = sorted(os.sched_getaffinity(0))
    stack.callback(lambda: core.kill_nodes(*core.processes))
    for site_id in core.fleet.site_ids:
        os.sched_setaffinity(0, [cpus.pop(0) for _ in range(site_cpu_count)])
        core.start_nodes(site_id)
        for _ in range(competitor_count):
            stack.callback(subprocess.Popen([sys.executable, "-c", "while True: pass"]).kill)
    os.sched_setaffinity(0, cpus)
    core.start_nodes("witness")


def measure_failover(
    hub_count: int,
    towers_per_hub: int,
    period_s: int,
    process_count: int,
    site_cpu_count: int,
    competitor_count: int,
    skip_outage: bool,
    start_s: int,
) -> list[dict[str, Any]]:
    durations_s = {"start": start_s, **PHASE_DURATIONS_S}
    phases = {key: value for key, value in durations_s.items() if not (skip_outage and key in ("outage", "after"))}
    rows = WORKLOAD.draw_training_rows(1000, seed=0)
    pair = train_model_pair(rows, WORKLOAD.heads, WORKLOAD.tower_feature_count, step_count=0)
    published = train_model_pair(
        rows, WORKLOAD.heads, WORKLOAD.tower_feature_count, tower_widths=PUBLISHED_WIDTHS, step_count=0
    )
    update = np.random.default_rng(0).standard_normal(pair.tower.spec.parameter_count, np.float32) / 1000
    content = build_delta_content(1, 1, update, 100, WORKLOAD.draw_evaluation_rows(4, 0))
    with reserve_address_block() as block, contextlib.ExitStack() as stack:
        fleet = build_fleet(hub_count, block)
        core = CoreProcesses(Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cellcascade-"))), fleet)
        towers = [
            Tower(id=f"{hub.id}-t{index}", hub=hub.id, routes={machine.id: machine.host for machine in hub.machines})
            for hub in fleet.hubs
            for index in range(towers_per_hub)
        ]
        fleet = replace(fleet, towers=tuple(towers), release=ReleaseSettings(generation_period_s=period_s))
        fleet = replace(fleet, deltas=DeltaSettings(repair_interval_s=4))  # Only lowers the hubs' own CPU use.
        cores = [replace(node, http_host=node.host, http_port=HTTP_PORT) for node in fleet.cores]
        fleet = replace(fleet, cores=tuple(cores))
        core.fleet = fleet  # The towers are added afterwards, because they need no credentials.
        (core.directory / "fleet.toml").write_bytes(msgspec.toml.encode(fleet))
        start_core(core, stack, site_cpu_count, competitor_count)
        (core.directory / HUB_LOG_NAME).touch()
        gc.freeze()  # A full collection in a child would copy the inherited heap, and stall its hubs for seconds.
        cpus = sorted(os.sched_getaffinity(0))
        for index in range(process_count):
            process = multiprocessing.get_context("fork").Process(
                target=lambda hubs: uvloop.run(run_hubs(core, hubs, content)), args=[fleet.hubs[index::process_count]]
            )
            process.start()
            if process_count < len(cpus):
                psutil.Process(process.pid).cpu_affinity([cpus[index]])
                os.sched_setaffinity(0, cpus[process_count:])
            else:
                psutil.Process(process.pid).nice(10)  # The operator's command does not share a CPU with real hubs.
            stack.callback(process.kill)
        asyncio.run(publish_models(core, pair))
        return measure_phases(core, phases, published)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hub-count", type=int, default=60)
    parser.add_argument("--towers-per-hub", type=int, default=150)
    parser.add_argument("--period-s", type=int, default=30, help="period of deltas and generations")
    parser.add_argument("--process-count", type=int, default=5, help="processes that share the hub machines")
    parser.add_argument("--site-cpu-count", type=int, default=1, help="with several, threads contend for the GIL")
    parser.add_argument("--competitor-count", type=int, default=0, help="busy processes on each site's CPUs")
    parser.add_argument("--start-s", type=int, default=25, help="the first phase, after the hubs have the models")
    parser.add_argument("--skip-outage", action="store_true", help="omit the phases `outage` and `after`")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    options = vars(parser.parse_args())
    as_json, results = options.pop("json"), measure_failover(**options)
    text = "\n\n".join(map(format_fields, results))
    print(msgspec.json.encode(summarize_phases(results)).decode() if as_json else text)
