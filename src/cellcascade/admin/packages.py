"""Builds the signed settings of the core, of each hub's machines and of each hub's towers."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence, Set
from datetime import timedelta

import msgspec
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from cellcascade.admin.deployment import Deployment, extract_hub_part
from cellcascade.config.fleet import Fleet, Hub, Role, Tower
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS, TrafficClass, compute_link_rate
from cellcascade.link.budget.http_budget import compute_share_mbps
from cellcascade.link.budget.tower_budget import build_tower_limits
from cellcascade.link.datagram.frames import CHUNK_BYTES
from cellcascade.link.identity.credentials import OPERATOR_UNITS, format_serial
from cellcascade.node.key_cutoff import KeyCutoff
from cellcascade.settings.encoding import encode_fleet, sign_settings
from cellcascade.settings.messages import IssuedCertificate, Package, Settings

_HUB_FETCH_SHARE = 0.25
"""The share of a hub machine's core budget that its settings get beside a model's download."""
_EXPIRY_TOLERANCE = timedelta(hours=1)
"""A record's expiry precedes that of its certificate by the duration of the command that issued it."""


def build_packages(
    deployment: Deployment,
    fleet: Fleet,
    version: int,
    former_hubs: dict[str, set[str]],
    replaced_ids: Set[str] = frozenset(),
    push_id: str = "",
    forced_ids: Set[str] = frozenset(),
    standby_trial_ids: Set[str] = frozenset(),
    key_cutoffs: Mapping[str, KeyCutoff] = {},
) -> list[Package]:
    """Return one package for each hub, and then the core's. A tower's `former_hubs` forward its new hub's package.

    Except for `forced_ids`, the towers in `former_hubs` get their package only after a hub has recorded their move.
    """
    authority, revoked = deployment.authority, fleet.revoked_certificates
    fleet = replace(fleet, settings_version=version, revoked_certificates=frozenset())
    unrevoked_ids, holder_ids = deployment.list_unrevoked_node_ids(), deployment.get_holder_ids()
    certificates = deployment.read_certificates(unrevoked_ids)
    moving_towers: defaultdict[str, list[Tower]] = defaultdict(list)
    for tower in fleet.towers:
        for hub_id in former_hubs.get(tower.id, set()) - {tower.hub}:
            moving_towers[hub_id].append(tower)

    moving_ids = former_hubs.keys() - forced_ids
    parts = {hub.id: _build_part(fleet, hub, moving_towers[hub.id]) for hub in fleet.hubs}
    records: defaultdict[str, list[IssuedCertificate]] = defaultdict(list)
    for record in deployment.list_issued():
        records[record.id].append(record)
    revoked_machines = {
        key: record.serial for key in fleet.machines_by_id for record in records[key] if record.serial in revoked
    }

    def build_package(
        hub: Hub | None,
        reader_ids: Sequence[str],
        revoked_serials: frozenset[str],
        issued: Sequence[IssuedCertificate] = (),
        is_for_machines: bool = False,
    ) -> Package:
        part, moving = fleet, []
        if hub:
            part, moving = parts[hub.id], moving_towers[hub.id]
        held = {node_id: certificates[node_id] for node_id in reader_ids if node_id in certificates}
        departing_ids = {key for key in part.node_ids if key not in unrevoked_ids or key in replaced_ids}
        settings = Settings(
            version=version,
            hub_id=hub.id if hub else None,
            fleet=encode_fleet(part),
            revoked_certificates=revoked_serials,
            retired_authorities=fleet.retired_authorities,
            authority_certificates=authority.encode_certificates(),
            verify_keys=authority.list_verify_keys(),
            serials={node_id: format_serial(certificate) for node_id, certificate in held.items()},
            departing_ids=frozenset(departing_ids.union(tower.id for tower in moving)),
            push_id=push_id,
            superseded_serials=frozenset(
                record.serial
                for node_id, certificate in held.items()
                for record in records[node_id]
                if record.serial != format_serial(certificate)
                and record.expiry + _EXPIRY_TOLERANCE >= certificate.not_valid_after_utc
            ),
            revoked_machines={key: serial for key, serial in revoked_machines.items() if key in part.machines_by_id},
            hub_ids=frozenset(fleet.hubs_by_id if is_for_machines else ()),
            moving_ids=frozenset(
                moving_ids.intersection(part.towers_by_id if is_for_machines else reader_ids) if hub else ()
            ),
            standby_trial_ids=frozenset(key for key in reader_ids if key in standby_trial_ids),
            key_cutoffs=dict(key_cutoffs) if is_for_machines and hub else {},
            issued=[record for record in issued if record.role in list(Role)],
            issued_restricted=[record for record in issued if record.role not in list(Role)],
        )
        # A hub selects a tower's package by these keys, so a reader without a certificate needs an entry too.
        encoded = {key: held[key].public_bytes(Encoding.DER) if key in held else b"" for key in reader_ids}
        return replace(sign_settings(settings, authority.list_private_keys()), certificates=encoded)

    def build_tower_package(hub: Hub, tower_ids: list[str]) -> Package:
        """A tower authenticates only the machines of the hubs in its part, and of a former hub to which it may revert.

        A serial number of an unknown holder may be theirs.
        """
        hub_ids = set(parts[hub.id].hubs_by_id).union(*(former_hubs.get(tower_id, ()) for tower_id in tower_ids))
        hub_ids &= fleet.hubs_by_id.keys()
        peer_ids = {None, *(machine.id for hub_id in hub_ids for machine in fleet.hubs_by_id[hub_id].machines)}
        serials = frozenset(serial for serial in revoked if holder_ids.get(serial) in peer_ids)
        return build_package(hub, tower_ids, serials)

    def build_hub_package(hub: Hub) -> Package:
        """A hub also forwards the packages of its guests, which name their home hubs as scope."""
        tower_ids: defaultdict[str, list[str]] = defaultdict(list)
        for tower in (fleet.towers_by_id[tower_id] for tower_id in parts[hub.id].towers_by_id):
            tower_ids[tower.hub].append(tower.id)
        forwarded = [build_tower_package(fleet.hubs_by_id[hub_id], ids) for hub_id, ids in tower_ids.items()]
        machine_ids = [machine.id for machine in hub.machines]
        issued = [record for node_id in (*machine_ids, *tower_ids[hub.id]) for record in records[node_id]]
        return replace(build_package(hub, machine_ids, revoked, issued, is_for_machines=True), forwarded=forwarded)

    core_records = [
        record
        for record in deployment.list_issued()
        if fleet.get_role(record.id) not in (Role.HUB, Role.TOWER)
        and (record.role in (Role.CORE, *OPERATOR_UNITS) or record.serial not in revoked)
    ]
    return [*map(build_hub_package, fleet.hubs), build_package(None, list(fleet.cores_by_id), revoked, core_records)]


