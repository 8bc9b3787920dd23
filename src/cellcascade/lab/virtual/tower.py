"""The production decision service and link of one tower, in virtual time."""

import asyncio
from pathlib import Path
from typing import Any

from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.virtual.client import ClientStream, VirtualClient
from cellcascade.lab.virtual.model_estimates import estimate_model_cost
from cellcascade.lab.virtual.models import create_generation
from cellcascade.lab.virtual.network import VirtualNetwork, VirtualSocket
from cellcascade.lab.virtual.node import CREDENTIALS, VirtualNode
from cellcascade.lab.virtual.sync import SyncTraffic
from cellcascade.link.datagram.tower_link import TowerLink
from cellcascade.node.process import run_components
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.api.service import DecisionService


class VirtualTower(VirtualNode):
    def __init__(self, node_id: str, scenario: Scenario, network: VirtualNetwork) -> None:
        super().__init__(node_id, scenario, network, scenario.quotas.tower_cores)
        self.client = VirtualClient(scenario.load.feature_count, scenario.load.class_count)
        self.account = EscalationAccount()
        self.sync = SyncTraffic([machine.id for machine in network.links.fleet.get_hub(node_id).machines], self.random)
        self._generation = 1

    def get_costs_us(self) -> tuple[float, float]:
        return self.scenario.costs.tower_wake_up_us, self.scenario.costs.tower_datagram_us

    async def run(self) -> None:
        self.link = TowerLink(self.context, CREDENTIALS)
        self.service = DecisionService(
            self.context, self.link, Path("/dev/null/unused"), lambda rows: None, self.account
        )
        await self._activate_generation()
        self._connect_client()
        self.sync.transport = self.link
        await run_components(self.context, self.link, self.service, self.sync)

    async def drain(self) -> None:
        await self.service.drain()

    def activate_generation(self, number: int) -> None:
        self._generation = number
        self.main_process.spawn_task(self._activate_generation())

    async def _activate_generation(self) -> None:
        load = self.scenario.load
        generation = create_generation(self._generation, load.feature_count, load.class_count)
        (await self.service.prepare_generation(generation.manifest, generation.tower))()

    def _connect_client(self) -> None:
        process, costs = self.main_process, self.scenario.costs
        model_cost = estimate_model_cost(self.scenario, for_hub=False)
        self.client.read_decisions()
        self.client.stream = ClientStream(process, model_cost, costs.tower_escalated_row_us / 1e6)
        connections = asyncio.Queue[Any]()
        connections.put_nowait((self.client.stream, None))
        vars(process)["sock_accept"] = lambda listener: connections.get()
        vars(self.service.listener)["_bind_socket"] = lambda: VirtualSocket(process)
