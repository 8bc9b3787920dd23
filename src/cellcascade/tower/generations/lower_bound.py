"""Bounds the generation that a tower without a watermark ran before its restart. This module does no I/O.

Before an activation, the tower records it on two machines of one hub, and a standby registers it with the core.
So the home hub's records bound all activations together with either the standby's records or the core's registry.
"""

import math
from collections.abc import Collection

from cellcascade.generation.messages import ACTIVATION_QUORUM, HubStatus


class LowerBoundSearch:
    def __init__(self, needs_all_records: bool) -> None:
        self._needs_all_records = needs_all_records
        """Set if the tower may have recorded an activation on a single machine of its home hub."""
        self._statuses: dict[str, HubStatus] = {}
        self.confirmed_target: int | None = None

    def handle_status(self, machine_id: str, status: HubStatus) -> None:
        self._statuses[machine_id] = status

    def discard_statuses(self) -> None:
        """A record bounds the tower only together with the others of the placement that its poll has named."""
        self._statuses.clear()

    def handle_confirmed_target(self, number: int) -> None:
        """Record the tower's target in a release that the core confirmed after the tower started."""
        self.confirmed_target = self.confirmed_target or number

    def get_bound(self, home_ids: Collection[str], standby_ids: Collection[str]) -> int | None:
        """Return a generation that is at least as high as every one that the tower has activated, if one is known."""
        home = self.get_home_record(home_ids)
        if home is None:
            return self.confirmed_target
        standby = self._get_record(standby_ids, ACTIVATION_QUORUM) if standby_ids else 0
        core_bounds = [status.core_bound for status in self._list_statuses(home_ids) if status.core_bound]
        if standby is None and not core_bounds:
            return max(home, self.confirmed_target) if self.confirmed_target else None
        estimates = [bound.with_standby if standby is not None else bound.without_standby for bound in core_bounds]
        # The core's values also count other towers, and so may exceed this tower's target.
        return max(home, standby or 0, int(min(max(estimates, default=0), self.confirmed_target or math.inf)))

    def get_home_record(self, home_ids: Collection[str]) -> int | None:
        return self._get_record(home_ids, len(home_ids) if self._needs_all_records else ACTIVATION_QUORUM)

    def _get_record(self, machine_ids: Collection[str], quorum: int) -> int | None:
        """Any number of records that are not current proves nothing, because all disks may be copies of one time.

        One record from an earlier boot may be a snapshot's. The other copy of each activation is then in the records of
        the remaining machines, so such records count only if all machines have one.
        """
        records = [status.activation for status in self._list_statuses(machine_ids) if status.activation]
        is_complete = len(records) == len(machine_ids)
        if sum(item.is_current and (is_complete or not item.is_from_earlier_boot) for item in records) < quorum:
            return None
        return max(record.generation for record in records)

    def _list_statuses(self, machine_ids: Collection[str]) -> list[HubStatus]:
        return [self._statuses[machine_id] for machine_id in machine_ids if machine_id in self._statuses]
