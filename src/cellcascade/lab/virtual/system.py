"""Replaces what production modules import from the operating system: clocks, sockets, TLS and model runtimes."""

import asyncio
import contextlib
import math
import select
import socket
import sys
import time
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any, NamedTuple

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.virtual.model_estimates import estimate_model_cost
from cellcascade.lab.virtual.network import STREAM_PORT_OFFSET, VirtualEpoll, VirtualNetwork
from cellcascade.link import sockets
from cellcascade.link.datagram import key_exchange
from cellcascade.link.datagram.raw_clock import measure_raw_offset_s
from cellcascade.link.identity.credentials import PeerCertificate
from cellcascade.link.rpc import Peer, RejectedError, UnreachableError
from cellcascade.model.serving.mlp import MlpRuntime
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import Floats, Model
from cellcascade.node import listen_host, resolver

_PACKAGES = tuple(f"cellcascade.{name}." for name in ("tower", "hub", "link", "node", "model.serving"))
_KEY_TIMEOUT_S = 0.5

Replacements = list[tuple[object, object]]
"""Pairs of an original and its replacement."""


class VirtualSystem:
    """Finds each original among the globals and the constructors' default arguments of the production modules."""

    def __init__(self, replacements: Replacements) -> None:
        by_id = {id(original): replacement for original, replacement in replacements}
        self._changes: list[tuple[object, str, object, object]] = []
        for module in [module for name, module in sys.modules.items() if name.startswith(_PACKAGES)]:
            for name, value in vars(module).items():
                if id(value) in by_id:
                    self._changes.append((module, name, value, by_id[id(value)]))
                elif isinstance(value, type) and value.__module__ == module.__name__:
                    constructor = vars(value).get("__init__")
                    if defaults := getattr(constructor, "__defaults__", None):
                        replaced = tuple(by_id.get(id(item), item) for item in defaults)
                        self._changes.append((constructor, "__defaults__", defaults, replaced))

    @contextlib.contextmanager
    def apply_replacements(self) -> Iterator[None]:
        running_loop = asyncio._get_running_loop()
        for owner, name, _, replacement in self._changes:
            setattr(owner, name, replacement)
        try:
            yield
        finally:
            asyncio._set_running_loop(running_loop)
            for owner, name, original, _ in self._changes:
                setattr(owner, name, original)


class _KeyServer(NamedTuple):
    """The key exchange is one datagram in each direction."""

    context: object
    credentials: object
    create_session: Callable[[PeerCertificate], key_exchange.KeyGrant]

    async def run(self, listener: socket.socket) -> None:
        while True:
            await sockets.wait_until_readable(listener)
            _, address = listener.recvfrom(0)
            with contextlib.suppress(RejectedError):
                grant = self.create_session(_create_certificate(address[0], Role.TOWER))
                listener.sendto(msgspec.msgpack.encode(grant), address)


def _create_certificate(node_id: str, role: Role) -> PeerCertificate:
    return PeerCertificate(Peer(node_id, role), "1", math.inf)


def list_replacements(network: VirtualNetwork, scenario: Scenario) -> Replacements:
    clock = network.clock

    def get_time_s() -> float:
        return clock.now_s

    def get_time_ns() -> int:
        return int(clock.now_s * 1e9)

    def get_cpu_time_s() -> float:
        return clock.process.cpu_s

    async def request_key(credentials: object, machine_id: str, host: str, port: int) -> tuple[Any, ...]:
        connection: Any = network.bind_socket(socket.SOCK_STREAM, "", 0)
        with connection:
            connection.sendto(b"", (host, port + STREAM_PORT_OFFSET))
            try:
                async with asyncio.timeout(_KEY_TIMEOUT_S):
                    await sockets.wait_until_readable(connection)
            except TimeoutError:
                raise UnreachableError(f"key exchange with {machine_id} timed out") from None
            grant = msgspec.msgpack.decode(connection.recv(0), type=key_exchange.KeyGrant)
        return grant, _create_certificate(machine_id, Role.HUB)

    async def resolve_host(host: str) -> tuple[str, ...]:
        return (host,)

    async def select_listen_host(context: object) -> str:
        return ""

    def load_timed_runtime(model: Model, for_hub: bool = False, *_: object) -> object:
        runtime, cost = MlpRuntime(model), estimate_model_cost(scenario, for_hub)

        def compute_logits(rows: Floats) -> Floats:
            clock.process.spend_cpu(cost.predict_duration_s(len(rows)))
            return runtime.compute_logits(rows)

        return SimpleNamespace(compute_logits=compute_logits)

    clocks = dict.fromkeys(("time", "monotonic", "perf_counter"), get_time_s)
    clocks |= dict.fromkeys(("thread_time", "process_time"), get_cpu_time_s)
    return [
        (time, SimpleNamespace(monotonic_ns=get_time_ns, **clocks)),
        (time.monotonic, get_time_s),
        (time.monotonic_ns, get_time_ns),
        (measure_raw_offset_s, lambda: 0.0),
        (resolver.resolve_host, resolve_host),
        (listen_host.select_listen_host, select_listen_host),
        (select, SimpleNamespace(epoll=lambda: VirtualEpoll(clock.process), EPOLLIN=select.EPOLLIN)),
        (sockets.bind_socket, network.bind_socket),
        (key_exchange.request_key, request_key),
        (key_exchange.KeyServer, _KeyServer),
        (load_runtime, load_timed_runtime),
    ]
