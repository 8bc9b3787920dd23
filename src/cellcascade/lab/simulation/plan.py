"""Draws the topology, the settings and the time scale of one simulated run from its seed."""

import dataclasses
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from cellcascade.config.deltas import DeltaSettings
from cellcascade.config.distribution import DistributionSettings
from cellcascade.config.fleet import FLEET_FORMAT_VERSION, CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.config.learning import LearningSettings
from cellcascade.config.release import ReleaseSettings
from cellcascade.config.telemetry import TelemetrySettings

LONG_SEED_INTERVAL = 100
"""Each seed that ends in 99 runs for days at the production period. The others run for minutes at a short period."""
LONG_DURATION_S = 2 * 86_400
SHORT_PERIOD_COUNT = 16
MAX_HUB_COUNT = 5
HUB_COUNTS = (1, 1, 1, 2, 2, 2, 3, 3, 3, 4, MAX_HUB_COUNT)
HOST = "virtual"


@dataclass(frozen=True)
class Plan:
    fleet: Fleet
    fault_duration_s: float
    """The length of the phase with faults and new deltas."""
    has_core_archive: bool
    """If not, as by default, the core sites get an archive only if they report `branch_limit` after the faults."""
    persistent_watermark_share: float

    @property
    def period_s(self) -> float:
        return self.fleet.release.generation_period_s

    @property
    def poll_interval_s(self) -> float:
        return self.fleet.distribution.poll_interval_s


def build_hub(index: int) -> Hub:
    return Hub(f"hub-{index}", tuple(HubMachine(id=f"hub-{index}-{letter}", host=HOST) for letter in "abc"))


def draw_plan(seed: int) -> Plan:
    random = Random(f"plan {seed}")
    is_long = seed % LONG_SEED_INTERVAL == LONG_SEED_INTERVAL - 1
    period_s, poll_s = (900.0, 60.0) if is_long else (8.0, 1.0)
    cores = [
        CoreNode(id=core_id, host=HOST, witness=core_id == "witness") for core_id in ("core-a", "core-b", "witness")
    ]
    hubs = [build_hub(index) for index in range(random.choice(HUB_COUNTS))]
    towers = [Tower(id=f"tower-{index}", hub=hubs[index % len(hubs)].id) for index in range(random.randint(2, 5))]
    fleet = Fleet(
        format_version=FLEET_FORMAT_VERSION,
        cores=tuple(cores[: random.choice((1, 3, 3))]),
        hubs=tuple(hubs),
        towers=tuple(towers),
        learning=LearningSettings(
            delta_period_s=period_s, epoch_count=1, sample_rows=8, recent_sample_rows=64, escalation_share=0.5
        ),
        deltas=DeltaSettings(
            outbox_capacity=random.choice((2, 16)),
            min_retry_delay_s=poll_s / 4,
            max_retry_delay_s=4 * poll_s,
            max_concurrent_uploads=random.choice((1, 16)),
            verdict_retention_generations=random.choice((4, 1000)),
            repair_interval_s=poll_s * random.choice((1, 3)),
            offer_interval_s=poll_s,
            takeover_delay_s=poll_s * random.choice((0.001, 3)),
        ),
        release=ReleaseSettings(
            generation_period_s=period_s,
            retained_generations=8,
            retained_branches=1 if seed % 10 == 3 else ReleaseSettings().retained_branches,
            canary_share=0.5 if random.random() < 0.5 else 0,  # A fleet file's limit of 0.05 would select no tower.
            canary_min_decisions=8,
            canary_max_increase=0.3,
            canary_timeout_s=period_s,
            heartbeat_interval_s=poll_s,
            leader_timeout_s=4 * poll_s,
        ),
        distribution=DistributionSettings(
            poll_interval_s=poll_s, resident_generation_limit=4, retained_patch_count=8, load_timeout_s=5 * poll_s
        ),
        telemetry=TelemetrySettings(report_interval_s=4 * poll_s),
    )
    duration_s = LONG_DURATION_S if is_long else SHORT_PERIOD_COUNT * period_s
    return Plan(fleet, duration_s, random.random() < 0.5, random.choice((0, 0, 0.5, 1)))


def allow_waves(plan: Plan) -> Plan:
    """Return `plan` with the time and the reports that a wave of one tower needs to pass."""
    release = replace(plan.fleet.release, canary_min_decisions=1, canary_timeout_s=4 * plan.period_s)
    fleet = replace(plan.fleet, release=release, telemetry=TelemetrySettings(report_interval_s=plan.poll_interval_s))
    return dataclasses.replace(plan, fleet=fleet)
