"""Leaderless replication of deltas and verdicts among the three machines of a hub. See docs/deltas.md."""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from functools import partial

import msgspec

from cellcascade.delta.records import DeltaId
from cellcascade.delta.upload import DeltaHeader, Incarnations
from cellcascade.generation.messages import BlobChunk
from cellcascade.generation.view import GenerationView
from cellcascade.generation.waiting import SYNC_ERRORS, cancel_tasks
from cellcascade.hub.coalescer import Coalescer
from cellcascade.hub.deltas.peer_messages import (
    READ_COPY,
    READ_STATE,
    REPLICATE_DELTA,
    CopyRequest,
    ReplicaState,
    StateRequest,
)
from cellcascade.hub.deltas.store import DeltaStore
from cellcascade.hub.deltas.verdicts import MAX_GENERATION, DeltaState, VerdictEntry, VerdictTable
from cellcascade.hub.topology import check_hub_member, list_peer_ids
from cellcascade.link.rpc import CallError, Method, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.disk import is_resource_error

FETCH_CONCURRENCY = 8
MAX_VOTABLE_ID_COUNT = 100_000
THIRD_COPY_TIMEOUT_S = 0.1
RECOVERY_CONDITION = "awaiting_hub_peers"

StateMethod = Method[StateRequest, ReplicaState]


