"""Fetches new settings from a node's parents and peers, offers them in turn, and reverts those that cut it off."""

import asyncio
import contextlib
import itertools
import math
from concurrent.futures import ThreadPoolExecutor

from cellcascade.config.fleet import Role
from cellcascade.errors import InputError
from cellcascade.generation.messages import ACTIVATION_QUORUM
from cellcascade.generation.waiting import SYNC_ERRORS, consume_event
from cellcascade.link.rpc import CallError, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.settings.chunks import add_chunk_handlers, read_large_response, send_large_request
from cellcascade.settings.messages import (
    LIST_SETTINGS,
    OFFER_SETTINGS,
    READ_SETTINGS,
    READ_TOWER_SETTINGS,
    WRITE_REVOCATIONS,
    Package,
    Settings,
    VersionQuery,
)
from cellcascade.settings.referrals import Referrals
from cellcascade.settings.store import FETCH_CONDITION, SettingsStore

POLL_INTERVAL_COUNT = 2
"""A node checks for settings after this many of `distribution.poll_interval_s`."""
TOWER_SILENCE_POLL_COUNT = 5
"""A connected tower calls each machine of its hub once in three poll intervals."""
PEER_TIMEOUT_S = 0.5
SETTLING_S = 1.0
"""Components follow a new fleet within this time. An earlier contact proves nothing about the new settings."""
MAX_BACKOFF_EXPONENT = 10
PARENT_LAG_TRIAL_SHARE = 0.25
"""A tower gives its parent this share of `settings_trial_s` to supply a version that a machine has offered."""
DIALED_ROLES = {Role.TOWER: {Role.HUB}, Role.HUB: {Role.HUB, Role.CORE}, Role.CORE: {Role.CORE}}
"""By a node's role, the roles that it calls. Their incoming calls prove nothing about its own routes."""
_VERIFIER_THREAD = ThreadPoolExecutor(1)
"""A hung disk can occupy every thread of the default executor."""


