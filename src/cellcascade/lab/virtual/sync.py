"""The calls that share a tower's link with its escalations: polls, downloads and uploads, without their contents."""

import asyncio
import contextlib
from random import Random

from cellcascade.config.fleet import Role
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.rpc import CallError, Method, Peer, Priority, Router, Transport

_POLL = Method("virtual.poll.v1", bytes, bytes, (Role.TOWER,), Priority.LONG_POLL)
_TRANSFER = Method("virtual.transfer.v1", tuple[bytes, int], bytes, (Role.TOWER,), Priority.SYNC)
_POLL_BYTES = 100
_POLL_HOLD_S = 1.0
_RETRY_DELAY_S = 0.05
_UNREACHABLE_S = 30.0


def create_router() -> Router:
    async def hold_poll(peer: Peer, request: bytes) -> bytes:
        return await asyncio.sleep(_POLL_HOLD_S, request)

    async def transfer_chunk(peer: Peer, request: tuple[bytes, int]) -> bytes:
        return bytes(request[1])

    router = Router()
    router.add_handler(_POLL, hold_poll)
    router.add_handler(_TRANSFER, transfer_chunk)
    return router


class SyncTraffic:
    def __init__(self, machine_ids: list[str], random: Random) -> None:
        self.transport: Transport
        self.transferred_bytes = {"download": 0, "upload": 0}
        self.pending_bytes = dict.fromkeys(self.transferred_bytes, 0)
        self._retry_times_s = dict.fromkeys(machine_ids, 0.0)
        self._random = random
        self._has_work = asyncio.Event()

    def add_transfer(self, direction: str, size_bytes: int) -> None:
        self.pending_bytes[direction] += size_bytes
        self._has_work.set()
        self._has_work.clear()

    async def run(self) -> None:
        self._has_work = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for direction in ["upload"] + ["download"] * PeerSource.pipeline_depth:
                tasks.create_task(self._transfer_chunks(direction))
            await asyncio.sleep(self._random.uniform(0, _POLL_HOLD_S))
            while True:
                with contextlib.suppress(CallError):
                    await self.transport.call_method(self._select_machine(), _POLL, bytes(_POLL_BYTES))
                await asyncio.sleep(_RETRY_DELAY_S)

    async def _transfer_chunks(self, direction: str) -> None:
        while True:
            while not (size_bytes := min(self.pending_bytes[direction], self.transport.chunk_bytes)):
                await self._has_work.wait()
            self.pending_bytes[direction] -= size_bytes
            machine_id = self._select_machine()
            request = (bytes(size_bytes), 0) if direction == "upload" else (b"", size_bytes)
            try:
                await self.transport.call_method(machine_id, _TRANSFER, request)
                self.transferred_bytes[direction] += size_bytes
            except CallError:
                self.pending_bytes[direction] += size_bytes
                self._retry_times_s[machine_id] = asyncio.get_running_loop().time() + _UNREACHABLE_S
                await asyncio.sleep(_RETRY_DELAY_S)

    def _select_machine(self) -> str:
        now_s = asyncio.get_running_loop().time()
        return min(self._retry_times_s, key=lambda key: (max(self._retry_times_s[key], now_s), self._random.random()))
