"""The checks of a fleet file that a daemon runs when it starts and when the file changes."""

from collections.abc import Collection

from cellcascade.config.fleet import Fleet, Role
from cellcascade.generation.transfer_time import check_recovery_time
from cellcascade.link.budget.http_budget import compute_share_mbps


def check_fleet(fleet: Fleet, node_ids: Collection[str]) -> None:
    """Raise InputError if a budget is too small. A core checks every hub; other nodes check only their own."""
    hub_ids = {fleet.get_hub(node_id).id for node_id in node_ids if fleet.get_role(node_id) in (Role.TOWER, Role.HUB)}
    for core_id in fleet.cores_by_id.keys() & node_ids:
        compute_share_mbps(fleet, core_id)
        hub_ids.update(fleet.hubs_by_id)
    check_recovery_time(fleet, fleet.capacity, (hub for hub in fleet.hubs if hub.id in hub_ids))
