"""Keeps one etcd member of this node in the cluster, by the rules of `membership`."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from cellcascade.core.store.checkpoint import CheckpointFile
from cellcascade.core.store.etcd.membership import (
    FORWARD_PING,
    FORWARD_STATUS,
    GET_MEMBER_STATUS,
    MEMBER_COUNT,
    PING_NODE,
    REPLACE_MEMBER,
    STALL_TIMEOUT_FACTOR,
    UNLISTED_NODE_ERROR,
    Bootstrap,
    JoinRequest,
    Member,
    Running,
    StallDetector,
    Statuses,
    StatusResponse,
    Stopped,
    find_started_bootstrap,
    list_quorum_nodes,
    propose_bootstrap,
)
from cellcascade.core.store.etcd.store import EtcdStore
from cellcascade.core.store.interface import CorruptStoreError, StoreUnavailableError
from cellcascade.core.store.replicated_blobs import list_peer_ids
from cellcascade.core.store.state_codec import decode_epoch
from cellcascade.link.rpc import CallError, Empty, Peer, RetryLaterError, Router, Transport, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness

STATUS_TIMEOUT_S = 1.5
MAX_FAILED_START_COUNT = 2
REACHABLE_PEER_TIMEOUT_FACTOR = 3
"""For how many peer timeouts two nodes that are not CURRENT wait for a third that answers, but has not stopped yet.

