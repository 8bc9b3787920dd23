"""Decides when an overdue escalation may be sent again. This module performs no I/O."""

_TOKENS_PER_BATCH = 0.25
_MAX_TOKENS = 12.0
_SPECULATION_TIMEOUT_NS = 50_000_000


class HedgePolicy:
    """Keeps hedges from adding to a queue on the link, which delays every request alike.

    As in RACK-TLP (RFC 8985), an answer to a later request shows that an overdue one was lost or that its machine is
    slow. Without that evidence, only one speculative hedge is in progress at a time. A token bucket bounds the total.
    """

    def __init__(self) -> None:
        self._tokens = _MAX_TOKENS
        self._latest_answered_ns = 0
        """The latest send time of any answered request."""
        self._speculated_at_ns = 0
        self._uplink_idle_at_ns = 0.0

    def record_transmission(self, size_bytes: int, link_mbps: float, now_ns: int) -> float:
        """Return the nanoseconds until a request has left a link that is no faster than its budget, `link_mbps`."""
        self._uplink_idle_at_ns = max(self._uplink_idle_at_ns, now_ns) + 8e3 * size_bytes / link_mbps
        return self._uplink_idle_at_ns - now_ns

    def record_batch(self) -> None:
        self._tokens = min(self._tokens + _TOKENS_PER_BATCH, _MAX_TOKENS)

    def record_response(self, sent_ns: int) -> None:
        self._latest_answered_ns = max(self._latest_answered_ns, sent_ns)

    def acquire_hedge(self, sent_ns: int, now_ns: int) -> bool:
        """Return whether the request from `sent_ns` may be hedged now, and if so, account for the hedge."""
        if self._tokens < 1:
            return False
        if self._latest_answered_ns < sent_ns:
            is_speculating = self._latest_answered_ns < self._speculated_at_ns
            if is_speculating and now_ns < self._speculated_at_ns + _SPECULATION_TIMEOUT_NS:
                return False
            self._speculated_at_ns = now_ns
        self._tokens -= 1
        return True
