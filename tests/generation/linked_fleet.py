"""The production generation sync on the production tower link, in the virtual time of a scenario.

Unlike in `sync_cluster`, calls of towers pay the link's budgets, and the scenario's pauses and throttles apply.
"""

import asyncio

import msgspec

from cellcascade.generation.load_report import LoadReport
from cellcascade.hub.generations.sync import HubGenerationSync
from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.virtual.fleet import VirtualFleet
from cellcascade.lab.virtual.hub import VirtualMachine, VirtualWorker
from cellcascade.lab.virtual.node import CREDENTIALS, VirtualNode
from cellcascade.lab.virtual.sync import SyncTraffic
from cellcascade.link.datagram.hub_link import HubLink
from cellcascade.link.rpc import CallError, Peer, Router, Transport, UnreachableError
from cellcascade.node.process import run_components
from cellcascade.telemetry.reporting import HubTelemetry, TowerTelemetry
from cellcascade.tower.generations.sync import TowerGenerationSync
from tests.generation.sync_cluster import KEYRING, ScriptedCore

CORE_DELAY_S, LAN_DELAY_S = 0.01, 0.0005


class HubTransport(Transport):
    """Calls between hub machines, and to the core. They have a delay and no budget."""

    chunk_bytes = 256 << 10

    def __init__(self, fleet, node_id):
        self._fleet, self._node_id = fleet, node_id

    async def send_request(self, peer_id, name, body, priority, timeout_s):
        caller, response = asyncio.get_running_loop(), asyncio.get_running_loop().create_future()
        peer = self._fleet.machines.get(peer_id, self._fleet.site)
        delay_s = CORE_DELAY_S if peer is self._fleet.site else LAN_DELAY_S
        identity = Peer(self._node_id, self._fleet.network.links.fleet.get_role(self._node_id))

        async def serve_request():
            try:
                outcome = await peer.router.dispatch_request(identity, name, body)
            except CallError as error:
                outcome = error
            caller.schedule_callback(caller.time() + delay_s, lambda: response.done() or response.set_result(outcome))

        if (process := peer.main_process).is_alive and peer.node_id == peer_id:
            process.schedule_callback(caller.time() + delay_s, lambda: process.spawn_task(serve_request()))
        try:
            async with asyncio.timeout(timeout_s):
                outcome = await response
        except TimeoutError:
            raise UnreachableError(f"{peer_id} timed out") from None
        if isinstance(outcome, CallError):
            raise outcome
        return outcome


class ScriptedSite(VirtualNode):
    def __init__(self, fleet):
        super().__init__(fleet.network.links.fleet.site_ids[-1], fleet.scenario, fleet.network, None)
        self.router, self._core = Router(), fleet.core

    def get_costs_us(self):
        return 100, 0

    async def run(self):
        await self._core.run(self)

    async def drain(self):
        pass


class SyncingMachine(VirtualMachine):
    def __init__(self, fleet, node_id):
        super().__init__(node_id, fleet.scenario, fleet.network)
        self.router, self._transport = Router(), HubTransport(fleet, node_id)

    async def run(self):
        context, router = self.context, Router()
        context.watermark, context.volatile, self.router = VirtualDisk(), VirtualDisk(), router
        self.link = HubLink(context, CREDENTIALS, router)
        self.workers = [VirtualWorker(self, 0)]
        self.sync = HubGenerationSync(context, self._transport, router, KEYRING, self._set_generations)
        await run_components(context, self.link, self.sync, HubTelemetry(context, self._transport, router))

    async def _set_generations(self, manifests):
        return {manifest.number: LoadReport() for manifest in manifests}


class TowerSync(SyncTraffic):
    """Replaces the synthetic transfers. The tower's decisions stay on their first generation."""

    def __init__(self, tower):
        super().__init__([], tower.random)
        self._tower = tower

    async def run(self):
        async def prepare_generation(manifest, model):
            return lambda: None

        context = self._tower.context
        context.watermark = VirtualDisk()
        self.generations = TowerGenerationSync(context, self.transport, KEYRING, prepare_generation)
        await run_components(context, self.generations, TowerTelemetry(context, self.transport))


class LinkedFleet(VirtualFleet):
    """With `topology.replicated_core`, only the second site answers."""

    def __init__(self, **tables):
        super().__init__(msgspec.convert({"name": "linked", "phases": [{"duration_s": 600}]} | tables, Scenario))
        self.core = ScriptedCore()
        self.site = ScriptedSite(self)
        self.machines = {node_id: SyncingMachine(self, node_id) for node_id in self.machines}
        self.nodes = {**self.machines, **self.towers}
        for tower in self.towers.values():
            tower.sync = TowerSync(tower)
        self.site.start()

    def close(self):
        self.site.kill()
        super().close()

    def measure_activations(self, number, timeout_s, tower_ids=None):
        """Return the seconds from now until each tower has activated generation `number`, or infinity."""
        start_s, times_s = self.clock.now_s, dict.fromkeys(tower_ids or self.towers, float("inf"))
        while max(times_s.values()) > timeout_s and self.clock.now_s < start_s + timeout_s:
            self.advance_time(0.1)
            for tower_id in times_s:
                for event in self.towers[tower_id].events:
                    if event["event"] == "generation_activated" and event["generation"] == number:
                        times_s[tower_id] = event["time_s"] - start_s
        return times_s
