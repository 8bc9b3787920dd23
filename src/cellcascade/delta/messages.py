"""The calls with which a hub machine submits merged deltas to the core.

Only the leading core site serves them; any other site raises RetryLaterError. The core makes no durable claim: a
machine repeats OFFER_BATCH until each of its deltas is reported as folded.
"""

from typing import Annotated

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.delta.records import DeltaId, Refusal
from cellcascade.link.rpc import Method, Priority
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.storage.blob_ref import BlobRef

MAX_OFFER_COUNT = 1024
MAX_BATCH_DELTA_COUNT = 2048
"""With the longest node IDs, these limits keep each message within the size that the slowest uplink allows."""


class BatchOffer(msgspec.Struct, frozen=True):
    delta_ids: Annotated[list[DeltaId], msgspec.Meta(max_length=MAX_OFFER_COUNT)]
    """Saved deltas that the caller holds on its disk."""
    refusals: Annotated[list[Refusal], msgspec.Meta(max_length=MAX_OFFER_COUNT)] = []
    """Recent refusals, for `cellcascade delta show`. They may be repeated."""


class Overlap(msgspec.Struct, frozen=True):
    """The IDs, among those offered or submitted, that the core already has."""

    folded: list[DeltaId] = []
    """Listed by the receipt of a committed generation. Copies are deleted once two machines store `head_generation`."""
    queued: list[DeltaId] = []
    """In a batch of a round that is not committed yet. The hub keeps its copies and offers them again."""
    head_generation: int = 0
    """In the response to an offer: a generation whose ledger contains `folded`."""


class BatchHeader(msgspec.Struct, frozen=True):
    """A machine sends one batch at a time; a new header replaces a partial upload."""

    batch: BlobRef
    """The encoded Batch."""
    horizon: int = 0
    """No delta of the batch has an older base. The core rejects the batch if its ledger has a later horizon."""


class LedgerStatus(msgspec.Struct, frozen=True):
    horizon: int
    """The hub's horizon in the core's ledger."""
    min_generation: int
    """The first generation after the core last lost state, or 1."""


OFFER_BATCH = Method("batch.offer.v1", BatchOffer, Overlap, (Role.HUB,))
SUBMIT_BATCH = Method("batch.submit.v2", UploadChunk[BatchHeader], UploadProgress[Overlap], (Role.HUB,), Priority.SYNC)
"""If the result names any ID, the core discarded the whole batch."""
REPORT_FOLDED = Method("batch.folded.v1", DeltaIdSet, LedgerStatus, (Role.HUB,))
"""Adds the hub's horizon to the next ledger and, after the core has lost state, the hub's folded IDs."""
