"""Bounds the generation that a tower without a watermark ran before its restart. This module does no I/O."""

from collections.abc import Collection

from cellcascade.generation.messages import ACTIVATION_QUORUM, ActivationRecord


class LowerBoundSearch:
    def __init__(self, needs_all_records: bool) -> None:
        self._needs_all_records = needs_all_records
        """Set if the tower may have recorded an activation on a single machine."""
        self._records: dict[str, ActivationRecord | None] = {}
        self._confirmed_target: int | None = None

    def handle_record(self, machine_id: str, record: ActivationRecord | None) -> None:
        self._records[machine_id] = record

    def handle_confirmed_target(self, number: int) -> None:
        """Record the tower's target in a release that the core confirmed after the tower started."""
        self._confirmed_target = self._confirmed_target or number

    def get_bound(self, machine_ids: Collection[str]) -> int | None:
        """Return a generation that is at least as high as every one that the tower has activated, if one is known."""
        bound = self.get_recorded_bound(machine_ids)
        return self._confirmed_target if bound is None else bound

    def get_recorded_bound(self, machine_ids: Collection[str]) -> int | None:
        """Return the bound that the hub's records prove, if they prove one.

        Any number of records that are not current proves nothing, because all disks may be copies of one old time.
        """
        records = [record for machine_id in machine_ids if (record := self._records.get(machine_id))]
        quorum = len(machine_ids) if self._needs_all_records else ACTIVATION_QUORUM
        if sum(record.is_current for record in records) < quorum:
            return None
        return max(record.generation for record in records)
