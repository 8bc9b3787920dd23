"""What every component of a node receives from its process."""

import asyncio
import time
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import cached_property
from random import Random

from cellcascade.config.fleet import Fleet, Hub
from cellcascade.node.key_cutoff import ClockReading, KeyCutoff
from cellcascade.node.log import EventLog
from cellcascade.storage.disk import Disk


@dataclass
class NodeContext:
    node_id: str
    fleet: Fleet
    """Replaced when the fleet file changes, so components read it on each use."""
    disk: Disk
    log: EventLog
    random: Random = field(default_factory=Random)
    """For jitter and identifiers, never for keys. The simulator seeds it."""
    archive: Disk | None = None
    """Audit archive. If set, a tower copies each sealed delta there, and a core each committed generation."""
    watermark: Disk = field(init=False, repr=False)
    """A few small files that a restore of `disk` does not rewind. They may be lost."""
    volatile: Disk = field(init=False, repr=False)
    """A few small files that outlive a restart of the process, but neither a reboot nor a restored machine image."""
    has_persistent_watermark: bool = False
    """Whether `watermark` outlives a reboot. If not, it outlives only a restart of the process."""
    has_restorable_watermark: bool = False
    """Whether a snapshot of the machine may include `watermark`. After a boot, it is then only a lower bound."""
    get_unix_time_s: Callable[[], float] = time.time
    """The wall clock, which may be wrong. The simulator replaces it."""
    settings_version: int = 0
    """The newest version of signed settings that has passed its trial and is stored; 0 without one."""
    has_reverted_settings: bool = False
    """If set, `fleet` has the `settings_version` of the newest settings, but the placements of the confirmed ones."""
    has_reverted_move: bool = False
    """Whether a tower has returned to its former hubs, because a move has failed its trial."""
    offered_settings_version: int = 0
    """The version of the signed settings that a hub machine offers to towers."""
    settings_offers: dict[str, int] = field(default_factory=dict)
    """On a tower, the `offered_settings_version` of each machine of its two hubs that answered its last poll."""
    is_parent_standby: bool = False
    """Whether a tower takes releases and settings from its standby hub, and reports to it."""
    is_parent_responsive: bool = True
    """Whether the parent answers a tower's generation polls, which carry `settings_offers`."""
    revocations_version: int = 0
    """The highest version of signed settings whose revocations are in `fleet`, even if the node has reverted it."""
    key_cutoffs: dict[str, KeyCutoff] = field(default_factory=dict)
    """On a hub machine, `Settings.key_cutoffs` of the newest settings."""
    core_clock: tuple[ClockReading, float] | None = None
    """On a hub machine, the reading in a site's last response, and the event loop's time at its arrival."""
    unlisted_hub_ids: frozenset[str] = frozenset()
    """On a core node, the hubs that newer settings than `fleet` have added."""
    unlisted_call_times_s: dict[str, float] = field(default_factory=dict)
    """On a core node, when each hub machine that `fleet` lacks last called with a valid certificate."""
    has_unfolded_deltas: Callable[[], bool] = lambda: True
    """Set on a hub machine. It returns False only if the machine's verdict table is current and has no open entry."""
    request_referral: Callable[[str], bool] = lambda tower_id: False
    """Set on a hub machine. It returns whether the machine can pass a tower that `fleet` lacks its settings."""
    commit_moves: Callable[[int], Awaitable[bool]] = lambda version: asyncio.sleep(0, True)
    """Set on a hub machine. It returns whether every later core will know that settings `version` has moves."""
    metrics: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    """Counters (names end in `_total`) and gauges. A label value follows a colon: `fallbacks_total:timeout`."""
    conditions: dict[str, str] = field(default_factory=dict)
    """The node's current problems for `status`: a fixed name such as `awaiting_peers`, and a one-line explanation.

    The component that sets an entry removes it when the problem ends.
    """

    _fleet_events: list[asyncio.Event] = field(default_factory=list)

    @cached_property
    def clock_id(self) -> int:
        """Identifies this process's monotonic clock, which restarts at a boot."""
        return zlib.crc32(f"{self.node_id} {self.get_unix_time_s()}".encode())

    def read_clock(self) -> ClockReading:
        return ClockReading(self.clock_id, asyncio.get_running_loop().time())

    def create_fleet_event(self) -> asyncio.Event:
        """Return an event that `set_fleet` also sets, so that no wait outlasts the settings that gave its timeout."""
        self._fleet_events.append(asyncio.Event())
        return self._fleet_events[-1]

    def set_fleet(self, fleet: Fleet) -> None:
        self.fleet = fleet
        for event in self._fleet_events:
            event.set()

    def get_parent_hub(self) -> Hub:
        """Return the parent of this tower."""
        standby = self.fleet.get_standby_hub(self.node_id) if self.is_parent_standby else None
        return standby or self.fleet.get_hub(self.node_id)

    def set_condition(self, name: str, explanation: str | None) -> None:
        """Set the condition `name`, or remove it if `explanation` is None."""
        if explanation is None:
            self.conditions.pop(name, None)
        else:
            self.conditions[name] = explanation
