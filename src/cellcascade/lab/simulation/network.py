"""A virtual network that delays, loses, duplicates and reorders calls, and the nodes that it connects."""

import asyncio
from collections import Counter
from collections.abc import Callable, Coroutine, Mapping
from contextvars import Context
from random import Random
from typing import Any

from cellcascade.config.fleet import Fleet, Role
from cellcascade.core.store.checkpoint import EPOCH_ORIGIN_UNIX_S
from cellcascade.core.store.etcd.membership import UNLISTED_NODE_ERROR
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.loop import VirtualLoop, is_caller_alive
from cellcascade.link.rpc import CallError, Peer, Priority, RetryLaterError, Router, Transport, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog, LogSink

MEAN_DELAY_S = 0.005
MAX_DELAY_S = 6.0


class VirtualNetwork:
    def __init__(self, loop: VirtualLoop, fleet: Fleet, log_sink: LogSink) -> None:
        self.loop = loop
        self.fleet = fleet
        self.log_sink = log_sink
        self.nodes: dict[str, VirtualNode] = {}
        self.blocked_pairs: Counter[tuple[str, str]] = Counter()
        """The number of active partitions that block each (source ID, destination ID)."""
        self.fault_probability = 0.0
        """Probability, for each message, of loss, of duplication and of a delay of up to MAX_DELAY_S."""
        self.has_core_archive = True
        """Whether core nodes start with `--archive`. Towers always do, because the checker reads their deltas there."""
        self.persistent_watermark_share = 0.0
        """The probability that a new node has a persistent watermark."""

    def add_node(self, node_id: str, run_daemon: Callable[["VirtualNode"], Coroutine[Any, Any, None]]) -> "VirtualNode":
        """Add a node with empty disks, and start it."""
        self.nodes[node_id] = VirtualNode(self, node_id, run_daemon)
        return self.nodes[node_id]

    def send_message(self, source_id: str, destination_id: str, deliver: Callable[[], None]) -> None:
        """Call `deliver` after a delay: usually once, but possibly twice or never."""
        if not is_caller_alive() or self.blocked_pairs[source_id, destination_id]:
            return
        random = self.loop.random
        for _ in range(1 + (random.random() < self.fault_probability)):
            if random.random() >= self.fault_probability:
                self.loop.call_later(self.draw_delay_s(), deliver, context=Context())

    def draw_delay_s(self) -> float:
        random = self.loop.random
        is_delayed = random.random() < self.fault_probability
        return random.uniform(0, MAX_DELAY_S) if is_delayed else random.expovariate(1 / MEAN_DELAY_S)


