"""Orders the operator's commands across the releases of the core, the hubs and backups. This module does no I/O.

Each command has a subject. A release holds the effect of the newest command on each subject, and the sequence at which
that command was committed. Of two releases, the one with the higher such sequence decides the subject.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from cellcascade.generation.manifest import Release
from cellcascade.generation.recovery_record import RecoveryRecord

MODELS = "models"
"""The subject of `publish` and `rollback`."""
PAUSE = "pause"
VALIDATION = "validation"
MAX_RELEASES_PER_GENERATION = 1000
MAX_UNPINNED_SUBJECT_COUNT = 16
_OTHER_SUBJECTS = "*"
"""A release up to 0.3 names no subjects, so each of its commands counts as committed at its own sequence."""


def format_pin_subject(generation: int) -> str:
    return f"pin {generation}"


def get_command_sequences(release: Release) -> dict[str, int]:
    return dict(release.recovery.command_sequences) if release.recovery else {_OTHER_SUBJECTS: release.sequence}


def get_command_sequence(release: Release, subject: str) -> int:
    sequences = get_command_sequences(release)
    return sequences.get(subject, sequences[_OTHER_SUBJECTS])


def migrate_release(release: Release) -> Release:
    """Return `release` in the current format. This must precede each change of its sequence."""
    return release if release.recovery else _replace_sequences(release, get_command_sequences(release))


def record_command(release: Release, subject: str) -> Release:
    """Return `release` with a command on `subject` that its successor commits."""
    return _replace_sequences(release, get_command_sequences(release) | {subject: release.sequence + 1})


def has_newer_command(release: Release, other: Release) -> bool:
    """Return whether a command in `release` would change the models, pause, validation set or pins of `other`."""
    merged = merge_commands(other, [release])
    is_changed = (merged.paused, merged.validation_rows) != (other.paused, other.validation_rows)
    has_newer_models = get_command_sequence(release, MODELS) > get_command_sequence(other, MODELS)
    return is_changed or has_newer_models or merged.pinned != other.pinned


def protect_recent_commands(own: Release, others: Iterable[Release]) -> Release:
    """Order the commands since the last recovery of a current core after those from all other recoveries.

    Without a confirmed clock, an earlier recovery can have skipped to higher sequences.
    """
    if own.min_generation == 1:
        return own
    first = own.min_generation * MAX_RELEASES_PER_GENERATION
    last = max((other.sequence for other in others if other.min_generation != own.min_generation), default=0)
    sequences = get_command_sequences(own).items()
    return _replace_sequences(own, {key: max(value, last + 1) if value > first else value for key, value in sequences})


def merge_commands(own: Release, others: Sequence[Release]) -> Release:
    """Return `own` with the newest pause, validation set and pins, and the newest sequence for each subject."""
    releases = [own, *others]

    def select_release(subject: str) -> Release:
        return max(releases, key=lambda release: get_command_sequence(release, subject))

    numbers = sorted({number for release in releases for number in release.pinned})
    subjects = {subject for release in releases for subject in get_command_sequences(release)}
    merged = replace(
        own,
        paused=select_release(PAUSE).paused,
        validation_rows=select_release(VALIDATION).validation_rows,
        pinned=tuple(number for number in numbers if number in select_release(format_pin_subject(number)).pinned),
    )
    return _replace_sequences(merged, {key: get_command_sequence(select_release(key), key) for key in subjects})


def _replace_sequences(release: Release, sequences: Mapping[str, int]) -> Release:
    """Forget the oldest `unpin` commands, so that the release stays small."""
    required = {_OTHER_SUBJECTS, MODELS, PAUSE, VALIDATION, *map(format_pin_subject, release.pinned)}
    unpinned = sorted(sequences.keys() - required, key=lambda subject: (sequences[subject], subject))
    items = sorted(item for item in sequences.items() if item[0] not in unpinned[:-MAX_UNPINNED_SUBJECT_COUNT])
    recovery = replace(release.recovery or RecoveryRecord(), command_sequences=tuple(items))
    return replace(release, format_version=2, recovery=recovery)
