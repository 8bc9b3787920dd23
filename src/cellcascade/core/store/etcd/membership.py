"""Decides how a core node gets its etcd member into a cluster. This module does no I/O.

No watermark can cover etcd's own writes, and a Raft member with an old log can vote twice or forget a commit. So a
member is started only once. After any restart, the node joins as a new member through a live quorum. Without one, the
nodes stop their members, and form a new cluster from their checkpoints.

With one link down, the node between the other two forwards their statuses, so that all three choose the same cluster.
Raft's leader also hands over to it, because a member without a link to the leader has no quorum.
"""

import math
from collections.abc import Callable, Mapping
from contextlib import AbstractAsyncContextManager
from typing import Protocol

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.core.store.checkpoint import Checkpoint, select_first_state
from cellcascade.core.store.interface import Key, Record
from cellcascade.link.rpc import Empty, Method
from cellcascade.storage.watermarked_file import Freshness

MEMBER_COUNT = 3
QUORUM_SIZE = 2
STALL_TIMEOUT_FACTOR = 5
"""For how many peer timeouts a member may lack a quorum, although enough nodes are reachable, before it is replaced.

The time doubles with each consecutive stall, so that a member on a slow link eventually has time to copy the log.
"""
MAX_STALL_DOUBLING_COUNT = 6
UNLISTED_NODE_ERROR = "the fleet file lists no core with ID {}"
"""How a peer refuses the calls of a removed node. That peer may commit to the store of another set of nodes."""


class Member(Protocol):
    """This node's etcd member. Its operations raise StoreUnavailableError without a quorum."""

    def run_member(self, bootstrap: "Bootstrap | None") -> AbstractAsyncContextManager[Callable[[], str | None]]:
        """Run with an empty log, in the new cluster `bootstrap` or in the peers'. Yield the exit reason's getter."""

    async def read_record(self, key: Key) -> Record:
        """Read linearizably."""

    async def put_record(self, key: Key, expected: Record, record: Record) -> bool:
        """Write `record` if the register holds `expected`, and return whether it did."""

    async def replace_member(self, node_id: str) -> None:
        """Remove the earlier member of `node_id` from the cluster, and add a new one."""

    async def move_leader(self, node_id: str) -> None:
        """Make the member of `node_id` Raft's leader. Raise StoreUnavailableError unless this member leads."""


class Bootstrap(msgspec.Struct, frozen=True):
    """A new cluster, identified by the nonces of the stopped nodes that form it."""

    nonces: tuple[str, ...]
    state: Record
    node_ids: tuple[str, ...] = ()
    """The first members. etcd would delay its start for a listed member that does not answer."""


class Stopped(msgspec.Struct, frozen=True, tag=True):
    """The node runs no member. `nonce` changes when it next tries to start one, so it joins at most one Bootstrap."""

    nonce: str
    checkpoint: Checkpoint | None = None
    """None while the node cannot use its disk, or its member fails to start."""

    def get_freshness(self) -> Freshness:
        return self.checkpoint.state.freshness if self.checkpoint else Freshness.OUTDATED


class Running(msgspec.Struct, frozen=True, tag=True):
    has_quorum: bool
    bootstrap: Bootstrap | None


class StatusResponse(msgspec.Struct, frozen=True):
    status: Stopped | Running


class JoinRequest(msgspec.Struct, frozen=True):
    min_generation: int = 0
    """That of the caller's checkpoint."""


Statuses = Mapping[str, Stopped | Running]
"""The statuses of the reachable nodes, by node ID."""

