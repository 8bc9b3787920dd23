"""What a hub machine knows about the release, its peers and its towers. This module does no I/O."""

import errno
import math
from collections import Counter
from collections.abc import Callable, Iterable

from cellcascade.generation.chain import ManifestChain, list_release_generations
from cellcascade.generation.manifest import Release, Signed
from cellcascade.generation.messages import HubPoll, HubStatus, MachineStatus

PEER_COUNT = 2
MAX_POLLED_FILTER_BYTES = 1024


class HubGenerationState:
    def __init__(self, machine_id: str, chain: ManifestChain) -> None:
        self._machine_id = machine_id
        self._chain = chain
        self.start_time = math.inf
        self.release: Release | None = None
        self.signed_release: Signed | None = None
        self.list_registered_releases: Callable[[], tuple[Signed, ...]] = tuple
        """Those of the `HubRegister`: the newest, and older ones with a command that the core has yet to apply."""
        self.core_contact_time = -math.inf
        """At this time or later, the core had no release newer than `release`."""
        self.has_core_link = False
        self.max_poll_interval_s = 0.0
        """From the core's last response."""
        self.available: set[int] = set()
        """The generations whose tower model is on this machine's disk."""
        self.loaded: set[int] = set()
        """The generations that this machine's workers serve."""
        self.stored: dict[int, int] = {}
        """The lineage of each generation whose manifest, models and ledger are on this machine's disk."""
        self.unreadable: tuple[int, ...] | None = None
        """See `MachineStatus.unreadable`."""
        self.peers: dict[str, MachineStatus] = {}
        """The peers that responded to their last poll."""
        self._polled_peer_ids: set[str] = set()
        self._tower_polls: dict[str, tuple[float, HubPoll]] = {}
        self._guest_ids: set[str] = set()
        self.is_lagging = True
        """Set after a start, a disk failure or a load timeout, until the machine has loaded the current release."""
        self._needs_disk_space = False
        self._load_deadlines: dict[str, float] = {}
        """For each machine that is behind another, the time from which towers do not wait for it."""
        self._overdue_ids: set[str] = set()

    def is_confirmed(self) -> bool:
        return self.core_contact_time >= self.start_time

    def is_caught_up(self) -> bool:
        has_read_peers = len(self._polled_peer_ids) >= PEER_COUNT and math.isfinite(self.core_contact_time)
        return self.is_confirmed() or has_read_peers

    def has_recovered_release(self) -> bool:
        """Return whether `release` is at least as new as any that this machine and a peer stored before its start."""
        return self.is_confirmed() or len(self._polled_peer_ids) >= PEER_COUNT

    def can_omit_core_poll(self, silence_s: float) -> bool:
        """The first machine with a core link polls for the hub. The others learn of its contacts from its status."""
        has_polling_peer = any(key < self._machine_id and peer.has_core_link for key, peer in self.peers.items())
        return has_polling_peer and self.has_core_link and silence_s < self.max_poll_interval_s

    def handle_core_contact(self, contact_time: float) -> None:
        self.core_contact_time = max(self.core_contact_time, contact_time)

    def handle_peer_status(self, peer_id: str, status: MachineStatus, poll_time: float) -> None:
        """Record the response to a poll that was sent at `poll_time`, after its release was adopted."""
        self.peers[peer_id] = status
        self._polled_peer_ids.add(peer_id)
        self.handle_core_contact(poll_time - status.core_contact_age_s)

    def is_release_urgent(self, tower_id: str, poll: HubPoll) -> bool:
        """Return whether the tower must roll back, or needs models that it cannot have prefetched.

        Any other release waits for the end of the long poll, so that the towers do not all act on it at one instant.
        """
        if self.release is None or (target := self.release.get_target(tower_id)) in poll.generations:
            return False
        return self._changes_models(target, poll) and (
            target not in self.available or self._chain.find_newest_rollback() > poll.active
        )

    def _get_urgent_generation(self, tower_id: str, poll: HubPoll) -> int:
        if self.release is None or poll.active >= (target := self.release.get_target(tower_id)):
            return 0
        is_rollback = self._chain.find_newest_rollback() > poll.active and self._changes_models(target, poll)
        return target if is_rollback or not poll.active else 0

    def _changes_models(self, target: int, poll: HubPoll) -> bool:
        """Return False if `target` only withdraws a round that the tower never ran."""
        manifests, hashes = self._chain.manifests, self._chain.content_hashes
        if manifests.keys() >= {target - 1, target, *poll.generations} and manifests[target - 1].kind == "learned":
            return {hashes[number] for number in poll.generations} != {hashes[target]}
        return True

    def handle_tower_poll(self, tower_id: str, poll: HubPoll, now: float, is_guest: bool) -> HubStatus:
        (self._guest_ids.add if is_guest else self._guest_ids.discard)(tower_id)
        self._tower_polls[tower_id] = (now, poll)
        is_newer = self.release and (poll.release_sequence is None or self.release.sequence > poll.release_sequence)
        signed = self.signed_release if is_newer and poll.takes_release else None
        rollout = self.release.rollout if self.release and signed and poll.defers_large_release else None
        is_deferred = rollout is not None and rollout.size_bytes > MAX_POLLED_FILTER_BYTES
        return HubStatus(
            release=None if is_deferred else signed,
            is_release_deferred=is_deferred,
            core_contact_age_s=now - self.core_contact_time,
            available=self._list_available_generations(),
            ready=self._list_ready_generations(),
            has_live_peer=bool(self.peers),
            urgent_generation=self._get_urgent_generation(tower_id, poll),
        )

    def update_lag(self, now: float, load_timeout_s: float) -> None:
        """Find the machines that have been behind another for `load_timeout_s`.

        This machine times its peers too: one whose own calls are dropped cannot know that it is behind.
        """
        newest_target = (self.release.canary or self.release.released) if self.release else 0
        newest_loaded = {peer_id: max(peer.loaded, default=0) for peer_id, peer in self.peers.items()}
        newest_loaded[self._machine_id] = max(self.loaded, default=0)
        for machine_id, number in newest_loaded.items():
            if number >= newest_target and (machine_id != self._machine_id or self.is_caught_up()):
                self._load_deadlines.pop(machine_id, None)
                self.is_lagging &= machine_id != self._machine_id
            elif number < max(newest_loaded.values()):
                self._load_deadlines.setdefault(machine_id, now + load_timeout_s)
        self._overdue_ids = {machine_id for machine_id, deadline in self._load_deadlines.items() if now >= deadline}
        self.is_lagging |= self._machine_id in self._overdue_ids

    def build_status(self, now: float) -> MachineStatus:
        return MachineStatus(
            release=self.signed_release,
            core_contact_age_s=now - self.core_contact_time,
            has_core_link=self.has_core_link,
            available=tuple(sorted(self.available)),
            loaded=tuple(sorted(self.loaded)),
            is_lagging=self.is_lagging,
            stored=self.stored,
            unreadable=self.unreadable,
        )

    def expire_tower_polls(self, oldest_time: float) -> None:
        self._tower_polls = {
            tower_id: (poll_time, poll)
            for tower_id, (poll_time, poll) in self._tower_polls.items()
            if poll_time >= oldest_time
        }

    def select_resident_generations(self, limit: int) -> list[int]:
        """Return the generations that this machine should serve, most urgent first.

        An old generation qualifies only while the hub still holds it: a returning tower causes no download of one.
        """
        on_peers = {number for peer in self.peers.values() for number in peer.loaded}
        demanded = on_peers & {number for _, poll in self._tower_polls.values() for number in poll.generations}
        return self.rank_generations({*self._list_reserved_generations(), *self.loaded, *demanded})[:limit]

    def handle_download_failure(self, error: Exception) -> None:
        self._needs_disk_space |= isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)

    def select_disk_eviction(self) -> int | None:
        """Once for each download that did not fit, return the oldest generation that no release or tower uses."""
        needs_disk_space, self._needs_disk_space = self._needs_disk_space, False
        if not needs_disk_space:
            return None
        used = {number for _, poll in self._tower_polls.values() for number in poll.generations}
        return min(self.loaded - used - set(self._list_reserved_generations()), default=None)

    def rank_generations(self, numbers: Iterable[int]) -> list[int]:
        """Order those of `numbers` that have a manifest: the release's own, by home towers, by guests, newest first."""
        reserved = self._list_reserved_generations()
        home_counts, guest_counts = self._count_towers(are_guests=False), self._count_towers(are_guests=True)

        def compute_rank(number: int) -> tuple[int, ...]:
            index = reserved.index(number) if number in reserved else len(reserved)
            return index, -home_counts[number], -guest_counts[number], -number

        return sorted(self._chain.manifests.keys() & numbers, key=compute_rank)

    def _list_reserved_generations(self) -> list[int]:
        release, numbers = self.release, list_release_generations(self.release)
        if release and release.staged and self._machine_id in release.staged_machine_ids:
            numbers.append(release.staged)
        return numbers

    def _count_towers(self, are_guests: bool) -> Counter[int]:
        polls = (poll for key, (_, poll) in self._tower_polls.items() if (key in self._guest_ids) == are_guests)
        return Counter(number for poll in polls for number in poll.generations)

    def _list_available_generations(self) -> tuple[int, ...]:
        """No worker loads the generation of a shadow run, so it is only stored."""
        numbers = self.available.union(*(peer.available for peer in self.peers.values()))
        shadow = self.release.get_shadow() if self.release else None
        if shadow and (shadow in self.stored or any(shadow in peer.stored for peer in self.peers.values())):
            numbers.add(shadow)
        return tuple(sorted(numbers))

    def _list_ready_generations(self) -> tuple[int, ...]:
        """A generation is ready once each live machine that is not lagging serves it. A rollback needs only two."""
        machines = [(set(peer.loaded), peer.is_lagging or key in self._overdue_ids) for key, peer in self.peers.items()]
        machines.append((self.loaded, self.is_lagging))
        machine_counts = Counter(number for loaded, _ in machines for number in loaded)

        def is_ready(number: int) -> bool:
            manifest = self._chain.manifests.get(number)
            if manifest and manifest.kind == "rollback" and machine_counts[number] >= 2:
                return True
            return all(number in loaded or is_lagging for loaded, is_lagging in machines)

        return tuple(sorted(filter(is_ready, machine_counts)))
