"""An operator's deployment directory, and the changes to its membership.

fleet.toml           copied to the core nodes
hubs/<id>.toml       its part for one hub; copied to that hub's machines and towers
credentials/<id>/    copied to the node or operator <id>
systemd/             unit files
prometheus/          scrape configuration and alert rules
authority/           the keys that sign credentials and settings, and the list of certificates; copied nowhere
"""

import contextlib
import fcntl
import itertools
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomlkit
from cryptography import x509

from cellcascade.admin import AUTHORITY_DIRECTORY, CREDENTIALS_DIRECTORY, DEFAULT_OPERATOR_ID
from cellcascade.admin.authority import (
    DEFAULT_VALIDITY_DAYS,
    Authority,
    KeyKind,
    create_authority,
    generate_serial,
    read_json_file,
)
from cellcascade.admin.fleet_text import parse_document, parse_without_entries
from cellcascade.admin.inventory import DEFAULT_WATERMARK_DIRECTORY, check_addresses
from cellcascade.admin.monitoring import (
    ALERT_RULES_PATH,
    CONFIGURATION_FILE,
    is_generated_configuration,
    render_prometheus_files,
)
from cellcascade.admin.systemd import render_drop_ins, render_units
from cellcascade.admin.tower_changes import TowerChanges, plan_tower_move
from cellcascade.admin.validation import check_fleet
from cellcascade.config.fleet import MAX_DEFAULT_STANDBY_COUNT, Fleet, Hub, Role, check_node_id, load_fleet
from cellcascade.config.migration import migrate_settings
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import (
    IDENTITY_FILE,
    OPERATOR_UNITS,
    format_group_serial,
    format_serial,
    get_common_name,
    get_revocation_count,
    is_revoked,
    read_key_file,
    replace_certificate,
)
from cellcascade.link.rpc import OperatorRole
from cellcascade.settings.encoding import encode_fleet
from cellcascade.settings.messages import IssuedCertificate
from cellcascade.storage.file_disk import FileDisk

FLEET_FILE = "fleet.toml"
HUBS_DIRECTORY = "hubs"
UNPUBLISHED_FILE = "unpublished"
"""Exists until the first `publish`. Nothing else tells a new fleet from one that has lost its core and all hubs."""
ISSUED_FILE = f"{AUTHORITY_DIRECTORY}/issued.v1.json"
HUB_FILE_HEADER = b"# Generated. Edit the deployment's fleet.toml, and run `cellcascade fleet split`.\n"

StateT = TypeVar("StateT")


def create_deployment(directory: Path, fleet: Fleet) -> None:
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"output directory {directory} is not empty")
    if fleet.get_role(DEFAULT_OPERATOR_ID):
        raise InputError(f"the ID {DEFAULT_OPERATOR_ID!r} is reserved for the first operator")
    for subdirectory, files in (("systemd", render_units(fleet)), ("prometheus", render_prometheus_files(fleet))):
        (directory / subdirectory).mkdir(parents=True)
        for name, text in files.items():
            (directory / subdirectory / name).write_text(text)
    create_authority(directory / AUTHORITY_DIRECTORY)
    (directory / ISSUED_FILE).write_text("[]")
    (directory / UNPUBLISHED_FILE).touch()
    (directory / FLEET_FILE).write_text(tomlkit.dumps(_convert_to_tables(fleet)))
    with open_deployment(directory / FLEET_FILE) as deployment:
        deployment.renew_credentials(fleet.node_ids)
        deployment.add_operator(DEFAULT_OPERATOR_ID)
        deployment.split_fleet()


