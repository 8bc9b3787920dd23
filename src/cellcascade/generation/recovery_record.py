"""The part of a release from which a core without its disks continues the operator's commands and the open trials."""

import msgspec


class RecoveryRecord(msgspec.Struct, frozen=True, kw_only=True, array_like=True):
    command_sequences: tuple[tuple[str, int], ...] = ()
    """For each subject of an operator's command, the sequence of the release that first had its newest command."""
    healthy: tuple[int, ...] = ()
    failed_ancestors: tuple[tuple[int, int], ...] = ()
    """Both cover the released generation, its rollback target and the baseline of its trial.

    `failed_ancestors` also lists the newest failed imports.
    """
    trial_baseline: int | None = None
    unvalidated_imports: tuple[tuple[int, int | None], ...] = ()
    interrupted_import: int | None = None
    inactive_validations: tuple[int, ...] = ()
    interrupted_baseline: int | None = None
    suspect_ancestors: tuple[tuple[int, int], ...] = ()
    released_generations: tuple[int, ...] = ()
    lost_generations: tuple[int, ...] = ()
    refuted_imports: tuple[int, ...] = ()
    """See the fields of the same names in the core's state."""

    def list_generations(self) -> list[int]:
        """Return the generations that the open trials need."""
        validated = (number for item in self.unvalidated_imports for number in item)
        return [number for number in (self.trial_baseline, self.interrupted_import, *validated) if number]
