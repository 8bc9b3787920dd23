"""The operator's calls that protect the core's state against the loss of its disks."""

from typing import Annotated, Literal

import msgspec

from cellcascade.config.fleet import NodeId, Role
from cellcascade.link.rpc import Empty, Method
from cellcascade.storage.blob_ref import BlobRef


class Exclusion(msgspec.Struct, frozen=True):
    hub_ids: Annotated[list[NodeId], msgspec.Meta(max_length=4096)]
    unix_time_s: float = 0.0
    """The operator's wall clock, with which the core checks its own."""


class NewFleet(msgspec.Struct, frozen=True):
    requires_hub: bool = False
    """Whether one hub must report that it has no generation. The operator's directory may be an old copy."""


class Confirmation(msgspec.Struct, frozen=True):
    request_id: str
    awaits_weights: bool = False
    """Whether a hub must also store the generation that the request committed, or a later released one."""
    requires_hub: bool = False
    """Whether the call fails if no hub is connected."""
    requires_all_cores: bool = False
    """Whether the call fails if no hub is connected and a core node lacks the commit."""


class RecoveryStatus(msgspec.Struct, frozen=True):
    is_recovering: bool
    awaited_hub_ids: list[str]


class BackupIndex(msgspec.Struct, frozen=True):
    state: bytes
    """The core's encoded state."""
    generations: list[int]
    blobs: list[BlobRef]
    format_version: Literal[1] = 1


class RestoreProgress(msgspec.Struct, frozen=True):
    """The caller uploads the `missing` blobs, and repeats its request until `generations` is set."""

    generations: list[int] | None = None
    """The backup's generations that the core now retains."""
    missing: list[BlobRef] = []
    omitted: dict[int, str] = {}
    """The backup's other generations, each with the reason."""


_OPERATOR = (Role.OPERATOR,)
DECLARE_NEW_FLEET = Method("operator.declare_new.v1", NewFleet, Empty, _OPERATOR)
"""States that nothing was ever published, so an empty core need not wait for the hubs."""
CONFIRM_REQUEST = Method("operator.confirm.v2", Confirmation, Empty, _OPERATOR)
"""Returns once a hub holds the request's release or, without `requires_hub`, if no hub is connected."""
EXCLUDE_HUBS = Method("operator.exclude.v1", Exclusion, RecoveryStatus, _OPERATOR)
READ_BACKUP_INDEX = Method("operator.backup.v1", Empty, BackupIndex, _OPERATOR)
RESTORE_BACKUP = Method("operator.restore.v1", BackupIndex, RestoreProgress, _OPERATOR)
