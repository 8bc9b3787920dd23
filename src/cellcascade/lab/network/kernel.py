"""Kernel links: a network namespace for each node, and `tc` queues between them.

Every packet between two nodes takes this path through the router namespace, in which the agent also runs:

    sender -> capture device -> relay process -> access link queues -> link queues -> receiver

The relay counts the real IP packets before any queue, and applies delay, loss and partitions, so netem is not needed.
The two stages of queues are the two ends of a veth pair, whose far namespace sends each packet straight back.
"""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager

from cellcascade.errors import InputError
from cellcascade.lab.network.capture import CAPTURE_DEVICE
from cellcascade.lab.network.links import Impairment, Route, find_route
from cellcascade.lab.network.namespace import NetworkNamespace
from cellcascade.lab.scenario.file import AccessConditions, LinkConditions
from cellcascade.lab.scenario.plan import Plan, list_hub_machines

ROUTER_ADDRESS = "10.0.0.1"
REFLECTOR_ADDRESS = "10.0.0.2"
UNLIMITED_RATE_MBPS = 20_000.0
UNLIMITED_QUEUE_BYTES = 16 << 20
ETHERNET_HEADER_BYTES = 14
FORWARDING_SYSCTLS = {"ip_forward": 1} | {
    f"conf/{scope}/{name}": 0
    for scope in ("all", "default")
    for name in ("rp_filter", "send_redirects", "arp_ignore", "arp_announce", "arp_filter")
}

_QueueKey = tuple[str, str, bool]
"""The device, the link name, and whether the direction is upward."""


