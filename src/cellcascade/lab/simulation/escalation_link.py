"""The escalations of a simulated tower and hub machine, which have no sockets, key exchange or worker processes."""

import contextlib
import math

from cellcascade.config.fleet import Role
from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.lab.simulation.loop import is_caller_alive
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.link.datagram.envelope import CALL_CHANNEL, SessionUpdate
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.tower_session import MachineState, TowerSession
from cellcascade.link.rpc import CallError, Method
from cellcascade.node.context import NodeContext

ESCALATE = Method("simulation.escalate", bytes, bytes, (Role.TOWER,))

_RATE_BYTES_PER_S = 1e9
_SECRET = bytes(32)


class InMemoryLink:
    """An EscalationLink without a budget, which has a session with each machine. A subclass carries datagrams."""

    def __init__(self, context: NodeContext, now_s: float) -> None:
        links, metrics = context.fleet.links, context.metrics
        self.scheduler = LinkScheduler(links, _RATE_BYTES_PER_S, self.send_datagram, metrics, now_s - 1)
        hubs = {self.scheduler: context.fleet.get_hub(context.node_id)}
        if standby_hub := context.fleet.get_standby_hub(context.node_id):
            standby = self.scheduler.create_standby(now_s - 1)
            standby.budget, hubs[standby] = self.scheduler.budget, standby_hub
        self._schedulers = {entry.id: scheduler for scheduler, hub in hubs.items() for entry in hub.machines}
        for machine_id, scheduler in self._schedulers.items():
            grant, address = (
                KeyGrant(context.random.getrandbits(32), _SECRET),
                context.fleet.get_address(None, machine_id),
            )
            session = TowerSession(grant, None, address, 0.0, math.inf)  # type: ignore[arg-type]
            machine = scheduler.machines[machine_id] = MachineState(machine_id, address, session)
            machine.flows[CALL_CHANNEL].min_round_trip_s = 0.0

    def send_datagram(self, machine: MachineState, datagram: bytes, address: tuple[str, int]) -> None:
        raise NotImplementedError

    def set_polled(self, polls_sending: bool, polls_receiving: bool) -> None:
        """Responses are always delivered at once."""

    def receive_datagrams(self) -> None:
        """There is no socket buffer."""

    def send_frames(self, now_s: float, ahead_s: float) -> float:
        """Calls do not use this link."""
        return math.inf


class VirtualEscalationLink(InMemoryLink):
    """Carries each datagram as a call."""

    def __init__(self, node: VirtualNode) -> None:
        super().__init__(node.context, node.network.loop.time())
        self._node = node

    def send_datagram(self, machine: MachineState, datagram: bytes, address: tuple[str, int]) -> None:
        async def exchange_datagram() -> None:
            with contextlib.suppress(CallError):
                response = await self._node.call_method(machine.machine_id, ESCALATE, datagram)
                now_s = self._node.network.loop.time()
                self._schedulers[machine.machine_id].handle_datagram(response, now_s, now_s)

        if is_caller_alive():
            self._node.process.spawn_task(exchange_datagram())


def answer_datagram(server: RequestServer, datagram: bytes, now_s: float) -> bytes:
    """Return the response of an idle worker to a `datagram` of an InMemoryLink, or no bytes if it drops that."""
    server.sessions.apply_update(SessionUpdate(int.from_bytes(datagram[:4]), "", _SECRET, 0.0))
    server.add_datagrams([(datagram, None, now_s)], now_s)
    if server.scheduler.queue:
        call = server.take_call(now_s)
        server.finish_call(call, call.compute_probabilities(), 1e-4)
    if not server.responses:
        return b""
    request, payload = server.responses.pop()
    return request.seal_response(payload, now_s)
