"""A node's signed settings, and the choice between them and its fleet file.

They are stored with the node's credentials, so an old or empty data disk undoes no revocation.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Literal

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import Fleet, Role
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import SIGNING_KEY_FILE, Credentials
from cellcascade.node.context import NodeContext
from cellcascade.settings.encoding import decode_fleet, decode_settings, verify_settings
from cellcascade.settings.messages import CORE_SCOPE, Package, Settings
from cellcascade.settings.revert import revert_fleet
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_record, write_record

STATE_FILE = "settings"
PROBLEM_CONDITIONS = ("settings_reverted", "settings_not_stored", "certificate_not_installed")


class _StoredState(msgspec.Struct, frozen=True):
    newest: Package
    confirmed: Settings | None
    """The newest settings that passed their trial."""
    format_version: Literal[1] = 1


class SettingsStore:
    """The only writer of `context.fleet` and `context.settings_version`."""

    def __init__(self, context: NodeContext, credentials: Credentials, check_fleet: Callable[[Fleet], None]) -> None:
        """`context.fleet` must be the fleet file. `check_fleet` raises InputError for a fleet that cannot run."""
        self.credentials = credentials
        self.role = context.fleet.get_role(context.node_id)
        self._context = context
        self._check_fleet = check_fleet
        self._file_fleet = context.fleet
        self._listener = _describe_listener(context)
        self._is_reverted = False
        state = None
        if (credentials.directory / STATE_FILE).exists():
            state = read_record(FileDisk(credentials.directory), STATE_FILE, _StoredState)
        self.package = state.newest if state else None
        self._newest = decode_settings(state.newest) if state else None
        self._confirmed = state.confirmed if state else None
        self._update_context()
        self._listener = _describe_listener(context)  # The daemon binds its sockets with the stored settings.
        self.update_conditions()

    def get_version(self) -> int:
        return self._newest.version if self._newest else 0

    def get_scope(self) -> str:
        return CORE_SCOPE if self.role is Role.CORE else self._context.fleet.get_hub(self._context.node_id).id

    def get_departing_ids(self) -> frozenset[str]:
        return self._newest.departing_ids if self._newest else frozenset()

    def needs_trial(self) -> bool:
        return self._newest != self._confirmed and not self._is_reverted

    def verify_package(self, package: Package) -> Settings:
        return verify_settings(package, self.credentials.ca_path.read_bytes())

    def handle_fleet_file(self, fleet: Fleet) -> None:
        log = self._context.log
        if fleet.get_role(self._context.node_id) != self.role:
            log.emit_event("fleet_rejected", "error", reason="the file no longer lists this node")
            return
        self._file_fleet = fleet
        self._update_context()
        if fleet.settings_version >= self.get_version():
            log.emit_event("fleet_reloaded")
        else:
            reason = f"the file's settings_version is {fleet.settings_version}; the node has {self.get_version()}"
            log.emit_event("fleet_rejected", "error", reason=reason)

    async def install_package(self, package: Package, settings: Settings) -> None:
        """Apply the verified `settings`. Their revocations, keys and certificate are final; the rest is on trial."""
        self.package, self._newest, self._is_reverted = package, settings, False
        await self._save_state()
        self._update_context()
        self._context.log.emit_event("settings_applied", version=settings.version)

    async def confirm_settings(self) -> None:
        self._confirmed = self._newest
        await self._save_state()
        self._update_context()
        self._context.set_condition("settings_reverted", None)
        self._context.log.emit_event("settings_confirmed", version=self._context.settings_version)

    def revert_settings(self, reason: str) -> None:
        self._is_reverted = True
        self._update_context()
        self._context.set_condition("settings_reverted", f"settings version {self.get_version()}: {reason}")
        self._context.log.emit_event("settings_reverted", "error", version=self.get_version(), reason=reason)

    def repeat_trial(self) -> bool:
        """Apply reverted settings again. Return whether there were any."""
        if was_reverted := self._is_reverted:
            self._is_reverted = False
            self._update_context()
        return was_reverted

    async def _save_state(self) -> None:
        problem = None
        try:
            self._context.set_condition("certificate_not_installed", await asyncio.to_thread(self._write_files))
        except OSError as error:
            problem = f"{error}; the daemon must be able to write to {self.credentials.directory}"
        self._context.set_condition("settings_not_stored", problem)

    def _write_files(self) -> str | None:
        """Return why the certificate was not installed. The state is written last, so a crash repeats the rest."""
        package, settings, credentials, node_id = self.package, self._newest, self.credentials, self._context.node_id
        assert package and settings
        problem = None
        if settings.version >= self._file_fleet.settings_version:  # Otherwise the copied credentials are newer.
            credentials.install_trust(settings.authority_certificates, settings.verify_keys)
            if self._is_witness():
                credentials.install_signing_key(None)
            serial = settings.serials.get(node_id)
            if serial and not credentials.install_certificate(package.certificates.get(node_id, b""), serial):
                problem = f"certificate {serial} is not for this node's key; copy credentials/{node_id} to the node"
        write_record(FileDisk(credentials.directory), STATE_FILE, _StoredState(package, self._confirmed))
        return problem

    def _is_witness(self) -> bool:
        return self.role is Role.CORE and self._context.node_id not in self._context.fleet.site_ids

    def _update_context(self) -> None:
        context = self._context
        try:
            fleet = self._select_fleet()
        except InputError as error:
            self.revert_settings(str(error))
            return
        sources: list[Fleet | Settings] = [self._file_fleet, self._newest or self._file_fleet]
        merged = replace(
            fleet,
            revoked_certificates=fleet.revoked_certificates.union(*(item.revoked_certificates for item in sources)),
            retired_authorities=fleet.retired_authorities.union(*(item.retired_authorities for item in sources)),
        )
        if merged != context.fleet:  # Components recompute their plans for each new object.
            context.set_fleet(merged)
        context.settings_version = self._confirmed.version if self._confirmed else 0
        self.update_conditions()

    def update_conditions(self) -> None:
        context, listener = self._context, _describe_listener(self._context)
        explanation = f"the daemon started with {self._listener}, but its settings now have {listener}"
        context.set_condition("restart_required", explanation if listener != self._listener else None)
        lacks_key = context.node_id in context.fleet.site_ids and not self.credentials.keyring.can_sign()
        explanation = "this site cannot lead until `cellcascade fleet push` gives it the current signing key"
        context.set_condition("signing_key_retired", explanation if lacks_key else None)
        has_surplus_key = self._is_witness() and self.credentials.keyring.signing_key is not None
        explanation = f"a witness needs no {SIGNING_KEY_FILE}; `cellcascade fleet push` deletes it"
        context.set_condition("witness_holds_signing_key", explanation if has_surplus_key else None)

    def _select_fleet(self) -> Fleet:
        """Raise InputError only for settings that are not reverted yet."""
        if not self._is_reverted:
            return self._load_fleet(self._newest)
        fleet = self._file_fleet
        with contextlib.suppress(InputError):
            fleet = self._load_fleet(self._confirmed)
            newest = self._load_fleet(self._newest)
            if self.role is not Role.TOWER:  # The newest settings of a moved tower do not list its previous hub.
                fleet = revert_fleet(fleet, newest, self.get_departing_ids())
        return fleet

    def _load_fleet(self, settings: Settings | None) -> Fleet:
        """A fleet file of the same version was edited after the push, so it takes precedence."""
        if settings is None or self._file_fleet.settings_version >= settings.version:
            return self._file_fleet
        fleet = decode_fleet(settings.fleet)
        if fleet.get_role(self._context.node_id) != self.role:
            raise InputError("the settings do not list this node")
        self._check_fleet(fleet)
        return fleet


def _describe_listener(context: NodeContext) -> str:
    node = context.fleet.get_node(context.node_id)
    return ", ".join(
        f"{name} {getattr(node, name)}" for name in ("host", "port", "worker_count") if hasattr(node, name)
    )
