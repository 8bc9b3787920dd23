"""Brings an old copy of the deployment directory up to the signed settings that the core holds."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Set
from dataclasses import dataclass
from typing import TypeVar

from cryptography import x509
from msgspec.structs import replace

from cellcascade.admin.core_calls import call_majority, call_nodes, format_errors
from cellcascade.admin.deployment import Deployment
from cellcascade.admin.push_state import STATE_FILE, PushState
from cellcascade.config.fleet import CoreNode, Fleet, HubMachine
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import decode_certificate, format_serial
from cellcascade.link.rpc import Empty, RejectedError, Transport, UnreachableError
from cellcascade.settings import messages
from cellcascade.settings.encoding import decode_fleet, encode_fleet, verify_settings
from cellcascade.settings.messages import CORE_SCOPE, Package, Settings

ScopePackages = dict[str, tuple[Settings, Package]]
NodeT = TypeVar("NodeT", CoreNode, HubMachine)


@dataclass(frozen=True)
class PullResult:
    version: int
    previous_fleet_path: str | None = None
    """Where the replaced fleet file is, if it differed."""
    revoked_ids: tuple[str, ...] = ()
    """The holders that this directory has revoked, and the fleet has not."""
    superseded_ids: tuple[str, ...] = ()
    """The nodes whose private keys have changed."""
    is_rotating: bool = False


async def pull_settings(deployment: Deployment, transport: Transport) -> PullResult:
    """Adopt the members, settings, certificates and keys of the fleet. A repeated call finishes an interrupted one."""
    authority, state = deployment.authority, deployment.read_state(STATE_FILE, PushState)
    running, packages = await _read_packages(deployment, transport)
    # Another copy may have published, and an empty core does not prove otherwise, even if there is nothing to pull.
    all_settings = sorted((settings for settings, _ in packages.values()), key=lambda settings: settings.version)
    own_version = deployment.fleet.settings_version
    newest = all_settings[-1] if all_settings else None
    certificates = dict(_list_certificates(deployment, [package for _, package in packages.values()]))
    # The settings of an earlier release have no push ID, so only their certificates reveal an old authority/.
    lacks_records = bool(newest and not newest.push_id and deployment.list_unrecorded_ids(certificates))
    is_core_behind = newest is not None and newest.version < min([own_version, *state.push_ids])
    if newest is None or (is_core_behind and not lacks_records):
        raise InputError(
            f"the core has settings version {newest.version if newest else 0}, and {deployment.fleet_path} has "
            f"{own_version}; there is nothing to pull. Run `cellcascade fleet push`"
        )
    if newest.version <= own_version and state.has_signed(newest) and authority.has_keys(newest) and not lacks_records:
        return PullResult(newest.version)
    fleet = _merge_fleets(
        decode_fleet(packages[CORE_SCOPE][0].fleet) if CORE_SCOPE in packages else running, all_settings
    )
    holder_ids, sent_fleet = deployment.get_holder_ids(), encode_fleet(fleet)
    unsent_serials = deployment.fleet.revoked_certificates - fleet.revoked_certificates
    revoked_ids = {holder_ids[serial] for serial in unsent_serials & holder_ids.keys()}
    issued = [record for settings in all_settings for record in (*settings.issued, *settings.issued_restricted)]
    sent_serials = {*(record.serial for record in issued), *map(format_serial, certificates.values())}
    renewed_serials = _list_revoked_renewals(deployment, fleet.revoked_certificates, sent_serials)
    authority.adopt_keys(newest)
    superseded_ids = deployment.adopt_certificates(issued, certificates)
    serials = {record.serial for record in issued if record.id in revoked_ids}
    serials.update(format_serial(certificates[holder_id]) for holder_id in revoked_ids & certificates.keys())
    fleet = replace(
        deployment.fleet if is_core_behind else _keep_unsent_watermarks(fleet, deployment.fleet, state),
        settings_version=max(newest.version, own_version),
        revoked_certificates=fleet.revoked_certificates | unsent_serials | serials | renewed_serials,
        retired_authorities=frozenset(authority.list_retired_names()),
    )
    previous_path = deployment.replace_fleet(fleet)
    deployment.update_shared_keys()
    # No rotation step counts as confirmed. This write is last, because it permits pushes.
    state = PushState(
        _find_former_hubs(fleet, all_settings),
        key_step=-1,
        push_ids={newest.version: newest.push_id},
        sent_record_count=len(deployment.list_issued()),
        sent_fleet=sent_fleet,
        # The other copy's push may have ended without a quorum of hubs.
        has_unconfirmed_revocations=bool(fleet.revoked_certificates or fleet.retired_authorities),
        key_cutoffs={key: cutoff for settings in all_settings for key, cutoff in settings.key_cutoffs.items()},
    )
    deployment.write_state(STATE_FILE, state)
    return PullResult(
        newest.version,
        str(previous_path) if previous_path else None,
        tuple(sorted(revoked_ids)),
        tuple(superseded_ids),
        authority.has_overlapping_keys(),
    )


def _keep_unsent_watermarks(fleet: Fleet, own: Fleet, state: PushState) -> Fleet:
    """Return `fleet` with the watermark directories that `fleet migrate` has added to `own`, and no push has sent."""
    unsent = _collect_watermarks(own)
    for node_id in _collect_watermarks(decode_fleet(state.sent_fleet)) if state.sent_fleet else ():
        unsent.pop(node_id, None)

    def update_node(node: NodeT) -> NodeT:
        return replace(node, watermark_directory=node.watermark_directory or unsent.get(node.id))

    hubs = tuple(replace(hub, machines=tuple(update_node(node) for node in hub.machines)) for hub in fleet.hubs)
    return replace(fleet, cores=tuple(update_node(node) for node in fleet.cores), hubs=hubs)


def _collect_watermarks(fleet: Fleet) -> dict[str, str]:
    nodes: list[CoreNode | HubMachine] = [*fleet.cores, *fleet.machines_by_id.values()]
    return {node.id: node.watermark_directory for node in nodes if node.watermark_directory}


def _list_revoked_renewals(deployment: Deployment, revoked_serials: Set[str], sent_serials: Set[str]) -> set[str]:
    """Return the certificates that `deployment` renewed while it did not know of the holder's revocation.

    A fleet file that was copied in since then has that revocation. Records of earlier releases lack `is_renewal`.
    """
    unsent = [record for record in deployment.list_issued() if record.serial not in sent_serials]
    new_serials = revoked_serials - deployment.fleet.revoked_certificates
    return deployment.list_successor_serials(
        new_serials, {record.serial for record in unsent}
    ) | deployment.list_successor_serials(revoked_serials, {record.serial for record in unsent if record.is_renewal})


async def read_pushed_certificates(
    deployment: Deployment, transport: Transport, core_ids: Iterable[str]
) -> dict[str, x509.Certificate]:
    """Return each node's newest certificate in the packages of `core_ids`, which must all answer."""
    packages: ScopePackages = {}
    _, errors = await call_nodes(core_ids, lambda core_id: _merge_packages(deployment, transport, core_id, packages))
    if errors:
        raise UnreachableError(f"nothing was sent, because the pushed settings were not read: {format_errors(errors)}")
    return dict(_list_certificates(deployment, [package for _, package in packages.values()]))


