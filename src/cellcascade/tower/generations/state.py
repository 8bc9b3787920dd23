"""Decides which generation a tower downloads and activates. This module does no I/O."""

import zlib
from collections import deque
from collections.abc import Callable, Collection
from enum import Enum, auto

from cellcascade.generation.chain import ManifestChain, list_release_generations
from cellcascade.generation.manifest import Release
from cellcascade.generation.messages import Activation, HubPoll, HubStatus
from cellcascade.tower.generations.lower_bound import LowerBoundSearch

MAX_PENDING_TARGETS = 32


class Phase(Enum):
    """A process only advances. Once `_lowest_permitted` is set, no activation of any process was above it."""

    UNBOUNDED = auto()
    """The disk may be an old image, and nothing bounds the earlier activations yet. The tower only downloads."""
    BOUNDED = auto()
    """`_lowest_permitted` is set, and falls if a tighter bound is proven. The tower runs no generation yet."""
    SERVING = auto()
    """The tower runs a generation, and `_lowest_permitted` is the next number."""


class TowerGenerationState:
    def __init__(self, tower_id: str, chain: ManifestChain, has_persistent_watermark: bool) -> None:
        self._tower_id = tower_id
        self._chain = chain
        self.release: Release | None = None
        self._lowest_permitted: int | None = None
        """The lowest generation that may be activated; None while the tower cannot bound what it ran before."""
        self._bound_search: LowerBoundSearch | None = LowerBoundSearch(needs_all_records=has_persistent_watermark)
        self._recorded_bound = 0
        """The generation in the home hub's records. Without them, `_lowest_permitted` may still fall."""
        self._stored_activation = 0
        """The generation that the tower ran before its restart, according to its watermark or its data disk."""
        self._is_resume_pending = False
        self._history_end = 0
        """Up to this generation, the tower has read the manifests that its hub keeps."""
        self._targets: list[int] = []
        """The generations that releases assigned to this tower, ascending. The hub may lag behind the newest."""
        self._activations: deque[int] = deque(maxlen=2)
        self._attempts: deque[int] = deque(maxlen=2)
        """The last targets whose download began."""
        self._downloaded: set[int] = set()
        self._held: set[int] = set()
        """The generations whose tower model was on the disk or in memory when the last download began."""
        self._has_target_failed = False
        """Whether the disk has refused the last download of a target, and an eviction cannot help."""
        self._has_evicted = False
        """Whether a full disk has caused an eviction since the last activation."""
        self._shadow = 0
        """The tower's shadow run. Its model stays during the next import's `hubs` stage, which may be its promotion."""
        self._available: tuple[int, ...] = ()
        self._ready: tuple[int, ...] = ()
        self.get_remaining_bytes: Callable[[], int] = lambda: 0

    @property
    def phase(self) -> Phase:
        if self._activations:
            return Phase.SERVING
        return Phase.UNBOUNDED if self._lowest_permitted is None else Phase.BOUNDED

    def build_poll(self, active: Activation, hold_s: float, takes_release: bool, sends_manifest: bool) -> HubPoll:
        newest = self._chain.signed_manifests.get(newest_number := max(self._chain.manifests, default=0))
        pending = list(filter(self.is_target, self._attempts))
        generations = {numbers[-1] for numbers in (self._activations, pending) if numbers}
        target = min(filter(self.is_target, (self._get_released(), *self._targets[-1:])), default=0)
        return HubPoll(
            self.release.sequence if self.release else None,
            tuple(sorted(generations)),
            active=active.generation,
            awaited_available=0 if target in self._available else target,
            awaited_ready=0 if target in self._ready else target,
            rehome_count=active.rehome_count,
            hold_ms=int(hold_s * 1000),
            standby_id=active.standby_id,
            takes_release=takes_release,
            newest_number=newest_number,
            newest_checksum=zlib.crc32(newest.body) if newest else 0,
            newest_manifest=newest if sends_manifest else None,
            remaining_bytes=max(self.get_remaining_bytes(), 0),
            needs_placement=self._bound_search is not None and self._bound_search.confirmed_target is None,
            defers_large_release=True,
        )

    def _get_released(self) -> int:
        return self.release.released if self.release else 0

    def get_active(self) -> int:
        return self._activations[-1] if self._activations else 0

    def is_awaited(self, number: int) -> bool:
        """Return whether the tower may be downloading generation `number`. A shadow is below the active generation."""
        return number > self.get_active() or (number == self._shadow and number not in self._downloaded)

    def get_downloaded_shadow(self) -> int:
        is_running = self.release and self.release.get_shadow() == self._shadow
        return self._shadow if is_running and self._shadow in self._downloaded else 0

    def get_previous(self) -> int:
        """Return the generation whose model a full tower keeps in memory. After a restart, it is inferred."""
        if len(self._activations) > 1:
            return self._activations[0]
        if not self._activations and self.list_fallback_candidates():
            return self._stored_activation
        manifests = self._chain.manifests
        if (stored := manifests.get(self._stored_activation)) is None:
            return 0
        numbers = [number for number in self._held & manifests.keys() if number < stored.number]
        return max((number for number in numbers if manifests[number].tower.spec != stored.tower.spec), default=0)

    def explain_wait(self) -> str | None:
        """Return what the tower awaits in order not to go backwards, if that keeps it from serving."""
        if self._lowest_permitted is None:
            return "the tower has no watermark, and awaits its last generation from the core or from each of its hubs"
        if not self._activations and self._targets and self._targets[-1] < self._lowest_permitted:
            return f"the tower ran generation {self._lowest_permitted}, and its hub has only {self._targets[-1]}"
        return None

    def handle_release(self, release: Release) -> None:
        """Adopt `release` if it is the newest. The chain must hold the manifest of this tower's target."""
        if self.release is None or release.sequence > self.release.sequence:
            self.release = release
            self._shadow = release.get_tower_shadow(self._tower_id) or (self._shadow if release.staged else 0)
            self._history_end = self._history_end or self._stored_activation or min(self._chain.manifests, default=0)
            self.handle_history(0)

    def list_unread_history(self, max_count: int) -> range:
        """Return the generations before the released one, whose manifests may name patches and missed rollbacks."""
        return range(max(self._history_end, self._get_released() - max_count) + 1, self._get_released())

    def handle_history(self, end_number: int) -> None:
        """Record that the manifests up to `end_number` are read, and drop the targets that were rolled back."""
        release = self.release
        assert release
        self._history_end = max(self._history_end, end_number)
        while self._history_end + 1 in self._chain.manifests:
            self._history_end += 1
        target = release.get_target(self._tower_id)
        oldest = min(target, self._chain.find_newest_rollback())
        targets = sorted(
            number for number in {*self._targets, release.released, target} if max(oldest, 1) <= number <= target
        )
        self._targets = targets[-MAX_PENDING_TARGETS:]
        if self._attempts and self._attempts[-1] in targets[:-MAX_PENDING_TARGETS]:
            self._targets.insert(0, self._attempts[-1])

    def handle_parent_status(self, status: HubStatus | None) -> None:
        self._available, self._ready = (status.available, status.ready) if status else ((), ())

    def handle_placement_change(self) -> None:
        if self._bound_search:
            self._bound_search.discard_statuses()

    def update_bound(
        self,
        machine_id: str,
        status: HubStatus,
        uptime_s: float,
        home_ids: Collection[str],
        standby_ids: Collection[str],
    ) -> None:
        """Record the response to a poll that was sent at `uptime_s`, after its release was handled."""
        if search := self._bound_search:
            search.handle_status(machine_id, status)
            # With settings from before a move, the tower would record activations where a later process does not look.
            if max(status.core_contact_age_s, status.placement_age_s) <= uptime_s:
                search.handle_confirmed_target(max(self._targets, default=1))
            self._recorded_bound = search.get_home_record(home_ids) or 0
            if bound := search.get_bound(home_ids, standby_ids):
                # Every bound is valid, and an activation that an earlier one permitted may be in progress.
                self._lowest_permitted = max(min(bound, self._lowest_permitted or bound), self._stored_activation)

    def handle_stored_activations(self, on_watermark: int, on_disk: int) -> None:
        """Each is 0 if it is missing or unreadable. The disk may be old, so it can only raise the lower bound.

        Each call before the first activation permits one attempt to resume.
        """
        self._stored_activation = max(self._stored_activation, on_watermark, on_disk)
        self._is_resume_pending = True
        if on_watermark >= max(self._stored_activation, 1):
            self._lowest_permitted, self._bound_search = on_watermark, None
        elif self._lowest_permitted is not None:
            self._lowest_permitted = max(self._lowest_permitted, self._stored_activation)

    def is_recorded_at_hub(self, number: int) -> bool:
        return number <= self._stored_activation

    def handle_download_start(self, number: int) -> None:
        if self.is_target(number):
            self._has_target_failed = False
            if number in self._attempts:
                self._attempts.remove(number)
            self._attempts.append(number)

    def is_held(self, number: int) -> bool:
        return number in self._held

    def handle_held_models(self, numbers: set[int]) -> None:
        self._held = numbers

    def handle_download_finish(self, number: int) -> None:
        self._downloaded.add(number)

    def handle_download_failure(self, number: int, is_disk_full: bool) -> None:
        """Give up `number` if the hub offers a newer target, which may fit on the disk."""
        self._has_target_failed |= self.is_target(number) and (self._has_evicted or not is_disk_full)
        if number in self._attempts and any(self.is_target(other) and other > number for other in self._available):
            self._attempts.remove(number)

    def handle_model_loss(self, number: int) -> None:
        self._downloaded.discard(number)
        self._held.discard(number)

    def handle_activation(self, number: int) -> None:
        lowest = self._lowest_permitted
        assert lowest is not None and number >= lowest, f"generation {number} is below the lowest permitted, {lowest}"
        self._lowest_permitted, self._bound_search = number + 1, None
        self._has_target_failed = self._has_evicted = False
        if not self._activations and 0 < self._stored_activation < number:
            self._activations.append(self._stored_activation)  # Its model is the previous one, and stays on the disk.
        self._activations.append(number)

    def is_target(self, number: int) -> bool:
        return number in self._targets and number >= (self._lowest_permitted or 0)

    def list_interim_candidates(self) -> list[int]:
        """Return the older generations that the hub serves, while the tower runs none and no target is ready."""
        lowest = self._lowest_permitted
        if self._activations or lowest is None or self.release is None or any(map(self.is_target, self._ready)):
            return []
        numbers = {lowest, self.release.rollback_target or lowest}.intersection(self._ready, self._available)
        return sorted(number for number in numbers if lowest <= number < self.release.released)

    def find_interim_generation(self) -> int | None:
        """Return the newest candidate, if the manifests up to the release show that no rollback has followed it."""
        for number in reversed(self.list_interim_candidates()):
            if self._is_linked(number) and number >= self._chain.find_newest_rollback():
                return number
        return None

    def _is_linked(self, number: int) -> bool:
        return all(other in self._chain.manifests for other in range(number, self._get_released() + 1))

    def list_unrecorded_generations(self, numbers: Collection[int]) -> list[int]:
        """Return those of `numbers` that a restarted tower may have run while its disk refused the activation file."""
        if self.phase is Phase.SERVING:
            return []
        return [number for number in numbers if 0 < self._stored_activation < number < self._get_released()]

    def list_fallback_candidates(self) -> list[int]:
        """Return the held generations that may replace a target that does not fit, newest first.

        These are the rollbacks that the tower missed, and whatever may yet prove to be its lower bound.
        A record does not prove that the tower ran a generation, so none may have been rolled back.
        """
        last, lowest = max(self.get_active(), self._stored_activation), self._lowest_permitted
        numbers = {number for number in self._held & self._chain.manifests.keys() if last < number}
        bounds = [number for number in self.list_unrecorded_generations(numbers) if number <= (lowest or number)]
        rollbacks = [number for number in numbers if self._chain.manifests[number].kind == "rollback"]
        return sorted(filter(self._is_in_effect, {*bounds, *rollbacks}), reverse=True)

    def _is_in_effect(self, number: int) -> bool:
        is_earlier = number < self._get_released() and self._is_linked(number)
        return is_earlier and not self._chain.build_graph().is_rolled_back(number)

    def _find_fallback(self) -> int | None:
        """Return the newest candidate that is permitted and ready, once the disk has refused a target."""
        if not self._has_target_failed or (lowest := self._lowest_permitted) is None:
            return None
        ready = [number for number in self.list_fallback_candidates() if number in self._ready]
        return next((number for number in ready if number >= lowest), None)

    def can_resume(self) -> bool:
        number = self._stored_activation
        return self._is_resume_pending and number == self._lowest_permitted and number in self._chain.manifests

    def select_activation(self) -> int | None:
        """Return the stored activation once, if it is permitted, and otherwise the newest target that is ready."""
        if self.can_resume():
            self._is_resume_pending = False
            return self._stored_activation
        return self.find_ready_target()

    def find_ready_target(self) -> int | None:
        if self.phase is Phase.UNBOUNDED:
            return None
        if (interim := self.find_interim_generation()) in self._downloaded:
            return interim
        # An unread manifest may be a rollback of the earlier targets.
        lowest = self._get_released() if self._history_end < self._get_released() else 0
        ready = (number for number in self._downloaded.intersection(self._ready) if number >= lowest)
        return max(filter(self.is_target, ready), default=self._find_fallback())

    def select_download(self) -> int | None:
        """Return the unfinished target, else the newest target that the hub serves, else a generation to prefetch.

        Finishing a target before starting a newer one guarantees progress when releases outpace the link.
        """
        targets = [number for number in self._available if self.is_target(number)]
        candidates: list[int | None] = [max(targets, default=None)]
        if self._get_released() in targets:  # A canary may take minutes to download, and may be rejected.
            candidates.insert(0, self._get_released())
        if self._attempts and self._attempts[-1] in targets:
            candidates.insert(0, self._attempts[-1])
        if self.release and not any(map(self.is_target, self._targets)):
            candidates += [self.release.canary, self.release.rollback_target, self._shadow]
        candidates.append(self.find_interim_generation())
        missing = (self._chain.manifests.keys() & self._available) - self._downloaded
        return next((number for number in candidates if number in missing), None)

    def is_download_obsolete(self, number: int) -> bool:
        """Return whether the download of `number`, a prefetch or a rolled-back target, must yield to a target."""
        is_needed = self.is_target(number) or number == self.find_interim_generation()
        return not is_needed and any(map(self.is_target, self._targets))

    def evict_models(self, is_disk_full: bool) -> set[int]:
        """Forget the downloads that are no longer needed, and return the generations whose models stay on disk."""
        pending = list(filter(self.is_target, self._attempts))
        current = self.get_active() or self.find_interim_generation() or self._stored_activation
        candidates = self.list_fallback_candidates()
        # On a full disk, a candidate replaces `current` only if the stored activation can never be resumed.
        can_resume = current in self._held and self._recorded_bound <= self._stored_activation
        is_superseded = not (self._activations or can_resume)
        retained = {max(candidates, default=current) if is_superseded else current, *pending[-1:]}
        retained.add(self._find_fallback() or 0)
        self._has_evicted |= is_disk_full
        if not is_disk_full:
            retained.update([current, self.get_previous(), self._shadow], candidates, pending)
            retained.update(list_release_generations(self.release))
        self._downloaded &= retained
        self._held &= retained
        return retained
