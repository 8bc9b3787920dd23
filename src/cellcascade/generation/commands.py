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
SHADOW = "shadow"
"""The subject of `publish --shadow` and `rollback --shadow`, which release nothing."""
PAUSE = "pause"
VALIDATION = "validation"
VALIDATION_SCHEMA = "validation schema"
"""The core commits it when a release adds names to the columns of the trusted rows."""
REVOCATIONS = "revocations"
ARCHIVE_LOSS = "archive loss"
"""The core commits it when `release.expire_branches` is set and no archive has the branches of release 0.5.0."""
MAX_RELEASES_PER_GENERATION = 1000
MAX_UNPINNED_SUBJECT_COUNT = 256
"""Every tower downloads the release. The ranges below stand for older `unpin` commands."""
_TIMED_SUBJECTS = (MODELS, SHADOW, PAUSE, VALIDATION)
_PIN_PREFIX = "pin "
_OTHER_SUBJECTS = "*"
"""A release up to 0.3 names no subjects, so each of its commands counts as committed at its own sequence."""
_PIN_RANGE_PREFIX = "pins after "
"""With a sequence and its value, a range of sequences all of whose `pin` commands the release has seen."""
_FORGOTTEN_UNPINS = "forgotten unpins"
"""Its value is the sequence of the newest `unpin` whose subject the release has dropped."""


def format_pin_subject(generation: int) -> str:
    return f"{_PIN_PREFIX}{generation}"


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
    if subject.startswith(_PIN_PREFIX):  # The core has lost no commit since its last skip.
        subjects.append(f"{_PIN_RANGE_PREFIX}{min_generation * MAX_RELEASES_PER_GENERATION * (min_generation > 1)}")
    return _replace_sequences(release, get_command_sequences(release) | dict.fromkeys(subjects, release.sequence + 1))


def has_unnamed_tips(release: Release) -> bool:
    """Return whether the archives must have branch tips of release 0.5.0, which `archived_tips` does not name."""
    return release.has_archived_tips and ARCHIVE_LOSS not in get_command_sequences(release)


def has_newer_command(release: Release, other: Release) -> bool:
    """Return whether `release` has a command that `other` has neither applied nor replaced with a later one."""
    return merge_commands(other, [release]) != merge_commands(other, [])


def record_command_times(release: Release, previous: Release, now_ms: int) -> Release:
    """Return `release` with the time of each command since `previous`. A clock step reverses no such pair."""
    times = dict(release.command_times_ms)
    for subject, sequence in get_command_sequences(release).items():
        if subject in _TIMED_SUBJECTS and sequence > previous.sequence:
            times[subject] = max(now_ms, times.get(subject, 0) + 1)
    return replace(release, command_times_ms=tuple(sorted(times.items())))


def order_commands_by_time(own: Release, others: Sequence[Release], is_any_unordered: bool = False) -> Release:
    """Raise the sequence of each command of `own` above those of the earlier ones whose sequences prove nothing.

    A randomly drawn epoch is above the epochs that it has skipped, even if one of those has run later. Only then, or
    with `is_any_unordered`, do the times decide.
    """
    sequences = get_command_sequences(own)
    for subject, time_ms in own.command_times_ms:
        number = (sequence := sequences[subject]) // MAX_RELEASES_PER_GENERATION
        rank = sum(get_command_sequence(other, subject) <= sequence for other in others)  # Two raised ones keep order.
        for other in others:
            is_unordered = is_any_unordered or any(first <= number < epoch for first, epoch in other.skipped_ranges)
            other_sequence = get_command_sequence(other, subject)
            is_later = time_ms > dict(other.command_times_ms).get(subject, 0)
            if is_unordered and is_later and other_sequence > sequence:
                sequences[subject] = max(sequences[subject], other_sequence + 1 + rank)
    return _replace_sequences(own, sequences) if own.command_times_ms else own


