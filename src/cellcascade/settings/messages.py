"""The signed settings, and the calls that carry them from the operator to every node."""

from collections.abc import Container
from datetime import datetime
from typing import Literal

import msgspec

from cellcascade.config.fleet import NodeId, Role
from cellcascade.link.identity.credentials import format_group_serial
from cellcascade.link.identity.keyring import VerifyKey
from cellcascade.link.rpc import Empty, Method, OperatorRole, Priority
from cellcascade.node.key_cutoff import KeyCutoff

CORE_SCOPE = "_core"
"""A scope names the readers of a package: the core nodes, or, by its ID, one hub. No hub ID has an underscore."""
MAX_PACKAGE_BYTES = 64 << 20
"""The limit of an operator's call. One million revoked certificates need 42 MB."""
MAX_DRAINED_AGE_S = 20.0
"""The age limit of a report in LIST_DRAINED_MACHINES. A hub machine polls each site at least every 9 s."""
REVOCATIONS_LEASE_S = 10.0
"""A core node trusts its revocations for this long after it has started a successful read of the core's state."""
REVOCATIONS_UNCONFIRMED = (
    "the core may lack revocations, because it has yet to recover or to receive the settings of the last revocation; "
    "run this command in the deployment directory that has authority/"
)


class IssuedCertificate(msgspec.Struct, frozen=True, omit_defaults=True):
    id: str
    role: str
    """The organizational unit. Release 0.4.3 decodes only a Role, so it cannot renew a viewer as an administrator."""
    serial: str
    expiry: datetime
    is_pending: bool = False
    """The serial number is recorded before the certificate is written. An interrupted command may not have done so."""
    is_renewal: bool = False
    """Whether the issuing directory held the holder's previous certificate to be unrevoked."""
    revocation_count: int = 0
    """See `get_revocation_count`."""

    def is_revoked(self, revoked_serials: Container[str]) -> bool:
        return self.serial in revoked_serials or format_group_serial(self.id, self.revocation_count) in revoked_serials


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
    push_id: str = ""
    """Random. It distinguishes equal versions from different copies of the deployment directory."""
    superseded_serials: frozenset[str] = frozenset()
    """Earlier certificates of the nodes in `serials` that do not expire before their current ones."""
    revoked_machines: dict[str, str] = {}
    """For each hub machine in `fleet` that was ever revoked or replaced, its newest revoked serial number."""
    hub_ids: frozenset[str] = frozenset()
    """All hubs of the fleet, for a restored core. The settings of towers have none."""
    issued: list[IssuedCertificate] = []
    """For `fleet pull`. A hub's machines get the records of that hub's nodes, and the core those of other holders."""
    moving_ids: frozenset[str] = frozenset()
    """The towers that get a new hub or standby. A hub passes them these settings once the move is recorded."""
    issued_restricted: list[IssuedCertificate] = []
    """Like `issued`, for viewers and publishers. A core of release 0.4.3 could not decode them in that field."""
    standby_trial_ids: frozenset[str] = frozenset()
    """The moving towers whose home hub may be lost, although that is no reason to revert these settings."""
    key_cutoffs: dict[str, KeyCutoff] = {}
    """For hub machines: by serial number of a revoked hub machine, and by name of a retired authority."""

    @property
    def scope(self) -> str:
        return self.hub_id or CORE_SCOPE


class RevocationStatement(msgspec.Struct, frozen=True):
    """The revocations of a deployment directory, with which an operator proves the authority's key to a core node."""

    revoked_certificates: frozenset[str]
    retired_authorities: frozenset[str]
    nonces: frozenset[str]
    """From GET_NONCE. It prevents the replay of a statement from before a revocation."""


