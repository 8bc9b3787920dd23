"""A hub machine's calls to the core's registry of the activations that its own records do not cover.

Invariant: a tower receives a move only after a write quorum of hubs stores a `Release.moves_version` that includes it.
Each registry response states that version. A machine with older settings confirms no placement, passes on no
`CoreBound` and accepts no guest's activation, because the core's own settings and registry may lack the move too.
"""

import asyncio
import itertools
import math
from typing import TypeVar

from cellcascade.generation.manifest import QUORUM_FLEET_FORMAT
from cellcascade.generation.messages import Activation
from cellcascade.generation.registry_messages import (
    COMMIT_MOVES,
    MAX_REGISTRATION_COUNT,
    READ_REGISTRY,
    REGISTER_ACTIVATIONS,
    Placement,
    Registration,
    RegistryStatus,
)
from cellcascade.hub.coalescer import Coalescer
from cellcascade.hub.generations.state import HubGenerationState
from cellcascade.link.relay import CoreRoutes
from cellcascade.link.rpc import MAX_LONG_POLL_S, CallError, Method, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.notifier import Notifier

RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")

READ_INTERVAL_S = 10.0
MIN_READ_INTERVAL_S = 0.2
CALL_TIMEOUT_S = 2.0
ROUTE_DELAY_S = 0.3
MAX_PLAIN_POLL_WAIT_S = 0.05
"""Half of an INVOKE's hold time. A later response needs a second round trip, which the tower's timeout excludes."""


