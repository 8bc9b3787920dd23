"""The serving process's side of a handover. Until it sends Commit, no failure of the successor affects a request."""

import asyncio
import contextlib
import math
import os
import socket
from collections.abc import Callable, Mapping
from functools import partial

import msgspec

from cellcascade.background.pacing import lower_priority, move_to_cpu_of
from cellcascade.errors import InputError
from cellcascade.link.budget.tower_budget import BudgetPart
from cellcascade.node.limits import measure_available_bytes
from cellcascade.node.service_manager import announce_main_process, store_socket
from cellcascade.tower.api.connection_state import NativeConnectionState
from cellcascade.tower.daemon import SendState, Tower, TowerState
from cellcascade.tower.handover.channel import (
    Channel,
    Commit,
    DataLock,
    Grant,
    Offer,
    Refusal,
    Status,
    Transfer,
)
from cellcascade.tower.handover.state_sender import StateSender

PREPARATION_TIMEOUT_S = 80.0
"""From the successor's start until its takeover. It is below the 90 s that systemd allows a reload."""
SESSION_TIMEOUT_S = 10.0
"""After this long, a successor need not reach all the workers that the serving process reaches, but only one."""
LENDING_TIMEOUT_S = 30.0
"""The serving process transfers nothing while it lends, so a rollback that needs a download waits."""
DRAIN_TIMEOUT_S = 5.0
"""A backstop for the tower's own stalls. No step of the drain waits for a client."""
EXIT_TIMEOUT_S = 1.0
_POLL_INTERVAL_S = 0.002
_STORE_BUFFER_BYTES = 4 << 20
_MODEL_COPY_COUNT = 3
"""The weights, the runtime's copy of them, and a temporary one while it loads."""


