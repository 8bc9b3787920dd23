"""When requests arrive: skewed rates across towers, and bursty Poisson arrivals at each."""

from collections.abc import Collection, Iterator
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from cellcascade.lab.scenario.file import GroupLoad, LoadSettings, Phase, Scenario

BUSIEST_TOWER_SHARE = 0.05
BURST_TIME_SHARE = 0.1
BURST_INTERVAL_NS = 100_000_000


def compute_tower_rates(settings: LoadSettings, tower_count: int, seed: int) -> NDArray[np.float64]:
    """Return each tower's mean decisions per second: shuffled log-normal quantiles, capped at the peak rate.

    What the cap takes from the busiest towers goes to the others, so that the mean is kept.
    """
    normal = NormalDist()
    sigma = normal.inv_cdf(settings.busiest_share) - normal.inv_cdf(BUSIEST_TOWER_SHARE)
    edges = [normal.cdf(normal.inv_cdf(index / tower_count) - sigma) for index in range(1, tower_count)]
    shares = np.diff([0.0, *edges, 1.0])
    rates = np.empty(tower_count)
    remaining_rate, remaining_shares = settings.decisions_per_s * tower_count, np.cumsum(shares)
    for index in reversed(range(tower_count)):
        rates[index] = min(settings.peak_decisions_per_s, remaining_rate * shares[index] / remaining_shares[index])
        remaining_rate -= rates[index]
    return np.random.default_rng(seed).permutation(rates)


def draw_arrivals(
    random: np.random.Generator, settings: LoadSettings, decisions_per_s: float, start_ns: int, end_ns: int
) -> NDArray[np.int64]:
    """Return the sorted send times of the requests from `start_ns` to `end_ns`."""
    mean_rate = min(decisions_per_s, settings.peak_decisions_per_s)
    burst_rate = min(mean_rate * settings.burst_factor, settings.peak_decisions_per_s)
    base_rate = max(0.0, (mean_rate - BURST_TIME_SHARE * burst_rate) / (1 - BURST_TIME_SHARE))
    interval_count = -((start_ns - end_ns) // BURST_INTERVAL_NS)
    interval_ns = (end_ns - start_ns) / interval_count
    rates = np.where(random.random(interval_count) < BURST_TIME_SHARE, burst_rate, base_rate)
    counts = random.poisson(rates * (interval_ns / 1e9 / settings.rows_per_request))
    offsets = np.repeat(np.arange(interval_count), counts) + random.random(counts.sum())
    return start_ns + np.asarray(np.sort(offsets) * interval_ns, np.int64)


def draw_phase_arrivals(
    random: np.random.Generator,
    scenario: Scenario,
    group_names: Collection[str],
    decisions_per_s: float,
    start_ns: int,
    end_ns: int,
) -> Iterator[tuple[Phase, GroupLoad, NDArray[np.int64]]]:
    """Yield one tower's load and send times in each phase of an interval. Times count from the start of the load."""
    phase_end_ns = 0
    for phase in scenario.phases:
        first_ns = max(start_ns, phase_end_ns)
        phase_end_ns += int(phase.duration_s * 1e9)
        if first_ns < (last_ns := min(end_ns, phase_end_ns)):
            load = next((load for name, load in phase.groups.items() if name in group_names), phase)
            yield (
                phase,
                load,
                draw_arrivals(random, scenario.load, decisions_per_s * load.rate_factor, first_ns, last_ns),
            )
