"""Checks that no confirmed command is lost, from what the operator sends and gets back."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from cellcascade.generation.manifest import Release
from cellcascade.lab.simulation.network import MAX_DELAY_S, VirtualNode

MODELS = "models"
PAUSE = "pause"
REVOCATIONS = "revocations"
EXCLUSION = "exclusion"
WAVES = "the number of waves"


def format_pin_subject(generation: int) -> str:
    return f"pin {generation}"


def format_waves_subject(first_generation: int) -> str:
    return f"{WAVES} of generation {first_generation}"


@dataclass
class Command:
    value: int
    """For MODELS, the generation that the command has created. For REVOCATIONS, the settings version.

    For the pause and a pin, whether it sets that. For WAVES, the least number that the rollout then has.
    """
    client: VirtualNode
    """The operator's process, which runs only this command."""
    start_s: float
    confirmed_s: float = math.inf
    hub_ids: set[str] = field(default_factory=set)
    """The hubs that stored it at `confirmed_s`, and have not been lost since."""

    def may_follow(self, time_s: float) -> bool:
        """Return whether the command can have taken effect after `time_s`. A timeout does not stop its handlers."""
        if self.confirmed_s < math.inf:
            return self.confirmed_s >= time_s
        return self.client.open_handler_count > 0 or self.client.last_served_s + MAX_DELAY_S >= time_s


@dataclass(frozen=True)
class Observation:
    """What a core that accepts commands has returned for a query sent at `start_s`."""

    start_s: float
    release: Release
    lineage: int
    """That of the released generation."""


class CommandChecker:
    """Each subject is a linearizable register. Of the models, only a lower bound is checked: they also change alone."""

    def __init__(self) -> None:
        self.commands: defaultdict[str, list[Command]] = defaultdict(list)
        self._commit_indices: dict[int, int] = {0: -1}
        """The order of the generations. After an exclusion, it can differ from that of their numbers."""
        self._revocable_numbers: set[int] = set()
        self._waived_until_s = -math.inf
        self.split_epochs: set[int] = set()
        """The forced epochs that no write quorum with the excluded hubs has stored. Any recovery may miss them."""
        self._epoch_starts: list[tuple[float, int]] = [(-math.inf, 1)]

    def record_epoch(self, time_s: float, epoch: int, *, lacks_excluded_hub: bool) -> None:
        """Record the epoch after each recovery, and after each change of its set of hubs."""
        self._epoch_starts.append((time_s, epoch))
        if lacks_excluded_hub:
            self.split_epochs.add(epoch)
        else:
            self.split_epochs = {other for other in self.split_epochs if other > epoch}

    def record_proposal(self, number: int, *, is_revocable: bool) -> None:
        """A rollback to the released generation `is_revocable` if that has an enforced trial, which continues."""
        self._commit_indices.setdefault(number, len(self._commit_indices))
        if is_revocable:
            self._revocable_numbers.add(number)

    def count_confirmed_commands(self, subject_prefix: str = "") -> int:
        selected = (commands for subject, commands in self.commands.items() if subject.startswith(subject_prefix))
        return sum(item.confirmed_s < math.inf for commands in selected for item in commands)

    def count_waived_commands(self) -> int:
        commands = (item for subject, items in self.commands.items() if subject != EXCLUSION for item in items)
        return sum(self._is_waived(item) and item.confirmed_s < math.inf for item in commands)

    def record_hub_loss(self, hub_id: str) -> None:
        for commands in self.commands.values():
            for command in commands:
                command.hub_ids.discard(hub_id)

    def waive_excluded_commands(self) -> None:
        """An excluded hub is gone, and with it the commands from before the last exclusion that no other hub has."""
        self._waived_until_s = self.commands[EXCLUSION][-1].client.last_served_s

    def _is_waived(self, command: Command) -> bool:
        return command.start_s <= self._waived_until_s and not command.hub_ids

    def list_lost_commands(self, observation: Observation, *, are_hubs_back: bool = False) -> list[str]:
        """A command from before an exclusion, or from a split epoch that the core missed, awaits `are_hubs_back`."""
        problems, release = [], observation.release
        for subject, commands in self.commands.items():
            confirmed = [
                item for item in commands if item.confirmed_s < observation.start_s and not self._is_waived(item)
            ]
            if subject == MODELS:
                confirmed = [item for item in confirmed if item.value not in self._revocable_numbers]
            if not confirmed or subject == EXCLUSION:
                continue
            last = max(
                confirmed, key=lambda item: self._commit_indices[item.value] if subject == MODELS else item.start_s
            )
            epoch = max(item for item in self._epoch_starts if item[0] <= last.confirmed_s)[1]
            is_unread = epoch in self.split_epochs and release.min_generation < epoch
            is_unread |= any(item.may_follow(last.start_s) for item in self.commands.get(EXCLUSION, []))
            if is_unread and not are_hubs_back:
                continue
            if subject == MODELS:
                actual = observation.lineage
                is_lost = self._commit_indices[actual] < self._commit_indices[last.value]
            elif subject.startswith(WAVES):
                rollout = release.rollout
                actual = len(rollout.waves) if rollout else 0
                is_open = rollout is not None and subject == format_waves_subject(rollout.first_generation)
                is_lost = is_open and actual < last.value
            elif subject == REVOCATIONS:
                actual = release.revocations_version
                is_lost = actual < last.value
            else:
                actual = release.paused if subject == PAUSE else subject in map(format_pin_subject, release.pinned)
                is_lost = not any(item.value == actual and item.may_follow(last.start_s) for item in commands)
            if is_lost:
                problems.append(f"{subject} is {actual}; {last.value} was confirmed at {last.confirmed_s:.3f} s")
        return problems
