"""What the agents of a run on several hosts share: barriers, the core's leader, and the round trips between them."""

import asyncio
import contextlib
import socket
import time
from collections import defaultdict
from collections.abc import AsyncIterator

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.lab.cluster.errors import RunError
from cellcascade.lab.scenario.plan import Plan
from cellcascade.link.sockets import bind_socket

AGENT_PORT = 6498
"""TCP on the first host, which repeats each announcement to all agents. UDP on every host, for the probes."""
POLL_INTERVAL_S = 0.1
PROBE_COUNT = 50
PROBE_INTERVAL_S = 0.01
PROBE_TIMEOUT_S = 0.5
_LEADER = "leader"


class _Announcement(msgspec.Struct, array_like=True):
    topic: str
    sender: str
    unix_s: float


class Peers:
    """On a single host, an agent is its own only peer."""

    def __init__(self, plan: Plan, host_index: int) -> None:
        self._plan = plan
        self._hosts = plan.hosts or [""]
        self._host = self._hosts[host_index]
        self._host_index = host_index
        self._times_s: defaultdict[str, dict[str, float]] = defaultdict(dict)
        """The time of the last announcement, by topic and sender."""
        self._writer: asyncio.StreamWriter | None = None

    def announce_leader(self, node_id: str) -> None:
        self._announce(_LEADER, node_id)

    def get_leader_id(self) -> str | None:
        return max(self._times_s[_LEADER], key=self._times_s[_LEADER].__getitem__, default=None)

    async def wait_for_all(self, state: str) -> float:
        """Return the Unix time at which the last host reached `state`."""
        self._announce(state, self._host)
        timeout_s = self._plan.scenario.ready_timeout_s
        deadline_s = time.monotonic() + timeout_s
        while missing := [host for host in self._hosts if host not in self._times_s[state]]:
            if time.monotonic() > deadline_s:
                raise RunError(f"not {state} after {timeout_s:g} s: the agents on {', '.join(missing)}")
            await asyncio.sleep(POLL_INTERVAL_S)
        return max(self._times_s[state].values())

    async def measure_round_trips(self) -> dict[str, list[float]]:
        """Return round trips in milliseconds to each node on another host that this host's nodes call."""
        plan = self._plan
        hosts = {node_id: self._hosts[process.host_index] for process in plan.processes for node_id in process.node_ids}
        peer_ids = {
            peer for node in plan.list_nodes(self._host_index, *Role) for peer in plan.fleet.get_node(node).routes
        }
        remote_hosts = {hosts[peer_id] for peer_id in peer_ids} - {self._host}
        samples = dict(zip(remote_hosts, await asyncio.gather(*map(_probe_host, remote_hosts)), strict=True))
        return {peer_id: samples[hosts[peer_id]] for peer_id in peer_ids if hosts[peer_id] in samples}

    @contextlib.asynccontextmanager
    async def connect(self) -> AsyncIterator[None]:
        async with asyncio.TaskGroup() as tasks, contextlib.AsyncExitStack() as stack:
            if len(self._hosts) > 1:
                echo_socket = stack.enter_context(bind_socket(socket.SOCK_DGRAM, self._host, AGENT_PORT))
                stack.callback(tasks.create_task(_echo_probes(echo_socket)).cancel)
                if self._host_index == 0:
                    stack.callback((await _start_repeater(self._host)).close)
                reader, self._writer = await self._connect_repeater()
                stack.callback(self._writer.close)
                stack.callback(tasks.create_task(self._read_announcements(reader)).cancel)
            await self.wait_for_all("started")
            yield

    async def _connect_repeater(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        deadline_s = time.monotonic() + self._plan.scenario.ready_timeout_s
        while True:
            try:
                return await asyncio.open_connection(self._hosts[0], AGENT_PORT)
            except OSError as error:
                if time.monotonic() > deadline_s:
                    raise RunError(f"cannot reach the agent at {self._hosts[0]}:{AGENT_PORT}: {error}") from error
            await asyncio.sleep(POLL_INTERVAL_S)

    def _announce(self, topic: str, sender: str) -> None:
        self._times_s[topic][sender] = unix_s = time.time()
        if self._writer:
            self._writer.write(msgspec.json.encode(_Announcement(topic, sender, unix_s)) + b"\n")

    async def _read_announcements(self, reader: asyncio.StreamReader) -> None:
        with contextlib.suppress(ConnectionError):
            async for line in reader:
                announcement = msgspec.json.decode(line, type=_Announcement)
                self._times_s[announcement.topic][announcement.sender] = announcement.unix_s


async def _start_repeater(host: str) -> asyncio.Server:
    history, writers = bytearray(), set[asyncio.StreamWriter]()

    async def repeat_lines(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writers.add(writer)
        writer.write(bytes(history))
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.CancelledError):
            async for line in reader:
                history.extend(line)
                for receiver in writers:
                    receiver.write(line)
        writers.remove(writer)

    return await asyncio.start_server(
        repeat_lines, sock=bind_socket(socket.SOCK_STREAM, host, AGENT_PORT), backlog=1024
    )


async def _echo_probes(echo_socket: socket.socket) -> None:
    while True:
        with contextlib.suppress(OSError):
            echo_socket.sendto(*await asyncio.get_running_loop().sock_recvfrom(echo_socket, 1))


async def _probe_host(host: str) -> list[float]:
    loop, round_trips_ms = asyncio.get_running_loop(), []
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as probe_socket:
        probe_socket.connect((host, AGENT_PORT))
        for index in range(PROBE_COUNT):
            await asyncio.sleep(PROBE_INTERVAL_S)
            with contextlib.suppress(OSError):
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    start_s = time.monotonic()
                    probe_socket.send(bytes([index]))
                    while await loop.sock_recv(probe_socket, 1) != bytes([index]):
                        pass
                    round_trips_ms.append(1000 * (time.monotonic() - start_s))
    if not round_trips_ms:
        raise RunError(f"{host} answers no probe on UDP port {AGENT_PORT}")
    return round_trips_ms
