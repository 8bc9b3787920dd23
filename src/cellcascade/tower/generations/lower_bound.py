"""Bounds the generation that a tower without a watermark ran before its restart. This module does no I/O."""

from collections.abc import Collection

from cellcascade.generation.messages import ACTIVATION_QUORUM, ActivationRecord


class LowerBoundSearch:
    def __init__(self) -> None:
        self._records: dict[str, ActivationRecord | None] = {}
        self._core_failures: dict[str, bool] = {}
        self._confirmed_target: int | None = None
        self._unconfirmed_target = 0

    def handle_record(self, machine_id: str, record: ActivationRecord | None, is_core_unavailable: bool) -> None:
        self._records[machine_id], self._core_failures[machine_id] = record, is_core_unavailable

    def handle_confirmed_target(self, number: int) -> None:
        """Record the tower's target in a release that the core confirmed after the tower started."""
        self._confirmed_target = self._confirmed_target or number

    def handle_unconfirmed_target(self, number: int) -> None:
        """Like `handle_confirmed_target`, for a rebooted core that still waits for other hubs."""
        self._unconfirmed_target = self._unconfirmed_target or number

    def get_bound(self, machine_ids: Collection[str]) -> int | None:
        """Return a generation that is at least as high as every one that the tower has activated, if one is known."""
        records = [record for machine_id in machine_ids if (record := self._records.get(machine_id))]
        if sum(record.is_current for record in records) < ACTIVATION_QUORUM:
            if self._confirmed_target:
                return self._confirmed_target
            if sum(self._core_failures.values()) < ACTIVATION_QUORUM:
                return None
            # After a reboot, a third source besides two records tolerates one old or empty disk among the three.
            if len(records) < ACTIVATION_QUORUM or not (
                self._unconfirmed_target or self._records.keys() >= set(machine_ids)
            ):
                return None
            return max(self._unconfirmed_target, *(record.generation for record in records))
        return max(record.generation for record in records)
