"""What a revert of the settings restores, and what it keeps."""

from collections.abc import Collection

from msgspec.structs import replace

from cellcascade.config.fleet import Fleet, Hub, Tower


def revert_fleet(previous: Fleet, current: Fleet, replaced_ids: Collection[str]) -> Fleet:
    """Return the members and revocations of `current`, with the settings, addresses and homes of `previous`.

    The hub machines in `replaced_ids` keep their new addresses, because the revocation of the old ones is final.
    """
    old_machines = {key: machine for key, machine in previous.machines_by_id.items() if key not in replaced_ids}

    def revert_hub(hub: Hub) -> Hub:
        machines = tuple(old_machines.get(machine.id, machine) for machine in hub.machines)
        return replace(previous.hubs_by_id.get(hub.id, hub), machines=machines)

    def revert_tower(tower: Tower) -> Tower:
        old = previous.towers_by_id.get(tower.id)
        if old is None or old.hub not in current.hubs_by_id:
            return tower
        has_lost_standby = isinstance(old.standby_hub, str) and old.standby_hub not in current.hubs_by_id
        return replace(old, standby_hub=True) if has_lost_standby else old

    return replace(
        previous,
        cores=tuple(previous.cores_by_id.get(core.id, core) for core in current.cores),
        hubs=tuple(map(revert_hub, current.hubs)),
        towers=tuple(map(revert_tower, current.towers)),
        settings_version=current.settings_version,
        revoked_certificates=previous.revoked_certificates | current.revoked_certificates,
        retired_authorities=previous.retired_authorities | current.retired_authorities,
    )
