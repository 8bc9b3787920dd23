"""The operator's calls that protect the core's state against the loss of its disks."""

from typing import Annotated, Literal

import msgspec

from cellcascade.config.fleet import NodeId, Role
from cellcascade.generation.manifest import Signed
from cellcascade.link.rpc import Empty, Method, OperatorRole
from cellcascade.storage.blob_ref import BlobRef


class Exclusion(msgspec.Struct, frozen=True):
    hub_ids: Annotated[list[NodeId], msgspec.Meta(max_length=4096)]


class Confirmation(msgspec.Struct, frozen=True):
    request_id: str
    awaits_weights: bool = False
    """Whether the quorum must also store the models of the released generation."""
    awaits_import: bool = False
    """Whether it must store those and the models in trial. Only then can the response have a download's progress."""


class ConfirmationProgress(msgspec.Struct, frozen=True):
    is_stored: bool = True
    received_bytes: int = 0
    size_bytes: int = 0
    """Both are sums over the current downloads of all hub machines."""
    generation: int | None = None
    """With `is_stored`, the new number of an import whose trial a recovery has started again."""


class FirstImport(msgspec.Struct, frozen=True):
    is_unpublished: bool = False
    """Whether the deployment directory knows of no earlier import. It may be an old copy."""


class RecoveryStatus(msgspec.Struct, frozen=True):
    is_recovering: bool
    awaited_hub_ids: list[str]
    epoch: int | None = None
    """The core's `min_generation`, which each recovery raises. Release 0.5.0 sends none."""


class ArchivedBranch(msgspec.Struct, frozen=True):
    """A branch tip that has left the core for an archive."""

    manifest: Signed
    blobs: list[BlobRef]


class BackupIndex(msgspec.Struct, frozen=True):
    state: bytes
    """The core's encoded state."""
    generations: list[int]
    blobs: list[BlobRef]
    format_version: Literal[1] = 1
    archived_tips: list[int] = []
    """The branch tips that only the sites' archives hold. The client copies them into `branches`."""
    branches: dict[int, ArchivedBranch] = {}
    unlisted_archives: list[str] = []
    """The errors of the sites whose archives may have further tips."""
    absent_tips: list[int] = []
    """The tips that the release names, and that no connected site's archive lists."""


class RestoreProgress(msgspec.Struct, frozen=True):
    """The caller uploads the `missing` blobs, and repeats its request until `generations` is set."""

    generations: list[int] | None = None
    """The backup's generations that the core now retains."""
    missing: list[BlobRef] = []
    omitted: dict[int, str] = {}
    """The backup's other generations, each with the reason."""


_OPERATOR = (Role.OPERATOR,)
CONFIRM_REQUEST = Method(
    "operator.confirm.v2", Confirmation, ConfirmationProgress, _OPERATOR, operator_role=OperatorRole.PUBLISHER
)
"""Returns once a write quorum of hubs stores the request's release."""
CONFIRM_REMOVAL = Method("operator.confirm_removal.v1", Exclusion, Empty, _OPERATOR)
"""Returns once a write quorum of the other hubs stores the release and its generations."""
EXCLUDE_HUBS = Method("operator.exclude.v1", Exclusion, RecoveryStatus, _OPERATOR)
SKIP_LOST_NUMBERS = Method(
    "operator.skip_lost_numbers.v1", FirstImport, Empty, _OPERATOR, operator_role=OperatorRole.PUBLISHER
)
"""A core without generations moves to a random epoch, unless the directory and every tower show a new fleet."""
READ_BACKUP_INDEX = Method("operator.backup.v1", Empty, BackupIndex, _OPERATOR)
RESTORE_BACKUP = Method("operator.restore.v1", BackupIndex, RestoreProgress, _OPERATOR)
READ_SIGNED_MANIFEST = Method("operator.archived_signed_manifest.v1", int, Signed, (*_OPERATOR, Role.CORE))
"""Every site serves this from its own archive."""
RESTORE_BRANCH = Method("operator.restore_branch.v1", ArchivedBranch, list[BlobRef], _OPERATOR)
"""Writes the branch to the leader's archive, or returns the blobs that the caller must upload first."""
