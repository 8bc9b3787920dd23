"""The tower link of a simulated tower, which has no sockets and no session keys."""

import contextlib

from cellcascade.config.fleet import Role
from cellcascade.lab.simulation.loop import is_caller_alive
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.link.datagram.link_scheduler import LinkScheduler, MessageCallback
from cellcascade.link.datagram.messages import OutgoingMessage
from cellcascade.link.datagram.tower_session import MachineState
from cellcascade.link.rpc import CallError, Method

ESCALATE = Method("simulation.escalate", bytes, bytes, (Role.TOWER,))
RATE_BYTES_PER_S = 1e9


class _ConnectedMachine(MachineState):
    def is_live(self) -> bool:
        return True


class VirtualEscalationLink(LinkScheduler):
    """Carries each escalation as a call, without a budget."""

    def __init__(self, node: VirtualNode) -> None:
        context = node.context
        super().__init__(context.fleet.links, RATE_BYTES_PER_S, lambda *_: None, context.metrics, -1.0)
        self.scheduler: LinkScheduler = self
        self.model.min_round_trip_s = 0.0
        for machine in context.fleet.get_hub(context.node_id).machines:
            self.machines[machine.id] = _ConnectedMachine(machine.id, (machine.host, machine.port))
        self._node = node

    def receive_datagrams(self) -> None:
        """The virtual network has no socket buffer."""

    def send_escalation(
        self,
        machine: MachineState,
        channel_index: int,
        messages: list[OutgoingMessage],
        is_repeatable: bool,
        on_responses: MessageCallback,
        now_s: float,
        deadline_s: float,
    ) -> None:
        async def exchange_messages() -> None:
            with contextlib.suppress(CallError):
                responses = [
                    await self._node.call_method(machine.machine_id, ESCALATE, data) for _, data, _ in messages
                ]
                on_responses(responses, now_s, self._node.network.loop.time())

        if is_caller_alive():
            self._node.process.spawn_task(exchange_messages())
