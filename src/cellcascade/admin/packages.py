"""Builds the signed settings of the core and of each hub."""

from collections import defaultdict

from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from cellcascade.admin.deployment import Deployment, extract_hub_part
from cellcascade.config.fleet import Fleet, Tower
from cellcascade.settings.encoding import encode_fleet, sign_settings
from cellcascade.settings.messages import Package, Settings


def build_packages(
    deployment: Deployment, fleet: Fleet, version: int, former_hubs: dict[str, set[str]]
) -> list[Package]:
    """Return one package for each hub, and then the core's. A tower's `former_hubs` forward its new hub's package."""
    authority, fleet = deployment.authority, replace(fleet, settings_version=version)
    unrevoked_ids = deployment.list_unrevoked_node_ids()
    certificates = deployment.read_certificates(unrevoked_ids)
    moving_towers: defaultdict[str, list[Tower]] = defaultdict(list)
    for tower in fleet.towers:
        for hub_id in former_hubs.get(tower.id, set()) - {tower.hub}:
            moving_towers[hub_id].append(tower)

    def build_package(hub_id: str | None, part: Fleet, holder_ids: list[str]) -> Package:
        held = {node_id: certificates[node_id] for node_id in holder_ids if node_id in certificates}
        moving_ids = {tower.id for tower in moving_towers[hub_id or ""]}
        settings = Settings(
            version=version,
            hub_id=hub_id,
            fleet=encode_fleet(part),
            revoked_certificates=fleet.revoked_certificates,
            retired_authorities=fleet.retired_authorities,
            authority_certificates=authority.encode_certificates(),
            verify_keys=authority.list_verify_keys(),
            serials={node_id: f"{certificate.serial_number:x}" for node_id, certificate in held.items()},
            departing_ids=frozenset(part.node_ids) - unrevoked_ids | moving_ids,
        )
        encoded = {node_id: certificate.public_bytes(Encoding.DER) for node_id, certificate in held.items()}
        return replace(sign_settings(settings, authority.list_private_keys()), certificates=encoded)

    packages = {}
    for hub in fleet.hubs:
        part = extract_hub_part(fleet, hub)
        holder_ids = [*part.machines_by_id, *part.towers_by_id]
        part = replace(part, towers=(*part.towers, *(replace(tower, hub=hub.id) for tower in moving_towers[hub.id])))
        packages[hub.id] = build_package(hub.id, part, holder_ids)

    def list_forwarded(hub_id: str) -> list[Package]:
        moved: defaultdict[str, dict[str, bytes]] = defaultdict(dict)
        for tower in moving_towers[hub_id]:
            moved[tower.hub][tower.id] = packages[tower.hub].certificates.get(tower.id, b"")
        return [replace(packages[new_hub_id], certificates=encoded) for new_hub_id, encoded in moved.items()]

    hub_packages = [replace(package, forwarded=list_forwarded(hub_id)) for hub_id, package in packages.items()]
    return [*hub_packages, build_package(None, fleet, list(fleet.cores_by_id))]
