"""Leaderless replication of deltas and verdicts among the three machines of a hub. See docs/deltas.md."""

import asyncio
import contextlib
from dataclasses import dataclass
from functools import partial

from cellcascade.delta.records import DeltaId
from cellcascade.generation.messages import BlobChunk
from cellcascade.generation.view import GenerationView
from cellcascade.generation.waiting import SYNC_ERRORS
from cellcascade.hub.deltas.coalescer import Coalescer
from cellcascade.hub.deltas.ledger import DeltaLedger, DeltaState, LedgerEntry
from cellcascade.hub.deltas.peer_messages import (
    READ_COPY,
    READ_STATE,
    REPLICATE_DELTA,
    CopyRequest,
    ReplicaState,
    StateRequest,
)
from cellcascade.hub.deltas.store import DeltaStore
from cellcascade.hub.topology import check_hub_member, list_peer_ids
from cellcascade.link.rpc import CallError, Method, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import compute_blob_ref

FETCH_CONCURRENCY = 8

StateMethod = Method[StateRequest, ReplicaState]


@dataclass
class PeerStatus:
    is_live: bool = True
    """Whether the last call found the peer voting. Uploads do not wait for a peer that is not live."""
    incarnation: int | None = None
    fence_count: int = 0
    """Increases whenever `incarnation` changes. The response to a call that spans a change is discarded."""
    state: ReplicaState | None = None
    """The last merged state of all deltas."""

    def set_incarnation(self, incarnation: int) -> None:
        if incarnation != self.incarnation:
            self.incarnation, self.state = incarnation, None
            self.fence_count += 1


