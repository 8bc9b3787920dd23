"""Checks of generations and links. Each yields one message per violation."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np
from history import History, describe_command

TIMEOUT_STATUS = 124
WINDOW_S = 10
MAX_ROLLBACK_S = 5
DEFAULT_BUDGETS_MBPS = {"tower": 2, "hub_access": 300, "hub_core": 100, "core_core": 1000}


def check_content(history: History) -> Iterator[str]:
    hashes = defaultdict(set)
    for name in ("generation_committed", "generation_loaded", "generation_activated"):
        for event in history.events[name]:
            hashes[event["generation"]].add(event["content_hash"])
    manifest_counts = Counter(int(name.partition(".")[0]) for name in history.manifest_names)
    for number in sorted(hashes.keys() | manifest_counts.keys()):
        if len(hashes[number]) > 1 or manifest_counts[number] != 1:
            yield f"generation {number} has {manifest_counts[number]} manifests and the hashes {hashes[number]}"
    if (first_number := history.list_final_chain()[0]) != 1:
        yield f"generation {first_number} does not continue the chain of manifests"
    for number, generation in history.generations.items():
        source = history.generations[generation.restores or number]
        actual, expected = ((item.tower.sha256, item.hub.sha256, item.gates) for item in (generation, source))
        if actual != expected:
            yield f"generation {number} differs from generation {generation.restores}, which it restores"


def check_commit_order(history: History) -> Iterator[str]:
    for previous, event in itertools.pairwise(history.events["generation_committed"]):
        if event["generation"] <= previous["generation"]:
            yield f"generation {event['generation']} was committed after generation {previous['generation']}"


def list_connected_towers(history: History) -> list[str]:
    revocations, renewals = (history.group_events(name, "node") for name in ("tower_revoked", "tower_reinstated"))
    return [tower_id for tower_id in history.towers if len(revocations[tower_id]) <= len(renewals[tower_id])]


def check_convergence(history: History) -> Iterator[str]:
    """Every site has the newest released generation by the end of the record, which is much less than 30 minutes."""
    head = max(event["generation"] for event in history.group_events("generation_released", "stage")["all"])
    loaded_ids = {event["node"] for event in history.group_events("generation_loaded", "generation")[head]}
    for machine in (machine for hub in history.fleet["hubs"] for machine in hub["machines"]):
        if machine["id"] not in loaded_ids:
            yield f"{machine['id']} never loaded generation {head}"
    for tower_id in list_connected_towers(history):
        last_row = history.towers[tower_id].received[-1]
        if last_row["error"] or last_row["generation"] != head:
            yield f"{tower_id} ended with generation {last_row['generation']}; expected {head}"


def measure_rollbacks(history: History) -> dict[int, float]:
    """Return the seconds until the last client received each rollback that no fault overlaps."""
    durations_s = {}
    faulted = {(event["node"], event["kind"]) for event in history.events["fault_started"]}
    faults = [interval for node_id, kind in faulted for interval in history.list_faults(node_id, kind)]
    for event in history.group_events("generation_committed", "kind")["rollback"]:
        if any(start_s - MAX_ROLLBACK_S < event["time_s"] < end_s + MAX_ROLLBACK_S for start_s, end_s in faults):
            continue
        number = event["generation"]
        arrival_s = max(history.find_arrival_s(tower_id, number) for tower_id in list_connected_towers(history))
        durations_s[number] = arrival_s - event["time_s"]
    return durations_s


def check_rollbacks(history: History) -> Iterator[str]:
    for number, seconds in measure_rollbacks(history).items():
        if seconds > MAX_ROLLBACK_S:
            yield f"rollback generation {number} reached the last tower after {seconds:.1f} s"


def iterate_links(history: History) -> Iterator[tuple[str, set[str], set[str], float]]:
    """Yield each link's name, the hosts at its two ends, and its budget in Mbps.

    A tower has one budget for all hubs. Towers that share a host are checked against the sum of their budgets.
    """
    settings = history.fleet.get("links", {})
    budgets = {name: settings.get(f"{name}_budget_mbps", mbps) for name, mbps in DEFAULT_BUDGETS_MBPS.items()}
    core_hosts = {core["host"] for core in history.fleet["cores"]}
    tower_counts = Counter(tower.host for tower in history.towers.values())
    hub_hosts = defaultdict(set)
    for hub in (hub for fleet in history.fleets for hub in fleet["hubs"]):
        hub_hosts[hub["id"]] |= {machine["host"] for machine in hub["machines"]}
    for first, second in itertools.combinations(history.fleet["cores"], 2):
        yield f"{first['id']} to {second['id']}", {first["host"]}, {second["host"]}, budgets["core_core"]
    for hub_id, hosts in hub_hosts.items():
        yield f"{hub_id} LAN", hosts, hosts, np.inf
        yield f"{hub_id} to core", hosts, core_hosts, budgets["hub_core"]
        yield f"{hub_id} access", hosts, set(tower_counts), budgets["hub_access"]
    for host, tower_count in tower_counts.items():
        yield f"towers on {host}", {host}, set().union(*hub_hosts.values()), budgets["tower"] * tower_count


def measure_links(history: History) -> dict[str, tuple[float, float]]:
    """Return each link's highest budget ratio and the end of that window. Traffic outside the tree has no budget."""
    records, operator_hosts = defaultdict(list), {event["host"] for event in history.events["command_finished"]}
    for event in history.events["traffic"]:
        for time_ns, source, destination, byte_count in event["rows"]:
            if operator_hosts.isdisjoint((source, destination)):
                records[source, destination].append((history.convert_time(event["host"], time_ns), byte_count))
    ratios, tree_pairs = {}, set()
    for name, first_hosts, second_hosts, budget_mbps in iterate_links(history):
        pairs = {*itertools.product(first_hosts, second_hosts), *itertools.product(second_hosts, first_hosts)}
        tree_pairs |= pairs
        if budget_mbps < np.inf and (rows := sorted(row for pair in pairs for row in records.get(pair, []))):
            times_s, byte_counts = np.array(rows).T
            totals = np.append(0, byte_counts.cumsum())
            window_mbps = (totals[1:] - totals[np.searchsorted(times_s, times_s - WINDOW_S)]) * 8e-6 / WINDOW_S
            ratios[name] = (window_mbps.max() / budget_mbps, times_s[window_mbps.argmax()])
    return ratios | {" to ".join(pair): (np.inf, records[pair][0][0]) for pair in records.keys() - tree_pairs}


