"""Sends a deployment's settings down the tree, follows their progress, and reverts them if they cut nodes off."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from cellcascade.admin.core_client import CoreClient
from cellcascade.admin.deployment import AUTHORITY_DIRECTORY, Deployment
from cellcascade.admin.packages import build_packages
from cellcascade.config.fleet import Fleet, Role
from cellcascade.errors import InputError
from cellcascade.link.identity.keyring import encode_signing_key
from cellcascade.link.rpc import CallError, Empty, Transport, UnreachableError
from cellcascade.settings import messages
from cellcascade.settings.encoding import decode_fleet
from cellcascade.settings.revert import revert_fleet

STATE_FILE = f"{AUTHORITY_DIRECTORY}/push.v1.json"
PROGRESS_INTERVAL_S = 0.25
MAX_LISTED_NODES = 10

ResultT = TypeVar("ResultT")
ProgressCallback = Callable[[int, Role, int, int], None]
"""Receives the version, a role, the number of its nodes that have confirmed the version, and the number awaited."""


class _PushState(msgspec.Struct):
    former_hubs: dict[str, set[str]] = {}
    """The hubs that keep serving each moved tower, until it has confirmed its new one."""
    key_step: int = 0
    """The authority's last rotation step that was sent."""
    key_step_version: int = 0
    key_step_pending_ids: set[str] = set()


@dataclass(frozen=True)
class PushResult:
    version: int
    confirmed_count: int
    disconnected_ids: list[str]
    """They receive the settings when they return."""
    problems: dict[str, str]
    rotation_pending_ids: list[str]
    """The nodes for which the next step of a key rotation waits."""