def migrate_fleet_file(path: Path) -> list[str]:
    """Convert the settings of earlier releases, keeping the comments. Return a description of each change."""
    try:
        document = parse_document(path.read_text(encoding="utf-8-sig"))
    except (tomlkit.exceptions.TOMLKitError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error
    if changes := migrate_settings(document) + _add_watermark_directories(document):
        FileDisk(path.parent).write_file(path.name, tomlkit.dumps(document).encode())
    return changes


def _add_watermark_directories(document: Any) -> list[str]:
    """Give core nodes and hub machines the default of `init`. Without it, a reboot of all of them stops towers."""
    try:
        nodes = [*document["cores"], *(machine for hub in document["hubs"] for machine in hub["machines"])]
        nodes = [node for node in nodes if "watermark_directory" not in node]
        for node in nodes:
            node["watermark_directory"] = DEFAULT_WATERMARK_DIRECTORY
    except (KeyError, TypeError):  # `load_fleet` names the malformed entry.
        return []
    change = f"Set watermark_directory = {DEFAULT_WATERMARK_DIRECTORY} for {len(nodes)} core nodes and hub machines."
    return [f"{change} Install their drop-ins from systemd/."] if nodes else []


def _check_whole_fleet(fleet: Fleet) -> None:
    check_addresses(fleet)
    check_fleet(fleet, fleet.cores_by_id)


def _describe_certificate(certificate: x509.Certificate) -> IssuedCertificate:
    role = str(certificate.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATIONAL_UNIT_NAME)[0].value)
    holder_id, expiry = get_common_name(certificate.subject), certificate.not_valid_after_utc
    return IssuedCertificate(
        holder_id, role, format_serial(certificate), expiry, revocation_count=get_revocation_count(certificate)
    )


def _update_tower_entry(entry: Any, settings: Mapping[str, object]) -> None:
    if settings.get("hub", entry["hub"]) != entry["hub"]:
        entry["rehome_count"] = entry.get("rehome_count", 0) + 1
    for name, value in settings.items():
        if value is None:
            entry.pop(name, None)
        else:
            entry[name] = value


def _convert_to_tables(fleet: Fleet) -> Any:
    return msgspec.json.decode(encode_fleet(fleet))


def extract_hub_part(fleet: Fleet, hub: Hub) -> Fleet:
    """Return the towers and guests of `hub`. Parsing a whole fleet would make a tower miss its deadlines.

    The part keeps the hubs that precede and follow `hub`, so each default `standby_hub` resolves as in `fleet`.
    It has no labels, which only the core reads and which a node of release 0.4.3 would refuse.
    """
    towers = (*fleet.towers_by_hub_id[hub.id], *fleet.guests_by_hub_id[hub.id])
    towers = tuple(msgspec.structs.replace(tower, labels={}) if tower.labels else tower for tower in towers)
    index, offsets = fleet.hubs.index(hub), range(-MAX_DEFAULT_STANDBY_COUNT, MAX_DEFAULT_STANDBY_COUNT + 1)
    hub_ids = {fleet.hubs[(index + offset) % len(fleet.hubs)].id for offset in offsets}
    named_ids = {hub_id for tower in towers for hub_id in (tower.hub, tower.standby_hub)}
    hubs = tuple(other for other in fleet.hubs if other.id in hub_ids or other.id in named_ids)
    return msgspec.structs.replace(fleet, hubs=hubs, towers=towers)


