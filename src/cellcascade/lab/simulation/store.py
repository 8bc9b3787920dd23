"""A model of the core's consensus store, which replaces etcd and SQLite in the simulation."""

import asyncio
from collections.abc import Callable
from contextvars import Context

from cellcascade.core.store.interface import Key, Record, StoreUnavailableError
from cellcascade.lab.simulation.loop import ResultT, is_caller_alive
from cellcascade.lab.simulation.network import VirtualNode

TIMEOUT_S = 1.0


class VirtualStore:
    """One node's client of linearizable registers. They respond while the node can reach a majority of the core."""

    def __init__(self, node: VirtualNode, registers: dict[Key, Record]) -> None:
        self._node = node
        self._registers = registers

    async def read_record(self, key: Key) -> Record:
        return await self._run_operation(lambda: self._registers.get(key, Record()))

    async def swap_record(self, key: Key, expected: Record, value: bytes) -> Record | None:
        def swap_register() -> Record | None:
            if self._registers.get(key, Record()) != expected:
                return None
            self._registers[key] = Record(expected.version + 1, value)
            return self._registers[key]

        if self._node.disk.is_full:
            raise StoreUnavailableError("the disk is full")
        return await self._run_operation(swap_register)

    async def _run_operation(self, operation: Callable[[], ResultT]) -> ResultT:
        """A delayed operation takes effect even after its caller has timed out or was killed."""
        network = self._node.network
        results: list[ResultT] = []
        request_delay_s, response_delay_s = network.draw_delay_s(), network.draw_delay_s()
        if is_caller_alive() and self._has_quorum():
            network.loop.call_later(request_delay_s, lambda: results.append(operation()), context=Context())
            if request_delay_s + response_delay_s < TIMEOUT_S:
                await asyncio.sleep(request_delay_s + response_delay_s)
                return results[0]
        await asyncio.sleep(TIMEOUT_S)
        raise StoreUnavailableError(f"no quorum responded within {TIMEOUT_S} s")

    def _has_quorum(self) -> bool:
        network, node_id = self._node.network, self._node.context.node_id
        reachable_count = sum(
            (process := network.nodes[core_id].process).is_alive
            and not process.is_paused
            and not network.blocked_pairs[node_id, core_id]
            and not network.blocked_pairs[core_id, node_id]
            for core_id in network.fleet.cores_by_id
        )
        return 2 * reachable_count > len(network.fleet.cores)
