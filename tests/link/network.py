"""A small fleet on loopback, and a relay that counts, delays and damages a tower's traffic."""

import asyncio
import contextlib
import itertools
import os
import socket
import time
from random import Random

import msgspec
import pytest

from cellcascade.admin.authority import create_authority
from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Role, Tower
from cellcascade.config.links import LinkSettings
from cellcascade.link.datagram.hub_link import HubLink
from cellcascade.link.datagram.tower_link import TowerLink
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import Method, Priority, RejectedError, RetryLaterError, Router
from cellcascade.link.sockets import bind_socket
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog


class EchoRequest(msgspec.Struct):
    data: bytes = b""
    repeat_count: int = 1
    delay_s: float = 0.0
    error: str = ""


class EchoResponse(msgspec.Struct):
    caller_id: str
    data: bytes


ECHO = Method("echo.v1", EchoRequest, EchoResponse, tuple(Role))
BULK_ECHO = Method("bulk_echo.v1", EchoRequest, EchoResponse, tuple(Role), Priority.SYNC)
LONG_ECHO = Method("long_echo.v1", EchoRequest, EchoResponse, tuple(Role), Priority.LONG_POLL)
OPERATOR_ECHO = Method("operator_echo.v1", EchoRequest, EchoResponse, (Role.OPERATOR,))
ERRORS = {error.__name__: error for error in (RejectedError, RetryLaterError, KeyError, AssertionError)}

_host_indices = itertools.cycle(range(1, 255))


def allocate_host():
    """Return a loopback address that no other test process uses."""
    return f"127.{200 + os.getpid() // 256 % 50}.{os.getpid() % 256}.{next(_host_indices)}"


def skip_without_ipv6():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the loopback interface has no IPv6 address")


class Network:
    """One core, hubs `a` and `b` with machines `a0` to `b2`, and towers `t0` and `t1` of hub `a`."""

    def __init__(self, directory):
        hubs = tuple(
            Hub(hub_id, tuple(HubMachine(id=f"{hub_id}{index}", host=allocate_host(), port=7310) for index in range(3)))
            for hub_id in "ab"
        )
        self.fleet = Fleet(
            format_version=1,
            cores=(CoreNode(id="core", host=allocate_host(), port=7310),),
            hubs=hubs,
            towers=(Tower(id="t0", hub="a"), Tower(id="t1", hub="a")),
            links=LinkSettings(tower_budget_mbps=50.0),
        )
        self.directory = directory
        self.authority = create_authority(directory / "authority")
        self.serials = self.authority.issue_fleet_credentials(self.fleet, directory)
        self.contexts = {}
        self.tasks = {}
        self.events = []
        self.handled_requests = []
        self.exit_stack = contextlib.AsyncExitStack()
        self.router = Router()
        for method in (ECHO, BULK_ECHO, LONG_ECHO, OPERATOR_ECHO):
            self.router.add_handler(method, self._handle_echo)

    async def _handle_echo(self, peer, request):
        self.handled_requests.append(request)
        await asyncio.sleep(request.delay_s)
        if request.error:
            raise ERRORS[request.error]("requested error")
        return EchoResponse(peer.node_id, request.data * request.repeat_count)

    def update_fleet(self, **changes):
        self.fleet = Fleet(**{**msgspec.structs.asdict(self.fleet), **changes})
        for context in self.contexts.values():
            context.fleet = self.fleet

    def create_node(self, node_id, credentials_name=None):
        context = NodeContext(node_id, self.fleet, None, EventLog(node_id, self.events.append), Random(0))
        self.contexts[node_id] = context
        return context, load_credentials(self.directory / (credentials_name or node_id))

    async def start_component(self, node_id, component):
        self.tasks[node_id] = asyncio.create_task(component.run())
        self.exit_stack.push_async_callback(self.stop_node, node_id)
        await asyncio.sleep(0.01)
        return component

    async def stop_node(self, node_id):
        if task := self.tasks.pop(node_id, None):
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def start_hub_machine(self, node_id="a0"):
        return await self.start_component(node_id, HubLink(*self.create_node(node_id), self.router))

    async def start_tower(self, node_id="t0", credentials_name=None):
        return await self.start_component(node_id, TowerLink(*self.create_node(node_id, credentials_name)))

    async def start_relay(self, **conditions):
        """Route the traffic between `t0` and `a0` through a Relay."""
        relay = Relay(self.fleet.machines_by_id["a0"], **conditions)
        self.update_fleet(towers=(Tower(id="t0", hub="a", routes={"a0": relay.host}), *self.fleet.towers[1:]))
        return await self.start_component("relay", relay)


class Relay:
    """Forwards the call channel and the key exchange. Both directions share one FIFO queue."""

    def __init__(self, machine, loss=0.0, duplication=0.0, jitter_s=0.0, rate_bytes_per_s=1e12):
        self.host = allocate_host()
        self.machine = machine
        self.loss, self.duplication, self.jitter_s, self.rate_bytes_per_s = (
            loss,
            duplication,
            jitter_s,
            rate_bytes_per_s,
        )
        self.requests, self.responses = [], []
        self.stream_bytes = {"up": 0, "down": 0}
        self._random = Random(0)
        self._idle_s = 0.0

    async def run(self):
        loop = asyncio.get_running_loop()
        server = await asyncio.start_server(self._forward_connection, self.host, self.machine.port + 1)
        with bind_socket(socket.SOCK_DGRAM, self.host, self.machine.port) as self._socket:
            loop.add_reader(self._socket, self._forward_datagram)
            try:
                await server.serve_forever()
            finally:
                loop.remove_reader(self._socket)

    def send_to_hub(self, datagram):
        with contextlib.suppress(OSError):
            self._socket.sendto(datagram, (self.machine.host, self.machine.port))

    def send_to_tower(self, datagram):
        with contextlib.suppress(OSError):
            self._socket.sendto(datagram, self._tower_address)

    def _forward_datagram(self):
        datagram, address = self._socket.recvfrom(65536)
        is_response = address == (self.machine.host, self.machine.port)
        if not is_response:
            self._tower_address = address
        (self.responses if is_response else self.requests).append(datagram)
        now_s = time.monotonic()
        self._idle_s = max(self._idle_s, now_s) + (len(datagram) + 28) / self.rate_bytes_per_s
        for _ in range((self._random.random() >= self.loss) + (self._random.random() < self.duplication)):
            delay_s = self._idle_s - now_s + self._random.uniform(0, self.jitter_s)
            send = self.send_to_tower if is_response else self.send_to_hub
            asyncio.get_running_loop().call_later(delay_s, send, datagram)

    async def _forward_connection(self, reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            hub_reader, hub_writer = await asyncio.open_connection(self.machine.host, self.machine.port + 1)
            await asyncio.gather(
                self._copy_stream(reader, hub_writer, "up"), self._copy_stream(hub_reader, writer, "down")
            )

    async def _copy_stream(self, reader, writer, direction):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(65536):
                self.stream_bytes[direction] += len(data)
                writer.write(data)