@contextlib.contextmanager
def open_deployment(fleet_path: Path) -> Iterator["Deployment"]:
    """Lock the deployment, so that concurrent commands do not overwrite each other's changes."""
    authority_directory = fleet_path.parent / AUTHORITY_DIRECTORY
    if not authority_directory.is_dir():
        raise InputError(f"{authority_directory} does not exist; --fleet must be in the directory that init wrote")
    with (authority_directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield Deployment(fleet_path)


class Deployment:
    """Each change validates the resulting fleet before it writes any file."""

    def __init__(self, fleet_path: Path) -> None:
        self.fleet = load_fleet(fleet_path)
        self.changed_paths: list[Path] = []
        """The files and credential directories that must be copied or pushed to their nodes."""
        self.new_key_paths: list[Path] = []
        """The credential directories with a new private key, which a push cannot deliver."""
        self.fleet_path = fleet_path
        self._credentials_directory = fleet_path.parent / CREDENTIALS_DIRECTORY
        self.authority = Authority(fleet_path.parent / AUTHORITY_DIRECTORY)
        self._disk = FileDisk(fleet_path.parent)
        try:
            self._issued = msgspec.json.decode(self._disk.read_file(ISSUED_FILE), type=list[IssuedCertificate])
        except msgspec.DecodeError as error:
            raise InputError(f"{fleet_path.parent / ISSUED_FILE}: {error}") from error
        self._record_certificates({record.id for record in self._issued if record.is_pending})

    def add_tower(self, tower_id: str, hub_id: str, may_exist: bool = False, **settings: float | None) -> None:
        """A repeated call finishes an interrupted one. With `may_exist`, it also accepts a finished one."""
        entry = {"id": tower_id, "hub": hub_id} | {name: value for name, value in settings.items() if value is not None}
        listed = self.fleet.towers_by_id.get(tower_id)
        newest = self._get_newest_records().get(tower_id)
        has_certificate = newest and not newest.is_revoked(self.fleet.revoked_certificates)
        is_listed = listed and msgspec.structs.replace(listed, **entry) == listed
        if may_exist and is_listed and has_certificate:
            self.new_key_paths.append(self._credentials_directory / tower_id)
            return
        if not is_listed or has_certificate:
            self._check_unused([tower_id])
            self.change_towers({tower_id: entry})
        else:
            self.split_fleet()
            self.renew_credentials([tower_id])

    def remove_tower(self, tower_id: str) -> None:
        newest = self._get_newest_records().get(tower_id)
        if tower_id in self.fleet.towers_by_id:
            self.change_towers({tower_id: None})
        elif newest and newest.role == Role.TOWER and self.fleet.get_role(tower_id) is None:  # The call is repeated.
            self.revoke_credentials(tower_id)
        else:
            raise InputError(f"{self.fleet_path} has no tower {tower_id!r}")

    def rehome_tower(self, tower_id: str, hub_id: str) -> None:
        self.change_towers(plan_tower_move(self.fleet, tower_id, hub_id))

    def change_towers(self, changes: TowerChanges) -> None:
        """Apply all `changes` in one write, and issue the credentials of the added towers."""
        added_ids = [key for key in changes if key not in self.fleet.towers_by_id]
        self._write_fleet(self._render_tower_changes(changes))
        self.renew_credentials(added_ids)

    def check_tower_changes(self, changes: TowerChanges) -> None:
        """Raise the InputError that `change_towers` would."""
        self._decode_fleet(self._render_tower_changes(changes))

    def _render_tower_changes(self, changes: TowerChanges) -> str:
        """Also revoke a removed tower's certificates, which would otherwise be valid again if its ID were reused."""
        self._check_unused(changes.keys() - self.fleet.towers_by_id.keys())
        removed_ids = {key for key, settings in changes.items() if settings is None}
        indices = [index for index, tower in enumerate(self.fleet.towers) if tower.id in removed_ids]
        document: Any = parse_without_entries(self._read_fleet_text(), "towers", indices)
        entries = {entry["id"]: entry for entry in document.get("towers", ())}
        for tower_id, settings in changes.items():
            if settings is not None and tower_id in entries:
                _update_tower_entry(entries[tower_id], settings)
            elif settings is not None:
                if "towers" not in document:
                    document["towers"] = tomlkit.aot()
                values = {name: value for name, value in settings.items() if value is not None}
                document["towers"].append({"id": tower_id} | values)
        if removed_ids:
            self._add_revocations(document, self._list_serials(removed_ids))
        return tomlkit.dumps(document)

    def remove_hub(self, hub_id: str) -> None:
        """Also revoke its machines. The towers that name it as their standby get a default one."""
        document: Any = parse_without_entries(
            self._read_fleet_text(), "hubs", [list(self.fleet.hubs_by_id).index(hub_id)]
        )
        for entry in document.get("towers", ()):
            if entry.get("standby_hub") == hub_id:
                del entry["standby_hub"]
        machine_ids = {machine.id for machine in self.fleet.hubs_by_id[hub_id].machines}
        self._add_revocations(document, self._list_serials(machine_ids))
        self._write_fleet(tomlkit.dumps(document))
        (self.fleet_path.parent / HUBS_DIRECTORY / f"{hub_id}.toml").unlink(missing_ok=True)

    def replace_machine(self, machine_id: str, host: str) -> None:
        self.replace_machines({machine_id: host})

    def replace_machines(self, hosts: Mapping[str, str]) -> None:
        """A new machine keeps the ID. Revoking the old certificates keeps the two from both voting under it."""
        if unknown_ids := hosts.keys() - self.fleet.machines_by_id.keys():
            raise InputError(f"{self.fleet_path} has no hub machine {min(unknown_ids)!r}")
        with self._edit_fleet() as document:
            for entry in (machine for hub in document["hubs"] for machine in hub["machines"]):
                if (host := hosts.get(entry["id"])) is not None:
                    entry.update({key: host for key in ("host", "http_host") if entry.get(key) == entry["host"]})
            self._add_revocations(document, self._list_serials(hosts.keys()))
        self.renew_credentials(list(hosts))

    def add_operator(
        self, operator_id: str, may_exist: bool = False, role: OperatorRole = OperatorRole.ADMINISTRATOR
    ) -> None:
        """With `may_exist`, an existing operator keeps its unrevoked certificate."""
        unit = next(key for key, value in OPERATOR_UNITS.items() if value is role)
        if may_exist and self._get_roles().get(operator_id) == unit and self.read_certificates([operator_id]):
            self.new_key_paths.append(self._credentials_directory / operator_id)
            return
        self._check_unused([operator_id])
        self._issue_credentials({operator_id: unit}, DEFAULT_VALIDITY_DAYS, replace_keys=True)

    def revoke_credentials(self, holder_id: str) -> None:
        """Revoke every certificate that the node or operator `holder_id` was ever issued."""
        if not (serials := self._list_serials({holder_id})):
            raise InputError(f"no certificate was issued to {holder_id!r}")
        with self._edit_fleet() as document:
            self._add_revocations(document, serials)

    def revoke_removed_nodes(self, running: Fleet) -> None:
        """Revoke the nodes of `running` whose entries were deleted by hand, because their IDs may be used again."""
        if holder_ids := self.list_unrevoked_deleted_ids(running):
            with self._edit_fleet() as document:
                self._add_revocations(document, self._list_serials(holder_ids - self._get_roles().keys()))

    def list_unrevoked_deleted_ids(self, running: Fleet) -> set[str]:
        removed_ids, revoked = set(running.node_ids).difference(self.fleet.node_ids), self.fleet.revoked_certificates
        return {item.id for item in self._issued if item.id in removed_ids and not item.is_revoked(revoked)}

    def renew_credentials(
        self, holder_ids: Sequence[str], validity_days: int = DEFAULT_VALIDITY_DAYS, replace_keys: bool = False
    ) -> None:
        """Issue new certificates. The previous ones stay valid. A revoked holder always gets a new key."""
        roles = self._get_roles()
        if unknown_ids := [holder_id for holder_id in holder_ids if holder_id not in roles]:
            raise InputError(f"{unknown_ids[0]!r} is neither a node in {self.fleet_path} nor an operator")
        self._issue_credentials({holder_id: roles[holder_id] for holder_id in holder_ids}, validity_days, replace_keys)

    def find_expiring_ids(self, within_days: int) -> list[str]:
        """Return the holders whose unrevoked certificate expires `within_days`, and the nodes that never had one."""
        limit = datetime.now(UTC) + timedelta(days=within_days)
        newest = self._get_newest_records()
        return [
            holder_id
            for holder_id in self._get_roles()
            if holder_id not in newest
            or (newest[holder_id].expiry < limit and not newest[holder_id].is_revoked(self.fleet.revoked_certificates))
        ]

    def list_uncertified_tower_ids(self) -> list[str]:
        """Return the towers that never had a certificate, as after an interrupted `change_towers`."""
        return sorted(self.fleet.towers_by_id.keys() - self._get_newest_records().keys())

    def list_unrevoked_node_ids(self) -> set[str]:
        newest, revoked = self._get_newest_records(), self.fleet.revoked_certificates
        return {key for key in self.fleet.node_ids if key not in newest or not newest[key].is_revoked(revoked)}

    def list_issued(self) -> Sequence[IssuedCertificate]:
        """Return the records in the order of issue."""
        return self._issued

    def get_holder_ids(self) -> dict[str, str]:
        """Return the holder of each certificate that was ever issued and of each revoked group, by serial number."""
        return {certificate.serial: certificate.id for certificate in self._issued} | {
            format_group_serial(holder_id, count): holder_id
            for holder_id, revocation_count in self._count_revocations().items()
            for count in range(revocation_count)
        }

    def _count_revocations(self, holder_ids: Iterable[str] = ()) -> dict[str, int]:
        """Return the `revocation_count` of the next certificate of `holder_ids` and of each holder with a record.

        A restored fleet file does not lower it. A pulled directory has no record of a removed, revoked node.
        """
        counts = dict.fromkeys(holder_ids, 0)
        for record in self._issued:
            counts[record.id] = max(counts.get(record.id, 0), record.revocation_count)
        for holder_id in counts:
            while format_group_serial(holder_id, counts[holder_id]) in self.fleet.revoked_certificates:
                counts[holder_id] += 1
        return counts

    def list_successor_serials(self, revoked_serials: Set[str], unsent_serials: Set[str]) -> set[str]:
        """Return those of `unsent_serials` that renew one of `revoked_serials`, directly or through each other."""
        successors: set[str] = set()
        revoked_ids: set[str] = set()
        for record in self._issued:
            if record.serial in revoked_serials:
                revoked_ids.add(record.id)
            elif record.serial not in unsent_serials:
                revoked_ids.discard(record.id)
            elif record.id in revoked_ids:
                successors.add(record.serial)
        return successors

    def list_unrecorded_ids(self, certificates: Mapping[str, x509.Certificate]) -> list[str]:
        """Return the holders of those `certificates` that only another copy of the directory knows."""
        self._record_certificates(certificates)
        known_serials = self.get_holder_ids()
        return [key for key, certificate in certificates.items() if format_serial(certificate) not in known_serials]

    def read_certificates(self, holder_ids: Iterable[str]) -> dict[str, x509.Certificate]:
        """Return the unrevoked certificates in the credential directories of `holder_ids`."""
        return {
            holder_id: certificate
            for holder_id, certificate in self._record_certificates(holder_ids, skip_invalid=False).items()
            if not is_revoked(certificate, self.fleet.revoked_certificates)
        }

    def _record_certificates(self, holder_ids: Iterable[str], skip_invalid: bool = True) -> dict[str, x509.Certificate]:
        """Return the certificates in the credential directories. Record those that an interrupted command wrote."""
        certificates = {}
        for holder_id in holder_ids:
            if (path := self._credentials_directory / holder_id / IDENTITY_FILE).exists():
                try:
                    certificates[holder_id] = read_key_file(path, x509.load_pem_x509_certificate)
                except InputError:
                    if not skip_invalid:
                        raise
        self._add_records(map(_describe_certificate, certificates.values()))
        return certificates

    def adopt_certificates(
        self, records: Iterable[IssuedCertificate], certificates: Mapping[str, x509.Certificate]
    ) -> list[str]:
        """Add what another copy of the directory has issued. Return the nodes to which it gave new private keys.

        Their credential directories are renamed, so that no renewal is issued for an obsolete key.
        """
        held, known_serials, superseded_ids = self._record_certificates(certificates), self.get_holder_ids(), []
        new_certificates = {key: item for key, item in certificates.items() if format_serial(item) not in known_serials}
        for holder_id in sorted(held.keys() & new_certificates.keys()):
            if held[holder_id].public_key() != new_certificates[holder_id].public_key():
                directory = self._credentials_directory / holder_id
                directory.rename(directory.with_name(f"{holder_id}.superseded-{format_serial(held[holder_id])[:8]}"))
                superseded_ids.append(holder_id)
        # After an interruption, a recorded certificate is newer than the file if its record is the newest.
        self._add_records([*records, *map(_describe_certificate, certificates.values())])
        newest = self._get_newest_records()
        for holder_id in held.keys() - superseded_ids:
            if format_serial(certificate := certificates[holder_id]) == newest[holder_id].serial:
                replace_certificate(self._credentials_directory / holder_id / IDENTITY_FILE, certificate)
        return superseded_ids

    def replace_fleet(self, fleet: Fleet) -> Path | None:
        """Make `fleet` the fleet file. If that discards edits and comments, return the path of a copy with them."""
        fields = ("settings_version", "revoked_certificates", "retired_authorities")
        if msgspec.structs.replace(self.fleet, **{name: getattr(fleet, name) for name in fields}) == fleet:
            self.adopt_revocations(fleet)
            self.set_settings_version(fleet.settings_version)
            return None
        name = self._find_unused_name(f"{self.fleet_path.name}.before-pull")
        self._disk.write_file(name, self.fleet_path.read_bytes())
        self._write_fleet(tomlkit.dumps(_convert_to_tables(fleet)))
        return self.fleet_path.with_name(name)

    def adopt_revocations(self, running: Fleet, unsent_serials: Set[str] = frozenset()) -> None:
        """Keep what the core has revoked, even if the fleet file was edited or restored.

        Also revoke those of `unsent_serials` that renew a certificate whose revocation the file lacked.
        """
        if unknown_names := running.retired_authorities.difference(self.authority.list_retired_names()):
            raise InputError(f"the core has retired {min(unknown_names)!r}; {self.fleet_path.parent} is out of date")
        if serials := running.revoked_certificates - self.fleet.revoked_certificates:
            with self._edit_fleet() as document:
                self._add_revocations(document, serials | self.list_successor_serials(serials, unsent_serials))
        self._write_retired_authorities()

    def set_settings_version(self, version: int) -> None:
        """Change the one line as text, because tomlkit needs seconds for the file of a large fleet."""
        line = f"settings_version = {version}"
        text, count = re.subn(r"(?m)^[ \t\"']*settings_version\W+\w+", line, self._read_fleet_text())
        self._update_file(self.fleet_path.name, (text if count else f"{line}\n{text}").encode())
        self.fleet = msgspec.structs.replace(self.fleet, settings_version=version)
        self.split_fleet()

    def add_key(self, kind: KeyKind) -> None:
        self.authority.add_key(kind)
        self.update_shared_keys()

    def activate_new_keys(self) -> bool:
        """Return whether anything changed. A repeated call finishes an interrupted one."""
        is_activated = self.authority.activate_new_keys()
        if not self.authority.has_overlapping_keys():
            return False
        self.update_shared_keys()
        certificates, issuer = self.read_certificates(self._get_roles()), self.authority.certificate.subject
        holder_ids = self.list_unrevoked_node_ids() - certificates.keys()
        holder_ids |= {holder_id for holder_id, certificate in certificates.items() if certificate.issuer != issuer}
        if len(self.authority.list_private_keys()) == 1 or not holder_ids:
            return is_activated
        if not is_activated:  # Nodes may have confirmed the step of the interrupted call without these certificates.
            self.authority.finish_step()
        self.renew_credentials(sorted(holder_ids))
        return True

    def retire_old_keys(self, last_generation: int, last_sequence: int) -> None:
        self.authority.retire_old_keys(last_generation, last_sequence)
        self.update_shared_keys()
        self._write_retired_authorities()

    def update_shared_keys(self) -> None:
        self.authority.delete_retired_keys()
        for holder_id in self.read_certificates(self._get_roles()):
            self.authority.write_shared_keys(self._credentials_directory / holder_id, holder_id in self.fleet.site_ids)

    def read_state(self, name: str, state_type: type[StateT]) -> StateT:
        return read_json_file(self.fleet_path.parent / name, state_type)

    def write_state(self, name: str, state: object) -> None:
        self._disk.write_file(name, msgspec.json.encode(state))

    def check_fleet_file(self) -> None:
        _check_whole_fleet(self.fleet)
        if names := self.fleet.retired_authorities.difference(self.authority.list_retired_names()):
            raise InputError(
                f"{self.fleet_path} lists {min(names)!r} in retired_authorities, but {AUTHORITY_DIRECTORY}/ has not "
                "retired it. If that directory is an old copy, run `cellcascade fleet pull`; otherwise delete the entry"
            )

    def split_fleet(self) -> None:
        """Write each hub's fleet file, each node's systemd drop-in, and the targets of an unedited prometheus.yml."""
        self.write_hub_parts(self.fleet)
        self._update_systemd_files(render_drop_ins(self.fleet))
        name = f"prometheus/{CONFIGURATION_FILE}"
        if self._disk.get_size(name) and is_generated_configuration(
            self._disk.read_file(name).decode(errors="replace")
        ):
            self._update_file(name, render_prometheus_files(self.fleet)[CONFIGURATION_FILE].encode())

    def write_hub_parts(self, fleet: Fleet) -> None:
        for hub in fleet.hubs:
            tables = _convert_to_tables(extract_hub_part(fleet, hub))
            self._update_file(f"{HUBS_DIRECTORY}/{hub.id}.toml", HUB_FILE_HEADER + msgspec.toml.encode(tables))

    def update_units(self) -> None:
        self._update_systemd_files(render_units(self.fleet))

    def update_alert_rules(self) -> None:
        """Keep the replaced rules beside the new ones, because they may have been edited."""
        name, rules = f"prometheus/{ALERT_RULES_PATH.name}", ALERT_RULES_PATH.read_bytes()
        if self._disk.get_size(name) is not None and (replaced := self._disk.read_file(name)) != rules:
            self._update_file(self._find_unused_name(f"{name}.before-migrate"), replaced)
        self._update_file(name, rules)

    def _find_unused_name(self, prefix: str) -> str:
        names = (f"{prefix}-{number}" for number in itertools.count(1))
        return next(name for name in names if self._disk.get_size(name) is None)

    def _update_systemd_files(self, files: dict[str, str]) -> None:
        for name, text in files.items():
            self._update_file(f"systemd/{name}", text.encode())

    def _write_retired_authorities(self) -> None:
        if not self.fleet.retired_authorities.issuperset(names := self.authority.list_retired_names()):
            with self._edit_fleet() as document:
                document["retired_authorities"] = names

    def _update_file(self, name: str, content: bytes) -> None:
        if self._disk.get_size(name) is None or self._disk.read_file(name) != content:
            self._disk.write_file(name, content)
            self.changed_paths.append(self.fleet_path.parent / name)

    @contextlib.contextmanager
    def _edit_fleet(self) -> Iterator[Any]:
        """Yield the fleet file as a TOML document that keeps its comments, then write it to the file."""
        document = parse_document(self._read_fleet_text())
        yield document
        self._write_fleet(tomlkit.dumps(document))

    def _read_fleet_text(self) -> str:
        return self.fleet_path.read_text(encoding="utf-8-sig")

    def _decode_fleet(self, text: str) -> Fleet:
        try:
            fleet = msgspec.toml.decode(text, type=Fleet)
        except msgspec.DecodeError as error:
            raise InputError(f"the change would make {self.fleet_path} invalid: {error}") from error
        _check_whole_fleet(fleet)
        return fleet

    def _write_fleet(self, text: str) -> None:
        fleet = self._decode_fleet(text)
        self._update_file(self.fleet_path.name, text.encode())
        self.fleet = fleet
        self.split_fleet()

    def _issue_credentials(self, roles: dict[str, str], validity_days: int, replace_keys: bool) -> None:
        expiry = datetime.now(UTC) + timedelta(days=validity_days)
        root = self._credentials_directory
        if replace_keys:
            self._record_certificates(roles)
        kept_ids = {} if replace_keys else self.read_certificates(roles)
        revoked = self.fleet.revoked_certificates
        renewed_ids = {key for key, record in self._get_newest_records().items() if not record.is_revoked(revoked)}
        counts = self._count_revocations(roles)
        records = [
            IssuedCertificate(
                holder_id,
                role,
                generate_serial(),
                expiry,
                is_renewal=holder_id in renewed_ids,
                revocation_count=counts[holder_id],
            )
            for holder_id, role in roles.items()
        ]
        self._add_records(msgspec.structs.replace(record, is_pending=True) for record in records)
        for record in records:
            self.authority.issue_credentials(
                root / record.id,
                record.id,
                record.role,
                validity_days,
                is_site=record.id in self.fleet.site_ids,
                keep_key=record.id in kept_ids,
                serial=record.serial,
                revocation_count=record.revocation_count,
            )
            if record.id not in kept_ids:
                self.new_key_paths.append(root / record.id)
            self.changed_paths.append(root / record.id)
        self._add_records(records)

    def _add_records(self, records: Iterable[IssuedCertificate]) -> None:
        """Store the records of unknown serial numbers, and those that complete a pending one."""
        known = {record.serial: record for record in self._issued}
        for record in records:
            if (earlier := known.setdefault(record.serial, record)).is_pending:
                known[record.serial] = msgspec.structs.replace(record, is_renewal=earlier.is_renewal)
        if (issued := list(known.values())) != self._issued:
            self._disk.write_file(ISSUED_FILE, msgspec.json.encode(issued))
            self._issued = issued

    def _get_newest_records(self) -> dict[str, IssuedCertificate]:
        return {record.id: record for record in self._issued if not record.is_pending}

    def _add_revocations(self, document: Any, added_serials: Iterable[str]) -> None:
        """Extend the array in place, which keeps the comments in it."""
        serials = sorted(set(added_serials) - self.fleet.revoked_certificates)
        if "revoked_certificates" not in document:
            document["revoked_certificates"] = tomlkit.item(serials).multiline(True)
        elif serials:
            document["revoked_certificates"].multiline(True).extend(serials)

    def _list_serials(self, holder_ids: Set[str]) -> list[str]:
        """Return the entries of `revoked_certificates` that cover every certificate of `holder_ids`."""
        for holder_id in holder_ids:
            check_node_id(holder_id)
        self._record_certificates(holder_ids)
        counts = self._count_revocations()
        return [certificate.serial for certificate in self._issued if certificate.id in holder_ids] + [
            format_group_serial(key, count) for key in counts.keys() & holder_ids for count in range(counts[key] + 1)
        ]

    def _get_roles(self) -> dict[str, str]:
        return (
            {key: record.role for key, record in self._get_newest_records().items() if record.role in OPERATOR_UNITS}
            | dict.fromkeys(self.fleet.cores_by_id, Role.CORE)
            | dict.fromkeys(self.fleet.machines_by_id, Role.HUB)
            | dict.fromkeys(self.fleet.towers_by_id, Role.TOWER)
        )

    def _check_unused(self, holder_ids: Iterable[str]) -> None:
        roles = self._get_roles()
        for holder_id in holder_ids:
            check_node_id(holder_id)
            if role := roles.get(holder_id):
                raise InputError(f"the ID {holder_id!r} is already in use, with role {OPERATOR_UNITS.get(role, role)}")
