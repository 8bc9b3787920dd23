"""Checks of what the clients sent and received. Each yields one message per group of violations."""

import itertools
from collections.abc import Iterator

import numpy as np
from generations import compute_fallback_answers
from history import STOP_KINDS, History
from workload import (
    CLASS_COUNT,
    CLIENTS,
    COARSE_LEVEL_SHIFT,
    ESCALATED,
    FALLBACK,
    FALLBACK_MODEL,
    LOCAL,
    NOT_READY,
    OVERLOADED,
    POOL_ROW_COUNT,
    REDUCED_PRECISION,
    build_row_pool,
    mask_client,
)

MAX_START_S = 15
MAX_BACKLOG_S = 0.5


def describe_rows(tower_id: str, times_s: np.ndarray, problem: str) -> Iterator[str]:
    for group in np.split(times_s, np.flatnonzero(np.diff(times_s) > 1) + 1):
        if len(group):
            yield f"{tower_id}: {len(group)} rows from {group[0]:.2f} to {group[-1]:.2f} s: {problem}"


def mask_intervals(times_s: np.ndarray, intervals: list[tuple[float, float]]) -> np.ndarray:
    """Select the requests whose 60 ms overlap one of `intervals`."""
    mask = np.zeros(len(times_s), bool)
    for start_s, end_s in intervals:
        mask |= (start_s - 0.06 <= times_s) & (times_s <= end_s)
    return mask


def describe_problems(history: History, tower_id: str, rows: np.ndarray, masks: dict[str, np.ndarray]) -> Iterator[str]:
    tower = history.towers[tower_id]
    for problem, mask in masks.items():
        for client in CLIENTS if mask.any() else ():
            issued_ns = np.sort(tower.find_issued_ns(rows[mask & mask_client(rows, client)]))
            yield from describe_rows(f"{tower_id}, {client}", history.convert_time(tower.host, issued_ns), problem)


def check_responses(history: History) -> Iterator[str]:
    """Each request gets one decision. Only a stopped tower is exempt, until it has answered each client again."""
    for tower_id, tower in history.towers.items():
        is_requested = np.isin(tower.received["id"], tower.sent["id"])
        if not is_requested.all():
            yield f"{tower_id}: {(~is_requested).sum()} responses have no request"
        rows = tower.received[is_requested]
        indices = np.searchsorted(tower.sent["id"], rows["id"])
        response_counts = np.bincount(indices, minlength=len(tower.sent))
        sent_s = history.convert_time(tower.host, tower.sent["issued_ns"]) + tower.sent["send_lag_us"] / 1e6
        received_s = history.convert_time(tower.host, rows["received_ns"])
        client_times_s = [received_s[mask] for client in CLIENTS if (mask := mask_client(rows, client)).any()]
        stops, recoveries = [], []
        for start_s, end_s in [(0, 0), *history.list_faults(tower_id, *STOP_KINDS)]:
            first_responses_s = (times_s[times_s > end_s].min(initial=np.inf) for times_s in client_times_s)
            stops.append((start_s - MAX_BACKLOG_S, min(max(first_responses_s), end_s + MAX_START_S)))
            recoveries.append((start_s, received_s[(received_s > end_s) & (rows["error"] == 0)].min(initial=np.inf)))
        is_lost = (response_counts == 0) & ~mask_intervals(sent_s, stops)
        masks = {"no response": is_lost, "several responses": response_counts > 1}
        yield from describe_problems(history, tower_id, tower.sent, masks)
        is_recovering = (rows["error"] == NOT_READY) & mask_intervals(sent_s[indices], recoveries)
        overloads = history.list_faults(tower_id, "overload")
        is_recovering |= (rows["error"] == OVERLOADED) & mask_intervals(sent_s[indices], overloads)
        needs_provisional = mask_client(rows, "native") & (rows["source"] == ESCALATED)
        masks = {
            "error instead of a decision": (rows["error"] != 0) & ~is_recovering,
            "reason contradicts source": (rows["error"] == 0) & ((rows["source"] == FALLBACK) != (rows["reason"] != 0)),
            "no provisional record": needs_provisional & ~np.isin(rows["id"], tower.provisional["id"]),
        }
        yield from describe_problems(history, tower_id, rows, masks)


def check_labels(history: History) -> Iterator[str]:
    """No fault excuses a false label. A native client sets its own label, so the Python client's is checked."""
    for tower_id, tower in history.towers.items():
        rows = tower.received[~mask_client(tower.received, "native")]
        latencies_ms = (rows["received_ns"] - tower.find_issued_ns(rows)) / 1e6
        masks = {
            "local after 20 ms": (rows["source"] == LOCAL) & (latencies_ms > 20),
            "escalated after 60 ms": (rows["source"] == ESCALATED) & (latencies_ms > 60),
        }
        yield from describe_problems(history, tower_id, rows, masks)


