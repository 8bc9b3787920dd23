"""A core node's part in distributing settings: it takes them from the operator, and keeps every hub's package."""

import asyncio

from cellcascade.config.fleet import Role
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.link.identity.keyring import decode_signing_key, derive_verify_key
from cellcascade.link.rpc import Empty, Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.settings import messages
from cellcascade.settings.encoding import decode_settings, encode_fleet
from cellcascade.settings.messages import CORE_SCOPE, NodeProgress, Package, Settings
from cellcascade.settings.store import PROBLEM_CONDITIONS, SettingsStore
from cellcascade.settings.sync import SettingsSync
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_record, write_record

HUB_PACKAGE_DIRECTORY = "hub-settings.v1"


class CoreSettingsService(SettingsSync):
    """Needs no consensus: the authority numbers the versions, and the highest signed one wins."""

    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, store: SettingsStore, status: FleetStatus
    ) -> None:
        super().__init__(context, transport, router, store)
        self._fleet_status = status
        self._directory = store.credentials.directory / HUB_PACKAGE_DIRECTORY
        self._hub_packages: dict[str, Package] = {}
        self._hub_versions: dict[str, int] = {}
        if self._directory.is_dir():
            disk = FileDisk(self._directory)
            for hub_id in disk.list_files(""):
                if package := read_record(disk, hub_id, Package):
                    self._hub_packages[hub_id], self._hub_versions[hub_id] = package, decode_settings(package).version
        router.add_handler(messages.WRITE_SETTINGS, self._write_settings)
        router.add_handler(messages.WRITE_SIGNING_KEY, self._write_signing_key)
        router.add_handler(messages.GET_CORE_SETTINGS, self._get_core_settings)
        router.add_handler(messages.GET_PROGRESS, self._get_progress)

    def _get_version(self, scope: str) -> int:
        return self._store.get_version() if scope == CORE_SCOPE else self._hub_versions.get(scope, 0)

    async def _list_versions(self, peer: Peer, request: Empty) -> dict[str, int]:
        fleet = self._context.fleet
        scopes = [CORE_SCOPE, *fleet.hubs_by_id] if peer.role is Role.CORE else [fleet.get_hub(peer.node_id).id]
        return {scope: self._get_version(scope) for scope in scopes}

    async def _read_package(self, peer: Peer, scope: str) -> Package:
        return self._hub_packages.get(scope) or await super()._read_package(peer, scope)

    async def _install_package(self, package: Package, settings: Settings) -> None:
        if settings.hub_id is None:
            await super()._install_package(package, settings)
        else:
            await asyncio.to_thread(lambda: write_record(FileDisk(self._directory), settings.scope, package))
            self._hub_packages[settings.hub_id], self._hub_versions[settings.hub_id] = package, settings.version

    async def _write_settings(self, peer: Peer, package: Package) -> Empty:
        await self._accept_package(package)
        if package == self._store.package:
            if problem := self._context.conditions.get("settings_not_stored"):
                raise RetryLaterError(problem)
            version = self._store.get_version()
            self._context.log.emit_event("operator_command", operator=peer.node_id, command="push", version=version)
        return Empty()

    async def _write_signing_key(self, peer: Peer, data: bytes) -> Empty:
        credentials, node_id = self._store.credentials, self._context.node_id
        try:
            key = decode_signing_key(data)
        except ValueError as error:
            raise RejectedError("the signing key is malformed") from error
        if node_id not in self._context.fleet.site_ids or derive_verify_key(key) not in credentials.keyring.verify_keys:
            raise RejectedError(f"{node_id} is not a site whose settings list this signing key")
        await asyncio.to_thread(credentials.install_signing_key, key)
        self._store.update_conditions()
        return Empty()

    async def _get_core_settings(self, peer: Peer, request: Empty) -> messages.CoreSettings:
        version = max([self._store.get_version(), *self._hub_versions.values()])
        return messages.CoreSettings(version, encode_fleet(self._context.fleet))

    async def _get_progress(self, peer: Peer, request: Empty) -> dict[str, NodeProgress]:
        progress = {}
        for node_id, reports in self._fleet_status.get_connected_nodes().items():
            problems = filter(None, map(reports.newest.conditions.get, PROBLEM_CONDITIONS))
            progress[node_id] = NodeProgress(reports.newest.settings_version, next(problems, None))
        return progress