class Package(msgspec.Struct, frozen=True):
    body: bytes
    """Compressed Settings, or a RevocationStatement."""
    signatures: list[bytes]
    """One by each certificate authority that is not retired."""
    certificates: dict[str, bytes] = {}
    """DER certificates by node ID. A tower receives only its own."""
    forwarded: list["Package"] = []
    """The packages for towers: those of other hubs, for the towers that are moving to them, and the hub's own."""

    def select_forwarded(self, tower_id: str) -> "Package | None":
        return next((package for package in self.forwarded if tower_id in package.certificates), None)

    def restrict_to_node(self, node_id: str) -> "Package":
        return Package(self.body, self.signatures, {node_id: self.certificates.get(node_id, b"")})


class CoreSettings(msgspec.Struct, frozen=True):
    newest_version: int
    fleet: bytes
    """The fleet that the node runs."""
    package: Package | None = None
    """A package of `newest_version`, which proves that version."""
    adopted_serials: frozenset[str] = frozenset()
    """The revocations in `fleet` that came from other settings than its addresses."""
    nonce: str = ""
    """As from GET_NONCE. The command of release 0.4.3 takes a node without one for an older release."""
    report_delay_s: float = 0.0
    """After a start of the node, the remaining time in which a running node may not have reported yet."""
    registered_counts: dict[str, int] = {}
    """`TowerRegistry.rehome_counts`."""
    cutoff: KeyCutoff = KeyCutoff(None)
    """For a revocation at this moment."""


class VersionQuery(msgspec.Struct, frozen=True, omit_defaults=True):
    drained_version: int | None = None
    """The settings version of a hub machine whose hub has only departing towers and no unfolded delta."""
    needs_confirmed: bool = False
    """A hub machine asks its peer for the newest version that has passed its trial."""


class NodeProgress(msgspec.Struct, frozen=True, array_like=True):
    version: int
    """The newest version that has passed its trial on the node, and that the node has stored."""
    problem: str | None
    is_unstored: bool = False
    """Whether the node runs the settings that it has received, but cannot store them, and so confirms none."""


LIST_SETTINGS = Method("settings.list.v1", VersionQuery, dict[str, int], tuple(Role))
"""Returns the version of each scope that the caller needs."""
READ_SETTINGS = Method("settings.read.v1", str, Package, tuple(Role), Priority.SYNC)
READ_TOWER_SETTINGS = Method("settings.tower.v1", str, Package, (Role.HUB,), Priority.SYNC)
"""Returns the package of the tower with this ID to a hub that the tower calls although it has moved."""
OFFER_SETTINGS = Method("settings.offer.v1", Package, Empty, (Role.HUB,), Priority.SYNC)
"""Returns a hub's package to a core site that has lost it."""
LIST_DRAINED_MACHINES = Method("settings.drained.v1", Empty, list[str], (Role.OPERATOR,))
WRITE_SETTINGS = Method("settings.write.v1", Package, Empty, (Role.OPERATOR,))
GET_NONCE = Method("settings.nonce.v1", Empty, str, (Role.OPERATOR,), operator_role=OperatorRole.VIEWER)
"""Returns a value that is random for each start of the core node."""
WRITE_REVOCATIONS = Method(
    "settings.revocations.v1", Package, Empty, (Role.OPERATOR, Role.CORE), operator_role=OperatorRole.VIEWER
)
"""The authority's signature of the statement authorizes this call."""
WRITE_SIGNING_KEY = Method("settings.signing_key.v1", bytes, Empty, (Role.OPERATOR,))
GET_CORE_SETTINGS = Method("settings.core.v1", Empty, CoreSettings, (Role.OPERATOR,))
GET_PROGRESS = Method("settings.progress.v1", Empty, dict[str, NodeProgress], (Role.OPERATOR,))
"""Returns an entry for each connected node."""
GET_REPORTED_VERSIONS = Method("settings.reported.v1", Empty, dict[str, int], (Role.OPERATOR,))
"""Returns the last `NodeProgress.version` of each node that has reported since the site started."""
GET_STORED_VERSIONS = Method("settings.stored.v1", Empty, dict[str, int], (Role.OPERATOR,))
"""Like GET_REPORTED_VERSIONS, but includes the reports from before the site's start."""