class VirtualNode(Transport):
    """A machine: its disks, its current process and its transport."""

    chunk_bytes = 512
    """Small, so that the transfers of a small model take several calls."""

    def __init__(
        self, network: VirtualNetwork, node_id: str, run_daemon: Callable[["VirtualNode"], Coroutine[Any, Any, None]]
    ) -> None:
        self.network = network
        self.peers: Mapping[str, VirtualNode] = network.nodes
        """The nodes to which this one resolves IDs. Two cores can have the same ID."""
        self.identity = Peer(node_id, network.fleet.get_role(node_id) or Role.OPERATOR)
        self.disk = VirtualDisk()
        self.watermark = VirtualDisk()
        self.volatile = VirtualDisk()
        share = network.persistent_watermark_share
        self.has_persistent_watermark = share > 0 and network.loop.random.random() < share
        self.is_watermark_in_image = False
        """Whether a tower's persistent watermark shares a file system with its data."""
        self.archive = VirtualDisk()
        self.pinned_fleet: Fleet | None = None
        """An earlier fleet file, which the node keeps across restarts while no push reaches it."""
        self.clock_error_s = 0.0
        self.boot_count = 0
        self.open_handler_count = 0
        """The number of this node's requests that peers are handling."""
        self.last_served_s = network.loop.time()
        """When this node last sent a request, or a peer last finished one."""
        self._is_decommissioned = False
        self._run_daemon = run_daemon
        self._start_process()

    def restart(self) -> None:
        """Replace the process, which need not be alive, with a new one."""
        self.process.kill()
        if not self._is_decommissioned:
            self._start_process()

    def decommission(self) -> None:
        """Stop the node and erase its disks. No restart has an effect until `install_replacement`."""
        self.power_off()
        self._is_decommissioned = True
        self.disk, self.watermark = VirtualDisk(), VirtualDisk()

    def install_replacement(self) -> None:
        self.decommission()
        self._is_decommissioned = False
        self._start_process()

    def reload_fleet(self) -> None:
        if self.context.fleet is not (fleet := self._select_fleet()):
            self.context.set_fleet(fleet)

    def get_unix_time_s(self) -> float:
        return EPOCH_ORIGIN_UNIX_S + self.network.loop.time() + self.clock_error_s

    def power_off(self) -> None:
        """Like `lose_power`, but the boot ID changes, and a watermark on tmpfs is lost."""
        self.lose_power()
        self.boot_count += 1
        self.volatile.restore_files({})
        if not self.has_persistent_watermark:
            self.watermark.restore_files({})

    def lose_power(self) -> None:
        """Kill the process, and drop the unsynced writes of both disks."""
        self.process.kill()
        for disk in (self.disk, self.watermark):
            disk.lose_power(self.network.loop.random)

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        network, node_id = self.network, self.identity.node_id
        response: asyncio.Future[bytes | CallError] = network.loop.create_future()

        def deliver_response(outcome: bytes | CallError) -> None:
            if not response.done():
                response.set_result(outcome)

        async def serve_request(router: Router) -> None:
            self.open_handler_count += 1
            try:
                is_listed = self.peers[peer_id].context.fleet.get_role(node_id) is not None
                if self.identity.role in (Role.CORE, Role.HUB) and not is_listed:
                    raise RetryLaterError(UNLISTED_NODE_ERROR.format(node_id))
                outcome: bytes | CallError = await router.dispatch_request(self.identity, name, body)
            except CallError as error:
                outcome = type(error)(str(error))
            finally:
                self.open_handler_count -= 1
                self.last_served_s = network.loop.time()
            network.send_message(peer_id, node_id, lambda: deliver_response(outcome))

        def deliver_request() -> None:
            peer = self.peers[peer_id]
            if peer.process.is_alive:
                peer.process.spawn_task(serve_request(peer.router))

        self.last_served_s = network.loop.time()
        network.send_message(node_id, peer_id, deliver_request)
        timer = network.loop.call_later(timeout_s, lambda: deliver_response(UnreachableError(f"{peer_id} timed out")))
        try:
            outcome = await response
        finally:
            timer.cancel()
        if isinstance(outcome, CallError):
            raise outcome
        return outcome

    def _select_fleet(self) -> Fleet:
        """A removed hub machine keeps its last fleet file."""
        fleet = self.pinned_fleet or self.network.fleet
        is_removed = self.identity.role is Role.HUB and self.identity.node_id not in fleet.machines_by_id
        return self.context.fleet if is_removed else fleet

    def _start_process(self) -> None:
        node_id, loop = self.identity.node_id, self.network.loop
        log, random = EventLog(node_id, self._emit_event), Random(loop.random.getrandbits(64))
        has_archive = self.network.has_core_archive or node_id not in self.network.fleet.cores_by_id
        archive = self.archive if has_archive else None
        self.context = NodeContext(node_id, self._select_fleet(), self.disk, log, random, archive)
        self.context.watermark, self.context.has_persistent_watermark = self.watermark, self.has_persistent_watermark
        self.context.volatile = self.volatile
        is_in_image = self.is_watermark_in_image or self.identity.role is not Role.TOWER
        self.context.has_restorable_watermark = self.has_persistent_watermark and is_in_image
        self.context.get_unix_time_s = self.get_unix_time_s
        self.router = Router()
        self.process = loop.create_process()
        self.process.spawn_task(self._run_daemon(self))

    def _emit_event(self, event: dict[str, Any]) -> None:
        if is_caller_alive():
            self.network.log_sink(event)
