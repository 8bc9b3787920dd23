"""An operator's deployment directory, and the changes to its membership.

fleet.toml           copied to the core nodes
hubs/<id>.toml       its part for one hub; copied to that hub's machines and towers
credentials/<id>/    copied to the node or operator <id>
systemd/             unit files
prometheus/          scrape configuration and alert rules
authority/           the keys that issue credentials, and the list of issued certificates; copied nowhere
"""

import contextlib
import fcntl
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import msgspec
import tomlkit

from cellcascade.admin.authority import DEFAULT_VALIDITY_DAYS, create_authority, load_authority
from cellcascade.admin.inventory import check_addresses
from cellcascade.admin.monitoring import render_prometheus_files
from cellcascade.admin.systemd import render_units
from cellcascade.admin.validation import check_fleet
from cellcascade.config.fleet import Fleet, Role, check_node_id, load_fleet
from cellcascade.config.migration import migrate_settings
from cellcascade.errors import InputError
from cellcascade.storage.file_disk import FileDisk

FLEET_FILE = "fleet.toml"
HUBS_DIRECTORY = "hubs"
AUTHORITY_DIRECTORY = "authority"
CREDENTIALS_DIRECTORY = "credentials"
ISSUED_FILE = f"{AUTHORITY_DIRECTORY}/issued.v1.json"
DEFAULT_OPERATOR_ID = "operator"
HUB_FILE_HEADER = b"# Generated. Edit the deployment's fleet.toml, and run `cellcascade fleet split`.\n"


class IssuedCertificate(msgspec.Struct, frozen=True):
    id: str
    role: Role
    serial: str
    expiry: datetime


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
    (directory / FLEET_FILE).write_text(tomlkit.dumps(_convert_to_tables(fleet)))
    with open_deployment(directory / FLEET_FILE) as deployment:
        deployment.renew_credentials([*fleet.cores_by_id, *fleet.machines_by_id, *fleet.towers_by_id])
        deployment.add_operator(DEFAULT_OPERATOR_ID)
        deployment.split_fleet()


