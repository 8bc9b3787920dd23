"""The new process's side of a handover. It reads no request before the Commit, and writes no file in this module."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from cellcascade.errors import InputError
from cellcascade.generation.manifest import Signed
from cellcascade.link.budget.tower_budget import BudgetPart
from cellcascade.node.service_manager import remove_stored_socket
from cellcascade.node.takeover import Launch
from cellcascade.tower.daemon import Tower
from cellcascade.tower.handover.channel import (
    Channel,
    Commit,
    DataLock,
    Grant,
    InvalidMessageError,
    Offer,
    Refusal,
    Status,
    Transfer,
)
from cellcascade.tower.handover.predecessor import DRAIN_TIMEOUT_S, EXIT_TIMEOUT_S, PREPARATION_TIMEOUT_S

_STATUS_INTERVAL_S = 0.05
_PREDECESSOR_EXIT_TIMEOUT_S = 3 * DRAIN_TIMEOUT_S
_STORED_SOCKETS_TIMEOUT_S = 2.0
"""Requests on stored sockets wait this long for the generation, and then get NOT_READY."""


class Successor:
    def __init__(self, towers: dict[str, Tower], launch: Launch, on_commit: Callable[[], None]) -> None:
        self._on_commit = on_commit
        self._towers = towers
        self._launch = launch
        self._log = towers[min(towers)].context.log

    async def take_over(self, channel: Channel) -> None:
        """Return once the predecessor has exited, with or without a Commit. Raise InputError if it keeps serving."""
        for tower in self._towers.values():
            tower.link.set_budget_part(BudgetPart.DRAINING)  # The buckets stay empty until the Grant.
        try:
            async with asyncio.timeout(PREPARATION_TIMEOUT_S):
                commit = await self._prepare_takeover(channel)
        except TimeoutError:
            raise InputError(f"the running process did not hand over within {PREPARATION_TIMEOUT_S:g} s") from None
        except EOFError:
            if self._launch.report_success:  # The service manager restarts the unit, and would end this process.
                raise InputError("the running process ended before the handover") from None
            self._log.emit_event("handover_failed", "warning", reason="the running process has ended")
            self._launch.stop_yielding()
        else:
            await self._complete_takeover(channel, commit)
            return
        lock_end_s = time.monotonic() + DRAIN_TIMEOUT_S
        for tower in self._towers.values():
            while not tower.directories.try_lock() and time.monotonic() < lock_end_s:
                await asyncio.sleep(_STATUS_INTERVAL_S)
            await tower.open_directories()

    async def _complete_takeover(self, channel: Channel, commit: Commit) -> None:
        """Only this process serves from now on, so no failure of the predecessor or of the disk may raise."""
        self._on_commit()
        for tower_id, tower in self._towers.items():
            tower.link.set_budget_part(BudgetPart.RESTARTED)
            tower.take_over_decisions(commit.has_arrival_clock[tower_id])
        self._log.emit_event("takeover_started", predecessor_pid=channel.peer_pid)
        receiver = asyncio.create_task(self._receive_transfers(channel))
        try:
            await asyncio.wait([receiver], timeout=_PREDECESSOR_EXIT_TIMEOUT_S)
            # A predecessor that hangs would keep this process from following a rollback. Once it is killed, it starts
            # no further write, but a thread in uninterruptible I/O can delay its exit without a limit.
            if is_killed := not receiver.done() and channel.kill_peer():
                await asyncio.wait([receiver], timeout=EXIT_TIMEOUT_S)
            for tower in self._towers.values():
                tower.service.history.finish_restoring()
            if not is_killed:
                await receiver
        finally:
            receiver.cancel()
        await asyncio.gather(*map(_open_directories, self._towers.values()))

    async def adopt_stored_sockets(self, channel: Channel) -> None:
        for tower in self._towers.values():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(tower.has_generation.wait(), _STORED_SOCKETS_TIMEOUT_S)
        remove_stored_socket()  # Not earlier, so that a restart during the start-up loses nothing.
        with contextlib.suppress(InputError):  # The kernel closes the sockets of another protocol version.
            await self._receive_transfers(channel)

    async def _prepare_takeover(self, channel: Channel) -> Commit:
        towers = self._towers
        data_inodes = {key: tower.directories.get_data_inode() for key, tower in towers.items()}
        while True:
            for tower in towers.values():
                tower.directories.check_credentials()
            generations = {key: tower.get_preloaded_generation() for key, tower in towers.items()}
            ready_workers = {key: tower.probe_workers() for key, tower in towers.items()}
            channel.send_message(Status(generations, ready_workers, data_inodes))
            while isinstance((received := await channel.receive_message())[0], Transfer):
                self._handle_transfer(received[0], received[1])
            match received[0]:
                case Offer(manifests):
                    await self._load_generations(manifests)
                case Grant(estimates):
                    self._launch.stop_yielding()
                    for tower_id, tower in towers.items():
                        tower.link.set_budget_part(BudgetPart.BORROWED)
                        tower.link.set_estimates(estimates[tower_id])
                        tower.may_use_link.set()
                    await asyncio.sleep(_STATUS_INTERVAL_S)
                case Commit() as commit:
                    return commit
                case Refusal(reason):
                    raise InputError(f"the running process refused the handover: {reason}")

    async def _load_generations(self, manifests: dict[str, Signed]) -> None:
        for tower_id, signed in manifests.items():
            try:
                await self._towers[tower_id].preload_generation(signed)
            except Exception as error:  # The errors of ONNX Runtime have no narrower common base.
                raise InputError(f"cannot load the active generation of {tower_id}: {error}") from error

    async def _receive_transfers(self, channel: Channel) -> None:
        with contextlib.closing(channel), contextlib.suppress(EOFError):
            while True:
                try:
                    message, descriptor = await channel.receive_message()
                except InvalidMessageError as error:
                    self._log.emit_event("handover_state_lost", "error", reason=str(error))
                    continue
                if isinstance(message, Transfer) and message.tower_id in self._towers:
                    try:
                        self._handle_transfer(message, descriptor)
                    except Exception as error:  # One connection or block must not cost the others.
                        self._log.emit_event("handover_state_lost", "error", reason=repr(error))

    def _handle_transfer(self, transfer: Transfer, descriptor: int | None) -> None:
        tower = self._towers[transfer.tower_id]
        if isinstance(transfer.state, DataLock):
            tower.directories.lock_descriptor = descriptor
        else:
            tower.adopt_state(transfer.state, descriptor)


async def _open_directories(tower: Tower) -> None:
    """After a failure, the tower is in the state of any other whose disk has failed while it runs."""
    try:
        await asyncio.wait_for(tower.open_directories(), DRAIN_TIMEOUT_S)
    except (InputError, OSError) as error:
        tower.context.log.emit_event("directory_open_failed", "error", error=repr(error))
