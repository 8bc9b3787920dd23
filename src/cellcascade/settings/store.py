"""A node's signed settings, and the choice between them and its fleet file.

They are stored with the node's credentials, so an old or empty data disk undoes no revocation.
"""

import asyncio
import contextlib
from collections.abc import Callable, Set
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import Fleet, Role
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import SIGNING_KEY_FILE, Credentials
from cellcascade.link.identity.keyring import get_deployment_id
from cellcascade.node.context import NodeContext
from cellcascade.node.deployment_marker import check_deployment_id
from cellcascade.settings.encoding import decode_fleet, decode_settings, verify_settings
from cellcascade.settings.messages import CORE_SCOPE, Package, Settings
from cellcascade.settings.revert import revert_fleet
from cellcascade.settings.revocations import REVOCATIONS_FILE, Revocations, RevocationSource
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_record, write_record

STATE_FILE = "settings"
FETCH_CONDITION = "settings_fetch_failed"
UNSTORED_CONDITION = "settings_not_stored"
PROBLEM_CONDITIONS = ("settings_reverted", FETCH_CONDITION, UNSTORED_CONDITION, "certificate_not_installed")
LISTENER_SETTINGS = ("host", "port", "http_host", "http_port", "worker_count")
START_UP_SETTINGS = {
    Role.TOWER: (("links", "budget_per_direction"), ("links", "mtu_bytes")),
    Role.HUB: (("workers", "gpu_device"),),
}

RecordT = TypeVar("RecordT")


class _StoredState(msgspec.Struct, frozen=True):
    newest: Package
    confirmed: Settings | None
    """The newest settings that passed their trial."""
    format_version: Literal[1] = 1
    awaited_roles: frozenset[Role] = frozenset()
    revert_reason: str | None = "the node has no record of their trial"
    """Why `newest` is reverted; None during its trial. The default applies to the files of earlier releases."""
    interruption_count: int = 0
    """The number of earlier trials of `newest` during which the process ended."""


