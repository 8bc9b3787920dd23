"""The towers and hub machines of a scenario in virtual time, with its load, sync traffic and faults."""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any, Self

import msgspec
import numpy as np

from cellcascade.config.fleet import Fleet
from cellcascade.delta.codec import compute_update_bytes
from cellcascade.errors import InputError
from cellcascade.lab.checker.decisions import Counts, add_counts
from cellcascade.lab.checker.figures import DecisionFigures
from cellcascade.lab.faults import specs
from cellcascade.lab.faults.schedule import resolve_faults
from cellcascade.lab.load.arrivals import compute_tower_rates, draw_phase_arrivals
from cellcascade.lab.network.links import create_impairment
from cellcascade.lab.report.fields import IntervalRow
from cellcascade.lab.scenario.file import LinkConditions, ModelSettings, Scenario, override_section
from cellcascade.lab.scenario.groups import draw_groups, draw_tower_links
from cellcascade.lab.scenario.plan import select_nodes
from cellcascade.lab.scenario.topology import build_topology
from cellcascade.lab.virtual.client import count_outcomes, label_reasons
from cellcascade.lab.virtual.hub import VirtualMachine
from cellcascade.lab.virtual.model_estimates import estimate_tower_bytes
from cellcascade.lab.virtual.network import VirtualNetwork
from cellcascade.lab.virtual.node import VirtualNode
from cellcascade.lab.virtual.process import Clock
from cellcascade.lab.virtual.system import VirtualSystem, list_replacements
from cellcascade.lab.virtual.tower import VirtualTower
from cellcascade.protocol.client import FallbackReason

LOAD_START_S = 10
"""The clock's value at the start of the load."""
WARM_UP_S = 3.0
DRAIN_S = 0.1