class RegistryClient:
    def __init__(self, context: NodeContext, transport: Transport, state: HubGenerationState) -> None:
        self.status = RegistryStatus()
        """The core's last response."""
        self.leader_id = ""
        """The site that answered last."""
        self.registrations = Coalescer(self._register_activations)
        """Takes a tower ID and its activation. Returns the core's `min_generation` by ID of each registered tower."""
        self._move_commits = Coalescer(self._send_moves_version)
        self._committed_version = 0
        """The newest settings version for which COMMIT_MOVES has succeeded."""
        context.commit_moves = self._commit_moves
        self._context = context
        self._transport = transport
        self._state = state
        self._request_count = 0
        self._completed_request_count = 0
        """The value of `_request_count` at the start of the last read that got a response."""
        self._is_status_sufficient = False
        """Whether the settings from which that read took its placements had every committed move."""
        self._starting_ids: set[str] = set()
        """The towers that have asked for their placement since the last read. Other guests are not read."""
        self._listed_counts: dict[str, tuple[int, float]] = {}
        """By tower ID, the higher `rehome_count` of the core's and this machine's settings, and the read time."""
        self._changed = Notifier()
        self._tasks = asyncio.TaskGroup()

    async def run(self) -> None:
        async with self._tasks as tasks:
            tasks.create_task(self.registrations.run())
            tasks.create_task(self._move_commits.run())
            while True:
                await self._read_registry()

    def has_registry(self) -> bool:
        """A core of release 0.4.3 has no registry. It answers no READ_REGISTRY, so no former hub relies on one."""
        release = self._state.release
        return release is not None and (release.fleet_format >= QUORUM_FLEET_FORMAT or bool(self.leader_id))

    def report_outdated_settings(self) -> None:
        version = self.status.moves_version
        explanation = f"this machine lacks the moves of settings version {version}; run `cellcascade fleet push`"
        self._context.set_condition("settings_outdated", explanation if self._get_applied_version() < version else None)

    def _get_applied_version(self) -> int:
        context = self._context
        return context.settings_version if context.has_reverted_settings else context.fleet.settings_version

    async def _commit_moves(self, version: int) -> bool:
        is_core_older = self._state.release is not None and not self.has_registry()
        if version > self._committed_version and not is_core_older:
            await self._move_commits.submit_item(version)
        return version <= self._committed_version or is_core_older

    async def _send_moves_version(self, versions: list[int]) -> None:
        version = max(versions)
        if version > self._committed_version and await self._call_leader(COMMIT_MOVES, version) is not None:
            self._committed_version = version

    def request_placement(self, tower_id: str) -> None:
        """Start a read that includes `tower_id`."""
        self._starting_ids.add(tower_id)
        self._request_count += 1
        self._changed.notify_waiters()

    def get_placement_age_s(self, tower_id: str, activation: Activation) -> float:
        """Return how long ago the settings were seen to list no later move than `activation` states."""
        if not self.has_registry() or len(self._context.fleet.hubs) == 1:
            return 0.0
        count, read_time = self._listed_counts.get(tower_id, (0, -math.inf))
        return asyncio.get_running_loop().time() - read_time if count <= activation.get_move_count() else math.inf

    async def refresh_status(self, hold_s: float) -> bool | None:
        """Return True if `status` is now newer than the call, False if the hub has lost the core, and else None.

        `hold_s` is that of the tower's poll. If it is 0, the wait is too short to show that no site responds.
        A machine that lacks a move answers as if it had lost the core.
        """
        self._request_count += 1
        self._changed.notify_waiters()
        settings, request_count = self._context.fleet.distribution, self._request_count
        timeout_s = min(settings.poll_timeout_s, MAX_LONG_POLL_S) / 2

        def is_complete() -> bool:
            return self._completed_request_count >= request_count

        if await self._changed.wait_until(is_complete, timeout_s if hold_s else min(timeout_s, MAX_PLAIN_POLL_WAIT_S)):
            return self._is_status_sufficient
        if hold_s and self._is_cut_off():
            return False
        is_read = await self._changed.wait_until(is_complete, max(hold_s - timeout_s, 0))
        return self._is_status_sufficient if is_read else None

    def is_guest(self, tower_id: str, activation: Activation) -> bool:
        """While a tower moves to or from its standby, its settings and this hub's disagree about that."""
        hub_id = self._context.fleet.get_hub(self._context.node_id).id
        return activation.standby_id == hub_id or not self._context.fleet.is_tower_of_hub(tower_id, hub_id)

    def _is_cut_off(self) -> bool:
        settings = self._context.fleet.distribution
        silence_s = asyncio.get_running_loop().time() - max(self._state.core_contact_time, self._state.start_time)
        return silence_s > settings.poll_interval_s + 2 * settings.poll_timeout_s

    async def _read_registry(self) -> None:
        """Read once, and wait until the next read is due."""
        fleet, request_count = self._context.fleet, self._request_count
        start_time, hub_id = asyncio.get_running_loop().time(), fleet.get_hub(self._context.node_id).id
        guests = [tower for tower in fleet.guests_by_hub_id[hub_id] if tower.id in self._starting_ids]
        placements = {
            tower.id: Placement(tower.rehome_count, fleet.standby_hub_ids.get(tower.id, ""))
            for tower in (*fleet.towers_by_hub_id[hub_id], *guests)
        }
        version = self._get_applied_version()
        if status := await self._call_leader(READ_REGISTRY, placements):
            self.status, self._completed_request_count = status, request_count
            self._starting_ids -= placements.keys()
            self._is_status_sufficient = version >= status.moves_version
            for key, item in placements.items() if self._is_status_sufficient else ():
                self._listed_counts[key] = max(status.listed_counts.get(key, 0), item.rehome_count), start_time
            self._changed.notify_waiters()
        await asyncio.sleep(MIN_READ_INTERVAL_S)
        await self._changed.wait_until(lambda: self._request_count > request_count, READ_INTERVAL_S)

    async def _register_activations(self, items: list[tuple[str, Activation]]) -> dict[str, int]:
        newest = dict(sorted(items, key=lambda item: item[1].generation))
        activations = dict(itertools.islice(newest.items(), MAX_REGISTRATION_COUNT))
        guest_ids = frozenset(key for key, item in activations.items() if self.is_guest(key, item))
        version = self._get_applied_version()
        if not (result := await self._call_leader(REGISTER_ACTIVATIONS, Registration(activations, guest_ids))):
            return {}
        refused_ids = guest_ids if version < result.moves_version else result.refused_ids
        return dict.fromkeys(activations.keys() - refused_ids, result.min_generation)

    async def _call_leader(self, method: Method[RequestT, ResponseT], request: RequestT) -> ResponseT | None:
        """Start a call on each route in turn, without waiting for a dead site.

        A slower call continues in the background: cancelling it would cost a busy site another TLS handshake.
        """
        responses: list[ResponseT] = []
        pending_indices: set[int] = set()
        routes = CoreRoutes(self._transport, self._context.fleet, self.leader_id)

        async def call_site(index: int, site_id: str, transport: Transport) -> None:
            try:
                responses.append(await transport.call_method(site_id, method, request, CALL_TIMEOUT_S))
                self.leader_id = site_id
            except CallError as error:  # The release tracker reports an unreachable site.
                routes.record_error(site_id, error)
            pending_indices.remove(index)
            self._changed.notify_waiters()

        def is_finished() -> bool:
            return bool(responses) or not pending_indices

        def is_awaited() -> bool:
            """Only a call for which a tower waits is worth more load on a slow site."""
            return method.name != READ_REGISTRY.name or self._request_count > self._completed_request_count

        for index, route in enumerate(routes):
            pending_indices.add(index)
            self._tasks.create_task(call_site(index, *route))
            await self._changed.wait_until(is_finished, ROUTE_DELAY_S)
            await self._changed.wait_until(lambda: is_finished() or is_awaited(), CALL_TIMEOUT_S)
            if responses:
                break
        while not await self._changed.wait_until(is_finished, CALL_TIMEOUT_S):
            pass
        return responses[0] if responses else None
