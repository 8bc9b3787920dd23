"""What a deployment directory remembers of its pushes, and the check that it has made the newest one."""

from collections.abc import Iterator, Mapping, Set

import msgspec

from cellcascade.admin import AUTHORITY_DIRECTORY
from cellcascade.admin.deployment import Deployment
from cellcascade.config.fleet import Fleet, Role, Tower
from cellcascade.errors import InputError
from cellcascade.node.key_cutoff import KeyCutoff
from cellcascade.settings.encoding import decode_fleet
from cellcascade.settings.messages import Settings

STATE_FILE = f"{AUTHORITY_DIRECTORY}/push.v1.json"
MAX_REHOME_COUNT = 1 << 31
"""A tower states its own count to the core. A higher one is false, and is not adopted."""
_MERGED_SETTINGS = frozenset({"settings_version", "revoked_certificates", "retired_authorities", "rehome_count"})


class OpenPush(msgspec.Struct, frozen=True):
    """A push that has been neither confirmed nor reverted. After an interruption, the next push concludes it."""

    version: int
    previous_fleet: bytes
    """What a revert restores."""
    awaited_ids: set[str]
    """The nodes that were connected before it."""
    start_time_s: float = 0.0
    """Unix time."""


class PushState(msgspec.Struct):
    former_hubs: dict[str, set[str]] = {}
    """The hubs that keep serving each moved tower, until it has confirmed its new one."""
    key_step: int = 0
    """The authority's last rotation step that was sent."""
    key_step_version: int = 0
    key_step_pending_ids: set[str] = set()
    push_ids: dict[int, str] = {}
    """By version, the last settings that a majority of the core nodes stored, and those that were signed since."""
    open_push: OpenPush | None = None
    sent_record_count: int = 0
    """The number of certificate records that the directory had when it last signed or pulled settings."""
    sent_fleet: bytes = b""
    """The last fleet that a majority of the core nodes stored, or that was pulled."""
    has_unconfirmed_revocations: bool = False
    """Whether a push has sent revocations or retirements of which no write quorum of hubs has a record."""
    former_standbys: dict[str, set[str]] = {}
    """For each tower with an unconfirmed change of its hub or standby, the standbys that it may still poll."""
    unstored_counts: dict[str, int] = {}
    """The `rehome_count` of each moving tower in signed settings that only a minority of the core nodes may store."""
    sent_file_name: str = ""
    """The fleet file of the last push. The commands of earlier releases delete this field."""
    key_cutoffs: dict[str, KeyCutoff] = {}
    """See `Settings.key_cutoffs`."""
    unrecorded_watermark_ids: set[str] = set()
    """The towers whose `watermark_directory` was sent, but not confirmed by two machines of each of their hubs."""

    def add_key_cutoffs(self, deployment: Deployment, cutoff: KeyCutoff) -> None:
        """Give `cutoff` to each revoked hub machine's key and each retired authority that has none."""
        fleet, holder_ids = deployment.fleet, deployment.get_holder_ids()
        machine_ids = {record.id for record in deployment.list_issued() if record.role == Role.HUB}
        serials = (serial for serial in fleet.revoked_certificates if holder_ids.get(serial) in machine_ids)
        self.key_cutoffs = dict.fromkeys((*serials, *fleet.retired_authorities), cutoff) | self.key_cutoffs

    def assign_rehome_counts(
        self, previous: Fleet, fleet: Fleet, registered_counts: Mapping[str, int] = {}
    ) -> dict[str, int]:
        """Return the counts that `fleet` must raise in order to follow `previous`, the newest stored settings.

        `registered_counts` are from the core, which also knows removed towers and moves by copied files.

        Invariant: each change of a tower's hub or standby raises its count, and nothing lowers it. A hub's record or
        an image from an earlier placement therefore never matches a later one, even after a revert.
        """
        counts = {tower.id: tower.rehome_count for tower in previous.towers}
        counts |= {old.id: old.rehome_count + 1 for old, _ in list_moves(previous, fleet)}
        counts |= {key: max(count + 1, counts.get(key, 0)) for key, count in self.unstored_counts.items()}
        for tower in fleet.towers:
            if max(tower.rehome_count, counts.get(tower.id, 0)) < registered_counts.get(tower.id, 0) < MAX_REHOME_COUNT:
                counts[tower.id] = registered_counts[tower.id] + 1
        return {tower.id: counts[tower.id] for tower in fleet.towers if tower.rehome_count < counts.get(tower.id, 0)}

    def add_moves(self, previous: Fleet, fleet: Fleet) -> None:
        for old, tower in list_moves(previous, fleet):
            if old.hub != tower.hub:
                self.former_hubs.setdefault(tower.id, set()).update((old.hub, tower.hub))
            standby_ids = self.former_standbys.setdefault(tower.id, set())
            if standby_id := previous.standby_hub_ids.get(tower.id):
                standby_ids.add(standby_id)

    def remove_moves(self, tower_ids: Set[str]) -> bool:
        """Return whether any of `tower_ids` was moving."""
        moved_ids = tower_ids & {*self.former_hubs, *self.former_standbys}
        for tower_id in moved_ids:
            self.former_hubs.pop(tower_id, None)
            self.former_standbys.pop(tower_id, None)
        return bool(moved_ids)

    def list_forwarding_hubs(self, fleet: Fleet) -> dict[str, set[str]]:
        """Return the hubs that must keep each moving tower. Its standby in `fleet` forwards its settings anyway."""
        return self.former_hubs | {
            key: (standby_ids - {fleet.standby_hub_ids.get(key)}).union(self.former_hubs.get(key, ()))
            for key, standby_ids in self.former_standbys.items()
        }

    def is_stranded(self, tower: Tower, fleet: Fleet) -> bool:
        """Return whether `tower` has not confirmed its move, and knows no hub of `fleet`."""
        hub_ids = self.former_hubs.get(tower.id, set()) - {tower.hub}
        return bool(hub_ids) and hub_ids.union(self.former_standbys.get(tower.id, ())).isdisjoint(fleet.hubs_by_id)

    def has_signed(self, settings: Settings) -> bool:
        """Return False if `settings` are from another copy of the directory, and this one was not updated since."""
        is_superseded = settings.version < min(self.push_ids, default=0)
        return is_superseded or not settings.push_id or self.push_ids.get(settings.version) == settings.push_id