class KernelNetwork:
    def __init__(self, plan: Plan, stack: ExitStack) -> None:
        self._plan = plan
        self.router, reflector = (stack.enter_context(closing(NetworkNamespace())) for _ in range(2))
        self.namespaces = {node_id: stack.enter_context(closing(NetworkNamespace())) for node_id in plan.addresses}
        self._device_namespaces = {"access": self.router, "links": reflector}
        self._routes = list(_list_routes(plan))
        self._class_ids: dict[_QueueKey, str] = {}
        self._limits: dict[_QueueKey, tuple[float, int]] = {}
        self._create_devices(reflector)
        self._create_queues()

    def update_queues(self, impairments: Sequence[Impairment]) -> None:
        """Set the rate and capacity of each queue. A queue that several routes share gets the lowest rate."""
        settings = self._plan.scenario.network
        limits: dict[_QueueKey, tuple[float, int]] = {}
        for route in self._routes:
            base_conditions = route.get_base_conditions(settings, self._plan.tower_links)
            conditions = route.apply_impairments(base_conditions, impairments) or base_conditions
            sources: tuple[LinkConditions | AccessConditions, ...] = conditions, settings.access
            for key, source in zip(_list_queues(route), sources, strict=False):
                limits.setdefault(key, (UNLIMITED_RATE_MBPS, UNLIMITED_QUEUE_BYTES))
                if source.rate_mbps:
                    limits[key] = min(limits[key], (source.rate_mbps, source.queue_bytes))
        for device, namespace in self._device_namespaces.items():
            changed = [key for key in limits if key[0] == device and limits[key] != self._limits.get(key)]
            namespace.run_batch("tc", [line for key in changed for line in self._describe_queue(key, *limits[key])])
        self._limits = limits

    def _describe_queue(self, key: _QueueKey, rate_mbps: float, queue_bytes: int) -> list[str]:
        device, class_id, mtu_bytes = key[0], self._class_ids[key], self._plan.fleet.links.mtu_bytes
        burst_bytes = max(mtu_bytes, int(rate_mbps * 125))  # One packet, or one millisecond.
        return [
            f"class replace dev {device} parent 1: classid 1:{class_id} htb rate {int(rate_mbps * 1e6)}bit "
            f"burst {burst_bytes} cburst {burst_bytes} quantum {mtu_bytes}",
            f"qdisc replace dev {device} parent 1:{class_id} handle {class_id}: bfifo limit {queue_bytes}",
        ]

    def _create_devices(self, reflector: NetworkNamespace) -> None:
        links = self._plan.fleet.links
        mtu = f"mtu {links.mtu_bytes - links.tunnel_overhead_bytes}"
        for namespace in (self.router, reflector):
            namespace.write_sysctls(FORWARDING_SYSCTLS)
        commands = [
            "link set lo up",
            f"address add {ROUTER_ADDRESS}/32 dev lo",
            f"tuntap add {CAPTURE_DEVICE} mode tun multi_queue",
            f"link set {CAPTURE_DEVICE} txqueuelen 20000 {mtu} up",
            f"link add access {mtu} up type veth peer name links {mtu} netns {reflector.path}",
            f"route add {REFLECTOR_ADDRESS} dev access",
            f"route add default dev {CAPTURE_DEVICE} table 100",
            f"route add default via {REFLECTOR_ADDRESS} table 101",
            "rule add priority 1 iif access table main",
            "rule add priority 2 iif lo table main",
            f"rule add priority 3 iif {CAPTURE_DEVICE} table 101",
            "rule add priority 4 table 100",
        ]
        for index, (node_id, address) in enumerate(self._plan.addresses.items()):
            peer = f"peer name eth0 {mtu} netns {self.namespaces[node_id].path}"
            commands += [f"link add veth{index} {mtu} up type veth {peer}", f"route add {address} dev veth{index}"]
        self.router.run_batch("ip", commands)
        reflector.run_batch("ip", _describe_interface("links", REFLECTOR_ADDRESS))
        for node_id, address in self._plan.addresses.items():
            self.namespaces[node_id].run_batch("ip", _describe_interface("eth0", address))

    def _create_queues(self) -> None:
        addresses = self._plan.addresses
        overhead_bytes = self._plan.fleet.links.tunnel_overhead_bytes - ETHERNET_HEADER_BYTES
        for device, namespace in self._device_namespaces.items():
            commands = [f"qdisc add dev {device} root handle 1: stab overhead {overhead_bytes} htb"]
            for route, key in (
                (member, key) for member in self._routes for key in _list_queues(member) if key[0] == device
            ):
                class_id = self._class_ids.setdefault(key, f"{len(self._class_ids) + 2:x}")
                commands.append(
                    f"filter add dev {device} parent 1: protocol ip prio {len(commands) // 2000 + 1} u32 "
                    f"match ip src {addresses[route.sender_id]} match ip dst {addresses[route.receiver_id]} "
                    f"classid 1:{class_id}"
                )
            namespace.run_batch("tc", commands)
        self.update_queues(())


@contextmanager
def create_kernel_network(plan: Plan) -> Iterator[KernelNetwork]:
    """Create the namespaces, and keep the calling thread in the router's. None has a route to another network."""
    if not (shutil.which("ip") and shutil.which("tc")):
        raise InputError('network.mode = "kernel" needs the programs ip and tc; on Debian, install iproute2')
    with ExitStack() as stack:
        network = KernelNetwork(plan, stack)
        with network.router.enter_namespace():
            yield network


def _describe_interface(device: str, address: str) -> list[str]:
    return [
        "link set lo up",
        f"link set dev {device} up",
        f"address add {address}/32 dev {device}",
        f"route add default via {ROUTER_ADDRESS} dev {device} onlink",
    ]


def _list_routes(plan: Plan) -> Iterator[Route]:
    fleet = plan.fleet
    for node_id in plan.addresses:
        peer_ids = [] if node_id in fleet.towers_by_id else list(fleet.cores_by_id)
        if node_id not in fleet.cores_by_id:
            peer_ids += [machine.id for machine in list_hub_machines(fleet, node_id)]
        for peer_id in peer_ids:
            if peer_id != node_id and (route := find_route(fleet, node_id, peer_id)).is_upward:
                yield from (route, find_route(fleet, peer_id, node_id))


def _list_queues(route: Route) -> list[_QueueKey]:
    access_queues = [("access", route.access_hub_id, route.is_upward)] if route.access_hub_id else []
    return [("links", route.link_name, route.is_upward), *access_queues]