class DeltaReplica:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, view: GenerationView, store: DeltaStore
    ) -> None:
        self.recovered = asyncio.Event()
        self._context = context
        self._transport = transport
        self._view = view
        self._store = store
        self._incarnation = context.random.getrandbits(63)
        self._is_loaded = False
        self._peers: dict[str, PeerStatus] = {}
        self._reads = Coalescer(partial(self._call_live_peers, READ_STATE))
        self._replications = Coalescer(partial(self._call_live_peers, REPLICATE_DELTA))
        router.add_handler(READ_STATE, self._handle_read_state)
        router.add_handler(READ_COPY, self._handle_read_copy)
        router.add_handler(REPLICATE_DELTA, self._handle_replicate)

    async def run(self) -> None:
        failures = FailureLog(self._context.log, "delta_recovery_failed")
        while True:
            try:
                await self._recover_state()
                break
            except SYNC_ERRORS as error:
                failures.record_failure(error)
            await asyncio.sleep(self._context.fleet.deltas.repair_interval_s * self._context.random.uniform(0.1, 0.5))
        self.recovered.set()
        self._context.log.emit_event("recovery_finished", component="deltas")
        async with asyncio.TaskGroup() as tasks:
            for peer_index in range(len(self.get_peers())):
                tasks.create_task(self._run_repair(peer_index))
            tasks.create_task(self._store.run_scrubber())
            tasks.create_task(self._reads.run())
            tasks.create_task(self._replications.run())

    def get_peers(self) -> dict[str, PeerStatus]:
        """Return the status of the other machines that the fleet file lists for this hub."""
        peer_ids = list_peer_ids(self._context)
        if peer_ids != list(self._peers):
            self._peers = {peer_id: self._peers.get(peer_id) or PeerStatus() for peer_id in peer_ids}
        return self._peers

    async def refresh_delta(self, delta_id: DeltaId) -> int:
        """Learn what the live peers hold for `delta_id`. Return the newest generation that any of the hub knows."""
        if not (states := await self._reads.submit_item(delta_id)):
            raise RetryLaterError(f"no peer of {self._context.node_id} is voting")
        for peer_id, state in states.items():
            if delta_id in state.copies:
                await self._fetch_copy(peer_id, delta_id)
        return max([self._view.get_head(), *(state.head_generation for state in states.values())])

    async def replicate_delta(self, delta_id: DeltaId) -> LedgerEntry:
        """Return the verdict on `delta_id` once it is durable on two machines; otherwise raise RetryLaterError."""
        if self._store.ledger.get_entry(delta_id).state is DeltaState.FOLDED:
            return LedgerEntry(DeltaState.FOLDED)
        states = await self._replications.submit_item(delta_id)
        verdict = self._store.ledger.get_entry(delta_id)
        if len(self.list_holders(delta_id, states)) < 2 or not await self._store.flush_ledger():
            raise RetryLaterError(f"no verdict on {delta_id} is durable on two machines yet")
        return verdict

    def list_holders(self, delta_id: DeltaId, states: dict[str, ReplicaState] | None = None) -> tuple[str, ...]:
        """Return the machines that have this machine's verdict on `delta_id` and, if it is accepted, a copy.

        `states` defaults to the peers' last known states. The caller flushes this machine's ledger.
        """
        verdict = self._store.ledger.get_entry(delta_id)
        if verdict.state < DeltaState.REFUSED:
            return ()
        if states is None:
            states = {peer_id: peer.state for peer_id, peer in self.get_peers().items() if peer.state}
        replicas: dict[str, ReplicaState | DeltaStore] = {self._context.node_id: self._store, **states}
        return tuple(
            machine_id
            for machine_id, replica in replicas.items()
            if replica.ledger.get_entry(delta_id).state is verdict.state
            and verdict.payload in (None, replica.copies.get(delta_id))
        )

    async def _recover_state(self) -> None:
        if not self._is_loaded:
            await self._store.load_ledger()
            await self._store.adopt_files()
            self._is_loaded = True
        states = await self._read_both_peers()
        self._store.ledger.recover_from_peers([state.ledger for state in states.values()])
        await self._store.adopt_files()
        await self._store.delete_files(include_orphans=True)
        for peer_id, state in states.items():
            await self._fetch_missing_copies(peer_id, state)
        if not await self._store.flush_ledger():
            raise RetryLaterError("the delta ledger cannot be written")

    async def _read_both_peers(self) -> dict[str, ReplicaState]:
        """Return both peers' states, read after each has fenced the earlier incarnations of both other machines."""
        for _ in range(2):  # The first round learns the peers' incarnations.
            incarnations = self._get_incarnations()
            states = {}
            for peer_id, peer in self.get_peers().items():
                states[peer_id] = await self._call_peer(peer_id, READ_STATE, StateRequest(incarnations=incarnations))
                peer.set_incarnation(states[peer_id].incarnation)
            if incarnations == self._get_incarnations() and all(
                state.incarnation == incarnations.get(peer_id) for peer_id, state in states.items()
            ):
                return states
        raise RetryLaterError("a peer restarted during recovery")

    def _get_incarnations(self) -> dict[str, int]:
        known = {
            peer_id: peer.incarnation for peer_id, peer in self.get_peers().items() if peer.incarnation is not None
        }
        return {self._context.node_id: self._incarnation, **known}

    async def _run_repair(self, peer_index: int) -> None:
        while True:
            peer_id, peer = list(self.get_peers().items())[peer_index]
            known_version = peer.state.version if peer.state else None
            with contextlib.suppress(CallError, OSError):
                state = await self._merge_response(peer_id, READ_STATE, StateRequest(known_version=known_version))
                if state.version != known_version:
                    peer.state = state
                if peer.state:
                    await self._fetch_missing_copies(peer_id, peer.state)
            await asyncio.sleep(self._context.fleet.deltas.repair_interval_s)

    async def _call_peer(self, peer_id: str, method: StateMethod, request: StateRequest) -> ReplicaState:
        peer = self.get_peers().get(peer_id)
        if peer is None:
            raise RetryLaterError(f"{peer_id} was removed from the hub")
        fence_count, timeout_s = peer.fence_count, self._context.fleet.deltas.peer_timeout_s
        try:
            state = await self._transport.call_method(peer_id, method, request, timeout_s)
        except CallError:
            peer.is_live = False
            raise
        if peer.fence_count != fence_count or self.get_peers().get(peer_id) is not peer:
            raise RetryLaterError(f"{peer_id} restarted during {method.name}")
        peer.is_live = state.is_voting
        return state

    async def _merge_response(self, peer_id: str, method: StateMethod, request: StateRequest) -> ReplicaState:
        state = await self._call_peer(peer_id, method, request)
        if not state.is_voting:
            raise RetryLaterError(f"{peer_id} is recovering or cannot write to its disk")
        self._store.ledger.merge_peer(state.ledger)
        return state

    async def _call_live_peers(self, method: StateMethod, delta_ids: list[DeltaId]) -> dict[str, ReplicaState]:
        """Merge and return the states of the peers that respond."""
        states = {}

        async def collect_state(peer_id: str) -> None:
            with contextlib.suppress(CallError):
                states[peer_id] = await self._merge_response(peer_id, method, StateRequest(delta_ids))

        peers = self.get_peers()
        await asyncio.gather(*map(collect_state, [peer_id for peer_id in peers if peers[peer_id].is_live] or peers))
        return states

    async def _fetch_missing_copies(self, peer_id: str, state: ReplicaState) -> None:
        delta_ids = (key for key, payload in state.copies.items() if self._store.get_missing_payload(key) == payload)

        async def fetch_copies() -> None:
            for delta_id in delta_ids:
                await self._fetch_copy(peer_id, delta_id)

        for error in await asyncio.gather(*(fetch_copies() for _ in range(FETCH_CONCURRENCY)), return_exceptions=True):
            if error:
                raise error

    async def _fetch_copy(self, peer_id: str, delta_id: DeltaId) -> None:
        if (payload := self._store.get_missing_payload(delta_id)) is None:
            return
        received, timeout_s = bytearray(), self._context.fleet.deltas.peer_timeout_s
        while len(received) < payload.size_bytes:
            request = CopyRequest(delta_id, len(received))
            chunk = await self._transport.call_method(peer_id, READ_COPY, request, timeout_s)
            if not chunk.data:
                return
            received += chunk.data
        data = bytes(received)
        if await asyncio.to_thread(compute_blob_ref, data) == payload:
            await self._store.write_copy(delta_id, payload, data)

    async def _handle_read_state(self, peer: Peer, request: StateRequest) -> ReplicaState:
        self._check_caller(peer)
        for peer_id, status in self.get_peers().items():
            if peer_id in request.incarnations:
                status.set_incarnation(request.incarnations[peer_id])
        version = f"{self._incarnation}.{self._store.ledger.revision}.{self._store.copies_revision}"
        ledger, copies = DeltaLedger(), {}
        if version != request.known_version:
            ledger = self._store.ledger.copy_entries(request.delta_ids)
            copies = {key: self._store.copies[key] for key in ledger.open_entries if key in self._store.copies}
        return ReplicaState(
            incarnation=self._incarnation,
            version=version,
            is_voting=self.recovered.is_set() and await self._store.flush_ledger(),
            head_generation=self._view.get_head(),
            ledger=ledger,
            copies=copies,
        )

    async def _handle_read_copy(self, peer: Peer, request: CopyRequest) -> BlobChunk:
        self._check_caller(peer)
        return BlobChunk(await self._store.read_chunk(request.delta_id, request.offset, self._transport.chunk_bytes))

    async def _handle_replicate(self, peer: Peer, request: StateRequest) -> ReplicaState:
        self._check_caller(peer)
        if self.recovered.is_set():
            state = await self._merge_response(peer.node_id, READ_STATE, request)
            await self._fetch_missing_copies(peer.node_id, state)
        return await self._handle_read_state(peer, request)

    def _check_caller(self, peer: Peer) -> None:
        check_hub_member(self._context, peer)
        if not self._is_loaded:
            raise RetryLaterError(f"{self._context.node_id} is loading its ledger")
