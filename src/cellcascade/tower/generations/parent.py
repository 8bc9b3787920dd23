"""Selects the one hub from which a tower takes releases and settings, and to which it reports. No I/O.

The choice affects only availability. An activation is safe at either hub, because `LowerBoundSearch` covers both.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from cellcascade.config.distribution import DistributionSettings
from cellcascade.generation.messages import ACTIVATION_QUORUM, HubStatus

FAILOVER_POLL_COUNT = 1
RETURN_POLL_COUNT = 10
"""The number of poll intervals for which a reason for the standby must be present, and then absent."""
LACKING_POLL_COUNT = 3
"""Replaces FAILOVER_POLL_COUNT if the home hub lacks a generation but has the core. A new guest needs longer for it."""
LACKING_REASON = "the home hub lacks generation"
SLOW_MARGIN_S = 0.25
"""A machine is slow if it answers polls this much later than the fastest machine of its hub."""
DELAY_DECAY_FACTOR = 0.5


@dataclass
class HubState:
    """What the polls have shown of one hub."""

    machine_ids: tuple[str, ...] = ()
    responsive_ids: set[str] = field(default_factory=set)
    unreachable_ids: set[str] = field(default_factory=set)
    """A machine that has not been polled yet is in neither set. Downloads update this one too."""
    status: HubStatus | None = None
    """The last response of any machine."""
    poll_delays_s: dict[str, float] = field(default_factory=dict)
    """By machine ID, the recent peak of the time that a poll took beyond its hold time."""

    def record_poll_delay(self, machine_id: str, delay_s: float) -> None:
        self.poll_delays_s[machine_id] = max(delay_s, DELAY_DECAY_FACTOR * self.poll_delays_s.get(machine_id, 0))

    def is_slow(self, machine_id: str) -> bool:
        delay_s = self.poll_delays_s.get(machine_id, 0)
        return delay_s > SLOW_MARGIN_S and delay_s > SLOW_MARGIN_S + self._get_min_delay_s()

    def is_status_outdated(self, machine_id: str, status: HubStatus) -> bool:
        """A slow machine learns late what its peers have loaded, which says nothing about its hub."""
        return self.is_slow(machine_id) and max(status.ready, default=0) < self.get_newest_ready()

    def get_hedge_delay_s(self) -> float:
        """Return when a call of up to three round trips is overdue."""
        return SLOW_MARGIN_S + 3 * self._get_min_delay_s()

    def _get_min_delay_s(self) -> float:
        return min((self.poll_delays_s.get(key, 0) for key in self.responsive_ids), default=0)

    def rank_machines(self, machine_ids: Iterable[str]) -> list[str]:
        """Move the slow machines to the end, and the unresponsive ones after them."""
        return sorted(machine_ids, key=lambda key: (key not in self.responsive_ids, self.is_slow(key)))

    def is_responsive(self) -> bool:
        return not self.responsive_ids.isdisjoint(self.machine_ids)

    def can_record(self) -> bool:
        has_quorum = len(self.responsive_ids.intersection(self.machine_ids)) >= ACTIVATION_QUORUM
        return has_quorum or bool(self.is_responsive() and self.status and self.status.has_live_peer)

    def has_core_contact(self, settings: DistributionSettings) -> bool:
        timeout_s = 2 * (settings.poll_interval_s + 2 * settings.poll_timeout_s)
        return self.status is not None and self.status.core_contact_age_s < timeout_s

    def get_newest_ready(self) -> int:
        return max(self.status.ready, default=0) if self.status else 0


class ParentSelector:
    def __init__(self) -> None:
        self.home, self.standby = HubState(), HubState()
        self.reason: str | None = None
        """Why the standby is the parent; None while the home hub is."""
        self._contradicted_since_s = math.inf
        self._refusal_time_s = -math.inf

    def get_parent(self) -> HubState:
        return self.standby if self.reason else self.home

    def set_machines(self, home_ids: tuple[str, ...], standby_ids: tuple[str, ...]) -> None:
        """A new home hub starts as the parent."""
        if set(home_ids).isdisjoint(self.home.machine_ids):
            self.reason, self._contradicted_since_s, self._refusal_time_s = None, math.inf, -math.inf
        for hub, machine_ids in ((self.home, home_ids), (self.standby, standby_ids)):
            if machine_ids != hub.machine_ids:
                hub.machine_ids = machine_ids
                hub.responsive_ids.intersection_update(machine_ids)
                hub.status = hub.status if hub.responsive_ids else None

    def handle_record_failure(self, hub: HubState, now_s: float) -> None:
        if hub is self.home:
            self._refusal_time_s = now_s

    def update_parent(self, now_s: float, settings: DistributionSettings, needs_two_machines: bool) -> None:
        """`needs_two_machines` is False if one machine of the home hub can record the tower's activations."""
        reason = self._find_standby_reason(now_s, settings, needs_two_machines)
        if (reason is None) == (self.reason is None) or not self.standby.is_responsive():
            self.reason, self._contradicted_since_s = reason, math.inf
            return
        self._contradicted_since_s = min(self._contradicted_since_s, now_s)
        poll_count = FAILOVER_POLL_COUNT if reason else RETURN_POLL_COUNT
        if reason and reason.startswith(LACKING_REASON) and self.home.has_core_contact(settings):
            poll_count = LACKING_POLL_COUNT
        if now_s >= self._contradicted_since_s + 0.9 * poll_count * settings.poll_interval_s:
            self.reason, self._contradicted_since_s = reason, math.inf

    def _find_standby_reason(
        self, now_s: float, settings: DistributionSettings, needs_two_machines: bool
    ) -> str | None:
        home, standby = self.home, self.standby
        if not (standby.is_responsive() and standby.status):
            return None
        if not home.is_responsive():
            return "the home hub is unreachable"
        if not (standby.can_record() and standby.has_core_contact(settings)):
            return None
        has_refused = now_s < self._refusal_time_s + RETURN_POLL_COUNT * settings.poll_interval_s
        if has_refused or (needs_two_machines and not home.can_record()):
            return "the home hub cannot record an activation"
        if home.get_newest_ready() < standby.status.urgent_generation <= standby.get_newest_ready():
            return f"{LACKING_REASON} {standby.status.urgent_generation}"
        return None
