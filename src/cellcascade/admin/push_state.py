"""What a deployment directory remembers of its pushes, and the check that it has made the newest one."""

import msgspec

from cellcascade.admin.deployment import AUTHORITY_DIRECTORY, Deployment
from cellcascade.errors import InputError
from cellcascade.settings.messages import Settings

STATE_FILE = f"{AUTHORITY_DIRECTORY}/push.v1.json"


class OpenPush(msgspec.Struct, frozen=True):
    """A push that has been neither confirmed nor reverted. After an interruption, the next push concludes it."""

    version: int
    previous_fleet: bytes
    """What a revert restores."""
    awaited_ids: set[str]
    """The nodes that were connected before it."""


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

    def has_signed(self, settings: Settings) -> bool:
        """Return False if `settings` are from another copy of the directory, and this one was not updated since."""
        is_superseded = settings.version < min(self.push_ids, default=0)
        return is_superseded or not settings.push_id or self.push_ids.get(settings.version) == settings.push_id


def check_directory(deployment: Deployment, state: PushState, version: int, candidates: list[Settings]) -> None:
    """Raise InputError unless `deployment` has everything in the core's newest settings, which have `version`.

    There are several `candidates` after concurrent pushes, and none if the core runs an earlier release.
    """
    if version > (own_version := deployment.fleet.settings_version):
        cause = f"{deployment.fleet_path.name} has settings_version {own_version}"
    elif candidates and not any(map(state.has_signed, candidates)):
        cause = "another copy of this directory pushed it"
    elif candidates and not any(map(deployment.authority.has_keys, candidates)):
        cause = f"{AUTHORITY_DIRECTORY}/ predates a step of a key rotation"
    else:
        return
    raise InputError(
        f"nothing was sent, because {deployment.fleet_path.absolute().parent} is out of date: the fleet has settings "
        f"version {version}, and {cause}. Use the copy that pushed last, or run `cellcascade fleet pull`. "
        "Then repeat the change"
    )