class SettingsSync:
    """The whole component of a tower or a hub machine. A tower has an empty `router`.

    Invariant: no revocation waits for a write. Each write holds `_install_lock`, and revocations apply outside of it.
    """

    def __init__(self, context: NodeContext, transport: Transport, router: Router, store: SettingsStore) -> None:
        self._context = context
        self._transport = transport
        self._store = store
        self._call_times = router.call_times
        self._answer_times: dict[str, float] = {}
        """When this node last sent a call that each node has answered."""
        self._offer_time = math.inf
        """Since when a machine has offered this tower newer settings."""
        self._failed_fetches: dict[str, tuple[int, str]] = {}
        """By scope, the version whose last fetch failed, and the cause."""
        self._start_time = asyncio.get_running_loop().time()
        self._install_lock = asyncio.Lock()
        self._installed = asyncio.Event()
        self._is_home_on_trial = False
        """Set during a tower's trial that began at its home hub. Contact with the standby must not pass that one."""
        self._recorded_version = 0
        """The newest version that two machines of this hub are known to have confirmed."""
        self._referrals = Referrals(context, transport, router) if store.role is Role.HUB else None
        router.add_handler(LIST_SETTINGS, self._list_versions)
        router.add_handler(READ_SETTINGS, self._read_package)
        large_methods = READ_SETTINGS, READ_TOWER_SETTINGS, OFFER_SETTINGS, WRITE_REVOCATIONS
        add_chunk_handlers(router, {method.name for method in large_methods})

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_trials())
            tasks.create_task(self._poll_sources())
            tasks.create_task(self._poll_revocations())

    def _get_interval_s(self) -> float:
        return POLL_INTERVAL_COUNT * min(self._context.fleet.distribution.poll_interval_s, 1.0)

    def _get_version(self, scope: str) -> int:
        return self._store.get_version()

    async def _list_versions(self, peer: Peer, request: VersionQuery) -> dict[str, int]:
        """Towers get new settings only after this machine's own trial."""
        version = self._context.offered_settings_version if peer.role is Role.TOWER else self._store.get_version()
        return {self._store.get_scope(): self._context.settings_version if request.needs_confirmed else version}

    async def _read_package(self, peer: Peer, scope: str) -> Package:
        package = self._store.package
        if package is None or scope != self._store.get_scope():
            raise RetryLaterError(f"{self._context.node_id} holds no settings for {scope[:40]!r}")
        if peer.role is not Role.TOWER:
            return package
        if self._store.is_tower_moving(peer.node_id):
            await self._check_recorded(self._store.get_version())
        forwarded = package.select_forwarded(peer.node_id)
        forwarded = forwarded or (self._referrals.get_package(peer.node_id) if self._referrals else None)
        if forwarded is None and not self._context.fleet.is_tower_of_hub(peer.node_id, scope):
            raise RetryLaterError(f"{self._context.node_id} holds no settings for its guest {peer.node_id}")
        return (forwarded or package).restrict_to_node(peer.node_id)

    async def _check_recorded(self, version: int) -> None:
        """Raise RetryLaterError unless two machines of this hub have confirmed `version`, and the core has stored it.

        Any two machines then include one that withholds the records from before the move, which a restored tower needs.
        Every other machine learns from the core whether its settings lack the move (`RegistryClient`).
        """

        async def read_version(machine_id: str) -> int:
            if machine_id == self._context.node_id:
                return self._context.settings_version
            with contextlib.suppress(CallError):
                query = VersionQuery(needs_confirmed=True)
                versions = await self._transport.call_method(machine_id, LIST_SETTINGS, query, PEER_TIMEOUT_S)
                return max(versions.values(), default=0)
            return 0

        if self._recorded_version < version:
            machines = self._context.fleet.get_hub(self._context.node_id).machines
            versions = await asyncio.gather(*(read_version(machine.id) for machine in machines))
            self._recorded_version = max(self._recorded_version, sorted(versions)[-ACTIVATION_QUORUM])
        if self._recorded_version < version:
            raise RetryLaterError(f"a move awaits a second machine with settings version {version}")
        if not await self._context.commit_moves(version):
            raise RetryLaterError(f"a move awaits the core and half of the hubs, to store settings version {version}")

    def _list_source_ids(self) -> list[str]:
        """A hub machine alternates between the core sites and its LAN peers."""
        fleet, node_id = self._context.fleet, self._context.node_id
        if self._store.role is Role.CORE:
            return [core.id for core in fleet.cores if core.id != node_id]
        machine_ids = [machine.id for machine in fleet.get_hub(node_id).machines if machine.id != node_id]
        if self._store.role is Role.TOWER:
            return machine_ids if self._is_home_on_trial else self._list_tower_source_ids(machine_ids)
        return [*itertools.chain(*zip(itertools.cycle(fleet.site_ids), machine_ids))]

    def _list_tower_source_ids(self, home_ids: list[str]) -> list[str]:
        """Invariant: each machine of either hub that offers newer settings becomes a source, whatever the parent does.

        A tower learns the offers from its generation polls, so it has no other source while those are frequent.
        """
        context, store, now_s = self._context, self._store, asyncio.get_running_loop().time()
        distribution, standby = context.fleet.distribution, context.fleet.get_standby_hub(context.node_id)
        all_ids = home_ids + [machine.id for machine in standby.machines] if standby else home_ids
        parent_ids = [machine.id for machine in context.get_parent_hub().machines]
        offering_ids = [key for key in all_ids if context.settings_offers.get(key, 0) > store.get_version()]
        self._offer_time = min(self._offer_time, now_s) if offering_ids else math.inf
        if now_s < self._offer_time + PARENT_LAG_TRIAL_SHARE * distribution.settings_trial_s:
            offering_ids = [key for key in offering_ids if key in parent_ids]
        if not context.is_parent_responsive:
            return all_ids
        has_rare_polls = TOWER_SILENCE_POLL_COUNT * distribution.poll_interval_s > distribution.settings_trial_s
        if has_rare_polls or context.settings_version < store.get_version():
            return list(dict.fromkeys(parent_ids + offering_ids))
        return offering_ids

    async def _poll_sources(self) -> None:
        context, store = self._context, self._store
        failures = FailureLog(context.log, "settings_sync_failed")
        for poll_index in itertools.count(context.random.randrange(12)):
            interval_s = SETTLING_S / 4 if store.needs_trial() else self._get_interval_s()
            await asyncio.sleep(interval_s * context.random.uniform(0.9, 1.1))
            await self._maintain_store()
            if source_ids := self._list_source_ids():
                try:
                    await self._poll_source(source_ids[poll_index % len(source_ids)])
                except SYNC_ERRORS as error:
                    failures.record_failure(error)
            problems = (
                text for key, (version, text) in self._failed_fetches.items() if version > self._get_version(key)
            )
            context.set_condition(FETCH_CONDITION, next(problems, None))

    async def _poll_revocations(self) -> None:
        """Fetch newer revocations while a write blocks `_poll_sources`."""
        applied_version = 0
        for poll_index in itertools.count():
            await asyncio.sleep(self._get_interval_s())
            if not (self._install_lock.locked() and (source_ids := self._list_source_ids())):
                continue
            source_id, scope = source_ids[poll_index % len(source_ids)], self._store.get_scope()
            with contextlib.suppress(*SYNC_ERRORS):  # `_poll_sources` reports a failure that persists.
                versions = await self._request_versions(source_id)
                if versions.get(scope, 0) > max(applied_version, self._store.get_version()):
                    package = await read_large_response(self._transport, source_id, READ_SETTINGS, scope)
                    applied_version = (await self._apply_revocations(package)).version

    async def _maintain_store(self) -> None:
        if self._store.has_unsaved_changes():
            async with self._install_lock:
                await self._store.save_changes()

    def _build_query(self) -> VersionQuery:
        context, store = self._context, self._store
        is_idle_hub = store.role is Role.HUB and all(
            tower.id in store.get_departing_ids() for tower in context.fleet.towers_by_hub_id[store.get_scope()]
        )
        return VersionQuery(store.get_version() if is_idle_hub and not context.has_unfolded_deltas() else None)

    async def _request_versions(self, source_id: str) -> dict[str, int]:
        timeout_s = self._context.fleet.distribution.poll_timeout_s * 2
        return await self._transport.call_method(source_id, LIST_SETTINGS, self._build_query(), timeout_s)

    async def _poll_source(self, source_id: str) -> None:
        send_time = asyncio.get_running_loop().time()
        try:
            versions = await self._request_versions(source_id)
        except CallError:  # Other components report an unreachable peer.
            return
        self._answer_times[source_id] = send_time
        errors = []
        for scope, version in versions.items():
            if version > self._get_version(scope):
                try:
                    await self._fetch_package(source_id, scope)
                except SYNC_ERRORS as error:  # The packages of the other scopes may be valid.
                    errors.append(error)
                    self._failed_fetches[scope] = version, f"settings version {version} from {source_id}: {error}"
            elif version < self._get_version(scope) and self._is_site_of_hub(source_id) and self._store.package:
                await send_large_request(self._transport, source_id, OFFER_SETTINGS, self._store.package)
        if errors:
            raise errors[0]
        await self._handle_source(source_id)

    async def _fetch_package(self, source_id: str, scope: str) -> None:
        package = await read_large_response(self._transport, source_id, READ_SETTINGS, scope)
        self._answer_times[source_id] = asyncio.get_running_loop().time()  # The transfer may outlast a trial.
        await self._accept_package(package)
        self._failed_fetches.pop(scope, None)
        self._offer_time = math.inf

    async def _handle_source(self, source_id: str) -> None:
        """Make the other calls to `source_id`, which has just answered."""
        if self._referrals and self._is_site_of_hub(source_id):
            await self._referrals.fetch_packages(source_id)

    def _is_site_of_hub(self, source_id: str) -> bool:
        return self._store.role is Role.HUB and source_id in self._context.fleet.site_ids

    async def _apply_revocations(self, package: Package) -> Settings:
        """Verify `package`, apply its revocations if it is newer than the installed one, and return its settings."""
        loop = asyncio.get_running_loop()
        settings = await loop.run_in_executor(_VERIFIER_THREAD, self._store.verify_package, package)
        if settings.version > self._get_version(settings.scope):
            self._store.apply_revocations(settings)
        return settings

    async def _accept_package(self, package: Package) -> None:
        settings = await self._apply_revocations(package)
        async with self._install_lock:
            if settings.version > self._get_version(settings.scope):
                await self._install_package(package, settings)

    async def _install_package(self, package: Package, settings: Settings) -> None:
        if settings.scope != self._store.get_scope():
            if self._store.role is not Role.TOWER or settings.hub_id is None:
                raise InputError(f"received the settings of {settings.scope}; expected {self._store.get_scope()}")
            await asyncio.sleep(2 * self._get_interval_s())  # The new hub learns about this tower first.
        await self._store.install_package(package, settings, {Role.CORE} if self._must_await_core(settings) else set())
        self._installed.set()

    def _must_await_core(self, settings: Settings) -> bool:
        """A hub machine can get `settings` from a LAN peer while the absence of contact with the core proves nothing.

        That is the case just after its start, and while earlier settings cut it off.
        """
        fleet = self._context.fleet
        window_start_time = asyncio.get_running_loop().time() - fleet.distribution.settings_trial_s / 2
        return self._store.role is Role.HUB and any(
            Role.CORE in self._store.awaited_roles
            or self._answer_times.get(site_id, self._start_time) >= window_start_time
            for site_id in set(fleet.site_ids) - settings.departing_ids
        )

    async def _run_trials(self) -> None:
        """Repeat a failed trial, because an outage may have failed it. Back off while the old settings work."""
        loop, context, store = asyncio.get_running_loop(), self._context, self._store
        backoff_factor = 2 ** min(max(store.interruption_count - 1, 0), MAX_BACKOFF_EXPONENT)
        while True:
            trial_s = context.fleet.distribution.settings_trial_s  # Settings on trial cannot extend their own trial.
            rehome_count = self._get_rehome_count()
            if not store.needs_trial():
                version, start_time = store.get_version(), loop.time()
                if store.role is Role.HUB:
                    context.offered_settings_version = version
                self._installed.clear()
                await consume_event(self._installed, backoff_factor * trial_s)
                is_suspect = version == store.get_version() and store.awaited_roles <= self._list_contact_roles(
                    start_time
                )
                backoff_factor = 2 * backoff_factor if await self._repeat_trial() and is_suspect else 1
            # Release 0.4.3 reverts a move with a lower count. That may return the tower to a lost hub.
            needs_home = not context.is_parent_standby and self._get_rehome_count() >= rehome_count
            while store.needs_trial():
                self._is_home_on_trial = needs_home and not store.can_pass_trial_at_standby()
                await self._run_trial(trial_s)
            self._is_home_on_trial = False

    async def _repeat_trial(self) -> bool:
        async with self._install_lock:
            return await self._store.repeat_trial()

    def _get_rehome_count(self) -> int:
        tower = self._context.fleet.towers_by_id.get(self._context.node_id)
        return tower.rehome_count if tower else 0

    async def _run_trial(self, trial_s: float) -> None:
        """Confirm the settings once a node of each role that this node was in contact with is in contact again."""
        loop, store = asyncio.get_running_loop(), self._store
        async with self._install_lock:
            version, start_time = store.get_version(), loop.time()
            missing = {Role.HUB} if store.role is Role.TOWER else self._list_contact_roles(start_time - trial_s / 2)
            tower_window_s = TOWER_SILENCE_POLL_COUNT * self._context.fleet.distribution.poll_interval_s
            missing -= {Role.TOWER} - self._list_contact_roles(start_time - tower_window_s)
            missing |= store.awaited_roles  # Neither an outage nor a restart may pass a trial.
            await store.record_trial(missing)
        while missing and loop.time() < start_time + trial_s and store.get_version() == version:
            await asyncio.sleep(SETTLING_S / 4)
            missing -= self._list_contact_roles(start_time + SETTLING_S)
        async with self._install_lock:
            if store.get_version() != version or not store.needs_trial():
                return
            if missing:
                reason = f"no contact with a {' or '.join(sorted(missing))} node within {trial_s:g} s"
                await store.revert_settings(reason, missing - {Role.TOWER})
            else:
                await store.confirm_settings()

    def _list_contact_roles(self, since_time: float) -> set[Role]:
        """Nodes that the settings remove or revoke are expected to lose contact."""
        fleet, excluded_ids = self._context.fleet, self._store.get_departing_ids()
        dialed_roles = DIALED_ROLES.get(self._store.role or Role.OPERATOR, ())
        times = {key: time for key, time in self._call_times.items() if fleet.get_role(key) not in dialed_roles}
        node_ids = [node_id for node_id, time in (times | self._answer_times).items() if time >= since_time]
        return {role for node_id in node_ids if node_id not in excluded_ids and (role := fleet.get_role(node_id))}
