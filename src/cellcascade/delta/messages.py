"""The calls with which a hub machine submits merged deltas to the core.

Only the leading core site serves them; any other site raises RetryLaterError. The core makes no durable claim: a
machine repeats OFFER_BATCH until each of its deltas is reported as folded.
"""

from typing import Annotated

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.delta.records import DeltaId, Refusal
from cellcascade.link.rpc import Method, Priority
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.storage.blob_ref import BlobRef

MAX_OFFER_COUNT = 1024
MAX_BATCH_DELTA_COUNT = 2048
"""With the longest node IDs, these limits keep each message within the size that the slowest uplink allows."""


class BatchOffer(msgspec.Struct, frozen=True):
    delta_ids: Annotated[list[DeltaId], msgspec.Meta(max_length=MAX_OFFER_COUNT)]
    """Deltas that the caller's hub has voted to accept."""
    refusals: Annotated[list[Refusal], msgspec.Meta(max_length=MAX_OFFER_COUNT)] = []
    """Recent refusals, for `cellcascade delta show`. They may be repeated."""
    holder_ids: Annotated[list[tuple[str, ...]], msgspec.Meta(max_length=MAX_OFFER_COUNT)] = []
    """For each of `delta_ids`, the machines that store its payload and verdict."""
    origin_hub_ids: Annotated[list[str], msgspec.Meta(max_length=MAX_OFFER_COUNT)] = []
    """The other hubs that have acknowledged some of `delta_ids`."""


class Overlap(msgspec.Struct, frozen=True):
    """The IDs, among those offered or submitted, that the core already has."""

    folded: list[DeltaId] = []
    """After an offer, those whose fold is final. Copies are deleted once two machines store `required`."""
    queued: list[DeltaId] = []
    """In an open round or a pending fold. The hub keeps its copies and offers them again."""
    required: list[int] = []
    """In the response to an offer: see `Release.list_required_generations`."""
    horizons: dict[str, int] = {}
    """In the response to an offer: the ledger's horizon of each of `origin_hub_ids`. Older deltas count as folded."""
    is_complete: bool = True
    """False while a recovered core reads folds back from the hubs. Any other delta may be in one of them."""
    refusals: list[Refusal] = []
    """In the response to an offer: those that a hub has reported to this site since the site's start."""
    saved: list[DeltaId] = []
    """In the response to an offer without `holder_ids`: the same for the deltas that two machines have stored."""


class BatchHeader(msgspec.Struct, frozen=True):
    """A machine sends one batch at a time; a new header replaces a partial upload."""

    batch: BlobRef
    """The encoded Batch."""
    horizon: int = 0
    """No delta of the batch has an older base. The core rejects the batch if its ledger has a later horizon."""


class Inventory(msgspec.Struct, frozen=True):
    horizon: int
    """The hub's horizon, for the next ledger."""
    generations: dict[int, int] = {}
    """The lineage of each complete generation that the machine offers. The core reads those that it has lost."""
    lineages: list[int] = []
    """The lineages of the machine's deltas, and of those that towers wait to offer again."""
    may_lack_generations: bool = False
    """See `StoredGenerations.may_lack_generations`."""
    first_head: int = 0
    """If not 0, the hub may have lost acknowledged deltas with a base up to this generation."""


class InventoryStatus(msgspec.Struct, frozen=True):
    horizon: int = 0
    """The hub's horizon in the core's ledger."""
    min_generation: int = 1
    """The first generation after the core last lost state."""
    required: list[int] = []
    """See `Release.list_required_generations`."""
    known: list[int] = []
    """The offered generations whose deltas are in `required`, or in a branch that is archived or has expired."""
    blocked_lineages: list[int] = []
    """The core takes no batch of these lineages yet: it awaits an offered generation, or its round is full."""
    min_base_generation: int = 0
    """The hub holds deltas with an older base: a generation that the core has yet to read back may contain them."""
    lineage_heads: dict[int, int] = {}
    """For each of `Inventory.lineages` that the core holds, a generation that the machine can download."""
    awaited_tower_ids: list[str] | None = None
    """Some of the towers that may still retain a delta up to `Inventory.first_head`. Release 0.4.3 cannot tell."""


OFFER_BATCH = Method("batch.offer.v2", BatchOffer, Overlap, (Role.HUB,))
SUBMIT_BATCH = Method("batch.submit.v2", UploadChunk[BatchHeader], UploadProgress[Overlap], (Role.HUB,), Priority.SYNC)
"""If the result names any ID, the core discarded the whole batch."""
REPORT_INVENTORY = Method("batch.inventory.v1", Inventory, InventoryStatus, (Role.HUB,))
