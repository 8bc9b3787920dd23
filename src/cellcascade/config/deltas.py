"""The [deltas] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import Count, Positive, Section


class DeltaSettings(Section, frozen=True):
    outbox_capacity: Count = 16
    """Unacknowledged deltas that a tower keeps. When the outbox is full, the oldest is discarded."""
    min_retry_delay_s: Positive = 0.25
    """A tower's delay after its first failed upload. It doubles with each further failure, with jitter."""
    max_retry_delay_s: Positive = 6.0
    """Upper limit of a tower's delay between failed uploads."""
    max_delta_bytes: Count = 64 << 20
    """A hub refuses a larger delta before its payload is sent."""
    max_concurrent_uploads: Count = 16
    """Towers whose uploads one hub machine serves at a time. The others are told to retry later."""
    upload_idle_timeout_s: Positive = 20.0
    """A hub machine drops a partial upload after this long without a chunk."""
    max_unfolded_per_tower: Count = 64
    """Deltas of one tower that a hub stores until the core folds them. Further ones stay in the tower's outbox."""
    verdict_retention_generations: Annotated[int, msgspec.Meta(ge=4)] = 1000
    """For how many generations hubs and the core keep the IDs of folded and refused deltas."""
    peer_timeout_s: Positive = 2.0
    """Timeout of a replication call between the machines of a hub."""
    repair_interval_s: Positive = 1.0
    """How often a hub machine compares verdicts with each peer, repairs lost copies and verifies one of its own."""
    offer_interval_s: Positive = 1.0
    """Interval at which a hub machine checks for deltas to offer or submit; at least 1% of the generation period."""
    batches_per_period: Count = 4
    """A hub collects deltas for the generation period divided by this number, then merges and submits them."""
    takeover_delay_s: Positive | None = None
    """Extra delay of a batch for each live peer with a lower ID. Default: 5% of the generation period, at least 15."""
