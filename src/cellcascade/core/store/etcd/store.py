"""The store of three core nodes: etcd orders the writes, and a state is used once two nodes have checkpointed it."""

import asyncio
import contextlib

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import Role
from cellcascade.core.store.checkpoint import Checkpoint, CheckpointFile
from cellcascade.core.store.etcd.membership import QUORUM_SIZE, Member
from cellcascade.core.store.interface import Key, Record, StoreUnavailableError
from cellcascade.core.store.replicated_blobs import list_peer_ids
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.rpc import CallError, Empty, Method, Peer, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness


class CheckpointRequest(msgspec.Struct, frozen=True):
    version: int


CHECKPOINT_STATE = Method("etcd.checkpoint.v1", CheckpointRequest, Empty, (Role.CORE,))
"""Returns once the peer has checkpointed `version` of the state, or a later version of the same epoch."""


class EtcdStore:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, member: Member, file: CheckpointFile
    ) -> None:
        self._transport = transport
        self._peer_ids = list_peer_ids(context)
        self._member = member
        self._file = file
        self._stop_count = 0
        self._saved_state = Record()
        """The newest state that this node has checkpointed from its running member."""
        self._confirmed_version = 0
        self._lock = asyncio.Lock()
        self._confirmations: set[asyncio.Task[bool]] = set()
        router.add_handler(CHECKPOINT_STATE, self._handle_checkpoint)

    async def read_record(self, key: Key) -> Record:
        if key != "state":
            return await self._member.read_record(key)
        record = await self.checkpoint_state()
        if record.freshness is Freshness.CURRENT:
            await self._confirm_state(record)
        return record

    async def swap_record(self, key: Key, expected: Record, value: bytes) -> Record | None:
        expected.check_replaceable()
        record = Record(expected.version + 1, value)
        if not await self._member.put_record(key, expected, record):
            return None
        if key == "state":
            await self.checkpoint_state()
            await self._confirm_state(record)
        return record

    async def seed_state(self, record: Record) -> None:
        """Give a new cluster its first state. This does nothing if the cluster has one."""
        await self._member.put_record("seed", Record(), Record(1, bytes([record.freshness])))
        await self._member.put_record("state", Record(), Record(record.version, record.value))

    async def checkpoint_state(self) -> Record:
        """Read the state, and checkpoint it if it is CURRENT and the disk has space."""
        stop_count = self._stop_count
        record = await self._member.read_record("state")
        if record.is_first_of_epoch and (seed := await self._member.read_record("seed")).value:
            record = replace(record, freshness=Freshness(seed.value[0]))
        async with self._lock:
            if record.version == 0 or stop_count != self._stop_count:
                raise StoreUnavailableError("the new etcd cluster has not received the state yet")
            if record.freshness is Freshness.CURRENT and record.version > self._saved_state.version:
                with contextlib.suppress(OSError):
                    await self._file.save_checkpoint(record)
                    self._saved_state = record
        return record

    async def freeze_checkpoint(self, promised_epoch: int = 0) -> Checkpoint:
        """Discard the reads of the member that has stopped, and rewrite the checkpoint. Raise OSError."""
        async with self._lock:
            self._stop_count += 1
            self._saved_state = Record()
            await self._file.save_checkpoint(promised_epoch=promised_epoch)
            return self._file.checkpoint

    async def aclose(self) -> None:
        await cancel_tasks(list(self._confirmations))

    def _has_saved(self, version: int) -> bool:
        return self._saved_state.version >= version and self._saved_state.epoch == Record(version).epoch

    async def _confirm_state(self, record: Record) -> None:
        """The call to the slower peer continues in the background: cancelling it would cost a TLS handshake."""
        if record.version == self._confirmed_version:
            return
        calls = [asyncio.create_task(self._request_checkpoint(peer_id, record)) for peer_id in self._peer_ids]
        for call in calls:
            self._confirmations.add(call)
            call.add_done_callback(self._confirmations.discard)
        while self._has_saved(record.version) + sum(call.done() and call.result() for call in calls) < QUORUM_SIZE:
            if not (pending := [call for call in calls if not call.done()]):
                raise StoreUnavailableError(f"fewer than two core nodes could checkpoint version {record.version}")
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        self._confirmed_version = record.version

    async def _request_checkpoint(self, peer_id: str, record: Record) -> bool:
        try:
            await self._transport.call_method(peer_id, CHECKPOINT_STATE, CheckpointRequest(record.version))
        except CallError:
            return False
        return True

    async def _handle_checkpoint(self, peer: Peer, request: CheckpointRequest) -> Empty:
        if not self._has_saved(request.version):
            await self.checkpoint_state()
        if not self._has_saved(request.version):
            raise StoreUnavailableError(f"cannot checkpoint version {request.version}")
        return Empty()
