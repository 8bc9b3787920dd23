"""The merged history of all hosts."""

from pathlib import Path

import msgspec

from cellcascade.config.fleet import load_fleet
from cellcascade.errors import InputError
from cellcascade.lab.checker.archive import Archive
from cellcascade.lab.checker.events import DISK_FAULTS, Event, EventIndex
from cellcascade.lab.checker.host_summary import load_expectations, load_run_info, load_summary
from cellcascade.lab.checker.violations import Violations

HOST_CLOCK_TOLERANCE_S = 0.1


class History:
    def __init__(self, directory: Path) -> None:
        try:
            self.run = load_run_info(directory)
            indices = sorted(int(path.name) for path in (directory / "hosts").iterdir())
            self.summaries = [load_summary(directory, host_index) for host_index in indices]
        except (FileNotFoundError, msgspec.DecodeError) as error:
            raise InputError(f"{directory} is not a complete history: {error}") from error
        self.fleet = load_fleet(directory / "fleet.toml")
        self.expectations = load_expectations(directory)
        self.violations = Violations()
        for summary in self.summaries:
            self.violations.merge_violations(summary.violations)
        self.index = EventIndex(
            (event for summary in self.summaries for event in summary.events),
            (fault for summary in self.summaries for fault in summary.faults),
        )
        for node_id in (*self.fleet.cores_by_id, *self.fleet.machines_by_id, *self.fleet.towers_by_id):
            if not self.index.get_events("node_started", node_id):
                raise InputError(f"{directory} is not a complete history: no host has the log of {node_id}")
        self.archive = Archive(sorted(directory.glob("hosts/*/archive")), self.violations)
        self._observations = {
            (item.node, item.event_ns): (item.state, (item.observed_ns - summary.host.start_ns) / 1e9)
            for summary in self.summaries
            for item in summary.observations
        }

    def list_restorable_generations(self) -> set[int]:
        """Return the generations that the core has not lost, or has got back, and that have not expired."""
        adopted = {event.generation for event in self.index.get_events("generation_adopted")}
        numbers = self.archive.manifests.keys() - (self.archive.lost_numbers - adopted)
        expired = {event.generation for event in self.index.get_events("branch_expired")}
        return numbers - self.archive.list_ancestors(expired)

    def is_confirmed_on_disk(self, event: Event, obsolete_s: float) -> bool:
        """Return whether the observer found the files that `event` reports.

        A disk fault before the observation excuses any difference. The node may delete the files from `obsolete_s`.
        """
        if (event.node, event.monotonic_ns) not in self._observations:
            return False
        state, observed_s = self._observations[event.node, event.monotonic_ns]
        return (
            state == "intact"
            or (state == "missing" and obsolete_s <= observed_s)
            or self.index.has_fault(event.node, DISK_FAULTS, event.time_s, observed_s)
        )


def get_clock_tolerance_s(first: Event, second: Event) -> float:
    """Return the uncertainty of the time between two events."""
    return 0.0 if first.host_index == second.host_index else HOST_CLOCK_TOLERANCE_S
