"""Decides how a core node gets its etcd member into a cluster. This module does no I/O.

A node cannot tell that its disk is old, and a Raft member with an old log can vote twice or forget a commit. So a
member is started only once. After any restart, the node joins as a new member through a live quorum. Without one,
all three nodes stop, and form a new cluster from the most advanced of their three logs.
"""

from collections.abc import Mapping

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.core.store.interface import Record
from cellcascade.link.rpc import Empty, Method

MEMBER_COUNT = 3
STALL_TIMEOUT_S = 10
"""How long a member may lack a quorum, although enough nodes are reachable, before it is replaced.

It doubles with each consecutive stall, so that a member on a slow link eventually has time to copy the log.
"""
MAX_STALL_TIMEOUT_S = 640
_VERSIONS_PER_CLUSTER = 1 << 32


class Bootstrap(msgspec.Struct, frozen=True):
    """A new cluster, identified by the nonces of the stopped nodes that form it."""

    nonces: tuple[str, ...]
    state: Record


class Stopped(msgspec.Struct, frozen=True, tag=True):
    """The node runs no member. `nonce` changes when it next tries to start one, so it joins at most one Bootstrap."""

    nonce: str
    state: Record | None
    """The newest state on the node's disk; None until the node has read its log."""


class Running(msgspec.Struct, frozen=True, tag=True):
    has_quorum: bool
    bootstrap: Bootstrap | None


class StatusResponse(msgspec.Struct, frozen=True):
    status: Stopped | Running


Statuses = Mapping[str, Stopped | Running]
"""The statuses of the reachable nodes, by node ID."""

GET_MEMBER_STATUS = Method("etcd.status.v1", Empty, StatusResponse, (Role.CORE,))
REPLACE_MEMBER = Method("etcd.replace.v1", Empty, Empty, (Role.CORE,))
"""Remove the caller's earlier member from the cluster, and add a new one."""


def list_quorum_nodes(statuses: Statuses) -> list[str]:
    return [node_id for node_id, status in statuses.items() if isinstance(status, Running) and status.has_quorum]


def select_bootstrap(nonce: str, statuses: Statuses, previous_statuses: Statuses) -> Bootstrap | None:
    """Return the new cluster that the stopped node with `nonce` should start, if any.

    Two equal rounds of statuses prove that all three nodes were stopped at one instant. After that instant, no
    earlier cluster has a running member, so none can commit anything that the three logs lack.
    """
    for status in statuses.values():
        if isinstance(status, Running) and status.bootstrap and nonce in status.bootstrap.nonces:
            return status.bootstrap
    stopped = [status for status in statuses.values() if isinstance(status, Stopped)]
    states = [status.state for status in stopped if status.state is not None]
    if len(states) < MEMBER_COUNT or statuses != previous_statuses:
        return None
    # The jump orders this cluster's states after any unconfirmed state of an earlier cluster on an old disk.
    version = (max(states).version // _VERSIONS_PER_CLUSTER + 1) * _VERSIONS_PER_CLUSTER
    return Bootstrap(tuple(sorted(status.nonce for status in stopped)), Record(version, max(states).value))


class StallDetector:
    """Tells a running member that has no quorum when to stop. Stopping is always safe; this only ensures progress."""

    def __init__(self, bootstrap: Bootstrap | None, stall_count: int = 0) -> None:
        self._timeout_s = min(STALL_TIMEOUT_S << stall_count, MAX_STALL_TIMEOUT_S)
        self._expected_nonces = bootstrap.nonces if bootstrap else ()
        self._stalled_since_s: float | None = None

    def reset_timer(self) -> None:
        self._stalled_since_s = None

    def should_stop(self, peer_statuses: Statuses, now_s: float) -> bool:
        departed_count = sum(
            isinstance(status, Stopped) and status.nonce not in self._expected_nonces
            for status in peer_statuses.values()
        )
        if departed_count == MEMBER_COUNT - 1:
            return True
        if len(peer_statuses) < MEMBER_COUNT - 1 and not list_quorum_nodes(peer_statuses):
            self.reset_timer()  # The unreachable node may still run its member, and restore the quorum.
            return False
        if self._stalled_since_s is None:
            self._stalled_since_s = now_s
        return now_s - self._stalled_since_s > self._timeout_s
