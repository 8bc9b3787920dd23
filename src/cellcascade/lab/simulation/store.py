"""A model of etcd, on which the simulation runs the production store, checkpoints and supervisor."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from contextvars import Context
from dataclasses import dataclass, field

from cellcascade.core.store.checkpoint import CheckpointFile
from cellcascade.core.store.etcd.membership import Bootstrap
from cellcascade.core.store.etcd.supervisor import EtcdSupervisor
from cellcascade.core.store.interface import Key, Record, Store, StoreUnavailableError
from cellcascade.core.store.local import LocalStore
from cellcascade.lab.simulation.loop import ResultT, is_caller_alive
from cellcascade.lab.simulation.network import VirtualNode

TIMEOUT_S = 1.0


@dataclass(eq=False)
class VirtualCluster:
    """Linearizable registers that respond to a leader that reaches a second member, and to the members it reaches."""

    unstarted_ids: set[str]
    """The nodes that the cluster lists and that have not started their member. No member starts twice."""
    members: dict[str, "VirtualMember"] = field(default_factory=dict)
    registers: dict[Key, Record] = field(default_factory=dict)
    leader: "VirtualMember | None" = None


Clusters = dict[Bootstrap, VirtualCluster]
"""Every cluster of a run."""


class VirtualMember:
    """Implements Member."""

    def __init__(self, node: VirtualNode, clusters: Clusters) -> None:
        self._node = node
        self._node_id = node.context.node_id
        self._process = node.process
        self._clusters = clusters
        self._cluster: VirtualCluster | None = None

    @contextlib.asynccontextmanager
    async def run_member(self, bootstrap: Bootstrap | None) -> AsyncIterator[Callable[[], str | None]]:
        if bootstrap:
            candidates = [self._clusters.setdefault(bootstrap, VirtualCluster(set(bootstrap.node_ids)))]
        else:
            candidates = list(filter(self._list_peers, self._clusters.values()))
        cluster = next((cluster for cluster in candidates if self._node_id in cluster.unstarted_ids), None)
        if cluster is None:
            yield lambda: "no reachable cluster lists this member"
            return
        cluster.unstarted_ids.remove(self._node_id)
        self._cluster, cluster.members[self._node_id] = cluster, self
        try:
            yield lambda: "the disk is full" if self._node.disk.is_full else None
        finally:
            self._cluster = None

    async def read_record(self, key: Key) -> Record:
        return await self._run_operation(lambda cluster: cluster.registers.get(key, Record()))

    async def put_record(self, key: Key, expected: Record, record: Record) -> bool:
        def swap_register(cluster: VirtualCluster) -> bool:
            if is_expected := cluster.registers.get(key, Record()) == expected:
                cluster.registers[key] = record
            return is_expected

        return await self._run_operation(swap_register)

    async def replace_member(self, node_id: str) -> None:
        def replace_node(cluster: VirtualCluster) -> None:
            cluster.members.pop(node_id, None)
            cluster.unstarted_ids.add(node_id)

        await self._run_operation(replace_node)

    async def move_leader(self, node_id: str) -> None:
        cluster = self._cluster
        if not (cluster and cluster.leader is self and cluster.members.get(node_id) in self._list_peers(cluster)):
            raise StoreUnavailableError(f"the local etcd member is not the leader of {node_id}")
        cluster.leader = cluster.members[node_id]

    async def _run_operation(self, operation: Callable[[VirtualCluster], ResultT]) -> ResultT:
        """A delayed operation takes effect even after its caller has timed out or was killed."""
        network = self._node.network
        results: list[ResultT] = []
        request_delay_s, response_delay_s = network.draw_delay_s(), network.draw_delay_s()
        if (cluster := self._cluster) is None:
            raise StoreUnavailableError("the local etcd member is not running")
        if is_caller_alive() and cluster.members.get(self._node_id) is self and self._can_reach_leader(cluster):
            network.loop.call_later(request_delay_s, lambda: results.append(operation(cluster)), context=Context())
            if request_delay_s + response_delay_s < TIMEOUT_S:
                await asyncio.sleep(request_delay_s + response_delay_s)
                return results[0]
        await asyncio.sleep(TIMEOUT_S)
        raise StoreUnavailableError(f"no quorum responded within {TIMEOUT_S} s")

    def _can_reach_leader(self, cluster: VirtualCluster) -> bool:
        """With Raft's pre-vote, no election starts while the leader has a follower."""
        leader, peers = cluster.leader, self._list_peers(cluster)
        if peers and not (leader and leader._is_running(cluster) and leader._list_peers(cluster)):
            cluster.leader = self
        return bool(peers) and cluster.leader in (self, *peers)

    def _is_running(self, cluster: VirtualCluster) -> bool:
        is_member = self._cluster is cluster and cluster.members.get(self._node_id) is self
        return is_member and self._process.is_alive and not self._process.is_paused

    def _list_peers(self, cluster: VirtualCluster) -> list["VirtualMember"]:
        """Return the other running members of `cluster` to which this one has a link."""
        blocked_pairs = self._node.network.blocked_pairs
        return [
            peer
            for peer_id, peer in cluster.members.items()
            if peer_id != self._node_id
            and peer._is_running(cluster)
            and not blocked_pairs[self._node_id, peer_id]
            and not blocked_pairs[peer_id, self._node_id]
        ]


def start_virtual_store(node: VirtualNode, clusters: Clusters) -> Store:
    """Return the store of a core node, and run its supervisor in the node's process."""
    file, get_unix_time_s = CheckpointFile(node.context, str(node.boot_count)), node.get_unix_time_s
    if len(node.context.fleet.cores) == 1:
        return LocalStore(file, get_unix_time_s())
    supervisor = EtcdSupervisor(node.context, node, node.router, VirtualMember(node, clusters), file, get_unix_time_s)
    node.process.spawn_task(supervisor.run())
    return supervisor.store