class Push:
    def __init__(self, deployment: Deployment, transport: Transport, on_progress: ProgressCallback) -> None:
        self._deployment = deployment
        self._transport = transport
        self._on_progress = on_progress
        self._state = deployment.read_state(STATE_FILE, _PushState)
        self._progress: dict[str, messages.NodeProgress] = {}
        self._version = deployment.fleet.settings_version
        self._member_ids: set[str] = set()
        self._replaced_ids: set[str] = set()
        """The holders of the certificates that this push revokes. Whatever reports under such an ID cannot confirm."""

    async def push_settings(self, force: bool = False) -> PushResult:
        """Send the fleet file, then each further step of a move or a key rotation that all nodes are ready for."""
        deployment, state = self._deployment, self._state
        previous = await self._read_running_fleet()
        deployment.adopt_revocations(previous)
        self._member_ids = deployment.list_unrevoked_node_ids()
        serials = deployment.fleet.revoked_certificates - previous.revoked_certificates
        self._replaced_ids = {key for serial, key in deployment.get_holder_ids().items() if serial in serials}
        for tower in deployment.fleet.towers:
            if (old := previous.towers_by_id.get(tower.id)) and old.hub != tower.hub:
                state.former_hubs.setdefault(tower.id, set()).update((old.hub, tower.hub))
        lost_ids = await self._distribute_fleet(deployment.fleet, previous)
        reverted = revert_fleet(previous, deployment.fleet, self._replaced_ids)
        if lost_ids and reverted != deployment.fleet:
            causes = self._describe_nodes(lost_ids)
            await self._send_fleet(reverted)
            raise InputError(
                f"settings version {self._version - 1} was reverted, because connected nodes did not confirm it: "
                f"{causes}. Revocations, removals and keys stay in effect. Correct the fleet file, and push again"
            )
        moved_ids = state.former_hubs.keys() & self._list_confirmed_ids()
        state.former_hubs = {key: hubs for key, hubs in state.former_hubs.items() if key not in moved_ids}
        is_rotating = (force or not state.key_step_pending_ids) and deployment.activate_new_keys()
        if moved_ids or is_rotating:
            await self._distribute_fleet(deployment.fleet, deployment.fleet)
        return self._summarize()

    async def retire_keys(self, force: bool) -> PushResult:
        deployment = self._deployment
        if not deployment.authority.has_overlapping_keys():
            raise InputError("no key is being replaced; run `cellcascade fleet rotate` first")
        pending_ids = (await self.push_settings(force)).rotation_pending_ids
        if pending_ids and not force:
            raise InputError(
                f"these nodes still need the old keys: {self._describe_nodes(pending_ids)}. "
                "Wait for them, or pass --force and copy their credentials to them"
            )
        release = (await CoreClient(deployment.fleet, self._transport).get_status()).release
        deployment.retire_old_keys(*((release.head, release.sequence) if release else (0, 0)))
        await self._distribute_fleet(deployment.fleet, deployment.fleet)
        return self._summarize()

    async def _read_running_fleet(self) -> Fleet:
        """Read from a majority, so that even a deployment directory from a backup reuses no version."""
        responses = await self._call_majority(
            lambda core_id: self._transport.call_method(core_id, messages.GET_CORE_SETTINGS, Empty())
        )
        newest = max(responses, key=lambda response: response.newest_version)
        await self._read_progress()
        self._version = max(self._version, newest.newest_version, *(node.version for node in self._progress.values()))
        return decode_fleet(newest.fleet)

    async def _distribute_fleet(self, fleet: Fleet, previous: Fleet) -> set[str]:
        """Return the nodes that were connected before, and have not confirmed the new version."""
        loop, state = asyncio.get_running_loop(), self._state
        remaining_ids = awaited_ids = self._progress.keys() & (self._member_ids - self._replaced_ids)
        awaited_counts = Counter(map(fleet.get_role, awaited_ids))
        await self._send_fleet(fleet)
        report_interval_s = max(previous.telemetry.report_interval_s, fleet.telemetry.report_interval_s)
        timeout_s = previous.distribution.settings_trial_s + 2 * report_interval_s
        deadline_s = loop.time() + timeout_s
        while remaining_ids and loop.time() < deadline_s:
            await asyncio.sleep(PROGRESS_INTERVAL_S)
            await self._read_progress()
            if confirmed_ids := remaining_ids & self._list_confirmed_ids():
                remaining_ids, deadline_s = remaining_ids - confirmed_ids, loop.time() + timeout_s
            counts = Counter(map(fleet.get_role, awaited_ids - remaining_ids))
            for role in (Role.CORE, Role.HUB, Role.TOWER):
                self._on_progress(self._version, role, counts[role], awaited_counts[role])
        state.key_step_pending_ids &= self._member_ids - {
            node_id
            for node_id, node in self._progress.items()
            if node.version >= state.key_step_version and not node.problem
        }
        await self._send_signing_key()
        self._deployment.write_state(STATE_FILE, state)
        return remaining_ids

    async def _send_fleet(self, fleet: Fleet) -> None:
        deployment, state = self._deployment, self._state
        self._version += 1
        packages = build_packages(deployment, fleet, self._version, state.former_hubs, self._replaced_ids)
        deployment.set_settings_version(self._version)
        if state.key_step != deployment.authority.step_count:
            state.key_step, state.key_step_version = deployment.authority.step_count, self._version
            state.key_step_pending_ids = set(self._member_ids)
        deployment.write_state(STATE_FILE, state)

        async def write_packages(core_id: str) -> None:
            for package in packages:
                await self._transport.call_method(core_id, messages.WRITE_SETTINGS, package, timeout_s=10.0)

        await self._call_majority(write_packages)

    async def _send_signing_key(self) -> None:
        """The private key goes only over the operator's own connections to the sites."""
        authority = self._deployment.authority
        if authority.has_rotated_signing_key():
            data = encode_signing_key(authority.signing_key)
            _, errors = await _call_nodes(
                self._member_ids.intersection(self._deployment.fleet.site_ids),
                lambda site_id: self._transport.call_method(site_id, messages.WRITE_SIGNING_KEY, data),
            )
            self._state.key_step_pending_ids.update(errors)

    async def _read_progress(self) -> None:
        """Merge the views of both sites, because a hub may reach only one."""
        views, errors = await _call_nodes(
            self._deployment.fleet.site_ids,
            lambda site_id: self._transport.call_method(site_id, messages.GET_PROGRESS, Empty()),
        )
        if views:
            entries = (entry for view in views for entry in view.items())
            self._progress = dict(sorted(entries, key=lambda entry: entry[1].version))
        elif not self._progress:
            raise UnreachableError(f"no core site reports the fleet's state: {'; '.join(errors.values())}")

    async def _call_majority(self, operation: Callable[[str], Awaitable[ResultT]]) -> list[ResultT]:
        results, errors = await _call_nodes(self._deployment.fleet.cores_by_id, operation)
        if len(results) <= len(errors):
            raise UnreachableError(f"a push needs a majority of the core nodes: {'; '.join(errors.values())}")
        return results

    def _list_confirmed_ids(self) -> set[str]:
        return {node_id for node_id, node in self._progress.items() if node.version == self._version}

    def _get_problems(self) -> dict[str, str]:
        return {node_id: node.problem for node_id, node in self._progress.items() if node.problem}

    def _describe_nodes(self, node_ids: Collection[str]) -> str:
        problems = self._get_problems()
        return format_list([f"{key} ({problems[key]})" if key in problems else key for key in node_ids])

    def _summarize(self) -> PushResult:
        confirmed_ids = self._list_confirmed_ids() & self._member_ids
        pending_ids = self._state.key_step_pending_ids if self._deployment.authority.has_overlapping_keys() else ()
        disconnected_ids = sorted(self._member_ids - confirmed_ids)
        return PushResult(
            self._version, len(confirmed_ids), disconnected_ids, self._get_problems(), sorted(pending_ids)
        )


def format_list(items: Collection[str]) -> str:
    suffix = f" and {len(items) - MAX_LISTED_NODES:,} more" if len(items) > MAX_LISTED_NODES else ""
    return ", ".join(sorted(items)[:MAX_LISTED_NODES]) + suffix


async def _call_nodes(
    node_ids: Iterable[str], operation: Callable[[str], Awaitable[ResultT]]
) -> tuple[list[ResultT], dict[str, str]]:
    """Return the results, and the error of each node that failed."""
    results, errors = [], {}

    async def call_node(node_id: str) -> None:
        try:
            results.append(await operation(node_id))
        except CallError as error:
            errors[node_id] = f"{node_id}: {error}"

    await asyncio.gather(*map(call_node, node_ids))
    return results, errors