def list_moves(previous: Fleet, fleet: Fleet) -> list[tuple[Tower, Tower]]:
    """Return the old and the new entry of each tower whose hub or standby differs, or whose count has risen."""

    def is_moved(old: Tower, tower: Tower) -> bool:
        is_standby_changed = previous.standby_hub_ids.get(old.id) != fleet.standby_hub_ids.get(old.id)
        return old.hub != tower.hub or is_standby_changed or old.rehome_count < tower.rehome_count

    return [
        (old, tower) for tower in fleet.towers if (old := previous.towers_by_id.get(tower.id)) and is_moved(old, tower)
    ]


def is_push_unfinished(deployment: Deployment, holder_id: str) -> bool:
    """Return whether a command that issued the certificate of `holder_id` may have ended before its push did."""
    state = deployment.read_state(STATE_FILE, PushState)
    unsent_records = deployment.list_issued()[state.sent_record_count :]
    return state.open_push is not None or any(record.id == holder_id for record in unsent_records)


def _list_members(fleet: Fleet) -> set[tuple[str, str, str]]:
    """Return the ID, hub and host of each node. A tower has no host."""
    return (
        {(core.id, "", core.host) for core in fleet.cores}
        | {(machine.id, hub.id, machine.host) for hub in fleet.hubs for machine in hub.machines}
        | {(tower.id, tower.hub, "") for tower in fleet.towers}
    )


def _is_restored_file(deployment: Deployment, state: PushState, settings: Settings) -> bool:
    """Return whether the operator has replaced the file of the last push with an earlier one of the same members."""
    return (
        state.sent_file_name == deployment.fleet_path.name
        and state.push_ids.get(settings.version) == settings.push_id
        and settings.hub_id is None
        and _list_members(decode_fleet(settings.fleet)) == _list_members(deployment.fleet)
    )


def list_changed_settings(previous: Fleet, fleet: Fleet) -> list[str]:
    """Return the paths of the values that differ, except those that each push merges or sets itself."""
    old, new = (dict(_flatten_settings(msgspec.to_builtins(item), "")) for item in (previous, fleet))
    return sorted(path for path in old.keys() | new.keys() if old.get(path) != new.get(path))


def _flatten_settings(value: object, path: str) -> Iterator[tuple[str, object]]:
    if isinstance(value, dict):
        for key in value.keys() - _MERGED_SETTINGS:
            yield from _flatten_settings(value[key], f"{path}.{key}" if path else key)
    elif isinstance(value, list | tuple) and all(isinstance(item, dict) for item in value):
        for index, item in enumerate(value):
            yield from _flatten_settings(item, f"{path}.{item.get('id', index)}")
    else:
        yield path, value


def check_directory(
    deployment: Deployment, state: PushState, version: int, candidates: list[Settings], unrecorded_ids: list[str]
) -> None:
    """Raise InputError unless `deployment` has everything in the core's newest settings, which have `version`.

    There are several `candidates` after concurrent pushes, and none if the core runs an earlier release.
    `unrecorded_ids` are the nodes whose pushed certificates `deployment` has no record of.
    """
    own_version = deployment.fleet.settings_version
    if version > own_version and not any(_is_restored_file(deployment, state, item) for item in candidates):
        cause = f"{deployment.fleet_path.name} has settings_version {own_version}"
    elif candidates and not any(map(state.has_signed, candidates)):
        cause = "another copy of this directory pushed it"
    elif candidates and not any(map(deployment.authority.has_keys, candidates)):
        cause = f"{AUTHORITY_DIRECTORY}/ predates a step of a key rotation"
    elif unrecorded_ids:
        cause = f"{AUTHORITY_DIRECTORY}/ has no record of the certificate of {min(unrecorded_ids)}"
    else:
        return
    raise InputError(
        f"nothing was sent, because {deployment.fleet_path.absolute().parent} is out of date: the fleet has settings "
        f"version {version}, and {cause}. Use the copy that pushed last, or run `cellcascade fleet pull`. "
        "Then repeat the change"
    )