@dataclass
class PeerStatus:
    is_live: bool = True
    """Whether the last call found the peer able to write. Uploads do not wait for a peer that is not live."""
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
        self.loaded = asyncio.Event()
        self.max_horizon = 0
        """Set by the submitter: the horizon that the retention period permits."""
        self.min_base_generation = 0
        """Set by the submitter: see `InventoryStatus.min_base_generation`."""
        self.unretained_base = 0
        """Set by the submitter: no tower retains a delta of this hub with a base up to this generation."""
        self.list_upload_bases: Callable[[], Iterable[int]] = tuple
        """Set by admission: returns the base generations of the payloads that are arriving."""
        self._context = context
        self._transport = transport
        self._view = view
        self._store = store
        self._incarnation = context.random.getrandbits(63)
        self._votable_ids: set[DeltaId] | None = set()
        """Until recovery has finished: the deltas that no earlier process of this machine can have voted on."""
        self._peers: dict[str, PeerStatus] = {}
        self._reads = Coalescer(self._read_states)
        self._replications = [
            Coalescer(partial(self._replicate_to_peer, index)) for index in range(len(self.get_peers()))
        ]
        router.add_handler(READ_STATE, self._handle_read_state)
        router.add_handler(READ_COPY, self._handle_read_copy)
        router.add_handler(REPLICATE_DELTA, self._handle_replicate)

    async def run(self) -> None:
        await self._repeat_until_success(self._load_state)
        self.loaded.set()
        async with asyncio.TaskGroup() as tasks:
            for peer_index in range(len(self.get_peers())):
                tasks.create_task(self._run_repair(peer_index))
                tasks.create_task(self._replications[peer_index].run())
            tasks.create_task(self._store.run_scrubber())
            tasks.create_task(self._reads.run())
            await self._repeat_until_success(self._recover_state)
            await self._repeat_until_success(partial(self._recover_copies, self._store.verdicts.list_accepted_ids()))
            while not self._view.stored.has_copied_peers() or self._view.stored.has_unread_peer_generations():
                await sleep_interval(lambda: self._context.fleet.deltas.repair_interval_s, 0.25)
            self._context.log.emit_event("recovery_finished", component="deltas")

    def get_peers(self) -> dict[str, PeerStatus]:
        """Return the status of the other machines that the fleet file lists for this hub."""
        peer_ids = list_peer_ids(self._context)
        if peer_ids != list(self._peers):
            self._peers = {peer_id: self._peers.get(peer_id) or PeerStatus() for peer_id in peer_ids}
        return self._peers

    def are_generations_replicated(self, numbers: list[int]) -> bool:
        """Return whether two machines store all of `numbers`."""
        states = [peer.state for peer in self.get_peers().values() if peer.state and peer.is_live]
        stored = [self._view.stored.get_lineages(), *(state.stored_generations for state in states)]
        return sum(lineages.keys() >= set(numbers) for lineages in stored) >= 2

    async def list_incarnations(self) -> Incarnations:
        """Return the incarnations of this machine and of its live peers.

        Repair has read them if both are recovered. A process that may have lost votes first resets `PeerStatus.state`.
        """
        peers = self.get_peers().values()
        states = [peer.state for peer in peers if peer.is_live and peer.state and peer.state.votable_ids is None]
        if len(states) < len(peers):
            states = list((await self._read_live_peers({})).values())
        return self._incarnation, *(state.incarnation for state in states)

    def has_seen_all_offers(self, header: DeltaHeader) -> bool:
        """Return whether this process started before the tower first offered the delta."""
        return self._incarnation in header.incarnations

    def list_peer_first_heads(self) -> list[int]:
        """Return each peer's `VerdictTable.first_head`. A peer whose table is unknown may have lost any delta."""
        return [peer.state.verdicts.first_head if peer.state else MAX_GENERATION for peer in self.get_peers().values()]

    def has_recovered_peer(self) -> bool:
        return any(peer.is_live and peer.state and peer.state.votable_ids is None for peer in self.get_peers().values())

    async def refresh_delta(self, header: DeltaHeader) -> int:
        """Learn what the live peers hold for the delta. Return the newest generation that any of the hub knows."""
        delta_id, deltas = header.id, {header.id: header.incarnations}
        self._add_votable_ids(deltas)
        states = await self._read_live_peers(deltas)
        if not self._is_votable(delta_id) and self._store.verdicts.get_entry(delta_id).state < DeltaState.ACCEPTED:
            raise RetryLaterError(
                f"{self._context.node_id} may have lost a vote on {delta_id} and must read both peers"
            )
        for peer_id, state in states.items():
            if delta_id in state.copies:
                await self._fetch_copy(peer_id, delta_id)
        return max([self._view.get_head(), *(state.head_generation for state in states.values())])

    async def replicate_delta(self, delta_id: DeltaId) -> VerdictEntry:
        """Return the verdict on `delta_id` once it is durable on two machines; otherwise raise RetryLaterError.

        An acceptance is final, so it waits for the slower peer only for THIRD_COPY_TIMEOUT_S. That call continues.
        """
        if self._store.verdicts.get_entry(delta_id).state is DeltaState.FOLDED:
            return VerdictEntry(DeltaState.FOLDED)
        coalescers = dict(zip(self.get_peers(), self._replications, strict=True))
        calls = [asyncio.create_task(coalescers[key].submit_item({delta_id: ()})) for key in self._list_called_ids()]
        try:
            await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
            first = next(call.result() for call in calls if call.done())
            is_accepted = self._store.verdicts.get_entry(delta_id).state is DeltaState.ACCEPTED
            is_final = is_accepted and self._count_usable_holders(delta_id, first) >= 2
            done, _ = await asyncio.wait(calls, timeout=THIRD_COPY_TIMEOUT_S if is_final else None)
        finally:
            await cancel_tasks(calls)
        states = {peer_id: state for call in calls if call in done for peer_id, state in call.result().items()}
        verdict = self._store.verdicts.get_entry(delta_id)
        if self._count_usable_holders(delta_id, states) < 2 or not await self._store.flush_verdicts():
            raise RetryLaterError(f"no verdict on {delta_id} is durable on two machines yet")
        return verdict

    def _count_usable_holders(self, delta_id: DeltaId, states: dict[str, ReplicaState]) -> int:
        """A copy counts only beside weights into which it can be folded."""
        holder_ids = self.list_holders(delta_id, states)
        if self._store.verdicts.get_entry(delta_id).state is not DeltaState.ACCEPTED:
            return len(holder_ids)
        stored = {peer_id: state.stored_generations for peer_id, state in states.items()}
        stored[self._context.node_id] = self._view.stored.get_lineages()
        return sum(self._store.lineages.get(delta_id) in stored[key].values() for key in holder_ids)

    def list_holders(self, delta_id: DeltaId, states: dict[str, ReplicaState] | None = None) -> tuple[str, ...]:
        """Return the machines that have this machine's verdict on `delta_id` and, if it is accepted, a copy.

        `states` defaults to the peers' last known states. The caller flushes this machine's verdicts.
        """
        verdict = self._store.verdicts.get_entry(delta_id)
        if verdict.state < DeltaState.REFUSED:
            return ()
        if states is None:
            states = {peer_id: peer.state for peer_id, peer in self.get_peers().items() if peer.state}
        if verdict.state is DeltaState.REFUSED:  # Unlike an acceptance, a refusal on an old disk may be overruled.
            states = {
                peer_id: state
                for peer_id, state in states.items()
                if self._is_votable(delta_id) and (state.votable_ids is None or delta_id in state.votable_ids)
            }
        replicas: dict[str, ReplicaState | DeltaStore] = {self._context.node_id: self._store, **states}
        return tuple(
            machine_id
            for machine_id, replica in replicas.items()
            if replica.verdicts.get_entry(delta_id).state is verdict.state
            and verdict.payload in (None, replica.copies.get(delta_id))
        )

    def list_lost_bases(self) -> list[int]:
        """Return the base generations of the accepted deltas of which no machine has a copy."""
        verdicts = self._store.verdicts
        return [verdicts.get_entry(key).base_generation for key in verdicts.list_accepted_ids() if self._is_lost(key)]

    def _is_lost(self, delta_id: DeltaId) -> bool:
        states = [peer.state for peer in self.get_peers().values()]
        return delta_id not in self._store.copies and all(
            state and delta_id in state.verdicts.open_entries and delta_id not in state.copies for state in states
        )

    async def _repeat_until_success(self, step: Callable[[], Awaitable[None]]) -> None:
        failures = FailureLog(self._context.log, "delta_recovery_failed")
        while True:
            try:
                await step()
                self._context.conditions.pop(RECOVERY_CONDITION, None)
                return
            except SYNC_ERRORS as error:
                failures.record_failure(error)
                absent_ids = " and ".join(peer_id for peer_id, peer in self.get_peers().items() if not peer.is_live)
                cause = f"waiting for {absent_ids}" if absent_ids and isinstance(error, CallError) else error
                self._context.conditions[RECOVERY_CONDITION] = f"may lack votes or copies of earlier deltas: {cause}"
            await sleep_interval(
                lambda: self._context.fleet.deltas.repair_interval_s, self._context.random.uniform(0.1, 0.5)
            )

    async def _load_state(self) -> None:
        try:
            await self._store.load_verdicts()
        except OSError as error:  # The table may be intact, so it counts as missing only if the peers can restore it.
            if is_resource_error(error) or not await self._copy_verdicts_from_peers():
                raise
            self._context.log.emit_event("verdicts_unreadable", "warning", error=str(error))
        await self._store.adopt_files()
        if self._store.has_watermark():
            self._votable_ids = None

    async def _copy_verdicts_from_peers(self) -> bool:
        """Return False unless both peers have recovered. Until then, only the own table may hold what one has lost."""
        try:
            states = (await self._read_both_peers()).values()
        except CallError:
            return False
        if any(state.votable_ids is not None for state in states):
            return False
        self._store.verdicts.recover_from_peers([state.verdicts for state in states], ())
        return True

    async def _recover_state(self) -> None:
        """Restore from both peers what the disk lacks or may lack."""
        store, states = self._store, {}
        if self._votable_ids is not None or any(map(store.get_missing_payload, store.verdicts.open_entries)):
            states = await self._read_both_peers()
        if self._votable_ids is not None:
            store.verdicts.recover_from_peers([state.verdicts for state in states.values()], self._votable_ids)
            await store.adopt_files()
        await store.delete_files(include_orphans=True)
        for peer_id, state in states.items():
            await self._fetch_missing_copies(peer_id, state)
        await store.set_watermark()
        self._votable_ids = None
        for peer in self.get_peers().values():
            peer.state = None  # It was merged only in part.

    async def _recover_copies(self, delta_ids: list[DeltaId]) -> None:
        """Raise RetryLaterError while this machine lacks one of `delta_ids` that a peer holds, even if unreadable."""
        if not any(map(self._store.get_missing_payload, delta_ids)):
            return
        states = await self._read_both_peers()
        for peer_id, state in states.items():
            await self._fetch_missing_copies(peer_id, state)
        for delta_id, (peer_id, state) in itertools.product(delta_ids, states.items()):
            payload = self._store.get_missing_payload(delta_id)
            if payload and (state.copies.get(delta_id) == payload or delta_id in state.unreadable_ids):
                raise RetryLaterError(f"{peer_id} has not supplied its copy of {delta_id}")

    def _is_votable(self, delta_id: DeltaId) -> bool:
        return self._votable_ids is None or delta_id in self._votable_ids

    def _add_votable_ids(self, deltas: dict[DeltaId, Incarnations]) -> None:
        if self._votable_ids is not None:
            if len(self._votable_ids) > MAX_VOTABLE_ID_COUNT:  # A repeated upload adds its ID again.
                self._votable_ids &= self._store.verdicts.open_entries.keys()
            self._votable_ids |= {delta_id for delta_id in deltas if self._incarnation in deltas[delta_id]}

    def _raise_horizon(self) -> None:
        """Forget the verdicts that are older than every unfolded delta that a machine or a tower may still hold."""
        peers = self.get_peers().values()
        states = [peer.state for peer in peers if peer.state and peer.state.votable_ids is None]
        horizon = min([self._get_max_horizon(), *(state.max_horizon for state in states)])
        verdicts = self._store.verdicts
        if self._votable_ids is not None or len(states) < len(peers) or horizon <= verdicts.folded.horizon:
            return
        for delta_id, entry in verdicts.open_entries.items():
            may_be_on_tower = entry.state is DeltaState.ACCEPTED and entry.base_generation > self.unretained_base
            if may_be_on_tower or not self._is_lost(delta_id):
                horizon = min(horizon, entry.base_generation)
        verdicts.raise_horizon(horizon)

    async def _raise_horizon_with_one_peer(self) -> None:
        """Let two machines pass the votes that only the third may hold.

        A delta needs two votes to be accepted. Once both machines durably withhold theirs below a generation, every
        delta below it that can still be acknowledged is an open entry of one of them.
        """
        verdicts, peers = self._store.verdicts, self.get_peers().values()
        states = [peer.state for peer in peers if peer.is_live and peer.state and peer.state.votable_ids is None]
        if self._votable_ids is not None or len(states) != 1:
            return
        open_bases = (entry.base_generation for entry in verdicts.open_entries.values())
        limit = min(self._get_max_horizon(), states[0].max_horizon, *open_bases)
        verdicts.raise_min_vote_base(limit)
        horizon = min(limit, states[0].verdicts.min_vote_base)
        if horizon > verdicts.folded.horizon and await self._store.flush_verdicts():
            verdicts.raise_horizon(horizon)

    def _get_max_horizon(self) -> int:
        """An unreadable copy may be intact, so no machine may pass it as it passes a delta without any copy."""
        entries = self._store.verdicts.open_entries
        unreadable_bases = [entries[key].base_generation for key in self._store.read_errors if key in entries]
        return min([self.max_horizon, *self.list_upload_bases(), *unreadable_bases])

    async def _read_live_peers(self, deltas: dict[DeltaId, Incarnations]) -> dict[str, ReplicaState]:
        if not self.loaded.is_set() or not (states := await self._reads.submit_item(deltas)):
            raise RetryLaterError(f"{self._context.node_id} is starting, or none of its peers is voting")
        return states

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
                elif peer.state:
                    peer.state = msgspec.structs.replace(state, verdicts=peer.state.verdicts, copies=peer.state.copies)
                if peer.state:
                    self._raise_horizon()
                    await self._fetch_missing_copies(peer_id, peer.state)
                    await self._raise_horizon_with_one_peer()
            await sleep_interval(lambda: self._context.fleet.deltas.repair_interval_s)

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
        peer.is_live = state.is_durable
        return state

    async def _merge_response(self, peer_id: str, method: StateMethod, request: StateRequest) -> ReplicaState:
        state = await self._call_peer(peer_id, method, request)
        if not state.is_durable:
            raise RetryLaterError(f"{peer_id} cannot write to its disk")
        verdicts = state.verdicts
        if self._votable_ids is not None or state.votable_ids is not None:
            listed_ids = request.deltas or verdicts.open_entries
            candidate_ids = list(listed_ids) if state.votable_ids is None else state.votable_ids
            # An acceptance is final on any disk. A vote counts only if neither machine can have lost one on that delta.
            verdicts = verdicts.copy_entries([*verdicts.list_accepted_ids(), *filter(self._is_votable, candidate_ids)])
            verdicts.folded = state.verdicts.folded
        self._store.verdicts.merge_peer(verdicts)
        return state

    def _list_called_ids(self) -> list[str]:
        """Return the live peers, or both if neither is."""
        return [peer_id for peer_id, peer in self.get_peers().items() if peer.is_live] or list(self.get_peers())

    async def _read_states(self, requests: list[dict[DeltaId, Incarnations]]) -> dict[str, ReplicaState]:
        return await self._call_peers(self._list_called_ids(), READ_STATE, requests)

    async def _replicate_to_peer(
        self, peer_index: int, requests: list[dict[DeltaId, Incarnations]]
    ) -> dict[str, ReplicaState]:
        return await self._call_peers([list(self.get_peers())[peer_index]], REPLICATE_DELTA, requests)

    async def _call_peers(
        self, peer_ids: list[str], method: StateMethod, requests: list[dict[DeltaId, Incarnations]]
    ) -> dict[str, ReplicaState]:
        """Merge and return the states of the peers that respond."""
        states, request = {}, StateRequest(dict(item for deltas in requests for item in deltas.items()))

        async def collect_state(peer_id: str) -> None:
            with contextlib.suppress(CallError):
                states[peer_id] = await self._merge_response(peer_id, method, request)

        await asyncio.gather(*map(collect_state, peer_ids))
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
        self._add_votable_ids(request.deltas or {})
        store, votable_ids = self._store, None
        if self._votable_ids is not None:
            listed_ids = store.verdicts.open_entries if request.deltas is None else request.deltas
            votable_ids = list(filter(self._is_votable, listed_ids))
        version = f"{self._incarnation}.{store.verdicts.revision}.{store.copies_revision}.{votable_ids is None}"
        verdicts, copies, max_horizon = VerdictTable(), {}, self._get_max_horizon()
        if version != request.known_version:
            verdicts = store.verdicts.copy_entries(request.deltas)
            copies = {key: store.copies[key] for key in verdicts.open_entries if key in store.copies}
        unreadable_ids = [key for key in store.read_errors if key in verdicts.open_entries]
        if not (is_durable := await store.flush_verdicts()) and store.has_watermark():
            raise RetryLaterError(f"{self._context.node_id} can write neither its verdicts nor its watermark")
        return ReplicaState(
            incarnation=self._incarnation,
            version=version,
            is_durable=is_durable,
            votable_ids=votable_ids,
            head_generation=self._view.get_head(),
            stored_generations=self._view.stored.get_lineages(),
            max_horizon=max_horizon,
            verdicts=verdicts,
            copies=copies,
            unreadable_ids=unreadable_ids,
        )

    async def _handle_read_copy(self, peer: Peer, request: CopyRequest) -> BlobChunk:
        self._check_caller(peer)
        return BlobChunk(await self._store.read_chunk(request.delta_id, request.offset, self._transport.chunk_bytes))

    async def _handle_replicate(self, peer: Peer, request: StateRequest) -> ReplicaState:
        self._check_caller(peer)
        state = await self._merge_response(peer.node_id, READ_STATE, request)
        await self._fetch_missing_copies(peer.node_id, state)
        return await self._handle_read_state(peer, request)

    def _check_caller(self, peer: Peer) -> None:
        check_hub_member(self._context, peer)
        if not self.loaded.is_set():
            raise RetryLaterError(f"{self._context.node_id} is loading its verdicts")