Its join request would dissolve their cluster. The time covers one failed store request and its restart delay.
"""
QUORUM_CONDITION = "awaiting_core_nodes"
FAILURE_CONDITION = "etcd_failed"


def _describe_refusal(peer_id: str) -> str:
    return (
        f"the fleet file of {peer_id} does not list this node. If this node was removed, keep it stopped. "
        "Otherwise, restart that peer with the current fleet file, or stop it and then restart this node"
    )


class EtcdSupervisor:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        member: Member,
        file: CheckpointFile,
        get_unix_time_s: Callable[[], float],
    ) -> None:
        self.store = EtcdStore(context, transport, router, member, file)
        self._context = context
        self._transport = transport
        self._member = member
        self._file = file
        self._get_unix_time_s = get_unix_time_s
        self._startup_end_s = asyncio.get_running_loop().time() + self._peer_timeout_s
        self._peer_ids = list_peer_ids(context)
        self._peer_statuses: dict[str, Stopped | Running] = {}
        """Of the peers that answered their last poll. Only a node without a quorum polls."""
        self._unpolled_ids = set(self._peer_ids)
        self._unreachable_ids: set[str] = set()
        """The peers that did not answer their last direct poll. The other peer may have forwarded their status."""
        self._refusing_ids: set[str] = set()
        """The peers whose fleet file lacked this node at their last answer. A cluster without them is a second core.

        While there is one, this node runs no member and polls its peers, so their next answers update the set.
        """
        self._status: Stopped | Running = Stopped("")
        self._is_rebuild_requested = False
        self._restart_delay_s = 0.0
        self._stall_count = 0
        self._failed_start_count = 0
        """How many members in a row have exited before they had a quorum."""
        router.add_handler(GET_MEMBER_STATUS, self._get_status)
        router.add_handler(FORWARD_STATUS, self._forward_status)
        router.add_handler(FORWARD_PING, self._forward_ping)
        router.add_handler(REPLACE_MEMBER, self._replace_member)
        router.add_handler(PING_NODE, self._handle_ping)

    @property
    def _poll_interval_s(self) -> float:
        return 0.4 * self._context.fleet.release.heartbeat_interval_s

    @property
    def _peer_timeout_s(self) -> float:
        """How long two nodes wait for the third before they form a cluster without it."""
        return max(STATUS_TIMEOUT_S, self._context.fleet.release.leader_timeout_s / 2)

    async def run(self) -> None:
        async with contextlib.aclosing(self.store), asyncio.TaskGroup() as tasks:
            for peer_id in self._peer_ids:
                tasks.create_task(self._watch_peer(peer_id))
                tasks.create_task(self._ping_peer(peer_id))
            while True:
                try:
                    reason = await self._run_member(await self._wait_for_cluster())
                except OSError as error:
                    reason = str(error)
                self._set_status(Stopped(""))
                self._context.log.emit_event("etcd_stopped", "warning", reason=reason)
                if self._failed_start_count >= MAX_FAILED_START_COUNT:
                    # Each cluster that counts on this node fails, so let the others form one without it.
                    self._context.set_condition(FAILURE_CONDITION, " ".join(reason.split())[-300:])
                    self._failed_start_count -= 1
                    await asyncio.sleep(2 * STALL_TIMEOUT_FACTOR * self._peer_timeout_s)
                await asyncio.sleep(self._restart_delay_s)
                self._restart_delay_s = min(2 * self._restart_delay_s + self._poll_interval_s, self._peer_timeout_s)

    async def _wait_for_cluster(self) -> Bootstrap | None:
        """Return the new cluster to start, or None once a live quorum has added a member for this node."""
        try:
            checkpoint = (
                await self.store.freeze_checkpoint()
            )  # A node with a full disk must not disturb the membership.
        except OSError:
            if self._file.is_unreadable and await self._join_quorum(self._peer_statuses):
                return None
            raise
        own_status = Stopped(f"{self._context.random.getrandbits(64):016x}", checkpoint)
        loop, node_id = asyncio.get_running_loop(), self._context.node_id
        reachable_end_s = math.inf
        while True:
            while self._refusing_ids:
                self._set_status(Stopped(own_status.nonce))  # No peer proposes a cluster with this status.
                await asyncio.sleep(self._poll_interval_s)
            self._set_status(own_status)
            statuses = {node_id: own_status, **self._peer_statuses}
            if bootstrap := find_started_bootstrap(own_status.nonce, statuses):
                return bootstrap
            if await self._join_quorum(statuses):
                return None
            if bootstrap := propose_bootstrap(node_id, statuses, self._get_unix_time_s()):
                is_complete = len(bootstrap.nonces) == MEMBER_COUNT or bootstrap.state.freshness is Freshness.CURRENT
                reachable_timeout_s = REACHABLE_PEER_TIMEOUT_FACTOR * self._peer_timeout_s
                reachable_end_s = min(reachable_end_s, loop.time() + reachable_timeout_s)
                end_s = reachable_end_s if len(statuses) == MEMBER_COUNT else self._startup_end_s
                is_due = (is_complete or loop.time() > end_s) and not self._unpolled_ids
                if is_due and not self._refusing_ids and await self._are_unchanged(statuses, is_complete):
                    return bootstrap
            await asyncio.sleep(self._poll_interval_s)

    async def _join_quorum(self, statuses: Statuses) -> bool:
        """Return whether a live quorum has added a member for this node."""
        for peer_id in sorted(list_quorum_nodes(statuses), key=self._unreachable_ids.__contains__):
            with contextlib.suppress(CallError):
                request = JoinRequest(decode_epoch(self._file.checkpoint.state.value))
                await self._transport.call_method(peer_id, REPLACE_MEMBER, request, 4 * self._peer_timeout_s)
                return True
        return False

    async def _are_unchanged(self, statuses: Statuses, is_complete: bool) -> bool:
        """Poll the stopped peers again. Unchanged nonces prove that all were stopped at one instant.

        Unless `is_complete`, first poll the absent peer too. Its forwarded status is later than the other peer's.
        """
        peer_ids = [peer_id for peer_id in self._peer_ids if not (is_complete or peer_id in statuses)]
        peer_ids += [peer_id for peer_id in self._peer_ids if isinstance(statuses.get(peer_id), Stopped)]
        return all([await self._poll_peer(peer_id) == statuses.get(peer_id) for peer_id in peer_ids])

    async def _run_member(self, bootstrap: Bootstrap | None) -> str:
        """Run a new member until it fails, and return the reason."""
        self._set_status(Running(False, bootstrap))
        if bootstrap:
            await self.store.freeze_checkpoint(bootstrap.state.epoch)
        self._context.log.emit_event("etcd_started", cluster="new" if bootstrap else "existing")
        detector = StallDetector(bootstrap, self._peer_timeout_s, self._stall_count)
        self._is_rebuild_requested = has_had_quorum = False
        async with self._member.run_member(bootstrap) as get_exit_reason:
            while (exit_reason := get_exit_reason()) is None and not self._is_rebuild_requested:
                await asyncio.sleep(self._poll_interval_s)
                if self._refusing_ids:
                    return f"the fleet file of {min(self._refusing_ids)} does not list this node"
                try:
                    if bootstrap and self._status != Running(True, bootstrap):
                        await self.store.seed_state(bootstrap.state)
                    await self._member.read_record("leader")
                    await self.store.checkpoint_state()
                except CorruptStoreError as error:
                    return str(error)
                except StoreUnavailableError:
                    self._set_status(Running(False, bootstrap))
                    if detector.should_stop(self._peer_statuses, asyncio.get_running_loop().time()):
                        self._stall_count += 1
                        return "the member cannot regain a quorum"
                else:
                    self._set_status(Running(True, bootstrap))
                    self._restart_delay_s, self._stall_count, self._failed_start_count = 0.0, 0, 0
                    self._context.set_condition(FAILURE_CONDITION, None)
                    has_had_quorum = True
                    detector.reset_timer()
        self._failed_start_count += exit_reason is not None and not has_had_quorum
        return exit_reason or "a returning node may hold a newer state"

    def _set_status(self, status: Stopped | Running) -> None:
        self._status = status
        statuses = {self._context.node_id: status, **self._peer_statuses}
        has_quorum = isinstance(status, Running) and status.has_quorum
        self._context.metrics["store_has_quorum"] = float(has_quorum)
        if self._refusing_ids and not has_quorum:
            self._context.conditions[QUORUM_CONDITION] = f"no quorum: {_describe_refusal(min(self._refusing_ids))}"
            return
        if has_quorum or len(statuses) == MEMBER_COUNT:
            self._context.conditions.pop(QUORUM_CONDITION, None)
            return
        text = f"no quorum: waiting for {' or '.join(key for key in self._peer_ids if key not in statuses)}"
        for node_id, other in statuses.items():
            if isinstance(other, Stopped) and other.get_freshness() is Freshness.OUTDATED:
                text += f"; the disk of {node_id} is empty, old, full or failing"
        self._context.conditions[QUORUM_CONDITION] = text

    async def _watch_peer(self, peer_id: str) -> None:
        while True:
            if isinstance(self._status, Running) and self._status.has_quorum:
                self._peer_statuses.pop(peer_id, None)
            else:
                await self._poll_peer(peer_id)
            await asyncio.sleep(self._poll_interval_s)

    async def _poll_peer(self, peer_id: str) -> Stopped | Running | None:
        response, third_id = None, self._get_third_id(peer_id)
        try:
            response = await self._transport.call_method(peer_id, GET_MEMBER_STATUS, Empty(), STATUS_TIMEOUT_S)
            self._refusing_ids.discard(peer_id)
            self._unreachable_ids.discard(peer_id)
        except CallError as error:
            self._record_refusal(peer_id, error)
            self._unreachable_ids.add(peer_id)
        self._unpolled_ids.discard(peer_id)
        if self._unreachable_ids == {peer_id} and not self._refusing_ids:
            with contextlib.suppress(CallError):
                response = await self._transport.call_method(third_id, FORWARD_STATUS, Empty(), STATUS_TIMEOUT_S)
        if response is None:
            self._peer_statuses.pop(peer_id, None)
            return None
        self._peer_statuses[peer_id] = response.status
        return response.status

    def _get_third_id(self, peer_id: str) -> str:
        return next(key for key in self._peer_ids if key != peer_id)

    async def _ping_peer(self, peer_id: str) -> None:
        """A node with a quorum polls no status, but the third node may have left it for another set of nodes."""
        while True:
            await asyncio.sleep(self._peer_timeout_s)
            if isinstance(self._status, Running) and self._status.has_quorum:
                try:
                    await self._transport.call_method(peer_id, PING_NODE, Empty(), STATUS_TIMEOUT_S)
                except UnreachableError:
                    await self._move_leader(self._get_third_id(peer_id))
                except CallError as error:
                    self._record_refusal(peer_id, error)

    async def _move_leader(self, node_id: str) -> None:
        """Make `node_id` Raft's leader if it reaches the third node. That node needs no call, so it may run 0.5.0."""
        with contextlib.suppress(CallError):  # Also if this member is not the leader.
            await self._transport.call_method(node_id, FORWARD_PING, Empty(), STATUS_TIMEOUT_S)
            await self._member.move_leader(node_id)
            self._context.log.emit_event("etcd_leader_moved", "warning", leader_id=node_id)

    def _record_refusal(self, peer_id: str, error: CallError) -> None:
        if str(error).endswith(UNLISTED_NODE_ERROR.format(self._context.node_id)) and peer_id not in self._refusing_ids:
            self._refusing_ids.add(peer_id)
            self._context.log.emit_event("core_node_refused", "error", reason=_describe_refusal(peer_id))

    async def _handle_ping(self, peer: Peer, request: Empty) -> Empty:
        return Empty()

    async def _get_status(self, peer: Peer, request: Empty) -> StatusResponse:
        return StatusResponse(self._status)

    async def _forward_status(self, peer: Peer, request: Empty) -> StatusResponse:
        third_id = self._get_third_id(peer.node_id)
        return await self._transport.call_method(third_id, GET_MEMBER_STATUS, request, STATUS_TIMEOUT_S)

    async def _forward_ping(self, peer: Peer, request: Empty) -> Empty:
        return await self._transport.call_method(self._get_third_id(peer.node_id), PING_NODE, request, STATUS_TIMEOUT_S)

    async def _replace_member(self, peer: Peer, request: JoinRequest) -> Empty:
        record = await self.store.checkpoint_state()
        if request.min_generation > decode_epoch(record.value) or record.freshness is not Freshness.CURRENT:
            status = await self._poll_peer(peer.node_id)
            if isinstance(status, Stopped) and status.checkpoint is None:
                raise RetryLaterError(f"{peer.node_id} has no checkpoint to offer, and must wait for the recovery")
            self._is_rebuild_requested = True
            raise RetryLaterError(f"the cluster starts again with the checkpoint of {peer.node_id}")
        await self._member.replace_member(peer.node_id)
        return Empty()
