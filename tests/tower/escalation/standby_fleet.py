"""Two hubs in virtual time. The towers of `hub-0` are the guests of `hub-1`, and the reverse."""

from cellcascade.lab.checker.links import LinkChecker
from cellcascade.lab.checker.violations import Violations
from cellcascade.lab.virtual.fleet import create_fleet

SLOW_HUB_COSTS = {"hub_call_us": 1000, "hub_row_us": 250, "worker_datagram_us": 5, "worker_iteration_us": 20}
"""A worker computes about 3,700 rows per second."""


def create_two_hubs(duration_s, rows_per_s, tower_counts=(3, 1), faults=(), standby_hubs=True, **tables):
    """`rows_per_s` has the escalations of one tower of each hub."""
    rates = {f"hub{index}": {"rate_factor": rate / 100} for index, rate in enumerate(rows_per_s)}
    defaults = {
        "phases": [{"duration_s": duration_s, "groups": rates}],
        "groups": {f"hub{index}": {"towers": [f"tower-{index}-*"]} for index in range(2)},
        "topology": {"towers_per_hub": tower_counts, "standby_hubs": standby_hubs},
        "quotas": {"tower_cores": 1},
        "model": {"low_confidence_share": 1.0},
        "load": {
            "decisions_per_s": 100,
            "busiest_share": 0.05,
            "burst_factor": 1,
            "rows_per_request": 2,
            "outcomes_per_s": 0,
        },
        "network": {"tower": {"rate_mbps": 2, "round_trip_ms": 18}},
        "faults": list(faults),
    }
    return create_fleet(**defaults | tables)


def describe_fault(kind, targets, at_s, duration_s, **fields):
    return {"kind": kind, "targets": [targets], "at_s": at_s, "duration_s": duration_s, **fields}


def sum_metric(fleet, name, prefix="tower-0-"):
    return sum(tower.context.metrics.get(name, 0) for key, tower in fleet.towers.items() if key.startswith(prefix))


def check_budgets(fleet):
    violations = Violations()
    checker = LinkChecker(fleet.network.links.fleet, violations)
    for name, traffic in fleet.network.meter.list_traffic():
        checker.check_link(name, traffic)
    return {link_class: max(ratios) for link_class, ratios in checker.ratios.items()}


def count_misses(fleet, start_s=0, end_s=None, towers="hub0"):
    """Also check that the interval has rows, and that no row of the run has a wrong answer."""
    interval = fleet.measure_interval(start_s, end_s, towers)
    assert interval.low_confidence_count and not fleet.sum_counts(fleet.towers)["wrong"].any()
    return interval.low_confidence_count - interval.on_time_count