def check_capture(history: History) -> Iterator[str]:
    if drop_count := sum(event["drops"] for event in history.events["traffic"]):
        yield f"the capture missed {drop_count} packets"


def check_links(history: History) -> Iterator[str]:
    for name, (ratio, time_s) in measure_links(history).items():
        if ratio > 1:
            yield f"{name} used {ratio:.3f} of its budget in the window that ends at {time_s:.1f} s"


def check_processes(history: History) -> Iterator[str]:
    """No daemon exits, and each command ends with its expected status, or else with 0 or with 2 and a cause."""
    yield from map(str, history.events["node_failed"] + history.events["daemon_exited"] + history.events["traceback"])
    for event in history.events["command_finished"]:
        if event.get("interrupt_s") and event["status"] == TIMEOUT_STATUS:
            continue
        statuses = (0, 2) if event["expected_status"] is None else (event["expected_status"],)
        has_cause = event["status"] == 0 or "error: " in event["error"]
        if event["status"] not in statuses or not has_cause or "Traceback" in event["error"]:
            yield f"{describe_command(event)} exited with {event['status']}: {event['error'][-300:]}"


def check_waits(history: History) -> Iterator[str]:
    yield from (f"at {event['time_s']:.0f} s, {event['description']}" for event in history.events["wait_failed"])
