"""A core node's part in distributing settings: it takes them from the operator, and keeps every hub's package."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from cellcascade.config.fleet import Role
from cellcascade.core.audit import log_command
from cellcascade.core.confirmed_versions import ConfirmedVersions
from cellcascade.core.fleet_status import DISCONNECT_INTERVAL_COUNT, FleetStatus
from cellcascade.core.policy.state import CoreState
from cellcascade.generation.messages import ACTIVATION_QUORUM
from cellcascade.link.identity.keyring import decode_signing_key, derive_verify_key
from cellcascade.link.rpc import Empty, Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.key_cutoff import KeyCutoff
from cellcascade.settings import messages
from cellcascade.settings.encoding import decode_settings, encode_fleet
from cellcascade.settings.messages import CORE_SCOPE, NodeProgress, Package, Settings, VersionQuery
from cellcascade.settings.statements import StatementService
from cellcascade.settings.store import PROBLEM_CONDITIONS, UNSTORED_CONDITION, SettingsStore
from cellcascade.settings.sync import SettingsSync
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_record, write_record

HUB_PACKAGE_DIRECTORY = "hub-settings.v1"
PUSH_IDLE_S = 10.0
"""A push writes the hubs' packages before the core's own. It counts as interrupted after this time without a write."""


class CoreSettingsService(SettingsSync):
    """Needs no consensus: the authority numbers the versions, and the highest signed one wins."""

    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        store: SettingsStore,
        status: FleetStatus,
        has_confirmed_revocations: Callable[[], bool],
    ) -> None:
        super().__init__(context, transport, router, store)
        self.get_state: Callable[[], CoreState] = CoreState
        self._has_current_state = has_confirmed_revocations
        self._fleet_status = status
        self._statements = StatementService(
            context, transport, router, store, self._install_lock, has_confirmed_revocations
        )
        self._confirmed_versions = ConfirmedVersions(context, router, status, store.credentials.directory)
        self._directory = store.credentials.directory / HUB_PACKAGE_DIRECTORY
        self._hub_packages: dict[str, Package] = {}
        self._hub_versions: dict[str, int] = {}
        self._write_time = -math.inf
        self._adopted_version = 0
        self._drained_reports: dict[str, tuple[float, int]] = {}
        """By machine ID, the time and the `drained_version` of its last query."""
        if self._directory.is_dir():
            disk = FileDisk(self._directory, is_read_only=True)
            for hub_id in disk.list_files(""):
                with contextlib.suppress(OSError):  # A peer or the hub supplies the package again.
                    if package := read_record(disk, hub_id, Package):
                        version = decode_settings(package).version
                        self._hub_packages[hub_id], self._hub_versions[hub_id] = package, version
        if newest := self._get_newest_package():
            store.restore_revocations(decode_settings(newest))
        router.add_handler(messages.READ_TOWER_SETTINGS, self._read_tower_package)
        router.add_handler(messages.OFFER_SETTINGS, self._handle_offer)
        router.add_handler(messages.LIST_DRAINED_MACHINES, self._list_drained_machines)
        router.add_handler(messages.WRITE_SETTINGS, self._write_settings)
        router.add_handler(messages.WRITE_SIGNING_KEY, self._write_signing_key)
        router.add_handler(messages.GET_CORE_SETTINGS, self._get_core_settings)
        router.add_handler(messages.GET_PROGRESS, self._get_progress)
        router.add_handler(messages.GET_REPORTED_VERSIONS, self._get_reported_versions)

    def _get_version(self, scope: str) -> int:
        return self._store.get_version() if scope == CORE_SCOPE else self._hub_versions.get(scope, 0)

    def _get_newest_version(self) -> int:
        return max([self._store.get_version(), *self._hub_versions.values()])

    def _get_package(self, scope: str) -> Package | None:
        return self._store.package if scope == CORE_SCOPE else self._hub_packages.get(scope)

    def _get_newest_package(self) -> Package | None:
        return self._get_package(max([CORE_SCOPE, *self._hub_versions], key=self._get_version))

    def _is_removed_hub(self, hub_id: str) -> bool:
        """No push signs such a hub's package again. An unlisted hub with newer settings than this node's was added."""
        return hub_id not in self._context.fleet.hubs_by_id and self._hub_versions[hub_id] < self._store.get_version()

    def _check_caller(self, peer: Peer) -> None:
        if peer.role is Role.HUB and self._context.node_id not in self._context.fleet.site_ids:
            raise RejectedError(f"{self._context.node_id} is a witness, which serves no hub")

    async def _list_versions(self, peer: Peer, request: VersionQuery) -> dict[str, int]:
        self._check_caller(peer)
        fleet = self._context.fleet
        if peer.role is not Role.HUB:
            hub_ids = [key for key in self._hub_versions if peer.role is Role.OPERATOR or not self._is_removed_hub(key)]
            return {scope: self._get_version(scope) for scope in (CORE_SCOPE, *hub_ids)}
        if request.drained_version is None:
            self._drained_reports.pop(peer.node_id, None)
        else:
            self._drained_reports[peer.node_id] = asyncio.get_running_loop().time(), request.drained_version
        hub_id = fleet.get_hub(peer.node_id).id
        return {hub_id: self._get_version(hub_id)}

    async def _list_drained_machines(self, peer: Peer, request: Empty) -> list[str]:
        """A report under earlier settings does not count, because later ones may give the hub a tower."""
        fleet, oldest_time = self._context.fleet, asyncio.get_running_loop().time() - messages.MAX_DRAINED_AGE_S
        return [
            machine_id
            for machine_id, (time, version) in self._drained_reports.items()
            if machine_id in fleet.machines_by_id
            and time >= oldest_time
            and version >= self._get_version(fleet.get_hub(machine_id).id)
        ]

    async def _read_package(self, peer: Peer, scope: str) -> Package:
        self._check_caller(peer)
        return self._hub_packages.get(scope) or await super()._read_package(peer, scope)

    async def _read_tower_package(self, peer: Peer, tower_id: str) -> Package:
        """A tower gets an unconfirmed move only once it is recorded. The calling hub then commits it."""
        self._check_caller(peer)
        tower = self._context.fleet.towers_by_id.get(tower_id)
        package = self._hub_packages.get(tower.hub) if tower else None
        if package is None or (tower_package := package.select_forwarded(tower_id)) is None:
            raise RejectedError(f"{self._context.node_id} has no settings of {tower_id[:64]!r}")
        if tower_id in decode_settings(package).moving_ids and not self._is_move_recorded(tower_id, tower_package):
            raise RejectedError(f"a hub of {tower_id} has not recorded its open move")
        return tower_package.restrict_to_node(tower_id)

    def _is_move_recorded(self, tower_id: str, tower_package: Package) -> bool:
        """The settings do not name the hubs of the tower's last placement, so each hub that forwards it must count."""
        settings, nodes = decode_settings(tower_package), self._fleet_status.get_known_nodes()
        return tower_id in settings.moving_ids and all(
            sum(item.id in nodes and nodes[item.id].settings_version >= settings.version for item in hub.machines)
            >= ACTIVATION_QUORUM
            for hub in self._context.fleet.hubs
            if hub.id in self._hub_packages and self._hub_packages[hub.id].select_forwarded(tower_id)
        )

    async def _handle_offer(self, peer: Peer, package: Package) -> Empty:
        """Revocations apply first, so that a full disk does not delay them."""
        self._check_caller(peer)
        settings = await self._apply_revocations(package)
        if settings.scope != (hub_id := self._context.fleet.get_hub(peer.node_id).id):
            raise RejectedError(f"{peer.node_id} offered the settings of {settings.scope}; expected {hub_id}")
        await self._adopt_trust(settings)
        await self._accept_package(package)
        return Empty()

    async def _adopt_trust(self, settings: Settings) -> None:
        async with self._install_lock:
            if settings.version > self._adopted_version:
                await self._store.adopt_trust(settings)
                self._adopted_version = settings.version

    async def _handle_source(self, source_id: str) -> None:
        await self._statements.forward_statement(source_id)

    async def _maintain_store(self) -> None:
        """Adopt the trust of a hub's newer package. During a push, the node's own package follows."""
        await super()._maintain_store()
        version, explanation = self._get_newest_version(), None
        own_version = max(self._store.get_version(), self._context.fleet.settings_version)
        if version > own_version and asyncio.get_running_loop().time() > self._write_time + PUSH_IDLE_S:
            if version > self._adopted_version and (package := self._get_newest_package()):
                await self._adopt_trust(decode_settings(package))
            explanation = (
                f"a hub has settings version {version}, and this node {own_version}; run `cellcascade fleet push`"
            )
        self._context.set_condition("settings_outdated", explanation)
        async with self._install_lock:
            await self._confirmed_versions.save_versions(version)

    async def _install_package(self, package: Package, settings: Settings) -> None:
        if settings.hub_id is None:
            await super()._install_package(package, settings)
        else:
            await asyncio.to_thread(lambda: write_record(FileDisk(self._directory), settings.scope, package))
            self._hub_packages[settings.hub_id], self._hub_versions[settings.hub_id] = package, settings.version

    async def _write_settings(self, peer: Peer, package: Package) -> Empty:
        self._write_time = asyncio.get_running_loop().time()
        await self._accept_package(package)
        settings = decode_settings(package)
        if (stored := self._get_package(settings.scope)) is None or stored.body != package.body:
            raise RejectedError(
                f"settings version {settings.version} conflicts with version {self._get_version(settings.scope)} from "
                "another copy of the deployment directory; run `cellcascade fleet pull`, and repeat the change"
            )
        if settings.hub_id is None:
            if problem := self._context.conditions.get(UNSTORED_CONDITION):
                raise RetryLaterError(problem)
            version = self._store.get_version()
            log_command(self._context.log, peer.node_id, "push", version=version)
        return Empty()

    async def _write_signing_key(self, peer: Peer, data: bytes) -> Empty:
        credentials, node_id = self._store.credentials, self._context.node_id
        try:
            key = decode_signing_key(data)
        except ValueError as error:
            raise RejectedError("the signing key is malformed") from error
        if node_id not in self._context.fleet.site_ids or derive_verify_key(key) not in credentials.keyring.verify_keys:
            raise RejectedError(f"{node_id} is not a site whose settings list this signing key")
        keyring = credentials.keyring
        newer_keys = keyring.verify_keys[: keyring.verify_keys.index(derive_verify_key(key))]
        if not (keyring.signing_key and derive_verify_key(keyring.signing_key) in newer_keys):
            await asyncio.to_thread(credentials.install_signing_key, key)
        self._store.update_conditions()
        return Empty()

    async def _get_core_settings(self, peer: Peer, request: Empty) -> messages.CoreSettings:
        newest, fleet, state = self._get_newest_package(), self._context.fleet, self.get_state()
        report_time = self._start_time + DISCONNECT_INTERVAL_COUNT * fleet.telemetry.report_interval_s
        is_awaiting = self._context.node_id in fleet.site_ids and (
            len(self._fleet_status.get_known_nodes()) < len(fleet.node_ids)
        )
        head = state.release.head if self._has_current_state() else 0  # An empty core may yet restore a backup.
        return messages.CoreSettings(
            self._get_newest_version(),
            encode_fleet(fleet),
            Package(newest.body, newest.signatures) if newest else None,
            self._store.get_adopted_serials(),
            self._statements.nonce,
            max(report_time - asyncio.get_running_loop().time(), 0.0) if is_awaiting else 0.0,
            state.tower_registry.rehome_counts,
            KeyCutoff(head or None, (self._context.read_clock(),) if self._context.node_id in fleet.site_ids else ()),
        )

    async def _get_progress(self, peer: Peer, request: Empty) -> dict[str, NodeProgress]:
        progress = {}
        for node_id, reports in self._fleet_status.get_connected_nodes().items():
            conditions = reports.newest.conditions
            name = next((name for name in PROBLEM_CONDITIONS if name in conditions), "")
            progress[node_id] = NodeProgress(reports.settings_version, conditions.get(name), name == UNSTORED_CONDITION)
        return progress

    async def _get_reported_versions(self, peer: Peer, request: Empty) -> dict[str, int]:
        return {key: reports.settings_version for key, reports in self._fleet_status.get_known_nodes().items()}
