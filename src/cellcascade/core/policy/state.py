"""The core's committed state and its transitions. This module does no I/O.

The state is one small record that references everything else by hash, so one compare-and-swap commits a generation
together with its receipt, its release and the ledger of folded deltas.
"""

from collections.abc import Iterable, Mapping
from typing import Any, Final, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from cellcascade.config.release import ReleaseSettings
from cellcascade.core.policy.rollback_verdicts import apply_rollback
from cellcascade.core.policy.tower_registry import TowerRegistry
from cellcascade.errors import InputError
from cellcascade.generation import commands
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.history import RefusedImport, ReleaseRecord, Stage, Verdict
from cellcascade.generation.manifest import FLEET_FORMAT, Manifest, ReadBack, Release, TrustedSchemaRef
from cellcascade.generation.operator_messages import PublishRequest
from cellcascade.generation.quorum import Promise
from cellcascade.generation.recovery_record import RecoveryRecord
from cellcascade.generation.rollout import Rollout
from cellcascade.link.rpc import RetryLaterError
from cellcascade.storage.blob_ref import BlobRef

STATE_FORMAT_VERSION: Final = 6
REMEMBERED_REQUEST_COUNT = 32
RELEASED_REQUEST_COUNT = 4
RECENT_RECORD_COUNT = 64
MAX_LINEAGE_COUNT = 9
RELEASED_UNVALIDATED_COUNT = 2
"""The newest unvalidated imports, whose validation survives the loss of the core's disks. Hubs store their weights."""
RELEASED_INACTIVE_COUNT = 32
"""The newest of `inactive_validations`. They stay listed without their weights, which a hub or a backup may return."""
RELEASED_SUSPECT_COUNT = 32
"""The newest suspect imports. A release lists them even if it uses none of their generations."""
RELEASED_FAILED_COUNT = 32
"""Likewise, the newest failed imports. An old disk or a backup may list them as healthy."""
RELEASED_HISTORY_COUNT = 4
"""The newest of `released_generations`. By default, a hub keeps as many resident."""
RESUMED_REQUEST_PREFIX = "resume-import-"
"""Marks the requests with which the core itself repeats `interrupted_import`."""
NO_RELEASE = Release(sequence=0, head=0, released=0, fleet_format=FLEET_FORMAT)


class Trial(NamedTuple):
    generation: int
    stage: Stage
    baseline: int | None
    """The generation that the towers ran before, and that a rejection restores."""
    is_enforced: bool
    """Whether a failure rolls the generation back."""
    wave_count: int = 0
    """Each wave of a rollout is a trial of its own."""


class QueuedImport(msgspec.Struct, frozen=True):
    request: PublishRequest
    operator_id: str
    blobs: tuple[BlobRef, ...]
    start_count: int = 0
    """The number of processes that have continued it."""
    certificate_ids: tuple[str, ...] = ()
    """`Peer.certificate_ids` of the operator, whose revocation refuses the import. Empty up to release 0.5."""