def migrate_fleet_file(path: Path) -> list[str]:
    """Convert the settings of earlier releases, keeping the comments. Return a description of each change."""
    try:
        document = tomlkit.parse(path.read_text(encoding="utf-8-sig"))
    except (tomlkit.exceptions.TOMLKitError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error
    if changes := migrate_settings(document):
        FileDisk(path.parent).write_file(path.name, tomlkit.dumps(document).encode())
    return changes


def _convert_to_tables(fleet: Fleet) -> Any:
    return msgspec.json.decode(msgspec.json.encode(fleet, order="deterministic"))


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
        """The files and credential directories that must be copied to their nodes."""
        self._fleet_path = fleet_path
        self._credentials_directory = fleet_path.parent / CREDENTIALS_DIRECTORY
        self._authority = load_authority(fleet_path.parent / AUTHORITY_DIRECTORY)
        self._disk = FileDisk(fleet_path.parent)
        try:
            self._issued = msgspec.json.decode(self._disk.read_file(ISSUED_FILE), type=list[IssuedCertificate])
        except msgspec.DecodeError as error:
            raise InputError(f"{fleet_path.parent / ISSUED_FILE}: {error}") from error

    def add_tower(self, tower_id: str, hub_id: str, **settings: float | None) -> None:
        self._check_unused(tower_id)
        entry = {"id": tower_id, "hub": hub_id} | {name: value for name, value in settings.items() if value is not None}
        with self._edit_fleet() as document:
            if "towers" not in document:
                document["towers"] = tomlkit.aot()
            document["towers"].append(entry)
        self.renew_credentials([tower_id])

    def remove_tower(self, tower_id: str) -> None:
        """Also revoke the tower's certificates, which would otherwise be valid again if its ID were reused."""
        with self._edit_fleet() as document:
            del document["towers"][self._get_tower_index(tower_id)]
            self._add_revocations(document, tower_id)

    def rehome_tower(self, tower_id: str, hub_id: str) -> None:
        with self._edit_fleet() as document:
            entry = document["towers"][self._get_tower_index(tower_id)]
            if entry["hub"] != hub_id:
                entry.update(hub=hub_id, rehome_count=entry.get("rehome_count", 0) + 1)

    def replace_machine(self, machine_id: str, host: str) -> None:
        """The new machine keeps the ID. Revoking the old certificates keeps the two from both voting under it."""
        if machine_id not in self.fleet.machines_by_id:
            raise InputError(f"{self._fleet_path} has no hub machine {machine_id!r}")
        with self._edit_fleet() as document:
            machines = (machine for hub in document["hubs"] for machine in hub["machines"])
            next(machine for machine in machines if machine["id"] == machine_id)["host"] = host
            self._add_revocations(document, machine_id)
        self.renew_credentials([machine_id])

    def add_operator(self, operator_id: str) -> None:
        self._check_unused(operator_id)
        self._issue_credentials({operator_id: Role.OPERATOR}, DEFAULT_VALIDITY_DAYS)

    def revoke_credentials(self, holder_id: str) -> None:
        """Revoke every certificate that the node or operator `holder_id` was ever issued."""
        if not self._list_serials(holder_id):
            raise InputError(f"no certificate was issued to {holder_id!r}")
        with self._edit_fleet() as document:
            self._add_revocations(document, holder_id)

    def renew_credentials(self, holder_ids: Sequence[str], validity_days: int = DEFAULT_VALIDITY_DAYS) -> None:
        """Issue new keys and certificates. The previous ones stay valid, so they can be replaced at any pace."""
        roles = self._get_roles()
        if unknown_ids := [holder_id for holder_id in holder_ids if holder_id not in roles]:
            raise InputError(f"{unknown_ids[0]!r} is neither a node in {self._fleet_path} nor an operator")
        self._issue_credentials({holder_id: roles[holder_id] for holder_id in holder_ids}, validity_days)

    def find_expiring_ids(self, within_days: int) -> list[str]:
        """Return the holders whose unrevoked certificate expires `within_days`, and the nodes that never had one."""
        limit = datetime.now(UTC) + timedelta(days=within_days)
        newest = {certificate.id: certificate for certificate in self._issued}
        return [
            holder_id
            for holder_id in self._get_roles()
            if holder_id not in newest
            or (newest[holder_id].expiry < limit and newest[holder_id].serial not in self.fleet.revoked_certificates)
        ]

    def split_fleet(self) -> None:
        """Write each hub's fleet file. Parsing the file of a whole fleet would make a tower miss its deadlines."""
        for hub in self.fleet.hubs:
            part = msgspec.structs.replace(self.fleet, hubs=(hub,), towers=tuple(self.fleet.towers_by_hub_id[hub.id]))
            self._update_file(
                f"{HUBS_DIRECTORY}/{hub.id}.toml", HUB_FILE_HEADER + msgspec.toml.encode(_convert_to_tables(part))
            )

    def _update_file(self, name: str, content: bytes) -> None:
        if self._disk.get_size(name) is None or self._disk.read_file(name) != content:
            self._disk.write_file(name, content)
            self.changed_paths.append(self._fleet_path.parent / name)

    @contextlib.contextmanager
    def _edit_fleet(self) -> Iterator[Any]:
        """Yield the fleet file as a TOML document that keeps its comments, then validate it and replace the file."""
        document = tomlkit.parse(self._fleet_path.read_text(encoding="utf-8-sig"))
        yield document
        text = tomlkit.dumps(document)
        try:
            fleet = msgspec.toml.decode(text, type=Fleet)
        except msgspec.DecodeError as error:
            raise InputError(f"the change would make {self._fleet_path} invalid: {error}") from error
        check_addresses(fleet)
        check_fleet(fleet, fleet.cores_by_id)
        self._update_file(self._fleet_path.name, text.encode())
        self.fleet = fleet
        self.split_fleet()

    def _issue_credentials(self, roles: dict[str, Role], validity_days: int) -> None:
        expiry = datetime.now(UTC) + timedelta(days=validity_days)
        root = self._credentials_directory
        try:
            for holder_id, role in roles.items():
                serial = self._authority.issue_credentials(root / holder_id, holder_id, role, validity_days)
                self._issued.append(IssuedCertificate(holder_id, role, serial, expiry))
                self.changed_paths.append(root / holder_id)
        finally:
            self._disk.write_file(ISSUED_FILE, msgspec.json.encode(self._issued))

    def _add_revocations(self, document: Any, holder_id: str) -> None:
        serials = sorted(self.fleet.revoked_certificates.union(self._list_serials(holder_id)))
        document["revoked_certificates"] = tomlkit.item(serials).multiline(True)

    def _list_serials(self, holder_id: str) -> list[str]:
        return [certificate.serial for certificate in self._issued if certificate.id == holder_id]

    def _get_roles(self) -> dict[str, Role]:
        return (
            {certificate.id: certificate.role for certificate in self._issued if certificate.role is Role.OPERATOR}
            | dict.fromkeys(self.fleet.cores_by_id, Role.CORE)
            | dict.fromkeys(self.fleet.machines_by_id, Role.HUB)
            | dict.fromkeys(self.fleet.towers_by_id, Role.TOWER)
        )

    def _check_unused(self, holder_id: str) -> None:
        check_node_id(holder_id)
        if role := self._get_roles().get(holder_id):
            raise InputError(f"the ID {holder_id!r} is already in use, with role {role}")

    def _get_tower_index(self, tower_id: str) -> int:
        if tower_id not in self.fleet.towers_by_id:
            raise InputError(f"{self._fleet_path} has no tower {tower_id!r}")
        return self.fleet.towers.index(self.fleet.towers_by_id[tower_id])