async def _read_packages(deployment: Deployment, transport: Transport) -> tuple[Fleet, ScopePackages]:
    """Return the fleet that the core runs, and the newest verified package of each scope."""
    packages: ScopePackages = {}

    async def read_core(core_id: str) -> bytes:
        await _merge_packages(deployment, transport, core_id, packages)
        return (await transport.call_method(core_id, messages.GET_CORE_SETTINGS, Empty())).fleet

    fleets, _ = await call_majority(deployment.fleet, read_core)
    return decode_fleet(fleets[0]), packages


async def _merge_packages(deployment: Deployment, transport: Transport, core_id: str, packages: ScopePackages) -> None:
    """Update `packages` with the newer ones that `core_id` holds."""
    versions = await transport.call_method(core_id, messages.LIST_SETTINGS, messages.VersionQuery())
    for scope, version in versions.items():
        if version > (packages[scope][0].version if scope in packages else 0):
            package = await transport.call_method(core_id, messages.READ_SETTINGS, scope)
            settings = verify_core_package(deployment, package)
            if settings.scope not in packages or settings.version > packages[settings.scope][0].version:
                packages[settings.scope] = settings, package


def verify_core_package(deployment: Deployment, package: Package) -> Settings:
    """Raise RejectedError, so that a core node with an invalid package counts as failed."""
    try:
        return verify_settings(package, deployment.authority.encode_certificates(include_retired=True))
    except InputError as error:
        raise RejectedError(f"this deployment directory cannot verify its settings: {error}") from error


def _merge_fleets(fleet: Fleet, all_settings: list[Settings]) -> Fleet:
    """Apply the hubs' settings that are newer than `fleet`, as after an interrupted push or a restore of the core."""
    hubs, towers, base_version = dict(fleet.hubs_by_id), dict(fleet.towers_by_id), fleet.settings_version
    revoked = fleet.revoked_certificates.union(*(settings.revoked_certificates for settings in all_settings))
    for settings in all_settings:
        if settings.hub_id and settings.version > base_version:
            fleet = decode_fleet(settings.fleet)
            hubs |= fleet.hubs_by_id
            towers = {
                key: tower for key, tower in towers.items() if tower.hub != settings.hub_id or key in fleet.towers_by_id
            }
            for tower in fleet.towers:  # A former hub also lists a tower that is moving.
                if tower.id not in settings.departing_ids or towers.get(tower.id, tower).hub == settings.hub_id:
                    towers[tower.id] = replace(tower, labels=towers.get(tower.id, tower).labels)  # Hubs have none.
    return replace(fleet, hubs=tuple(hubs.values()), towers=tuple(towers.values()), revoked_certificates=revoked)


def _list_certificates(deployment: Deployment, packages: list[Package]) -> Iterator[tuple[str, x509.Certificate]]:
    """Yield each node's certificates, oldest version first."""
    parts = [part for package in packages for part in (package, *package.forwarded)]
    verified = sorted(
        ((verify_core_package(deployment, part), part) for part in parts), key=lambda item: item[0].version
    )
    for settings, part in verified:
        for node_id, serial in settings.serials.items():
            data = part.certificates.get(node_id, b"")
            if certificate := decode_certificate(data, serial, settings.authority_certificates):
                yield node_id, certificate


def _find_former_hubs(fleet: Fleet, all_settings: list[Settings]) -> dict[str, set[str]]:
    former_hubs: defaultdict[str, set[str]] = defaultdict(set)
    for settings in all_settings:
        if settings.hub_id in fleet.hubs_by_id:
            for tower_id in settings.moving_ids:
                former_hubs.setdefault(tower_id, set())
            for tower in decode_fleet(settings.fleet).towers:
                if (current := fleet.towers_by_id.get(tower.id)) and current.hub != tower.hub:
                    former_hubs[tower.id].update((tower.hub, current.hub))
    return dict(former_hubs)
