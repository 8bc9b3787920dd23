"""The [[faults]], [random_faults] and [[actions]] tables of a scenario."""

import math
from random import Random
from typing import Annotated, Any, Literal

import msgspec

from cellcascade.config.section import Count, NonNegative, Positive, Section, Share

RoleName = Literal["tower", "hub", "core"]

LEADER = "leader"
"""The selector of the core site that leads when the fault starts."""


class Fault(Section, frozen=True, kw_only=True, tag_field="kind"):
    targets: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    """Node selectors: IDs, glob patterns such as `hub-0-*`, group names, or `leader`."""
    at_s: NonNegative = 0.0
    """Seconds after the start of the load. With `on_event`, the time from which the event is awaited."""
    duration_s: NonNegative = 5.0
    """Seconds until the fault is undone. Every fault is undone at the end of the load."""
    on_event: str | None = None
    """A log event. The fault hits the first target that emits it, unless `event_sources` is set."""
    event_sources: tuple[str, ...] = ()
    """Selectors of the nodes whose `on_event` starts the fault on all targets."""
    event_fields: dict[str, str | int] = {}
    """Field values that the event must have."""
    event_timeout_s: Positive | None = None
    """Start the fault without the event after this long."""
    delay_s: NonNegative = 0.0
    """Seconds between the event and the fault."""

    @property
    def kind(self) -> str:
        return str(self.__struct_config__.tag)


class Kill(Fault, frozen=True, kw_only=True, tag="kill"):
    """Kill the process, and start it again."""

    graceful: bool = False
    """Send SIGTERM instead of SIGKILL."""


class Restart(Fault, frozen=True, kw_only=True, tag="restart"):
    """Start a new tower process, which takes over from the running one. It excuses no late or missing decision."""


class Reboot(Fault, frozen=True, kw_only=True, tag="reboot"):
    """Kill the process, and start it with an empty watermark directory, as a reboot leaves tmpfs."""


class Pause(Fault, frozen=True, kw_only=True, tag="pause"):
    """Stop the process with SIGSTOP."""

    stall_ms: Positive | None = None
    period_s: Positive = 10.0
    """With `stall_ms`, each process stops only for that long, once in each `period_s` and at a random time."""

    def list_stalls(self, seed: str, duration_s: float) -> list[tuple[float, float]]:
        """Return the delay from the start of the fault, and the duration, of each stop."""
        if self.stall_ms is None:
            return [(0, duration_s)]
        random, stall_s = Random(f"{seed}:{self.at_s}"), min(self.stall_ms / 1000, self.period_s)
        indices = range(math.ceil(duration_s / self.period_s))
        delays_s = [index * self.period_s + random.uniform(0, self.period_s - stall_s) for index in indices]
        return [(delay_s, stall_s) for delay_s in delays_s if delay_s + stall_s <= duration_s]


class Throttle(Fault, frozen=True, kw_only=True, tag="throttle"):
    """Lower the CPU quota of the process."""

    cores: Positive = 0.05


class DiskLoss(Fault, frozen=True, kw_only=True):
    reboot: bool = False
    """Also clear the watermark directory."""


class Wipe(DiskLoss, frozen=True, kw_only=True, tag="wipe"):
    """Kill the process, and start it with an empty data directory."""


class Restore(DiskLoss, frozen=True, kw_only=True, tag="restore"):
    """Kill the process, and start it with an earlier copy of its data directory."""

    age_s: Positive = 10.0
    """The copy is taken this long before `at_s`."""


class Corrupt(DiskLoss, frozen=True, kw_only=True, tag="corrupt"):
    """Kill the process, damage files in its data directory, and start it again."""

    file_pattern: str = "**/*"
    file_count: Count = 3


class FillDisk(Fault, frozen=True, kw_only=True, tag="fill_disk"):
    """Make every file write of the process fail."""


class StepClock(Fault, frozen=True, kw_only=True, tag="step_clock"):
    """Step the wall clock of the process."""

    offset_s: int = 3600


class NetworkFault(Fault, frozen=True, kw_only=True):
    peers: tuple[str, ...] = ()
    """Selectors of the nodes at the other end. The default is every node that is not a target."""
    direction: Literal["both", "inbound", "outbound"] = "both"
    """The affected traffic, as seen from the targets."""


class Partition(NetworkFault, frozen=True, kw_only=True, tag="partition"):
    """Drop all packets between the targets and the peers."""


class Degrade(NetworkFault, frozen=True, kw_only=True, tag="degrade"):
    """Change the links between the targets and the peers. A lower `rate_mbps` is a fade."""

    link: dict[str, int | float]
    """Keys of a [network.*] table, with their values during the fault."""


UnplannedFault = (
    Kill | Reboot | Pause | Throttle | Wipe | Restore | Corrupt | FillDisk | StepClock | Partition | Degrade
)
AnyFault = UnplannedFault | Restart


class RandomFaults(Section, frozen=True):
    count: int = 0
    """Faults to draw from the seed. Kinds and roles are dealt evenly."""
    kinds: tuple[str, ...] = ()
    """The default is every kind except `restart`, which cannot be drawn."""
    roles: Annotated[tuple[RoleName, ...], msgspec.Meta(min_length=1)] = ("tower", "hub", "core")
    min_duration_s: Positive = 1.0
    max_duration_s: Positive = 10.0
    event_share: Share = 0.4
    """The share of faults that start on an acknowledgement, a transfer or a commit."""


class Publish(Section, frozen=True, tag_field="kind", tag="publish"):
    """An operator imports a model pair."""

    at_s: NonNegative
    model: dict[str, Any] = {}
    """Keys of the [model] table that differ. Another `seed` gives new weights in every tensor."""
    skip_validation: bool = False
    skip_canary: bool = False


class Rollback(Section, frozen=True, tag_field="kind", tag="rollback"):
    """An operator rolls back."""

    at_s: NonNegative
    to: Count | None = None
    """The generation to restore. The default is the core's rollback target."""