def protect_recent_commands(own: Release, others: Iterable[Release], backup_sequence: int = 0) -> Release:
    """Order the commands since the last recovery of a current core after those from all other recoveries.

    Those can have drawn higher sequences. So can the fleet of a backup that is about to be restored.
    """
    if own.min_generation == 1 and not backup_sequence:
        return own
    first = own.min_generation * MAX_RELEASES_PER_GENERATION
    foreign = [other for other in others if other.min_generation != own.min_generation]
    last = max([backup_sequence, *(max(item.sequence, *get_command_sequences(item).values()) for item in foreign)])
    sequences = get_command_sequences(own)
    recent = [key for key, value in sequences.items() if value > first and not key.startswith(_PIN_RANGE_PREFIX)]
    return _replace_sequences(own, sequences | {key: max(sequences[key], last + 1) for key in recent})


def merge_commands(own: Release, others: Sequence[Release]) -> Release:
    """Return `own` with the effect and the sequence of the newest command on each subject.

    MODELS and SHADOW get only their sequences. The order and the repetition of the inputs do not matter.
    """
    releases = [(release, get_command_sequences(release)) for release in (own, *others)]
    subjects = {subject for _, sequences in releases for subject in sequences}
    subjects.update(format_pin_subject(number) for release, _ in releases for number in release.pinned)

    def select_newest(subject: str) -> tuple[int, list[Release]]:
        items = [(sequences.get(subject, sequences[_OTHER_SUBJECTS]), release) for release, sequences in releases]
        newest = max(sequence for sequence, _ in items)
        return newest, [release for sequence, release in items if sequence == newest]

    def select_release(subject: str) -> Release:
        return select_newest(subject)[1][0]

    def is_pinned(number: int) -> bool:
        sequence, newest = select_newest(format_pin_subject(number))
        is_unpinned = any(_has_forgotten_unpin(release, number, sequence) for release, _ in releases)
        return not is_unpinned and all(number in release.pinned for release in newest)

    merged = replace(
        own,
        paused=select_release(PAUSE).paused,
        validation_rows=select_release(VALIDATION).validation_rows,
        validation_schema=select_release(VALIDATION_SCHEMA).validation_schema,
        pinned=tuple(filter(is_pinned, sorted({number for release, _ in releases for number in release.pinned}))),
        revocations_version=max(release.revocations_version for release, _ in releases),
        moves_version=max(release.moves_version for release, _ in releases),
        command_times_ms=tuple(
            item for key in sorted(_TIMED_SUBJECTS) for item in select_release(key).command_times_ms if item[0] == key
        ),
        has_archived_tips=any(release.has_archived_tips for release, _ in releases),
    )
    return _replace_sequences(merged, {subject: select_newest(subject)[0] for subject in subjects})


def _has_forgotten_unpin(release: Release, generation: int, pin_sequence: int) -> bool:
    """Return whether `release` has seen the pin at `pin_sequence`, and has dropped the subject of its `unpin`."""
    sequences = get_command_sequences(release)
    if generation in release.pinned or pin_sequence >= sequences.get(_FORGOTTEN_UNPINS, 0):
        return False
    ranges = (item for item in sequences.items() if item[0].startswith(_PIN_RANGE_PREFIX))
    return any(int(subject.removeprefix(_PIN_RANGE_PREFIX)) < pin_sequence <= last for subject, last in ranges)


def _replace_sequences(release: Release, sequences: Mapping[str, int]) -> Release:
    """Forget the subjects of the oldest `unpin` commands, so that the release stays small."""
    pins = {subject for subject in sequences if subject.startswith(_PIN_PREFIX)}
    unpinned = sorted(pins.difference(map(format_pin_subject, release.pinned)), key=lambda key: (sequences[key], key))
    if forgotten := unpinned[:-MAX_UNPINNED_SUBJECT_COUNT]:
        newest = max(sequences[forgotten[-1]], sequences.get(_FORGOTTEN_UNPINS, 0))
        sequences = {**sequences, _FORGOTTEN_UNPINS: newest}
    items = sorted(item for item in sequences.items() if item[0] not in forgotten)
    recovery = replace(release.recovery or RecoveryRecord(), command_sequences=tuple(items))
    return replace(release, format_version=2, recovery=recovery)