def check_deadlines(history: History) -> Iterator[str]:
    """A request's first record, which may be provisional, is due in 60 ms unless the tower is paused."""
    for tower_id, tower in history.towers.items():
        rows = np.append(tower.provisional, tower.received[~np.isin(tower.received["id"], tower.provisional["id"])])
        issued_ns = tower.find_issued_ns(rows)
        issued_s, received_s = (history.convert_time(tower.host, times) for times in (issued_ns, rows["received_ns"]))
        pauses = [
            (start_s, np.clip(received_s[issued_s <= end_s].max(initial=0), end_s, end_s + MAX_BACKLOG_S))
            for start_s, end_s in history.list_faults(tower_id, "pause")
        ]
        is_paused = mask_intervals(issued_s, pauses)
        is_late = (rows["error"] == 0) & (received_s - issued_s > 0.06) & ~is_paused
        yield from describe_problems(history, tower_id, rows, {"first answer after 60 ms": is_late})


def check_outputs(history: History) -> Iterator[str]:
    """Recompute every decision from the generation in its tag."""
    for tower_id, tower in history.towers.items():
        pool = build_row_pool(tower_id)
        decisions = np.append(tower.received[tower.received["error"] == 0], tower.provisional)
        for number in np.unique(decisions["generation"]):
            tagged = decisions[decisions["generation"] == number]
            if (generation := history.generations.get(number)) is None:
                yield f"{tower_id}: {len(tagged)} rows have generation {number}, which no site archived"
                continue
            tolerance = generation.get_tolerance()
            for gate in generation.gates:
                rows = tagged[pool["type"][tagged["id"] % POOL_ROW_COUNT] == gate.decision_type]
                if not len(rows):
                    continue
                pool_indices, inverse = np.unique(rows["id"] % POOL_ROW_COUNT, return_inverse=True)
                answers = generation.compute_answers(pool["features"][pool_indices], gate)
                local, confidence, exact, reduced = (column[inverse] for column in answers)
                is_shed = rows["flags"] & FALLBACK_MODEL > 0
                local[is_shed] = compute_fallback_answers(pool["features"][pool_indices], gate)[inverse][is_shed]
                confidence[is_shed] = np.diff(np.sort(local[is_shed]))[:, -1]
                probabilities, is_escalated = rows["probabilities"], rows["source"] == ESCALATED
                is_local, is_exact = (np.abs(item - probabilities).max(axis=1) < tolerance for item in (local, exact))
                is_level = np.arange(reduced.shape[1]) == rows["flags"][:, None] >> COARSE_LEVEL_SHIFT
                is_level[~mask_client(rows, "native")] = True  # The other clients do not get the level.
                is_reduced = (is_level & (np.abs(reduced - probabilities[:, None]).max(axis=2) < tolerance)).any(axis=1)
                is_hub = np.where(rows["flags"] & REDUCED_PRECISION, is_reduced, is_exact)
                costs = probabilities @ (generation.action_costs[gate.decision_type] or 1 - np.eye(CLASS_COUNT))
                threshold = np.float32(gate.threshold)
                masks = {
                    "wrong probabilities": ~np.where(is_escalated, is_hub, is_local),
                    "wrong confidence": ~(np.abs(confidence - rows["confidence"]) < tolerance),
                    "wrong action": costs[np.arange(len(rows)), rows["action"]] - costs.min(axis=1) > 1e-4,
                    "fallback model without that label": is_shed & (rows["source"] != FALLBACK),
                    "local below the threshold": (rows["source"] == LOCAL) & (rows["confidence"] < threshold),
                    "escalated above the threshold": is_escalated & (rows["confidence"] > threshold),
                }
                for message in describe_problems(history, tower_id, rows, masks):
                    yield f"{message} in generation {number}"


def check_monotonicity(history: History) -> Iterator[str]:
    for tower_id, tower in history.towers.items():
        rows = tower.received[tower.received["error"] == 0]
        highest = np.maximum.accumulate(np.append(0, rows["generation"]))
        is_regression = rows["generation"] < highest[np.searchsorted(rows["received_ns"], tower.find_issued_ns(rows))]
        masks = {"lower generation than a client had already received": is_regression}
        yield from describe_problems(history, tower_id, rows, masks)


def check_activations(history: History) -> Iterator[str]:
    """A tower that goes back may catch up before its next request, so its own log counts against it too."""
    for tower_id, events in history.group_events("generation_activated", "node").items():
        for previous, event in itertools.pairwise(events):
            if (number := event["generation"]) < previous["generation"]:
                yield f"{tower_id} activated {number} at {event['time_s']:.1f} s, after {previous['generation']}"