def estimate_fetch_s(fleet: Fleet, node_ids: Collection[str], packages: Sequence[Package]) -> float:
    """Return how long the slowest hub machine and then the slowest tower of `node_ids` need for `packages`.

    A tower's package waits behind the chunks of a download. While escalations fill its link, both get only the share
    of sync.
    """
    fetch_s, hub_packages = 0.0, packages[:-1]
    if shares_mbps := [compute_share_mbps(fleet, key) for key in node_ids if key in fleet.machines_by_id]:
        size_bytes = max(len(msgspec.msgpack.encode(package)) for package in hub_packages)
        fetch_s += size_bytes / (_HUB_FETCH_SHARE * min(shares_mbps) * BYTES_PER_S_PER_MBPS)
    if budgets_mbps := [fleet.get_tower_budget_mbps(key) for key in node_ids if key in fleet.towers_by_id]:
        size_bytes = max((len(item.body) for package in hub_packages for item in package.forwarded), default=0)
        limits = build_tower_limits(fleet.links)
        rate = limits[TrafficClass.SYNC].rate_share * compute_link_rate(min(budgets_mbps), limits)
        fetch_s += (PeerSource.pipeline_depth + 1) * max(size_bytes, CHUNK_BYTES) / rate
    return fetch_s


def _build_part(fleet: Fleet, hub: Hub, moving_towers: list[Tower]) -> Fleet:
    """Return the part of `hub`, with `moving_towers` homed on it. The part may lack their standbys."""
    part = extract_hub_part(fleet, hub)
    towers = dict(part.towers_by_id)
    for tower in moving_towers:
        towers[tower.id] = replace(tower, hub=hub.id, standby_hub=bool(tower.standby_hub), labels={})
    return replace(part, towers=tuple(towers.values()))
