"""A hub with one live worker, in virtual time."""

from cellcascade.lab.virtual.fleet import create_fleet

MODEL_ROWS_PER_S = 4000
COSTS = {"hub_call_us": 1000, "hub_row_us": 250, "worker_datagram_us": 5, "worker_iteration_us": 20}


def create_hub(*phases, tower_count=16, **tables):
    """Return a fleet with one live worker. A phase is a duration and the rows per second of all towers."""
    defaults = {
        "phases": [{"duration_s": duration_s, "rate_factor": rate / 1000} for duration_s, rate in phases],
        "topology": {"towers_per_hub": [tower_count]},
        "quotas": {"tower_cores": 1},
        "model": {"low_confidence_share": 1.0},
        "load": {
            "decisions_per_s": 1000 / tower_count,
            "peak_decisions_per_s": 2500,
            "burst_factor": 1,
            "rows_per_request": 2,
            "outcomes_per_s": 0,
        },
        "network": {"tower": {"rate_mbps": 2, "round_trip_ms": 10}},
        "costs": COSTS,
    }
    fleet = create_fleet(**defaults | tables)
    del fleet.nodes["hub-0-b"], fleet.nodes["hub-0-c"]
    return fleet


def get_server(fleet):
    return fleet.machines["hub-0-a"].workers[0].server
