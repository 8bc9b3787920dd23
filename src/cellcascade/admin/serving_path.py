"""Predicts the CPU use of towers and hubs, and the rate that a worker answers on time, from a model's cost.

The constants are fitted to daemons on a 2.8 GHz Xeon virtual machine (journal/capacity-plan.md).
"""

import math
from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple

from cellcascade.config.fleet import Tower
from cellcascade.link.datagram.schedule import MAX_TICK_S, PathState, compute_poll_interval_s, plan_schedule
from cellcascade.model.serving.cost import ModelCost
from cellcascade.protocol.labelling import FALLBACK_AGE_NS

_TRANSMISSION_S = 0.002
"""A short request and its response on a 2 Mbps link."""
_TOWER_DELAY_S = 0.004
"""What a batch's oldest row loses beyond one tick: the tower's steps, the other rows' bytes and a return margin."""
_MAX_LOAD_WITH_BACKUPS = 0.7
_POLL_SLACK_SHARE, _MIN_POLL_INTERVAL_S = 0.12, 0.001
_MIN_RETRY_SLACK_RATIO = 2
"""With less slack than this many round trips, a tower sends each batch to a backup before the answer can return."""
_MAX_LOSS_WITHOUT_COPIES = 0.0002
_COPY_SLACK_SHARE = 0.25
_TAIL_DEVIATIONS = 3.1
"""The 99.9th percentile of a normal distribution."""

_FULL_CALL_LOAD = 0.75
"""A threaded model is 99.9% on time at this share of its rate in calls of half of the mean slack."""

_COLD_CALL_FACTOR = 2.2
"""After a sleep, the weights have left the caches in which a timing loop keeps them."""
_SLOW_FIXED_FACTOR, _SLOW_ROW_FACTOR = 1.55, 2.1
"""A timing is that of an uncontended core. A busy sibling thread slows arithmetic more than reading the weights."""
_TOWER_BASE_CORES = 0.004
_TOWER_STEP_COST = ModelCost(325e-6, 20e-6)
_TOWER_BATCH_COST = ModelCost(380e-6, 60e-6)
_WORKER_ITERATION_COST = ModelCost(500e-6, 4e-6)
_WORKER_DATAGRAM_S = 25e-6
_CONTROL_BASE_CORES, _CONTROL_CORES_PER_TOWER = 0.020, 0.0020


class Demand(NamedTuple):
    """The escalations of some towers."""

    tower_count: int
    rows_per_s: float
    batches_per_s: float
    datagrams_per_s: float
    hub_slack_s: float
    """How long the hub may take for a row of the tower with the least slack, even if only a copy arrives."""
    poll_interval_s: float


def _compute_slack_s(tower: Tower) -> float:
    """Return how long a row can wait, in the tower and in the hub together."""
    return FALLBACK_AGE_NS / 1e9 - tower.round_trip_ms / 1000 - _TRANSMISSION_S


def can_escalate(tower: Tower, hub_cost: ModelCost, thread_count: int) -> bool:
    """Return whether a row has time for the call in progress and for its own."""
    if thread_count > 1:
        return _compute_hub_slack_s(tower) >= 2 * (_compute_fixed_s(hub_cost) + 2 * hub_cost.row_s)
    return _compute_hub_slack_s(tower) >= 2.5 * (_compute_fixed_s(_add_margin(hub_cost)) + 2 * hub_cost.row_s)


def sum_demand(towers: Sequence[Tower], escalation_share: float, hub_cost: ModelCost, thread_count: int) -> Demand:
    """Every tower runs at its peak rate."""
    rows_per_s = escalation_share * sum(tower.peak_decisions_per_s for tower in towers)
    reachable = [tower for tower in towers if can_escalate(tower, hub_cost, thread_count)]
    slack_s = min(map(_compute_hub_slack_s, reachable), default=0)
    poll_s = max(_POLL_SLACK_SHARE * min(map(_compute_arrival_slack_s, reachable), default=0), _MIN_POLL_INTERVAL_S)
    batch_rates = [_compute_step_rate(tower, escalation_share, _compute_tick_s(tower)) for tower in towers]
    has_backup = [_compute_slack_s(tower) < _MIN_RETRY_SLACK_RATIO * tower.round_trip_ms / 1000 for tower in towers]
    datagrams_per_s = sum(batch_rates) + sum(compress(batch_rates, has_backup))
    return Demand(len(towers), rows_per_s, sum(batch_rates), datagrams_per_s, slack_s, poll_s)