class VirtualFleet:
    """Times in this interface count from the start of the load. Use it as a context manager, which starts the nodes."""

    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        document = msgspec.to_builtins(build_topology(scenario, [], 0).fleet)
        for node in (*document["towers"], *(machine for hub in document["hubs"] for machine in hub["machines"])):
            node["routes"] = {peer_id: peer_id for peer_id in node.get("routes", ())}
        fleet = msgspec.convert(document, Fleet)
        self.groups = draw_groups(scenario, list(fleet.towers_by_id))
        self.clock = Clock(LOAD_START_S - WARM_UP_S)
        links = draw_tower_links(scenario, self.groups)
        self.network = network = VirtualNetwork(self.clock, fleet, scenario.network, links, scenario.seed)
        self.towers = {node_id: VirtualTower(node_id, scenario, network) for node_id in fleet.towers_by_id}
        self.machines = {node_id: VirtualMachine(node_id, scenario, network) for node_id in fleet.machines_by_id}
        self.nodes: dict[str, VirtualNode] = {**self.machines, **self.towers}
        self._system = VirtualSystem(list_replacements(network, scenario))
        self._faults = resolve_faults(scenario, fleet, self.groups, 1)
        self._totals: dict[str, list[Counts]] = {node_id: [] for node_id in self.nodes}
        """Each node's totals at the start of each second."""
        self._decision_counts: Counter[str] = Counter()

    def __enter__(self) -> Self:
        self.start_nodes(self.nodes)
        self.run_until(0)
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    def start_nodes(self, node_ids: Iterable[str]) -> None:
        """Schedule the start, the load and the faults of `node_ids`. The other nodes never run."""
        scenario, self.nodes = self.scenario, {node_id: self.nodes[node_id] for node_id in node_ids}
        for fault in self._faults:
            self.add_fault(fault)
        for node in self.nodes.values():
            node.start()
        self._schedule_event(0, self._sample_totals, 0)
        rates = compute_tower_rates(scenario.load, len(self.towers), scenario.seed)
        for index, tower in enumerate(self.towers.values()):
            if tower.node_id in self.nodes:
                random = np.random.default_rng([scenario.seed, index])
                self._schedule_sync(tower, random)
                self._schedule_event(0, self._send_load, tower, random, rates[index], 0)

    def close(self) -> None:
        """Kill the nodes, and let their tasks unwind. A busy or paused process has wake-ups in the future."""
        nodes, end_s = self.nodes.values(), self.now_s + self.scenario.duration_s
        while self.now_s < end_s and any(process.tasks for node in nodes for process in node.processes):
            for node in nodes:
                node.kill()
            self.advance_time(0.01)

    def get_link(self, tower_id: str) -> LinkConditions:
        return self.network.links.tower_links.get(tower_id, self.scenario.network.tower)

    @property
    def now_s(self) -> float:
        return self.clock.now_s - LOAD_START_S

    def run_until(self, time_s: float) -> None:
        with self._system.apply_replacements():
            self.clock.run_until(LOAD_START_S + time_s)

    def advance_time(self, duration_s: float) -> None:
        self.run_until(self.now_s + duration_s)

    def run_load(self) -> None:
        """Run until the last row of the scenario has its decision."""
        self.run_until(self.scenario.duration_s + DRAIN_S)

    def send_rows(self, tower_id: str, row_count: int, age_s: float = 0.0) -> range:
        """Send one request of low-confidence rows that was issued `age_s` ago, and return their request IDs."""
        issued_ns = np.array([(self.clock.now_s - age_s) * 1e9], np.int64)
        return self.towers[tower_id].client.send_requests(issued_ns, [row_count], row_count)

    def count_reasons(self, tower_id: str, request_ids: range) -> Counter[FallbackReason]:
        """Wait for the decisions of rows from `send_rows`, and count them by reason."""
        self.advance_time(DRAIN_S)
        outcomes = self.towers[tower_id].client.list_outcomes()[request_ids]
        return Counter(map(FallbackReason, label_reasons(outcomes).tolist()))

    def measure_interval(self, start_s: int = 0, end_s: int | None = None, towers: str = "tower-*") -> IntervalRow:
        """Return the figures of a glob pattern or a group, after running to `end_s`, by default the load's end."""
        end_s = end_s or math.ceil(self.scenario.duration_s)
        self.run_until(max(self.now_s, end_s + DRAIN_S))
        counts = self.sum_counts(select_nodes([towers], list(self.towers), self.groups))
        return DecisionFigures(counts).build_interval(towers, start_s, end_s)

    def sum_counts(self, node_ids: Iterable[str]) -> Counts:
        """Return the counts of each second of the load. Rows that are scheduled but not yet due count as timeouts."""
        second_count, total = math.ceil(self.scenario.duration_s), Counts()
        for node_id in node_ids:
            samples = (self._totals[node_id] + [self._get_totals(node_id)] * second_count)[:second_count]
            samples.append(self._get_totals(node_id))
            tables = {name: np.array([row[name] for row in samples], np.int64) for name in samples[0]}
            add_counts(total, {name: (table[1:] - table[:-1]).ravel() for name, table in tables.items()})
            if tower := self.towers.get(node_id):
                add_counts(total, count_outcomes(tower.client.list_outcomes(), LOAD_START_S * 10**9, second_count))
        return total

    def add_fault(self, fault: specs.AnyFault) -> None:
        """Schedule `fault`, whose targets are node IDs. Core nodes, disks and wall clocks are not modelled."""
        if fault.on_event:
            raise InputError(
                f"the {fault.kind} fault at {fault.at_s} s has on_event, which virtual time does not support"
            )
        start_s, end_s = fault.at_s, min(fault.at_s + fault.duration_s, self.scenario.duration_s)
        if isinstance(fault, specs.NetworkFault):
            links, impairment = self.network.links, create_impairment(fault)
            self._schedule_event(start_s, lambda: links.set_impairments([*links.impairments, impairment]))
            self._schedule_event(
                end_s, lambda: links.set_impairments([item for item in links.impairments if item is not impairment])
            )
        for node in filter(None, map(self.nodes.get, fault.targets)):
            match fault:
                case specs.Kill() | specs.Reboot() | specs.DiskLoss():
                    self._schedule_event(start_s, node.terminate if getattr(fault, "graceful", False) else node.kill)
                    self._schedule_event(end_s, node.restart)
                case specs.Restart():
                    raise InputError("virtual time has no restart fault, because it runs one process for each tower")
                case specs.Pause():
                    for offset_s, duration_s in fault.list_stalls(
                        f"{self.scenario.seed}:{node.node_id}", end_s - start_s
                    ):
                        node.pause(duration_s, start_s + offset_s - self.now_s)
                case specs.Throttle():
                    self._schedule_event(start_s, setattr, node.quota, "cores", fault.cores)
                    self._schedule_event(end_s, setattr, node.quota, "cores", node.quota.cores)

    def _schedule_event(self, time_s: float, callback: Callable[..., object], *arguments: Any) -> None:
        self.clock.schedule_event(max(LOAD_START_S + time_s, self.clock.now_s), callback, *arguments)

    def _get_totals(self, node_id: str) -> Counts:
        totals = {"cpu_us": np.array(round(1e6 * self.nodes[node_id].get_cpu_s()))}
        if tower := self.towers.get(node_id):
            totals["decided"] = np.array(self._decision_counts[node_id])
            totals["synced_bytes"] = np.array(sum(tower.sync.transferred_bytes.values()))
            totals["miss_causes"] = np.array(tower.account.miss_counts)
            totals["stage_times"] = tower.account.get_histograms()
        return totals

    def _sample_totals(self, second: int) -> None:
        for node_id in self.nodes:
            self._totals[node_id].append(self._get_totals(node_id))
        self._schedule_event(second + 1, self._sample_totals, second + 1)

    def _send_load(self, tower: VirtualTower, random: np.random.Generator, rate: float, second: int) -> None:
        tower.client.read_decisions()
        group_names = [name for name, members in self.groups.items() if tower.node_id in members]
        row_count, model_share = self.scenario.load.rows_per_request, self._get_model(second).low_confidence_share
        for _, load, times_ns in draw_phase_arrivals(
            random, self.scenario, group_names, rate, second * 10**9, (second + 1) * 10**9
        ):
            share = model_share if load.low_confidence_share is None else load.low_confidence_share
            escalated_counts = random.binomial(row_count, share, len(times_ns)).tolist()
            tower.client.send_requests(times_ns + LOAD_START_S * 10**9, escalated_counts, row_count)
            self._decision_counts[tower.node_id] += row_count * len(times_ns)
        self._schedule_event(second + 1, self._send_load, tower, random, rate, second + 1)

    def _get_model(self, time_s: float) -> ModelSettings:
        """An action takes effect at once, without a trial."""
        actions = [action for action in self.scenario.actions if action.at_s <= time_s]
        changes = getattr(max(actions, key=lambda action: action.at_s, default=None), "model", None)
        return override_section(self.scenario.model, changes) if changes else self.scenario.model

    def _schedule_sync(self, tower: VirtualTower, random: np.random.Generator) -> None:
        """Each import is a full download. A fleet that learns also sends a delta and a patch in each period."""
        scenario, fleet = self.scenario, self.network.links.fleet
        for action in scenario.actions:
            if isinstance(action, specs.Publish):
                size_bytes = estimate_tower_bytes(self._get_model(action.at_s), scenario.load.feature_count)
                self._schedule_event(action.at_s, tower.sync.add_transfer, "download", size_bytes)

        def add_update(direction: str, period_s: float) -> None:
            if not tower.sync.pending_bytes["download"] + tower.sync.pending_bytes[direction]:
                size_bytes = estimate_tower_bytes(self._get_model(self.now_s), scenario.load.feature_count)
                tower.sync.add_transfer(direction, compute_update_bytes(size_bytes // 4))
            self._schedule_event(self.now_s + period_s, add_update, direction, period_s)

        if scenario.load.outcomes_per_s:
            delta_period_s, generation_period_s = fleet.learning.delta_period_s, fleet.release.generation_period_s
            self._schedule_event(random.uniform(0, delta_period_s), add_update, "upload", delta_period_s)
            self._schedule_event(generation_period_s, add_update, "download", generation_period_s)


def create_fleet(**tables: Any) -> VirtualFleet:
    """Return the fleet of a scenario with the given top-level keys."""
    return VirtualFleet(msgspec.convert({"name": "virtual"} | tables, Scenario))
