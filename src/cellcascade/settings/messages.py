"""The signed settings, and the calls that carry them from the operator to every node."""

from typing import Literal

import msgspec

from cellcascade.config.fleet import NodeId, Role
from cellcascade.link.identity.keyring import VerifyKey
from cellcascade.link.rpc import Empty, Method, Priority

CORE_SCOPE = "_core"
"""A scope names the readers of a package: the core nodes, or, by its ID, one hub. No hub ID has an underscore."""


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    version: int
    hub_id: NodeId | None
    fleet: bytes
    """The scope's fleet file as JSON, less its revocations. A node that cannot decode it applies the other fields."""
    revoked_certificates: frozenset[str]
    retired_authorities: frozenset[str]
    authority_certificates: bytes
    """The content of `ca.pem`."""
    verify_keys: list[VerifyKey]
    serials: dict[str, str]
    """The serial number of the current certificate of each of the scope's nodes."""
    departing_ids: frozenset[str]
    """The nodes in `fleet` that are revoked or replaced, or are moving to another hub."""

    @property
    def scope(self) -> str:
        return self.hub_id or CORE_SCOPE


class Package(msgspec.Struct, frozen=True):
    body: bytes
    """Compressed Settings."""
    signatures: list[bytes]
    """One by each certificate authority that is not retired."""
    certificates: dict[str, bytes] = {}
    """DER certificates by node ID. A tower receives only its own."""
    forwarded: list["Package"] = []
    """The packages for towers: those of other hubs, for the towers that are moving to them, and the hub's own."""


class CoreSettings(msgspec.Struct, frozen=True):
    newest_version: int
    fleet: bytes
    """The fleet that the node runs."""


class NodeProgress(msgspec.Struct, frozen=True, array_like=True):
    version: int
    """The newest version that has passed its trial on the node."""
    problem: str | None


LIST_SETTINGS = Method("settings.list.v1", Empty, dict[str, int], (Role.TOWER, Role.HUB, Role.CORE))
"""Returns the version of each scope that the caller needs."""
READ_SETTINGS = Method("settings.read.v1", str, Package, (Role.TOWER, Role.HUB, Role.CORE), Priority.SYNC)
WRITE_SETTINGS = Method("settings.write.v1", Package, Empty, (Role.OPERATOR,))
WRITE_SIGNING_KEY = Method("settings.signing_key.v1", bytes, Empty, (Role.OPERATOR,))
GET_CORE_SETTINGS = Method("settings.core.v1", Empty, CoreSettings, (Role.OPERATOR,))
GET_PROGRESS = Method("settings.progress.v1", Empty, dict[str, NodeProgress], (Role.OPERATOR,))
"""Returns an entry for each connected node."""