class CoreState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3, 4, 5, 6] = STATE_FORMAT_VERSION
    """An earlier version lacks fields, which take their defaults. Release 0.5.0 writes version 5, and refuses 6."""
    release: Release = NO_RELEASE
    """Its `head` is 0 before the first generation."""
    manifests: BlobRef | None = None
    """The recent and the retained manifests, in ascending order."""
    samples: BlobRef | None = None
    """Recent labelled rows, for validation, calibration and the hub model."""
    retained: tuple[int, ...] = ()
    """The generations whose blobs every core node keeps, in ascending order."""
    released_generations: tuple[int, ...] = msgspec.field(default=(), name="release_history")
    """The retained generations that were released to all towers and not rolled back, in ascending order."""
    paused: bool = False
    requests: tuple[tuple[str, int], ...] = ()
    """The IDs of recent operator requests, each with the head that it left."""
    history: tuple[ReleaseRecord, ...] = ()
    """The records of the recent and the retained generations, in ascending order."""
    trial_baseline: int | None = None
    """What a failed trial of the released generation restores. It is never an import whose trial was cut short."""
    unvalidated_imports: dict[int, int | None] = {}
    """The imports whose hub model awaits labelled rows, each with the generation that a failure restores, if any."""
    lineage_heads: dict[int, int] = {}
    """By lineage, the generation into whose weights its next deltas are folded. These generations stay retained."""
    validation_rows: BlobRef | None = None
    """The operator's trusted labelled rows, on which each import and learned generation is validated."""
    min_generation: int = 1
    """The epoch. Lower numbers may have been issued by commits that the core has lost."""
    recovered: tuple[int, ...] = ()
    """The generations below `min_generation` that the core has got back. They stay up to the head `recovered_until`."""
    recovered_until: int = 0
    recovered_release: Release = NO_RELEASE
    """The release from which the core continued when it last lost state."""
    ledger: BlobRef | None = None
    """The core's ledger. If None, it is that of the head."""
    collector_id: str | None = None
    """The only site that may commit a round."""
    failed_ancestors: dict[int, int] = {}
    """By retained generation, the unhealthy generation or rejected import that it is, copies or descends from.

    The newest failed imports have an entry even without weights, a manifest or a record.
    """
    inactive_validations: tuple[int, ...] = ()
    """The imports that were rolled back before their validation. A rollback to one of them resumes it."""
    inexact_tips: tuple[int, ...] = ()
    """Branch tips of releases up to 0.2. Only the core keeps them, because no hub can obtain their ledgers."""
    expired_branch_count: int = 0
    unread_hub_ids: tuple[str, ...] = ()
    """The hubs that may store generations of `release.read_back`. Without one, those of release 0.4.3."""
    interrupted_import: int | None = None
    """An import that the core had not released to all towers when it lost state. Its trial starts again."""
    queued_import: QueuedImport | None = None
    """An import that waits for the trial of another generation."""
    superseded_request_id: str = ""
    """The last queued import that a later one has removed. Its command may still be running."""
    tower_registry: TowerRegistry = TowerRegistry()
    suspect_ancestors: dict[int, int] = {}
    """By generation, the import that it is, copies or descends from, and that the outcomes of one tower would fail."""
    interrupted_baseline: int | None = None
    """What a recovery released in place of `interrupted_import`. The import's stage ends with the next release."""
    promise: Promise = Promise()
    """That of the recovery which began this epoch. A state of release 0.4.3 has none."""
    lost_generations: tuple[int, ...] = ()
    """Released generations that a recovery could not read, and so replaced with an earlier one; preferred first."""
    refused_imports: tuple[RefusedImport, ...] = ()
    """Newest first."""
    covered_archived_tips: tuple[int, ...] = ()
    """Those of `release.archived_tips` whose deltas `ledger` lists. A recovery reads the others from the archives."""
    refuted_imports: tuple[int, ...] = ()
    """The newest imports whose suspicion towers have refuted. An old disk or a backup may list them as suspect."""

    @property
    def next_generation(self) -> int:
        return max(self.release.head + 1, self.min_generation)

    def get_read_back(self) -> ReadBack | None:
        return self.release.read_back or (ReadBack(self.min_generation) if self.unread_hub_ids else None)

    @property
    def branch_tips(self) -> tuple[int, ...]:
        return *self.inexact_tips, *self.release.branch_tips

    def list_named_generations(self) -> list[int]:
        """Return the generations whose verdicts the release preserves."""
        return sorted(filter(None, {self.release.released, self.release.rollback_target, self.trial_baseline}))

    def list_missing_generations(self) -> set[int]:
        """Return the generations that an operator's command needs, and that the core lacks."""
        return {*self.lost_generations, *self.release.pinned, self.interrupted_import or 0} - {0, *self.retained}

    def get_open_rollout(self) -> Rollout | None:
        """Return the rollout that is a shadow run, is in trial, or whose trial a recovery has interrupted."""
        trial = self.get_trial()
        numbers = self.release.get_shadow(), self.interrupted_import, trial and trial.generation
        return rollout if (rollout := self.release.rollout) and rollout.generation in numbers else None

    def get_validation_schema(self) -> TrustedSchemaRef | None:
        named, rows = self.release.validation_schema, self.validation_rows
        return named if named and rows and named.rows_sha256 == rows.sha256 else None

    def check_final(self, generation: int) -> None:
        if generation in self.release.pending_folds:
            raise RetryLaterError(f"generation {generation} is not final: fewer than half of the hubs store it")

    def has_retained(self, generation: int) -> bool:
        """Return whether the core has held `generation` since it last lost state, so that its ledger covers it."""
        is_new = self.min_generation <= generation <= self.release.head
        return is_new or generation in self.recovered or generation in self.retained

    def add_generation(
        self, manifest: Manifest, record: ReleaseRecord, settings: ReleaseSettings, fold_bases: Iterable[int]
    ) -> "CoreState":
        """Make `manifest` the head without releasing it. This ends the trial of an unreleased generation.

        `fold_bases` stay retained, because a recovery can void the pending folds, whose deltas then need a base again.
        """
        number, release, state = manifest.number, self.release, self
        assert number == self.next_generation, f"generation {number} is not the next one, {self.next_generation}"
        if (replaced := release.staged or release.canary) and self.get_verdict(replaced) == "in_trial":
            state = state.update_record(replaced, verdict="withheld", reason=f"generation {number} ended its trial")
        lineage_count = min(1 + settings.retained_branches, MAX_LINEAGE_COUNT)
        lineage_heads = {manifest.lineage: number} | self.lineage_heads
        # A hub that holds a delta of an older lineage also holds a generation of it.
        lineage_heads = dict(sorted(lineage_heads.items(), key=lambda item: item[1])[-lineage_count:])
        candidates = (*self.retained, number)
        records = (*state.history, record)
        oldest_recent = records[-RECENT_RECORD_COUNT:][0].generation
        unvalidated = {key: baseline for key, baseline in self.unvalidated_imports.items() if key >= oldest_recent}
        released = [old for old in self.released_generations if old in candidates]
        released_before_import = [old for old in released if old < max(unvalidated, default=0)]
        required = {
            *candidates[-settings.retained_generations :],
            *self.branch_tips,
            *released[-2:],
            *map(state.select_healthiest, (released, released_before_import)),
            release.rollback_target,
            self.trial_baseline,
            *lineage_heads.values(),
            self.interrupted_import,
            release.get_shadow(),
            *(key for key, baseline in unvalidated.items() if baseline),
            *unvalidated.values(),
            *release.pinned,
            *release.pending_folds,
            *fold_bases,
            *(self.recovered if number <= self.recovered_until else ()),
        }
        inactive = {*required, *self.inactive_validations[-RELEASED_INACTIVE_COUNT:]}
        recorded = {*required, *(old for key, old in self.failed_ancestors.items() if key in self.retained)}
        suspects = {key: old for key, old in self.suspect_ancestors.items() if key >= oldest_recent or key in required}
        suspects |= self._select_suspect_imports()
        # Without its rollout, an interrupted import would go to all towers when the core commits it again.
        rollout = release.get_rollout(release.get_shadow() or self.interrupted_import)
        return replace(
            state._end_stage(head=number, rollout=rollout),
            retained=tuple(old for old in candidates if old in required),
            released_generations=tuple(old for old in released if old in required),
            history=tuple(item for item in records if item.generation >= oldest_recent or item.generation in recorded),
            suspect_ancestors=suspects,
            lineage_heads=lineage_heads,
            unvalidated_imports=unvalidated,
            inactive_validations=tuple(key for key in self.inactive_validations if key in inactive),
        )

    def prepare_rollback(self, graph: GenerationGraph, restores: int) -> "CoreState":
        """Return the state with the verdicts and validations that hold if the next generation restores `restores`."""
        manifests, ancestry = graph.manifests, graph.trace_served_history(restores)
        history, released = apply_rollback(self.history, self.released_generations, ancestry, self.next_generation)
        unvalidated = {
            key: baseline
            for key, baseline in self.unvalidated_imports.items()
            if key in ancestry.numbers or key < ancestry.end
        }
        inactive = {*self.inactive_validations, *(self.unvalidated_imports.keys() - unvalidated.keys())}
        origin = max((key for key in ancestry.numbers & manifests.keys() if manifests[key].kind == "import"), default=0)
        if origin in inactive:
            unvalidated.setdefault(origin, None)
        return replace(
            self,
            history=history,
            released_generations=tuple(released),
            unvalidated_imports=unvalidated,
            inactive_validations=tuple(sorted(inactive - {origin})),
        )

    def release_head(self, lineage: int, is_trial_enforced: bool = False) -> "CoreState":
        """Release the head, which belongs to `lineage`, to all towers."""
        head, earlier = self.release.head, self.released_generations
        rollout = waves.add_last_wave() if (waves := self.release.get_rollout(head)) else self.release.rollout
        return replace(
            self._end_stage(released=head, rollback_target=self.select_healthiest(earlier), rollout=rollout),
            released_generations=(*earlier, head),
            trial_baseline=(self.trial_baseline or self.release.released) if is_trial_enforced else None,
        ).set_lineage_head(lineage, head)

    def update_release(self, **changes: Any) -> "CoreState":
        """Return the state with the next release, whose fields differ by `changes`."""
        release = replace(commands.migrate_release(self.release), sequence=self.release.sequence + 1, **changes)
        copied = {"paused": self.paused, "validation_rows": self.validation_rows, "min_generation": self.min_generation}
        release = replace(release, requests=self.requests[-RELEASED_REQUEST_COUNT:], **copied)
        return replace(self, release=replace(release, recovery=self.build_recovery_record(release)))

    def build_recovery_record(self, release: Release) -> RecoveryRecord:
        numbers = sorted(filter(None, {release.released, release.rollback_target, self.trial_baseline}))
        unvalidated = sorted(item for item in self.unvalidated_imports.items() if item[0] in self.retained)
        suspects = self._select_suspect_imports()
        suspects |= {key: ancestor for key, ancestor in self.suspect_ancestors.items() if key in numbers}
        failed = self.select_failed_imports(self.failed_ancestors)
        failed |= {key: ancestor for key, ancestor in self.failed_ancestors.items() if key in numbers}
        return RecoveryRecord(
            command_sequences=tuple(commands.get_command_sequences(release).items()),
            healthy=tuple(number for number in numbers if self.get_verdict(number) == "healthy"),
            failed_ancestors=tuple(sorted(failed.items())),
            suspect_ancestors=tuple(sorted(suspects.items())),
            trial_baseline=self.trial_baseline,
            unvalidated_imports=tuple(unvalidated[-RELEASED_UNVALIDATED_COUNT:]),
            interrupted_import=self.interrupted_import,
            inactive_validations=self.inactive_validations[-RELEASED_INACTIVE_COUNT:],
            interrupted_baseline=self.interrupted_baseline,
            released_generations=self.released_generations[-RELEASED_HISTORY_COUNT:],
            lost_generations=self.lost_generations,
            refuted_imports=self.refuted_imports,
        )

    def select_failed_imports(self, ancestors: Mapping[int, int]) -> dict[int, int]:
        """Return the entries of the newest imports among the values of `ancestors`.

        Only an import keeps its own entry after its record has expired.
        """
        imports = {key for key, ancestor in ancestors.items() if key == ancestor and not self.get_record(key)}
        imports |= {item.generation for item in self.history if item.kind == "import"} & set(ancestors.values())
        return {key: key for key in sorted(imports, reverse=True)[:RELEASED_FAILED_COUNT]}

    def _select_suspect_imports(self) -> dict[int, int]:
        return {key: key for key in sorted(set(self.suspect_ancestors.values()))[-RELEASED_SUSPECT_COUNT:]}

    def set_lineage_head(self, lineage: int, generation: int) -> "CoreState":
        return replace(self, lineage_heads=self.lineage_heads | {lineage: generation})

    def update_record(self, generation: int, **changes: Any) -> "CoreState":
        records = (replace(item, **changes) if item.generation == generation else item for item in self.history)
        return replace(self, history=tuple(records))

    def get_record(self, generation: int) -> ReleaseRecord | None:
        return next((record for record in reversed(self.history) if record.generation == generation), None)

    def apply_suspicions(self) -> "CoreState":
        """Return the state for display. The records keep the verdicts of the trials, which hold if a suspicion ends."""
        state = self
        for number, ancestor in self.suspect_ancestors.items():
            if self.get_verdict(number) == "healthy":
                reason = f"it passed its trial, but one tower's outcomes contradict the models of import {ancestor}"
                state = state.update_record(number, verdict="unverified", reason=reason)
        return state

    def get_verdict(self, generation: int) -> Verdict:
        record = self.get_record(generation)
        return record.verdict if record else "unverified"

    def get_trial(self) -> Trial | None:
        release = self.release
        if generation := release.staged or release.canary:
            wave_count = len(rollout.waves) if (rollout := release.get_rollout(generation)) else 0
            return Trial(generation, "hubs" if release.staged else "canary", release.released, True, wave_count)
        if self.get_verdict(release.released) != "in_trial":
            return None
        if self.trial_baseline in self.retained:
            return Trial(release.released, "fleet", self.trial_baseline, True)
        return Trial(release.released, "fleet", max(self.released_generations[:-1], default=None), False)

    def select_rollback_target(self, to: int | None) -> int:
        """Return `to`. The default is the released generation if a newer one is in trial, else its rollback target."""
        release = self.release
        if to is None and self.interrupted_import and release.released == self.interrupted_baseline:
            return release.released  # The import's stage was open until the recovery, and no release has followed.
        if to is None:
            to = release.released if release.staged or release.canary else release.rollback_target
        if to is None:
            raise InputError(f"no retained generation was released before the head, which is {release.head}")
        if to >= (release.head or self.min_generation):
            raise InputError(f"cannot roll back to generation {to}: the head is {release.head}")
        return to

    def add_request(self, request_id: str, subject: str = commands.MODELS) -> "CoreState":
        """Record that this state has the effect of an operator's command on `subject`."""
        state = replace(self, requests=(*self.requests, (request_id, self.release.head))[-REMEMBERED_REQUEST_COUNT:])
        if self.queued_import and self.queued_import.request.request_id == request_id:
            state = replace(state, queued_import=None)
        if subject == commands.MODELS:
            state = replace(state, interrupted_import=None, interrupted_baseline=None, lost_generations=())
        if not request_id.startswith(RESUMED_REQUEST_PREFIX):
            state = replace(state, release=commands.record_command(state.release, subject, state.min_generation))
        return state.update_release()

    def get_request_result(self, request_id: str) -> int | None:
        return dict(self.requests).get(request_id)

    def find_resumed_import(self, request_id: str) -> int | None:
        """Return the number under which a recovery last committed the import of `request_id` again, if one did."""
        first = number = self.get_request_result(request_id)
        for other_id, head in self.requests:
            if other_id.startswith(f"{RESUMED_REQUEST_PREFIX}{number}-"):
                number = head
        return None if number == first else number

    def _end_stage(self, **changes: Any) -> "CoreState":
        return self.update_release(
            staged=None, staged_machine_ids=(), canary=None, canary_rank_limit=0, canary_salt=0, **changes
        )

    def select_healthiest(self, generations: Iterable[int]) -> int | None:
        """Return the newest healthy generation, else the newest without a failed ancestor, else the newest.

        One with a suspect ancestor ranks below all others without a failed ancestor.
        """

        def compute_rank(number: int) -> tuple[bool, bool, bool, int]:
            verdict = self.get_verdict(number)
            is_sound = number not in self.failed_ancestors and verdict != "unhealthy"
            return is_sound, number not in self.suspect_ancestors, verdict == "healthy", number

        return max(generations, key=compute_rank, default=None)
