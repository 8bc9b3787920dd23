"""What virtual towers and hub machines have in common: processes under one quota, which faults stop and pause."""

from abc import ABC, abstractmethod
from heapq import heappush
from random import Random
from types import SimpleNamespace
from typing import Any

from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.virtual.network import VirtualNetwork
from cellcascade.lab.virtual.process import Process, Quota
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog

CREDENTIALS: Any = SimpleNamespace(get_client_context=lambda: None)


class VirtualNode(ABC):
    def __init__(self, node_id: str, scenario: Scenario, network: VirtualNetwork, cores: float | None) -> None:
        self.node_id, self.scenario, self.network = node_id, scenario, network
        self.random = Random(f"{scenario.seed}:{node_id}")
        self.quota = Quota(cores, self.random.random())
        self.events: list[dict[str, Any]] = []
        self.processes: list[Process] = []
        """Including those that have ended."""
        self.context: NodeContext
        self.main_process: Process
        self._pauses: list[tuple[float, float]] = []

    def start(self) -> None:
        log = EventLog(self.node_id, lambda event: self.events.append(event | {"time_s": self.network.clock.now_s}))
        self.context = NodeContext(self.node_id, self.network.links.fleet, VirtualDisk(), log, self.random)
        self.main_process = self.create_process(*self.get_costs_us())
        self.main_process.spawn_task(self.run())

    def kill(self) -> None:
        for process in self.processes:
            process.kill()

    def restart(self) -> None:
        self.kill()
        self.start()

    def terminate(self) -> None:
        """Do what the daemon does on SIGTERM."""
        self.main_process.spawn_task(self.drain()).add_done_callback(
            lambda task: None if task.cancelled() else self.kill()
        )

    def pause(self, duration_s: float, delay_s: float = 0.0) -> None:
        start_s = self.network.clock.now_s + delay_s
        for pauses in (self._pauses, *(process.pauses for process in self.processes if process.is_alive)):
            heappush(pauses, (start_s, start_s + duration_s))

    def create_process(self, wake_up_us: float, datagram_us: float) -> Process:
        process = Process(self.network.clock, self.node_id, self.quota, wake_up_us, datagram_us)
        process.pauses = self._pauses.copy()
        self.processes.append(process)
        return process

    def get_cpu_s(self) -> float:
        return sum(process.cpu_s for process in self.processes)

    @abstractmethod
    def get_costs_us(self) -> tuple[float, float]:
        """Return what the main process spends on a wake-up and on a datagram."""

    @abstractmethod
    async def run(self) -> None: ...

    @abstractmethod
    async def drain(self) -> None: ...
