"""Decides which generation a tower downloads and activates. This module does no I/O."""

from collections import deque
from collections.abc import Collection

from cellcascade.generation.chain import ManifestChain, list_release_generations
from cellcascade.generation.manifest import Release
from cellcascade.generation.messages import HubPoll, HubStatus

MAX_PENDING_TARGETS = 32


class TowerGenerationState:
    def __init__(self, tower_id: str, chain: ManifestChain) -> None:
        self._tower_id = tower_id
        self._chain = chain
        self.release: Release | None = None
        self._lowest_permitted: int | None = None
        """The lowest generation that may be activated; None while the tower cannot bound what it ran before."""
        self._confirmed_machine_ids: set[str] = set()
        self._targets: list[int] = []
        """The generations that releases assigned to this tower, ascending. The hub may lag behind the newest."""
        self._activations: deque[int] = deque(maxlen=2)
        self._attempts: deque[int] = deque(maxlen=2)
        """The last targets whose download began."""
        self._downloaded: set[int] = set()
        self._available: tuple[int, ...] = ()
        self._ready: tuple[int, ...] = ()

    def build_poll(self) -> HubPoll:
        pending = list(filter(self.is_target, self._attempts))
        generations = {numbers[-1] for numbers in (self._activations, pending) if numbers}
        return HubPoll(self.release.sequence if self.release else None, tuple(sorted(generations)))

    def handle_release(self, release: Release) -> None:
        """Adopt `release` if it is the newest. The chain must hold the manifest of this tower's target."""
        if self.release is None or release.sequence > self.release.sequence:
            self.release = release
            target = release.get_target(self._tower_id)
            oldest = min(target, self._chain.find_newest_rollback())
            targets = sorted(number for number in {*self._targets, target} if oldest <= number <= target)
            self._targets = targets[-MAX_PENDING_TARGETS:]
            if self._attempts and self._attempts[-1] in targets[:-MAX_PENDING_TARGETS]:
                self._targets.insert(0, self._attempts[-1])

    def handle_status(self, machine_id: str, status: HubStatus, uptime_s: float, machine_ids: Collection[str]) -> None:
        """Record the response to a poll that was sent at `uptime_s`, after its release was handled."""
        self._available, self._ready = status.available, status.ready
        if self._lowest_permitted is not None:
            return
        # Without a watermark, the release must be at least as new as any that this tower saw before its restart.
        # That holds if the core confirmed it since, or if all machines answered and none can have lost its state.
        if status.is_confirmed:
            self._confirmed_machine_ids.add(machine_id)
        if status.core_contact_age_s <= uptime_s or self._confirmed_machine_ids.issuperset(machine_ids):
            self._lowest_permitted = max(self._targets, default=1)

    def handle_watermark(self, number: int) -> None:
        self._lowest_permitted = number

    def handle_download_start(self, number: int) -> None:
        if self.is_target(number):
            if number in self._attempts:
                self._attempts.remove(number)
            self._attempts.append(number)

    def handle_download_finish(self, number: int) -> None:
        self._downloaded.add(number)

    def handle_model_loss(self, number: int) -> None:
        self._downloaded.discard(number)

    def handle_activation(self, number: int) -> None:
        lowest = self._lowest_permitted
        assert lowest is not None and number >= lowest, f"generation {number} is below the lowest permitted, {lowest}"
        self._lowest_permitted = number + 1
        self._activations.append(number)

    def is_target(self, number: int) -> bool:
        return number in self._targets and number >= (self._lowest_permitted or 0)

    def select_activation(self) -> int | None:
        if self._lowest_permitted is None:
            return None
        return max(filter(self.is_target, self._downloaded.intersection(self._ready)), default=None)

    def select_download(self) -> int | None:
        """Return the unfinished target, else the newest target that the hub serves, else a generation to prefetch.

        Finishing a target before starting a newer one guarantees progress when releases outpace the link.
        """
        targets = [number for number in self._available if self.is_target(number)]
        candidates: list[int | None] = [max(targets, default=None)]
        if self._attempts and self._attempts[-1] in targets:
            candidates.insert(0, self._attempts[-1])
        if self.release and not any(map(self.is_target, self._targets)):
            candidates += [self.release.canary, self.release.rollback_target]
        missing = (self._chain.manifests.keys() & self._available) - self._downloaded
        return next((number for number in candidates if number in missing), None)

    def is_download_obsolete(self, number: int) -> bool:
        """Return whether the download of `number`, a prefetch or a rolled-back target, must yield to a target."""
        return not self.is_target(number) and any(map(self.is_target, self._targets))

    def is_rollback_pending(self) -> bool:
        """Return whether the tower waits for its hub to load a rollback."""
        number = self._chain.find_newest_rollback()
        return self.is_target(number) and number > max(self._ready, default=0)

    def evict_models(self) -> set[int]:
        """Forget the downloads that are no longer needed, and return the generations whose models stay on disk."""
        retained = {
            *self._activations,
            *filter(self.is_target, self._attempts),
            *list_release_generations(self.release),
        }
        self._downloaded &= retained
        return retained
