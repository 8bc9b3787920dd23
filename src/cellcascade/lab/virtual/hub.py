"""The production link and workers of one hub machine, in virtual time."""

import asyncio
import socket
from collections.abc import Iterable
from typing import Any, cast

from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.hub.escalation.serving_loop import ServingLoop, WorkerHost
from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.virtual.model_estimates import estimate_model_cost
from cellcascade.lab.virtual.models import create_generation
from cellcascade.lab.virtual.network import VirtualNetwork
from cellcascade.lab.virtual.node import CREDENTIALS, VirtualNode
from cellcascade.lab.virtual.sync import create_router
from cellcascade.link.datagram.hub_link import HubLink
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.escalation import DRAIN_TIME_S

WORKER_START_S = 1.0
"""From the start of the control process until its workers read their sockets."""
MODEL_LOAD_S = 0.2


class VirtualMachine(VirtualNode):
    def __init__(self, node_id: str, scenario: Scenario, network: VirtualNetwork) -> None:
        super().__init__(node_id, scenario, network, scenario.quotas.hub_cores)
        self.workers: list[VirtualWorker] = []
        self.generations = [1]

    def get_costs_us(self) -> tuple[float, float]:
        return self.scenario.costs.control_wake_up_us, self.scenario.costs.control_datagram_us

    async def run(self) -> None:
        self.link = HubLink(self.context, CREDENTIALS, create_router())
        self.workers = [VirtualWorker(self, index) for index in range(self.scenario.topology.worker_count)]
        await self.link.run()

    async def drain(self) -> None:
        for worker in self.workers:
            worker.server.is_stopping = True
        await asyncio.sleep(DRAIN_TIME_S)

    def set_generations(self, numbers: Iterable[int]) -> None:
        self.generations = list(numbers)
        for worker in self.workers:
            worker.process.call_soon(worker.load_models)


class VirtualWorker:
    """Follows `ServingLoop.serve_forever`. It has one thread, so its I/O never overlaps a model call."""

    def __init__(self, machine: VirtualMachine, index: int) -> None:
        self._machine, self._costs = machine, machine.scenario.costs
        self.process = machine.create_process(self._costs.worker_wake_up_us, self._costs.worker_datagram_us)
        core_share = min((machine.scenario.quotas.hub_cores or 1e9) / machine.scenario.topology.worker_count, 1)
        self.server = RequestServer(index, core_share, self.process.time())
        self.process.call_later(WORKER_START_S, self._start_serving, index)

    def load_models(self) -> None:
        feature_count, models = self._machine.scenario.load.feature_count, {}
        for number in self._machine.generations:
            generation = create_generation(number, feature_count, self._machine.scenario.load.class_count)
            model = ServedModel(number, feature_count, generation.manifest.gates, generation.hub, for_hub=True)
            model.checksum = generation.manifest.content_checksum
            models[model] = estimate_model_cost(self._machine.scenario, for_hub=True)
        self.server.set_models(models)

    def _start_serving(self, index: int) -> None:
        fleet, link = self._machine.context.fleet, self._machine.link
        port = fleet.machines_by_id[self._machine.node_id].udp_ports[1 + index]
        self._socket = cast(Any, self._machine.network.bind_socket(socket.SOCK_DGRAM, "", port))
        self.loop = ServingLoop(self.server, WorkerHost(self._socket), has_spare_processor=False)
        link.subscribe_sessions(self.server.sessions.apply_update)
        for update in link.list_sessions():
            self.server.sessions.apply_update(update)
        self.process.call_later(MODEL_LOAD_S, self.load_models)
        self._run_iteration()

    def _run_iteration(self) -> None:
        process = self.process
        process.remove_reader(self._socket)
        process.spend_cpu(self._costs.worker_iteration_us / 1e6)
        if (idle_s := self.loop.serve_call()) is None:
            process.call_soon(self._run_iteration)
        else:
            poll_s = process.time() + max(idle_s, 0)
            process.clock.schedule_event(poll_s, process.add_reader, self._socket, self._run_iteration)