GET_MEMBER_STATUS = Method("etcd.status.v1", Empty, StatusResponse, (Role.CORE,))
FORWARD_STATUS = Method("etcd.forward_status.v1", Empty, StatusResponse, (Role.CORE,))
"""Returns the status of the third node, which the caller cannot reach."""
FORWARD_PING = Method("etcd.forward_ping.v1", Empty, Empty, (Role.CORE,))
"""Succeeds if the third node answers a ping."""
REPLACE_MEMBER = Method("etcd.replace.v1", JoinRequest, Empty, (Role.CORE,))
"""Remove the caller's earlier member from the cluster, and add a new one."""
PING_NODE = Method("etcd.ping.v1", Empty, Empty, (Role.CORE,))
"""Provokes UNLISTED_NODE_ERROR, also in releases without this method. A status would carry a whole state."""


def list_quorum_nodes(statuses: Statuses) -> list[str]:
    return [node_id for node_id, status in statuses.items() if isinstance(status, Running) and status.has_quorum]


def find_started_bootstrap(nonce: str, statuses: Statuses) -> Bootstrap | None:
    """Return the cluster that another node has started together with the stopped node that has `nonce`."""
    bootstraps = (status.bootstrap for status in statuses.values() if isinstance(status, Running))
    return next((bootstrap for bootstrap in bootstraps if bootstrap and nonce in bootstrap.nonces), None)


def propose_bootstrap(node_id: str, statuses: Statuses, unix_time_s: float) -> Bootstrap | None:
    """Return the cluster that `node_id` should start, if any: of all nodes, or of two that are not OUTDATED.

    Once two nodes are stopped, no earlier cluster has a quorum. Each used state is in two checkpoints, so any two
    CURRENT checkpoints include the newest.
    """
    stopped = {key: status for key, status in statuses.items() if isinstance(status, Stopped) and status.checkpoint}
    checkpoints = [status.checkpoint for status in stopped.values() if status.checkpoint]
    if len(stopped) < QUORUM_SIZE or node_id != max(stopped, key=lambda key: (stopped[key].get_freshness(), key)):
        return None
    state = select_first_state(checkpoints, QUORUM_SIZE, unix_time_s)
    if state.freshness is Freshness.OUTDATED and len(stopped) < MEMBER_COUNT:
        return None
    return Bootstrap(tuple(sorted(status.nonce for status in stopped.values())), state, tuple(sorted(stopped)))


class StallDetector:
    """Tells a running member that has no quorum when to stop. Stopping is always safe; this only ensures progress."""

    def __init__(self, bootstrap: Bootstrap | None, peer_timeout_s: float, stall_count: int = 0) -> None:
        self._bootstrap = bootstrap
        self._peer_timeout_s = peer_timeout_s
        self._stall_timeout_s = peer_timeout_s * (STALL_TIMEOUT_FACTOR << min(stall_count, MAX_STALL_DOUBLING_COUNT))
        self._stalled_since_s = self._quorum_lost_s = math.inf

    def reset_timer(self) -> None:
        self._stalled_since_s = self._quorum_lost_s = math.inf

    def should_stop(self, peer_statuses: Statuses, now_s: float) -> bool:
        departed = [status for status in peer_statuses.values() if self._has_departed(status)]
        if len(departed) == MEMBER_COUNT - 1:
            return True
        self._quorum_lost_s = min(self._quorum_lost_s, now_s)
        if len(peer_statuses) == MEMBER_COUNT - 1 or any(isinstance(item, Running) for item in peer_statuses.values()):
            self._stalled_since_s = min(self._stalled_since_s, now_s)
            return now_s - self._stalled_since_s > self._stall_timeout_s
        # An unreachable node may still run its member and restore the quorum, so stop only to form a new cluster.
        self._stalled_since_s = math.inf
        has_partner = any(isinstance(item, Stopped) and item.get_freshness() > Freshness.OUTDATED for item in departed)
        return has_partner and now_s - self._quorum_lost_s > self._peer_timeout_s

    def _has_departed(self, status: Stopped | Running) -> bool:
        if isinstance(status, Stopped):
            return self._bootstrap is None or status.nonce not in self._bootstrap.nonces
        return self._bootstrap is not None and status.bootstrap not in (None, self._bootstrap)