def predict_tower_cores(tower: Tower, cost: ModelCost, escalation_share: float) -> float:
    """Return the mean at the tower's peak rate, without training. Above 1, the tower cannot keep up."""
    rate, call_s = tower.peak_decisions_per_s, _COLD_CALL_FACTOR * cost.fixed_s
    tick_s = compute_poll_interval_s(_compute_tick_s(tower), call_s, escalation_share)
    row_cores = rate * (cost.row_s + _TOWER_STEP_COST.row_s + escalation_share * _TOWER_BATCH_COST.row_s)
    fixed_cores = _compute_step_rate(tower, 1, tick_s) * (call_s + _TOWER_STEP_COST.fixed_s)
    fixed_cores += _compute_step_rate(tower, escalation_share, tick_s) * _TOWER_BATCH_COST.fixed_s
    return _TOWER_BASE_CORES + max(row_cores, min(row_cores + fixed_cores, 1))


def predict_worker_rows_per_s(demand: Demand, cost: ModelCost, thread_count: int) -> float:
    """Return the rate of this mix of rows that one worker answers 99.9% on time, or 0 if there is none.

    A call takes the rows that arrived during the previous one, so a row waits for up to two calls.
    """
    if not demand.rows_per_s:
        return 0.0
    if thread_count > 1:  # The fixed cost dominates. The timing is a typical one, and needs no margin.
        row_share = 1 - _compute_fixed_s(cost) / ((demand.hub_slack_s + MAX_TICK_S / 2) / 2)
        return _FULL_CALL_LOAD * max(row_share, 0) / _compute_row_s(demand, cost)
    cost = _add_margin(cost)
    fixed_s, row_s = _compute_fixed_s(cost), _compute_row_s(demand, cost)
    batch_s = row_s * demand.rows_per_s / demand.batches_per_s
    for percent in range(90, 0, -1):
        load = percent / 100
        call_s = fixed_s / (1 - load)
        deviation_s = math.sqrt(2 * call_s * load * batch_s / (1 - load))
        if 2 * call_s + _TAIL_DEVIATIONS * deviation_s <= demand.hub_slack_s:
            return load / row_s
    return 0.0


def predict_hub_cores(demand: Demand, cost: ModelCost, worker_counts: Sequence[int], thread_count: int) -> float:
    """Return the mean of all machines together. The fixed cost of calls fills the time that rows leave."""
    cores = _CONTROL_BASE_CORES * len(worker_counts) + _CONTROL_CORES_PER_TOWER * demand.tower_count
    if not demand.rows_per_s:
        return cores
    worker_count, fixed_s = sum(worker_counts), _compute_fixed_s(cost)
    load = min(demand.rows_per_s / worker_count * _compute_row_s(demand, cost), 0.99)
    load = max(load, min(load + demand.rows_per_s / worker_count * cost.row_s, _MAX_LOAD_WITH_BACKUPS))
    interval_s = max(demand.poll_interval_s, fixed_s / (1 - load))
    return cores + worker_count * thread_count * (
        load + fixed_s * _compute_batch_rate(demand.datagrams_per_s / worker_count, interval_s)
    )


def _add_margin(cost: ModelCost) -> ModelCost:
    return ModelCost(_SLOW_FIXED_FACTOR * cost.fixed_s, _SLOW_ROW_FACTOR * cost.row_s)


def _compute_fixed_s(cost: ModelCost) -> float:
    return cost.fixed_s + _WORKER_ITERATION_COST.fixed_s


def _compute_row_s(demand: Demand, cost: ModelCost) -> float:
    datagram_s = _WORKER_DATAGRAM_S * demand.datagrams_per_s / demand.rows_per_s
    return cost.row_s + _WORKER_ITERATION_COST.row_s + datagram_s


def _compute_tick_s(tower: Tower) -> float:
    """Return the tick on an idle path. A tower's estimate of the share of lost exchanges is never 0."""
    loss_rate = max(1 - (1 - tower.loss) ** 2, _MAX_LOSS_WITHOUT_COPIES)
    return plan_schedule(PathState(_compute_slack_s(tower), loss_rate, tower.loss > 0, 0, 0, False, False, 0)).tick_s


def _compute_arrival_slack_s(tower: Tower) -> float:
    """Return the time from the arrival of a first transmission at the hub to its deadline."""
    return _compute_slack_s(tower) - _compute_tick_s(tower) - _TOWER_DELAY_S


def _compute_hub_slack_s(tower: Tower) -> float:
    copy_share = _COPY_SLACK_SHARE if tower.loss > _MAX_LOSS_WITHOUT_COPIES else 0
    return (1 - copy_share) * _compute_arrival_slack_s(tower)


def _compute_step_rate(tower: Tower, row_share: float, tick_s: float) -> float:
    """Return the steps per second that include a row of a random subset with `row_share` of the tower's rows."""
    requests_per_s = tower.peak_decisions_per_s / tower.rows_per_request
    return _compute_batch_rate(requests_per_s * (1 - (1 - row_share) ** tower.rows_per_request), tick_s)


def _compute_batch_rate(items_per_s: float, interval_s: float) -> float:
    """Batches of Poisson arrivals are `interval_s` apart. After an empty interval, the next item leaves at once."""
    return items_per_s / (items_per_s * interval_s + math.exp(-items_per_s * interval_s))