class Predecessor:
    def __init__(self, towers: dict[str, Tower]) -> None:
        self._towers = towers
        self._is_serving = False
        self._log = towers[min(towers)].context.log
        self._lent_s = math.inf
        """When this process began to leave a part of the budget to the current successor."""
        self._successor: Channel | None = None
        """Set by the commit."""

    async def wait_for_takeover(self, listener: socket.socket) -> None:
        """Return once a successor serves. The caller must then run `release_towers` and exit."""
        loop, self._is_serving = asyncio.get_running_loop(), True
        while self._successor is None:
            try:
                channel = Channel((await loop.sock_accept(listener))[0])
            except OSError:
                await asyncio.sleep(EXIT_TIMEOUT_S)
                continue
            loop.add_reader(listener.fileno(), _refuse_connection, listener)
            try:
                await self._serve_successor(channel)
            finally:
                loop.remove_reader(listener.fileno())
                if self._successor is None:
                    channel.close()

    async def release_towers(self) -> None:
        """Answer the accepted requests, and pass the sockets to the successor or to systemd, if either takes them."""
        is_serving, self._is_serving = self._is_serving, False
        if channel := self._successor:
            await self._release_to_successor(channel)
            return
        if is_serving and (channel := self._open_store()):
            await self._store_connections(channel)
        await asyncio.gather(*(tower.service.drain() for tower in self._towers.values()))

    async def _release_to_successor(self, channel: Channel) -> None:
        sender = StateSender(channel)
        senders = {key: partial(sender.send_state, key) for key in self._towers}
        await self._release_connections(senders, has_successor=True)
        await asyncio.gather(*(tower.service.drain() for tower in self._towers.values()))
        for key, tower in self._towers.items():
            tower.release_outcomes(senders[key])
        await _wait_until(lambda: not channel.has_unsent_messages(), DRAIN_TIMEOUT_S)
        lower_priority()
        move_to_cpu_of(channel.peer_pid)
        await asyncio.gather(*(tower.release_decisions(senders[key]) for key, tower in self._towers.items()))
        await _wait_until(lambda: not channel.has_unsent_messages(), DRAIN_TIMEOUT_S)
        sender.send_deferred_states()
        await _wait_until(lambda: not channel.has_unsent_messages(), DRAIN_TIMEOUT_S)
        channel.socket.detach()  # Only the exit closes it, which tells the successor that it owns the disk.

    async def _store_connections(self, channel: Channel) -> None:
        """The store is small. Connections with many buffered bytes go last, so that they displace no other."""
        connections: list[tuple[Transfer, int]] = []

        def add_connection(tower_id: str, state: TowerState, descriptor: int | None) -> None:
            if isinstance(state, NativeConnectionState):
                state.schema = None  # The next process announces it again.
            if descriptor is not None:
                connections.append((Transfer(tower_id, state), os.dup(descriptor)))

        await self._release_connections({key: partial(add_connection, key) for key in self._towers}, False)
        for transfer, descriptor in sorted(connections, key=lambda item: len(msgspec.msgpack.encode(item[0])) >> 10):
            channel.send_message(transfer, descriptor)
            os.close(descriptor)

    async def _release_connections(self, senders: Mapping[str, SendState], has_successor: bool) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_TIMEOUT_S), asyncio.TaskGroup() as tasks:
                for key, tower in self._towers.items():
                    tasks.create_task(tower.release_connections(senders[key], has_successor))

    async def _serve_successor(self, channel: Channel) -> None:
        self._log.emit_event("handover_started", successor_pid=channel.peer_pid)
        try:
            if channel.peer_user_id != os.geteuid():
                raise InputError(f"the successor runs as user {channel.peer_user_id}; expected {os.geteuid()}")
            async with asyncio.timeout(PREPARATION_TIMEOUT_S) as timeout:
                while self._successor is None:
                    status, _ = await channel.receive_message()
                    if not isinstance(status, Status) or status.generations.keys() != self._towers.keys():
                        raise InputError(f"the successor must run the towers {', '.join(self._towers)}")
                    await self._answer_status(channel, status)
                    timeout.reschedule(min(timeout.when() or math.inf, self._lent_s + LENDING_TIMEOUT_S))
        except (EOFError, InputError, OSError) as error:
            reason = str(error) or self._describe_timeout()
            self._log.emit_event("handover_failed", "error", reason=reason)
            await _end_successor(channel, reason)
            if self._lent_s < math.inf:
                self._lent_s = math.inf
                self._set_budget_part(BudgetPart.RESTARTED)

    async def _answer_status(self, channel: Channel, status: Status) -> None:
        towers, now_s = self._towers, asyncio.get_running_loop().time()
        if not self._is_serving:
            raise InputError("the running process is stopping")
        for key, tower in towers.items():  # A copy would lack the latest deltas, and the lock would not cover it.
            if status.data_inodes.get(key) != tower.directories.get_data_inode():
                raise InputError(f"the successor must use the data directory {tower.directories.disk.root}")
        generations = {key: tower.get_active_generation() for key, tower in towers.items()}
        if outdated_ids := [key for key in towers if status.generations[key] != generations[key]]:
            self._check_memory()
            manifests = {key: towers[key].sync.get_signed_manifest(generations[key]) for key in outdated_ids}
            channel.send_message(Offer({key: signed for key, signed in manifests.items() if signed}))
            return
        if self._lent_s == math.inf:
            self._lent_s = now_s
            self._set_budget_part(BudgetPart.SHARED)
            await _wait_until(lambda: all(tower.link.is_within_budget_part() for tower in towers.values()))
        elif self._is_successor_connected(status, is_overdue=now_s > self._lent_s + SESSION_TIMEOUT_S):
            self._commit_handover(channel)
            return
        channel.send_message(Grant({key: tower.link.list_estimates() for key, tower in towers.items()}))

    def _describe_timeout(self) -> str:
        if self._lent_s < math.inf:
            return f"the successor reached no hub worker within {LENDING_TIMEOUT_S:g} s"
        return f"the successor did not load its code and its model within {PREPARATION_TIMEOUT_S:g} s"

    def _check_memory(self) -> None:
        """Above `memory.high` the kernel would stall this process too, instead of killing the successor."""
        needed_bytes = _MODEL_COPY_COUNT * sum(tower.model_bytes for tower in self._towers.values())
        if needed_bytes > (available_bytes := measure_available_bytes()):
            raise InputError(f"a second model needs {needed_bytes} bytes of memory; {available_bytes} are available")

    def _is_successor_connected(self, status: Status, is_overdue: bool) -> bool:
        for tower_id, tower in self._towers.items():
            expected, actual = set(tower.service.list_ready_workers()), set(status.ready_workers.get(tower_id, ()))
            if not (expected <= actual or (is_overdue and actual)):
                return False
        return True

    def _commit_handover(self, channel: Channel) -> None:
        """This does not suspend, so the successor's generations are still the active ones."""
        towers = self._towers
        for tower_id, tower in towers.items():
            _send_state(channel, tower_id, DataLock(), tower.directories.lock_descriptor)
            tower.share_listeners(partial(_send_state, channel, tower_id))
        channel.send_message(Commit({key: tower.service.arrival_clock.is_started() for key, tower in towers.items()}))
        if channel.is_broken:
            raise EOFError("the other process has ended")
        self._successor = channel
        announce_main_process(channel.peer_pid)
        self._set_budget_part(BudgetPart.DRAINING)
        for tower in towers.values():
            tower.record_commit()
        self._log.emit_event("handover_committed", successor_pid=channel.peer_pid)

    def _open_store(self) -> Channel | None:
        """Return a channel whose messages wait in the kernel until the unit's next process reads them."""
        sender, receiver = socket.socketpair()
        with receiver:
            if not store_socket(receiver):
                sender.close()
                return None
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _STORE_BUFFER_BYTES)
        channel = Channel(sender)
        for tower_id, tower in self._towers.items():
            tower.share_listeners(partial(_send_state, channel, tower_id))
        return channel

    def _set_budget_part(self, part: BudgetPart) -> None:
        for tower in self._towers.values():
            tower.link.set_budget_part(part)


def _send_state(channel: Channel, tower_id: str, state: TowerState | DataLock, descriptor: int | None = None) -> None:
    channel.send_message(Transfer(tower_id, state), descriptor)


def _refuse_connection(listener: socket.socket) -> None:
    with contextlib.suppress(OSError), contextlib.closing(Channel(listener.accept()[0])) as channel:
        channel.send_message(Refusal("another handover is in progress"))


async def _end_successor(channel: Channel, reason: str) -> None:
    """Return once the successor can no longer use its part of the budget."""
    channel.send_message(Refusal(reason))
    try:
        async with asyncio.timeout(EXIT_TIMEOUT_S):
            while await asyncio.get_running_loop().sock_recv(channel.socket, 1 << 16):
                pass
    except TimeoutError:
        channel.kill_peer()
    except ConnectionError:
        pass


async def _wait_until(is_met: Callable[[], bool], timeout_s: float = math.inf) -> None:
    end_s = asyncio.get_running_loop().time() + timeout_s
    while not is_met() and asyncio.get_running_loop().time() < end_s:
        await asyncio.sleep(_POLL_INTERVAL_S)
