"""The production link and workers of one hub machine, in virtual time."""

import contextlib
import socket
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, cast

from cellcascade.hub.escalation.datagram_batch import MAX_BATCH_DATAGRAMS, DatagramBatchSocket
from cellcascade.hub.escalation.endpoint import EscalationEndpoint
from cellcascade.hub.escalation.model_loader import LoadedModel
from cellcascade.hub.escalation.serving_loop import ServingLoop
from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.virtual.model_estimates import estimate_model_cost
from cellcascade.lab.virtual.models import create_generation
from cellcascade.lab.virtual.network import DatagramSocket, VirtualNetwork
from cellcascade.lab.virtual.node import CREDENTIALS, VirtualNode
from cellcascade.lab.virtual.sync import create_router
from cellcascade.lab.virtual.system import Replacements
from cellcascade.link.datagram.envelope import IP_UDP_HEADER_BYTES
from cellcascade.link.datagram.hub_link import HubLink
from cellcascade.model.serving.served_model import ServedModel

WORKER_START_S = 1.0
"""From the start of the control process until its workers read their sockets."""
MODEL_LOAD_S = 0.2
_CONTENDED_REQUEST_S = 5e-6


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
        """The daemon stops at once."""

    def set_generations(self, numbers: Iterable[int]) -> None:
        self.generations = list(numbers)
        for worker in self.workers:
            worker.process.call_soon(worker.load_models)


class VirtualWorker:
    """Follows `ServingLoop.serve_forever`. It has one thread, so its I/O never overlaps a model call."""

    def __init__(self, machine: VirtualMachine, index: int) -> None:
        self._machine, self._costs = machine, machine.scenario.costs
        self.process = machine.create_process(self._costs.worker_wake_up_us, self._costs.worker_datagram_us)
        self.process.call_later(WORKER_START_S, self._start_serving, index)

    def load_models(self) -> None:
        feature_count, models = self._machine.scenario.load.feature_count, {}
        for number in self._machine.generations:
            generation = create_generation(number, feature_count)
            model = ServedModel(number, feature_count, generation.manifest.gates, generation.hub, for_hub=True)
            models[number] = LoadedModel(model, estimate_model_cost(self._machine.scenario, for_hub=True), 0)
        self.loop.set_models(models)

    def _start_serving(self, index: int) -> None:
        fleet, link = self._machine.context.fleet, self._machine.link
        port = fleet.machines_by_id[self._machine.node_id].udp_ports[1 + index]
        self._socket = cast(Any, self._machine.network.bind_socket(socket.SOCK_DGRAM, "", port))
        self._endpoint = EscalationEndpoint(self._socket, index, fleet.links.max_ip_packet_bytes - IP_UDP_HEADER_BYTES)
        self.loop = ServingLoop(self._endpoint, has_spare_processor=False)
        link.subscribe_sessions(self._endpoint.sessions.apply_update)
        for update in link.list_sessions():
            self._endpoint.sessions.apply_update(update)
        scheduler = self.loop._scheduler
        take_call = scheduler._take_contended_call

        def take_contended_call(*arguments: float) -> object:
            self.process.spend_cpu(_CONTENDED_REQUEST_S * sum(len(item.handles) for item in scheduler._queues.values()))
            return take_call(*arguments)

        vars(scheduler)["_take_contended_call"] = take_contended_call
        self.process.call_later(MODEL_LOAD_S, self.load_models)
        self._run_iteration()

    def _run_iteration(self) -> None:
        process, loop = self.process, self.loop
        process.remove_reader(self._socket)
        start_s = process.time()
        process.spend_cpu(self._costs.worker_iteration_us / 1e6)
        loop.serve_call()
        loop._iteration_s = process.time() - start_s
        if loop._scheduler.has_requests() or self._endpoint.has_backlog:
            process.call_soon(self._run_iteration)
        else:
            poll_s = max(process.time(), start_s + loop._scheduler.get_poll_interval_s())
            process.clock.schedule_event(poll_s, process.add_reader, self._socket, self._run_iteration)


class _BatchSocket:
    def __init__(self, udp_socket: DatagramSocket, max_datagram_bytes: int) -> None:
        self.batch_fill_ratio = 0.0
        self._socket = udp_socket

    def receive_batch(self) -> Iterator[list[Any]]:
        arrivals: list[Any] = []
        with contextlib.suppress(BlockingIOError):
            while len(arrivals) < MAX_BATCH_DATAGRAMS:
                arrivals.append((*self._socket.recvfrom(0), self._socket.arrival_s))
        self.batch_fill_ratio = len(arrivals) / MAX_BATCH_DATAGRAMS
        yield arrivals

    def send_replies(self, addresses: Sequence[Any], datagrams: Sequence[bytes]) -> None:
        for address, datagram in zip(addresses, datagrams, strict=True):
            self._socket.sendto(datagram, address)


HUB_REPLACEMENTS: Replacements = [(DatagramBatchSocket, _BatchSocket)]
