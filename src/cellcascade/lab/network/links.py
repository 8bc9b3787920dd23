"""The model of the links: which links a packet crosses, and whether and when it arrives. Time is an argument."""

import math
import struct
from collections import defaultdict
from collections.abc import Mapping, Sequence
from random import Random
from typing import NamedTuple, Protocol

import msgspec

from cellcascade.config.fleet import Fleet, Role
from cellcascade.lab.faults.specs import Degrade, NetworkFault
from cellcascade.lab.scenario.file import LinkConditions, NetworkSettings, override_section
from cellcascade.lab.scenario.plan import list_hub_machines
from cellcascade.link.budget.http_budget import SEGMENT_PAYLOAD_BYTES

REORDERING_DELAY_S = 0.010
TCP_HEADER_BYTES = 52
"""IPv4 and TCP headers with the timestamp option."""
TCP_RETRANSMISSION_TIMEOUT_S = 0.2
FAST_RETRANSMIT_SEGMENTS = 4

_TREE_DEPTHS: dict[Role | None, int] = {Role.CORE: 0, Role.HUB: 1, Role.TOWER: 2}


class Meter(Protocol):
    def create_counter(self, link_names: tuple[str, ...], is_upward: bool) -> int: ...

    def add_bytes(self, counter: int, time_s: float, size_bytes: int) -> None: ...


class Impairment(msgspec.Struct, frozen=True):
    """An active network fault."""

    targets: frozenset[str]
    peers: frozenset[str]
    """Empty for every node that is not a target."""
    direction: str
    changes: dict[str, int | float] | None
    """The link conditions that are replaced, or None for a partition."""

    def affects_direction(self, sender_id: str, receiver_id: str) -> bool:
        return (self.direction != "inbound" and self._separates_nodes(sender_id, receiver_id)) or (
            self.direction != "outbound" and self._separates_nodes(receiver_id, sender_id)
        )

    def _separates_nodes(self, target_id: str, peer_id: str) -> bool:
        return target_id in self.targets and (peer_id in self.peers if self.peers else peer_id not in self.targets)


def create_impairment(fault: NetworkFault) -> Impairment:
    changes = fault.link if isinstance(fault, Degrade) else None
    return Impairment(frozenset(fault.targets), frozenset(fault.peers), fault.direction, changes)


class Route(NamedTuple):
    """One direction between two nodes."""

    sender_id: str
    receiver_id: str
    link_class: str
    """The name of a [network.*] table."""
    link_name: str
    is_upward: bool
    access_hub_id: str | None

    def get_base_conditions(
        self, settings: NetworkSettings, tower_links: Mapping[str, LinkConditions]
    ) -> LinkConditions:
        default: LinkConditions = getattr(settings, self.link_class)
        return tower_links.get(self.sender_id if self.is_upward else self.receiver_id, default)

    def apply_impairments(self, conditions: LinkConditions, impairments: Sequence[Impairment]) -> LinkConditions | None:
        """Return `conditions` under `impairments`, or None during a partition."""
        for impairment in impairments:
            if impairment.affects_direction(self.sender_id, self.receiver_id):
                if impairment.changes is None:
                    return None
                conditions = override_section(conditions, impairment.changes)
        return conditions


def find_route(fleet: Fleet, sender_id: str, receiver_id: str) -> Route:
    """Return the route between two nodes. A pair outside the tree gets a link name that has no budget."""
    lower_id, upper_id = sorted((sender_id, receiver_id), key=lambda node: (-_TREE_DEPTHS[fleet.get_role(node)], node))
    access_hub_id = None
    match fleet.get_role(lower_id), fleet.get_role(upper_id):
        case Role.TOWER, Role.HUB if fleet.machines_by_id[upper_id] in list_hub_machines(fleet, lower_id):
            link_class, link_name, access_hub_id = "tower", f"tower.{lower_id}", fleet.get_hub(upper_id).id
        case Role.HUB, Role.HUB if fleet.get_hub(lower_id) is fleet.get_hub(upper_id):
            link_class, link_name = "lan", f"lan.{lower_id}.{upper_id}"
        case Role.HUB, Role.CORE:
            link_class, link_name = "uplink", f"uplink.{fleet.get_hub(lower_id).id}"
        case Role.CORE, Role.CORE:
            link_class, link_name = "core", f"core.{lower_id}.{upper_id}"
        case _:
            link_class, link_name = "uplink", f"other.{lower_id}.{upper_id}"
    return Route(sender_id, receiver_id, link_class, link_name, sender_id == lower_id, access_hub_id)


