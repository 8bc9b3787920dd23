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
MAX_PIN_RANGE_COUNT = 8
_PIN_RANGE_PREFIX = "pins after "
"""With a sequence and its value, a range of sequences all of whose `pin` commands the release has seen."""
_FORGOTTEN_UNPINS = "forgotten unpins"
"""Its value is the sequence of the newest `unpin` whose subject the release has dropped."""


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


def record_command(release: Release, subject: str, min_generation: int) -> Release:
    """Return `release` with a command on `subject` that its successor commits, in a state with `min_generation`."""
    subjects = [subject]
    if subject not in (MODELS, PAUSE, VALIDATION):  # The core has lost no commit since its last skip.
        subjects.append(f"{_PIN_RANGE_PREFIX}{min_generation * MAX_RELEASES_PER_GENERATION * (min_generation > 1)}")
    return _replace_sequences(release, get_command_sequences(release) | dict.fromkeys(subjects, release.sequence + 1))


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
    sequences = get_command_sequences(own)
    recent = [key for key, value in sequences.items() if value > first and not key.startswith(_PIN_RANGE_PREFIX)]
    return _replace_sequences(own, sequences | {key: max(sequences[key], last + 1) for key in recent})


def merge_commands(own: Release, others: Sequence[Release]) -> Release:
    """Return `own` with the newest pause, validation set and pins, and the newest sequence for each subject."""
    releases = [own, *others]

    def select_release(subject: str) -> Release:
        return max(releases, key=lambda release: get_command_sequence(release, subject))

    def is_pinned(number: int) -> bool:
        newest = select_release(subject := format_pin_subject(number))
        sequence = get_command_sequence(newest, subject)
        return number in newest.pinned and not any(_has_forgotten_unpin(item, number, sequence) for item in releases)

    numbers = sorted({number for release in releases for number in release.pinned})
    subjects = {subject for release in releases for subject in get_command_sequences(release)}
    merged = replace(
        own,
        paused=select_release(PAUSE).paused,
        validation_rows=select_release(VALIDATION).validation_rows,
        pinned=tuple(filter(is_pinned, numbers)),
    )
    return _replace_sequences(merged, {key: get_command_sequence(select_release(key), key) for key in subjects})


def _has_forgotten_unpin(release: Release, generation: int, pin_sequence: int) -> bool:
    """Return whether `release` has seen the pin at `pin_sequence`, and has dropped the subject of its `unpin`."""
    sequences = get_command_sequences(release)
    if generation in release.pinned or pin_sequence >= sequences.get(_FORGOTTEN_UNPINS, 0):
        return False
    return any(first < pin_sequence <= sequences[key] for first, key in _list_pin_ranges(sequences))


def _list_pin_ranges(subjects: Iterable[str]) -> list[tuple[int, str]]:
    """Return the start and the subject of each range, in ascending order."""
    keys = (key for key in subjects if key.startswith(_PIN_RANGE_PREFIX))
    return sorted((int(key.removeprefix(_PIN_RANGE_PREFIX)), key) for key in keys)


def _replace_sequences(release: Release, sequences: Mapping[str, int]) -> Release:
    """Forget the oldest `unpin` commands and ranges, so that the release stays small."""
    ranges = [key for _, key in _list_pin_ranges(sequences)]
    required = {_OTHER_SUBJECTS, _FORGOTTEN_UNPINS, MODELS, PAUSE, VALIDATION, *map(format_pin_subject, release.pinned)}
    unpinned = sorted(sequences.keys() - {*required, *ranges}, key=lambda subject: (sequences[subject], subject))
    if forgotten := unpinned[:-MAX_UNPINNED_SUBJECT_COUNT]:
        newest = max(sequences[forgotten[-1]], sequences.get(_FORGOTTEN_UNPINS, 0))
        sequences = {**sequences, _FORGOTTEN_UNPINS: newest}
    items = sorted(item for item in sequences.items() if item[0] not in (*forgotten, *ranges[:-MAX_PIN_RANGE_COUNT]))
    recovery = replace(release.recovery or RecoveryRecord(), command_sequences=tuple(items))
    return replace(release, format_version=2, recovery=recovery)