class SettingsStore:
    """The only writer of `context.fleet` and `context.settings_version`.

    Invariant: a process starts with settings that have passed their trial, and confirms none that it has not stored.
    """

    def __init__(self, context: NodeContext, credentials: Credentials, check_fleet: Callable[[Fleet], None]) -> None:
        """`context.fleet` must be the fleet file. `check_fleet` raises InputError for a fleet that cannot run."""
        self.credentials = credentials
        self.role = context.fleet.get_role(context.node_id)
        self._context = context
        self._check_fleet = check_fleet
        self._file_fleet = context.fleet
        self._listener = _describe_listener(context)
        self.load_stored_state()
        self._listener = _describe_listener(context)  # The daemon binds its sockets with the stored settings.
        self.update_conditions()

    def load_stored_state(self) -> None:
        """A tower's successor repeats this if the files have changed before it may write them."""
        credentials = self.credentials
        deployment_id = get_deployment_id(credentials.keyring.verify_keys)
        self._stored_state = state = self._read_record(STATE_FILE, _StoredState)
        self._stored_revocations = self._read_record(REVOCATIONS_FILE, Revocations) or Revocations(deployment_id)
        check_deployment_id(credentials.directory, self._stored_revocations.deployment_id, deployment_id)
        self._revocations = self._stored_revocations.merge_source(self._file_fleet)
        self.package = state.newest if state else None
        self._newest = decode_settings(state.newest) if state else None
        self._confirmed = state.confirmed if state else None
        self._context.settings_version = self._get_stored_version()
        self._signed_version = 0
        self._signed_hub_ids: frozenset[str] = frozenset()
        self._trust_settings: Settings | None = None
        """The newest settings of any scope that this process has received."""
        self._is_reverted = False
        self._revert_reason: str | None = None
        self.awaited_roles = state.awaited_roles if state else frozenset()
        """The roles that the next trial of the newest settings awaits, whichever were in contact before it."""
        self.interruption_count = state.interruption_count if state else 0
        if state and self.needs_trial():
            self.interruption_count += state.revert_reason is None
            self._revert_reason = state.revert_reason or "the process ended during their trial"
            self._is_reverted = True
        if self._newest:
            self.restore_revocations(self._newest)
        if self._revert_reason:
            self._apply_revert(self._revert_reason)
        self._update_context()

    def _read_record(self, name: str, record_type: type[RecordT]) -> RecordT | None:
        """A node that ran without a file that it failed to read would accept revoked certificates."""
        try:
            return read_record(FileDisk(self.credentials.directory, is_read_only=True), name, record_type)
        except OSError as error:
            raise InputError(
                f"cannot read {self.credentials.directory / name}, which holds revocations: {error}"
            ) from error

    def get_version(self) -> int:
        return self._newest.version if self._newest else 0

    def get_scope(self) -> str:
        return CORE_SCOPE if self.role is Role.CORE else self._context.fleet.get_hub(self._context.node_id).id

    def get_departing_ids(self) -> frozenset[str]:
        return self._newest.departing_ids if self._newest else frozenset()

    def is_tower_moving(self, tower_id: str) -> bool:
        return self._newest is not None and tower_id in self._newest.moving_ids

    def can_pass_trial_at_standby(self) -> bool:
        """That includes a tower whose home hub has only revoked machines."""
        if self._newest is None or self.role is not Role.TOWER:
            return False
        home_ids = {machine.id for machine in self._context.fleet.get_hub(self._context.node_id).machines}
        return self._context.node_id in self._newest.standby_trial_ids or home_ids <= self._newest.departing_ids

    def needs_trial(self) -> bool:
        return self.get_version() > (self._confirmed.version if self._confirmed else 0) and not self._is_reverted

    def get_adopted_serials(self) -> frozenset[str]:
        """Return the revocations that are neither in the fleet file nor in this node's own newest settings."""
        serials = self._revocations.revoked_certificates - self._file_fleet.revoked_certificates
        return serials - self._newest.revoked_certificates if self._newest else serials

    def verify_package(self, package: Package) -> Settings:
        return verify_settings(package, self.credentials.ca_path.read_bytes())

    def handle_fleet_file(self, fleet: Fleet) -> None:
        log = self._context.log
        if fleet.get_role(self._context.node_id) != self.role:
            log.emit_event("fleet_rejected", "error", reason="the file no longer lists this node")
            return
        self._file_fleet, self._revocations = fleet, self._revocations.merge_source(fleet)
        self._update_context()
        if fleet.settings_version >= self.get_version():
            log.emit_event("fleet_reloaded")
        else:
            reason = f"the file's settings_version is {fleet.settings_version}; the node has {self.get_version()}"
            log.emit_event("fleet_rejected", "error", reason=reason)

    async def install_package(
        self, package: Package, settings: Settings, awaited_roles: Set[Role] = frozenset()
    ) -> None:
        """Apply the verified `settings`. Their revocations, keys and certificate are final; the rest is on trial."""
        self.package, self._newest, self._is_reverted, self._revert_reason = package, settings, False, None
        self.awaited_roles, self.interruption_count = frozenset(awaited_roles), 0
        await self.adopt_trust(settings)
        self._context.log.emit_event("settings_applied", version=settings.version)

    async def adopt_trust(self, settings: Settings) -> None:
        """Apply the revocations and keys of the verified `settings`, which may be those of another scope."""
        self.apply_revocations(settings)
        if self._trust_settings is None or settings.version >= self._trust_settings.version:
            self._trust_settings = settings
        await self._save_state()
        self.restore_revocations(settings)

    def apply_revocations(self, source: RevocationSource) -> bool:
        """Return whether the verified `source` has added any. This may run during a write; the next one stores them."""
        previous, self._revocations = self._revocations, self._revocations.merge_source(source)
        if has_changed := self._revocations is not previous:
            self._set_fleet(self._context.fleet)
        return has_changed

    def restore_revocations(self, settings: Settings) -> None:
        """Apply the revocations of `settings`, which this node has stored."""
        check_deployment_id(
            self.credentials.directory, get_deployment_id(settings.verify_keys), self._revocations.deployment_id
        )
        self._revocations = self._revocations.merge_source(settings)
        if settings.version > self._signed_version:
            self._signed_version, self._signed_hub_ids = settings.version, settings.hub_ids
        self._update_context()

    async def record_trial(self, awaited_roles: Set[Role]) -> None:
        """Store the roles that the trial awaits, because a restarted process has no earlier contacts."""
        self.awaited_roles = frozenset(awaited_roles)
        await self._save_state()

    async def confirm_settings(self) -> None:
        """End the trial. If the write fails, the settings stay in effect, and a later write confirms them."""
        self._confirmed, self._revert_reason, self.awaited_roles = self._newest, None, frozenset()
        self._context.set_condition("settings_reverted", None)
        await self._save_state()

    async def revert_settings(self, reason: str, missing_roles: Set[Role]) -> None:
        self._revert_reason, self.awaited_roles = reason, frozenset(missing_roles)
        await self._save_state()
        self._apply_revert(reason)

    def _apply_revert(self, reason: str) -> None:
        self._is_reverted = True
        self._update_context()
        self._context.set_condition("settings_reverted", f"settings version {self.get_version()}: {reason}")
        self._context.log.emit_event("settings_reverted", "error", version=self.get_version(), reason=reason)

    async def repeat_trial(self) -> bool:
        """Apply reverted settings again. Return whether there were any."""
        if was_reverted := self._is_reverted:
            self._revert_reason = None
            await self._save_state()
            self._is_reverted = False
            self._update_context()
        return was_reverted

    def has_unsaved_changes(self) -> bool:
        has_problem = bool(self._context.conditions.keys() & {UNSTORED_CONDITION, "certificate_not_installed"})
        return has_problem or self._revocations != self._stored_revocations

    async def save_changes(self) -> None:
        await self._save_state()
        self.update_conditions()

    async def _save_state(self) -> None:
        problem = None
        try:
            self._context.set_condition("certificate_not_installed", await asyncio.to_thread(self._write_files))
        except (OSError, ValueError) as error:  # ValueError: a credential file is being copied.
            problem = f"{error}; the daemon must be able to write to {self.credentials.directory}"
        self._context.set_condition(UNSTORED_CONDITION, problem)
        if (version := self._get_stored_version()) > self._context.settings_version:
            self._context.settings_version = version
            self._context.log.emit_event("settings_confirmed", version=version)

    def _get_stored_version(self) -> int:
        confirmed = self._stored_state.confirmed if self._stored_state else None
        return confirmed.version if confirmed else 0

    def _write_files(self) -> str | None:
        """Return why the certificate was not installed. The state is written last, so a crash repeats the rest."""
        credentials, revocations, trust = self.credentials, self._revocations, self._trust_settings
        problem = None
        if trust and trust.version >= self._file_fleet.settings_version:  # Otherwise the copied credentials are newer.
            credentials.install_trust(trust.authority_certificates, trust.verify_keys, revocations.retired_authorities)
            if self._is_witness() and self._confirmed == self._newest:  # A revert could make it a site again.
                credentials.install_signing_key(None)
        if self.get_version() >= self._file_fleet.settings_version:
            problem = self._install_certificate()
        if revocations != self._stored_revocations:
            write_record(FileDisk(credentials.directory), REVOCATIONS_FILE, revocations)
            self._stored_revocations = revocations
        if self.package:
            state = _StoredState(
                self.package, self._confirmed, 1, self.awaited_roles, self._revert_reason, self.interruption_count
            )
            if state != self._stored_state:
                write_record(FileDisk(credentials.directory), STATE_FILE, state)
                self._stored_state = state
        return problem

    def _install_certificate(self) -> str | None:
        package, settings, node_id = self.package, self._newest, self._context.node_id
        if not (package and settings and (serial := settings.serials.get(node_id))):
            return None
        certificate = package.certificates.get(node_id, b"")
        if self.credentials.install_certificate(certificate, serial, settings.superseded_serials):
            return None
        return f"certificate {serial} is not for this node's key; copy credentials/{node_id} to the node"

    def _is_witness(self) -> bool:
        return self.role is Role.CORE and self._context.node_id not in self._context.fleet.site_ids

    def _update_context(self) -> None:
        context = self._context
        try:
            fleet = self._add_moving_towers(self._select_fleet())
        except InputError as error:
            self._apply_revert(str(error))
            return
        self._set_fleet(fleet)
        context.key_cutoffs = self._newest.key_cutoffs if self._newest else {}
        context.has_reverted_settings = self._is_reverted and self._file_fleet.settings_version < self.get_version()
        is_outdated = self.role is Role.CORE and self._signed_version > max(fleet.settings_version, self.get_version())
        context.unlisted_hub_ids = self._signed_hub_ids.difference(fleet.hubs_by_id) if is_outdated else frozenset()
        # A hub machine can prove only a signed version to the core. A core node's file has all revocations.
        context.revocations_version = max(
            self._signed_version, self._file_fleet.settings_version if self.role is Role.CORE else 0
        )
        self.update_conditions()

    def _set_fleet(self, fleet: Fleet) -> None:
        merged = replace(
            fleet,
            revoked_certificates=self._revocations.revoked_certificates,
            retired_authorities=self._revocations.retired_authorities,
        )
        if merged != self._context.fleet:  # Components recompute their plans for each new object.
            self._context.set_fleet(merged)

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
        self._context.has_reverted_move = False
        if not self._is_reverted:
            return self._load_fleet(self._newest)
        fleet = self._file_fleet
        with contextlib.suppress(InputError):
            fleet = self._load_fleet(self._confirmed)
            newest = self._load_fleet(self._newest)
            node_id = self._context.node_id
            if self.role is Role.TOWER:
                old_count, new_count = (item.towers_by_id[node_id].rehome_count for item in (fleet, newest))
                self._context.has_reverted_move = old_count < new_count
            # The newest settings of a moved tower do not list its previous hub.
            if self.role is not Role.TOWER or fleet.get_hub(node_id).id == newest.get_hub(node_id).id:
                fleet = revert_fleet(fleet, newest, self._list_replaced_ids(fleet))
        return fleet

    def _add_moving_towers(self, fleet: Fleet) -> Fleet:
        """A hub's fleet file omits a tower that is leaving it, or lists it as a guest. It is at home until it moves."""
        newest = self._newest
        if not newest or self.role is not Role.HUB or fleet.settings_version != newest.version:
            return fleet
        guest_ids = {tower.id for tower in fleet.guests_by_hub_id[fleet.get_hub(self._context.node_id).id]}
        if moving_ids := newest.departing_ids - (set(fleet.node_ids) - guest_ids):
            with contextlib.suppress(InputError):
                towers = {tower.id: tower for tower in decode_fleet(newest.fleet).towers if tower.id in moving_ids}
                return replace(fleet, towers=tuple((fleet.towers_by_id | towers).values()))
        return fleet

    def _list_replaced_ids(self, previous: Fleet) -> frozenset[str]:
        """Return the machines that were revoked after `previous`, also by a version that this node has missed."""
        source = previous if previous is self._file_fleet else self._confirmed
        assert source and self._newest
        machines = self._newest.revoked_machines.items()
        return self.get_departing_ids().union(
            machine_id for machine_id, serial in machines if serial not in source.revoked_certificates
        )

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
    values = {name: getattr(node, name) for name in LISTENER_SETTINGS if hasattr(node, name)}
    for section, name in START_UP_SETTINGS.get(context.fleet.get_role(context.node_id) or Role.OPERATOR, ()):
        values[f"{section}.{name}"] = getattr(getattr(context.fleet, section), name)
    return ", ".join(f"{name} {value}" for name, value in values.items())
