"""The calls with which the machines of a hub replicate deltas. State travels only in responses."""

from typing import Annotated

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.delta.records import DeltaId
from cellcascade.delta.upload import Incarnations
from cellcascade.generation.messages import BlobChunk
from cellcascade.hub.deltas.verdicts import VerdictTable
from cellcascade.link.rpc import Method, Priority
from cellcascade.storage.blob_ref import BlobRef


class StateRequest(msgspec.Struct, frozen=True):
    deltas: dict[DeltaId, Incarnations] | None = None
    """The requested deltas, each with the incarnations from its header. None requests all deltas."""
    known_version: str | None = None
    """If this is the peer's current `version`, the response omits the verdicts and the copies."""
    incarnations: dict[str, int] = {}
    """From a recovering machine: the incarnation that it knows of each machine, itself included."""


class ReplicaState(msgspec.Struct, frozen=True, kw_only=True):
    incarnation: int
    """A random number that identifies the machine's process."""
    version: str
    is_durable: bool
    """False if the machine could not write `verdicts`. Only recovery uses such a state."""
    votable_ids: list[DeltaId] | None
    """None once the machine has recovered. Until then, its votes and refusals count only for these deltas."""
    head_generation: int
    stored_generations: dict[int, int]
    """See `StoredGenerations.get_lineages`."""
    max_horizon: int
    """The machine will take no payload with an older base generation from a tower."""
    verdicts: VerdictTable
    copies: dict[DeltaId, BlobRef]
    unreadable_ids: list[DeltaId] = []
    """The deltas of `verdicts` whose files may be intact, but are not in `copies`."""


class CopyRequest(msgspec.Struct, frozen=True):
    delta_id: DeltaId
    offset: Annotated[int, msgspec.Meta(ge=0, lt=1 << 48)]


READ_STATE = Method("delta.read_state.v3", StateRequest, ReplicaState, (Role.HUB,))
READ_COPY = Method("delta.read_copy.v1", CopyRequest, BlobChunk, (Role.HUB,), Priority.SYNC)
REPLICATE_DELTA = Method("delta.replicate.v3", StateRequest, ReplicaState, (Role.HUB,))
"""The peer reads the deltas' state and payloads from the caller, then responds with its own state."""