class TransmitQueue:
    """A drop-tail queue before a transmitter. Its only state is the time at which the transmitter becomes idle.

    Relay processes share the state of an access link without a lock. A lost update transmits one packet for free.
    """

    STATE_BYTES = struct.calcsize("d")

    def __init__(self, state: memoryview | None = None) -> None:
        self._idle_at_s = (state or memoryview(bytearray(self.STATE_BYTES))).cast("d")

    def enqueue_bytes(self, now_s: float, size_bytes: int, rate_mbps: float, capacity_bytes: float) -> float | None:
        """Return when the last byte is transmitted, or None if the queue has no room."""
        bytes_per_s = rate_mbps * 125_000
        start_s = max(now_s, self._idle_at_s[0])
        if (start_s - now_s) * bytes_per_s > capacity_bytes:
            return None
        self._idle_at_s[0] = end_s = start_s + size_bytes / bytes_per_s
        return end_s


class LossBursts:
    """A Gilbert model in continuous time: lossless and lossy intervals alternate, with exponential lengths."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._is_lossy = False
        self._time_s = -math.inf

    def draw_loss(self, time_s: float, conditions: LinkConditions) -> bool:
        """Return whether the packet that is transmitted at `time_s` is lost."""
        if not (loss := conditions.loss):
            return False
        if correlation_time_s := conditions.loss_burst_ms / 1000 * (1 - loss):
            loss += (self._is_lossy - loss) * math.exp(-abs(time_s - self._time_s) / correlation_time_s)
        self._time_s, self._is_lossy = time_s, self._random.random() < loss
        return self._is_lossy


class Channel:
    """The state of one Route. Sizes include IP headers; the tunnel overhead is added here."""

    def __init__(self, route: Route, table: "LinkTable") -> None:
        self.route = route
        self.base_conditions = route.get_base_conditions(table.settings, table.tower_links)
        self.conditions = route.apply_impairments(self.base_conditions, table.impairments)
        budgeted_links: tuple[str, ...] = () if route.link_class == "lan" else (route.link_name,)
        if route.access_hub_id:
            budgeted_links += (f"access.{route.access_hub_id}",)
        self._table = table
        self._counter = table.meter.create_counter(budgeted_links, route.is_upward)
        self._queue, self._access_queue = table.get_queues(route)
        self._random = Random(f"{table.seed}:{route.sender_id}:{route.receiver_id}")
        direction = route.link_name, route.is_upward
        self._bursts = table.bursts.setdefault(direction, LossBursts(Random(f"{table.seed}:{direction}")))
        self._policer = table.policers[direction]
        self._overhead_bytes = 0 if route.link_class == "lan" else table.fleet.links.tunnel_overhead_bytes
        self._network_ms = max(table.network_round_trips_ms.get(node_id, 0) for node_id in route[:2])
        self._last_arrivals_s = [0.0, 0.0]
        """On the main path, and on that of `escalation_round_trip_ms`."""

    def count_packets(self, now_s: float, size_bytes: int, packet_count: int = 1) -> int:
        """Count packets of `size_bytes` in total, and return their wire bytes."""
        wire_bytes = size_bytes + packet_count * self._overhead_bytes
        self._table.meter.add_bytes(self._counter, now_s, wire_bytes)
        return wire_bytes

    def send_packet(self, now_s: float, size_bytes: int, hub_port: int = 0) -> tuple[float, ...]:
        """Count the packet, and return the arrival time of each copy: none if it is lost, two if it is duplicated."""
        wire_bytes = self.count_packets(now_s, size_bytes)
        conditions, draw_uniform = self.conditions, self._random.random
        if conditions is None or wire_bytes > (conditions.path_mtu_bytes or wire_bytes):
            return ()
        if policer_mbps := conditions.policer_mbps:
            capacity_bytes = conditions.policer_burst_bytes - wire_bytes
            if self._policer.enqueue_bytes(now_s, wire_bytes, policer_mbps, capacity_bytes) is None:
                return ()
        sent_s = self._transmit_bytes(now_s, wire_bytes, conditions, is_droppable=True)
        if sent_s is None or self._bursts.draw_loss(sent_s, conditions):
            return ()
        arrival_s = self._compute_arrival(sent_s, conditions, hub_port)
        if conditions.reordering and draw_uniform() < conditions.reordering:
            arrival_s += REORDERING_DELAY_S
        if conditions.duplication and draw_uniform() < conditions.duplication:
            return arrival_s, arrival_s
        return (arrival_s,)

    def send_stream_data(self, now_s: float, payload_bytes: int, reverse: "Channel") -> float:
        """Count the estimated TCP segments and acknowledgements of a write, and return its earliest arrival time.

        A lost segment is counted twice, and delays the stream by one recovery.
        """
        conditions = self.conditions or LinkConditions()
        segment_count = max(1, -(-payload_bytes // SEGMENT_PAYLOAD_BYTES))
        lost_count = int(segment_count * conditions.loss + self._random.random())
        sent_count = segment_count + lost_count
        size_bytes = payload_bytes * sent_count // segment_count + sent_count * TCP_HEADER_BYTES
        wire_bytes = self.count_packets(now_s, size_bytes, sent_count)
        acknowledgement_count = (sent_count + 1) // 2
        reverse.count_packets(now_s, acknowledgement_count * TCP_HEADER_BYTES, acknowledgement_count)
        sent_s = self._transmit_bytes(now_s, wire_bytes, conditions, is_droppable=False)
        assert sent_s is not None
        arrival_s = self._compute_arrival(sent_s, conditions)
        if lost_count:
            is_fast = segment_count >= FAST_RETRANSMIT_SEGMENTS
            arrival_s += conditions.round_trip_ms / 1000 if is_fast else TCP_RETRANSMISSION_TIMEOUT_S
        return arrival_s

    def _transmit_bytes(
        self, now_s: float, wire_bytes: int, conditions: LinkConditions, is_droppable: bool
    ) -> float | None:
        # The shared queue comes first in both directions, because it must see its packets in time order.
        for queue, limits in ((self._access_queue, self._table.settings.access), (self._queue, conditions)):
            if queue and limits.rate_mbps:
                capacity_bytes = limits.queue_bytes if is_droppable else float("inf")
                if (sent_s := queue.enqueue_bytes(now_s, wire_bytes, limits.rate_mbps, capacity_bytes)) is None:
                    return None
                now_s = sent_s
        return now_s

    def _compute_arrival(self, sent_s: float, conditions: LinkConditions, hub_port: int = 0) -> float:
        path_index, round_trip_ms = 0, conditions.round_trip_ms
        if conditions.escalation_round_trip_ms is not None and hub_port in self._table.worker_ports:
            path_index, round_trip_ms = 1, conditions.escalation_round_trip_ms
        delay_ms = max(0, round_trip_ms - self._network_ms) / 2 + conditions.jitter_ms * self._random.random()
        self._last_arrivals_s[path_index] = max(self._last_arrivals_s[path_index], sent_s + delay_ms / 1000)
        return self._last_arrivals_s[path_index]


class LinkTable:
    """The channels of one relay process."""

    def __init__(
        self,
        fleet: Fleet,
        settings: NetworkSettings,
        tower_links: Mapping[str, LinkConditions],
        meter: Meter,
        seed: int,
        access_state: memoryview,
    ) -> None:
        """`access_state` is `get_access_state_bytes(fleet)` of memory that all relays of the host share."""
        self.fleet = fleet
        self.settings = settings
        self.tower_links = tower_links
        self.policers: defaultdict[tuple[str, bool], TransmitQueue] = defaultdict(TransmitQueue)
        self.bursts: dict[tuple[str, bool], LossBursts] = {}
        """By link name and direction, so that a burst affects a tower's traffic with all machines of both its hubs."""
        self.meter = meter
        self.seed = seed
        self.network_round_trips_ms: Mapping[str, float] = {}
        """The real network's round trip to nodes on other hosts, which their channels subtract from the delay."""
        self.worker_ports = {port for machine in fleet.machines_by_id.values() for port in machine.udp_ports[1:]}
        self.impairments: Sequence[Impairment] = ()
        self._access_state = access_state
        self._channels: dict[tuple[str, str], Channel] = {}
        self._queues: dict[tuple[str, bool], TransmitQueue] = {}

    def get_channel(self, sender_id: str, receiver_id: str) -> Channel:
        if (sender_id, receiver_id) not in self._channels:
            self._channels[sender_id, receiver_id] = Channel(find_route(self.fleet, sender_id, receiver_id), self)
        return self._channels[sender_id, receiver_id]

    def get_queues(self, route: Route) -> tuple[TransmitQueue | None, TransmitQueue | None]:
        """Return the queues of the route's own link and of its access link. In kernel mode, `tc` holds both."""
        if self.settings.mode == "kernel":
            return None, None
        queue = self._queues.setdefault((route.link_name, route.is_upward), TransmitQueue())
        if route.access_hub_id is None:
            return queue, None
        index = list(self.fleet.hubs_by_id).index(route.access_hub_id) * 2 + route.is_upward
        offset = index * TransmitQueue.STATE_BYTES
        return queue, TransmitQueue(self._access_state[offset : offset + TransmitQueue.STATE_BYTES])

    def set_impairments(self, impairments: Sequence[Impairment]) -> None:
        self.impairments = impairments
        for channel in self._channels.values():
            channel.conditions = channel.route.apply_impairments(channel.base_conditions, impairments)


def get_access_state_bytes(fleet: Fleet) -> int:
    return len(fleet.hubs) * 2 * TransmitQueue.STATE_BYTES
