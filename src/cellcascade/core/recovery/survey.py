"""What the answers of hub machines tell a core about its state. This module does no I/O."""

import contextlib
from collections.abc import Iterable

from cellcascade.config.fleet import Fleet
from cellcascade.core.policy.state import CoreState
from cellcascade.errors import InputError
from cellcascade.generation import epochs
from cellcascade.generation.commands import has_newer_command
from cellcascade.generation.manifest import HubSets, Release, Signed
from cellcascade.generation.quorum import (
    Answers,
    Coverage,
    Records,
    get_hub_sets,
    has_recovery_quorum,
    list_members,
    merge_records,
)
from cellcascade.generation.signing import verify_record
from cellcascade.link.identity.keyring import Keyring


class Survey:
    def __init__(
        self, fleet: Fleet, keyring: Keyring, state: CoreState, answers: Answers, excluded_ids: Iterable[str]
    ) -> None:
        """An answer with a release that `keyring` does not verify is ignored."""
        self.releases: dict[Signed, Release] = {}
        for signed in dict.fromkeys(signed for answer in answers.values() for signed in answer.records.releases):
            with contextlib.suppress(InputError):
                self.releases[signed] = verify_record(signed, Release, keyring)
        self.answers = {key: item for key, item in answers.items() if self.releases.keys() >= {*item.records.releases}}
        self.coverage = Coverage(fleet, self.answers)
        self.records = merge_records(Records(), *dict.fromkeys(answer.records for answer in self.answers.values()))
        self.revocations_version = max((answer.revocations_version for answer in self.answers.values()), default=0)
        self.highest = max((state.release, *self.releases.values()), key=lambda release: release.sequence)
        self.hub_sets = get_hub_sets(self.highest, fleet)
        self.excluded_ids = set(excluded_ids)
        number = max((answer.tower_number for answer in self.answers.values()), default=0)
        self.tower_number = number if number > (self.highest.head or state.next_generation - 1) else 0
        """If not 0, a tower has a generation of which neither the core nor a hub knows."""
        self._state = state
        self._fleet = fleet

    def has_missed_records(self) -> bool:
        """Return whether a machine has a promise, a release or a command that the core lacks."""
        own = self._state.release
        has_newer_release = self.highest.sequence > own.sequence or self.records.promise > self._state.promise
        has_newer_release |= self.tower_number > 0
        return has_newer_release or any(has_newer_command(release, own) for release in self.releases.values())

    def has_successor(self) -> bool:
        """Return whether another core has read this one's epoch, and has fenced it."""
        own, promises = self._state.promise, (answer.records.promise for answer in self.answers.values())
        return any(
            0 < own.ballot < item.ballot and item.replaced_epoch == self._state.min_generation for item in promises
        )

    def is_sufficient(self, coverage: Coverage) -> bool:
        """Return whether `coverage` is a recovery quorum, at least of the hubs that are not excluded."""
        remaining = tuple(tuple(key for key in ids if key not in self.excluded_ids) for ids in self.hub_sets)
        listed_ids = self._fleet.hubs_by_id.keys() - self.excluded_ids
        return self._has_quorum(coverage) or coverage.can_recover(remaining, listed_ids)

    def _has_quorum(self, coverage: Coverage) -> bool:
        return coverage.can_recover(self.hub_sets, self._fleet.hubs_by_id)

    def is_reached(self, coverage: Coverage) -> bool:
        """Return whether `coverage` is sufficient, and includes each hub that this survey has reached."""
        reached = self.coverage
        has_same_hubs = (
            coverage.connected_ids >= reached.connected_ids and coverage.readable_ids >= reached.readable_ids
        )
        return has_same_hubs and self.is_sufficient(coverage) and (self.is_forced() or self._has_quorum(coverage))

    def is_forced(self) -> bool:
        """Return whether hubs that have not answered may hold something that an earlier core has confirmed."""
        return not self._has_quorum(self.coverage)

    def has_readable_quorum(self) -> bool:
        """Return whether the hubs that have kept their records are a recovery quorum."""
        return all(has_recovery_quorum(hub_ids, self.coverage.readable_ids) for hub_ids in self.hub_sets)

    def has_lost_hub(self) -> bool:
        """Return whether a write quorum may have stored a fold that no hub of the fleet file still has."""
        emptied_ids = self.coverage.complete_ids - self.coverage.readable_ids
        is_lost = any(key in emptied_ids or key not in self._fleet.hubs_by_id for key in list_members(self.hub_sets))
        return is_lost and not self.has_readable_quorum()

    def has_unknown_epoch(self) -> bool:
        """Return whether a tower has seen an epoch that only absent hubs have recorded, as after `exclude`."""
        return self.tower_number >= epochs.select_epoch(max(self.highest.head, self.records.epoch))

    def is_complete(self) -> bool:
        """Return whether every machine has answered, and no hub has lost its records."""
        hub_ids = self.coverage.complete_ids & self.coverage.readable_ids
        return hub_ids.issuperset((*self._fleet.hubs_by_id, *list_members(self.hub_sets)))

    def is_new_fleet(self) -> bool:
        """Return whether two machines of every hub have answered, and nothing shows that the fleet has been in use."""
        return not self.find_highest_number() and self.coverage.connected_ids.issuperset(self._fleet.hubs_by_id)

    def list_awaited_hubs(self) -> list[str]:
        known_ids = self.coverage.readable_ids | self.coverage.complete_ids | self.excluded_ids
        member_ids = [hub_id for hub_id in list_members(self.hub_sets) if hub_id not in known_ids]
        return member_ids or sorted(self._fleet.hubs_by_id.keys() - known_ids)

    def find_highest_number(self, own_epoch: int = 0) -> int:
        """`own_epoch` is one that an earlier attempt of this recovery has claimed, and has not used."""
        claimed = [self.records.epoch] if self.records.epoch != own_epoch else []
        issued = self._state.next_generation if self._state.next_generation > 1 else 0
        releases = [self._state.release, *self.releases.values()]
        return max(issued, self.tower_number, *claimed, epochs.find_highest_number(releases))

    def select_hub_sets(self) -> HubSets:
        """Return the sets of the new epoch. Excluded hubs leave, and join again when they are connected."""
        if not self.is_forced():
            return self.hub_sets
        absent_ids = self.excluded_ids - self.coverage.connected_ids
        member_ids = tuple(key for key in list_members(self.hub_sets) if key not in absent_ids)
        return (member_ids or tuple(sorted(self._fleet.hubs_by_id)),)
