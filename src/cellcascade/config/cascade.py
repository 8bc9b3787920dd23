"""The [cascade] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import Section

ShortDelayMs = Annotated[float, msgspec.Meta(ge=0, le=10)]
DelayMs = Annotated[float, msgspec.Meta(ge=0, le=30)]


class CascadeSettings(Section, frozen=True):
    client_poll_ms: Annotated[int, msgspec.Meta(ge=0, le=10)] = 5
    """A tower reads a client whose requests overlap in batches at this interval. 0 reads each request at once.
    A slow tower model shortens the interval to as little as 3 ms."""
    batch_window_ms: DelayMs = 4.0
    """Minimum interval between a tower's escalation batches. It doubles while the link is out of credit."""
    local_margin_ms: ShortDelayMs = 8.0
    """Part of the 20 ms deadline that is reserved for delivery to the client."""
    escalated_margin_ms: DelayMs = 10.0
    """Part of the 60 ms deadline that is reserved for timer delay and for delivery to the client."""
    hub_poll_ms: ShortDelayMs = 2.5
    """Time for which a hub worker lets requests accumulate after a batch. A longer batch may shorten it."""
    hub_batch_limit_ms: DelayMs = 12.0
    """A hub worker sheds the rows of a batch that it has not computed after this long, or sooner if requests expire."""
    latency_aware_routing: bool = True
    """Send escalations only to the hub workers that answer fastest. If false, choose a worker at random."""
    hedging: bool = True
    """Send an unanswered or refused batch to another hub machine while its deadline and the link budget allow."""
    least_confident_first: bool = True
    """When rows must be shed, keep the least confident ones. If false, keep the oldest."""
    hub_shedding: bool = True
    """Apply `hub_batch_limit_ms`. If false, a hub worker computes every row that it has accepted, however late."""
    fair_shedding: bool = True
    """Share an overloaded hub worker max-min fairly among towers. If false, compute rows in arrival order."""
    hub_rate_limit: bool = True
    """A hub worker that keeps shedding limits each tower's rate, and towers shed the excess without sending it."""
