"""Checks of the results that an operator expects. Each yields one message per violation."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
from check_commands import list_confirmed
from check_decisions import describe_rows, mask_intervals
from check_fleet import list_connected_towers
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from history import STOP_KINDS, History, describe_command
from workload import ESCALATED, POOL_ROW_COUNT, build_row_pool, mask_client

MAX_REVOCATION_S = 3
MAX_RECONNECTION_S = 3
MIN_ON_TIME_SHARE = 0.99
CANARY_SHARE = 0.05
MAX_ADDED_CANARY_COUNT = 2


def count_escalations(history: History, start_s: float, end_s: float) -> dict[str, np.ndarray]:
    """Return each host's on-time and low-confidence rows, except those of restarting and revoked towers."""
    counts = {}
    for tower_id in list_connected_towers(history):
        tower = history.towers[tower_id]
        issued_s = history.convert_time(tower.host, tower.find_issued_ns(tower.received))
        stops = [(start, end + MAX_RECONNECTION_S) for start, end in history.list_faults(tower_id, *STOP_KINDS)]
        is_selected = (start_s <= issued_s) & (issued_s < end_s) & ~mask_intervals(issued_s, stops)
        rows = tower.received[is_selected & (tower.received["error"] == 0)]
        numbers, inverse = np.unique(rows["generation"], return_inverse=True)
        thresholds = np.reshape([gate.threshold for key in numbers for gate in history.generations[key].gates], (-1, 2))
        decision_types = build_row_pool(tower_id)["type"][rows["id"] % POOL_ROW_COUNT]
        is_low = rows["confidence"] < thresholds[inverse, decision_types].astype("f4")
        timeouts_ns = np.where(mask_client(rows, "native"), 57e6, 60e6)
        is_on_time = (rows["source"] == ESCALATED) & (rows["received_ns"] - tower.find_issued_ns(rows) <= timeouts_ns)
        counts[tower.host] = counts.get(tower.host, 0) + np.array([is_on_time.sum(), is_low.sum()])
    return counts


def check_on_time_share(history: History) -> Iterator[str]:
    for event in history.events["service_expected"]:
        counts = count_escalations(history, event["time_s"], event["time_s"] + event["duration_s"])
        on_time_count, row_count = sum(counts.values())
        if not row_count or on_time_count < event.get("min_share", MIN_ON_TIME_SHARE) * row_count:
            yield f"{event['name']}: {on_time_count} of {row_count} escalations were on time"


def check_failovers(history: History) -> Iterator[str]:
    """While a hub is lost, every tower gets hub answers. `check_on_time_share` judges how many."""
    for event in history.events["service_expected"]:
        for tower_id, tower in history.towers.items():
            times_s = history.convert_time(tower.host, tower.received["received_ns"]) - event["time_s"]
            if ESCALATED not in tower.received["source"][(times_s > 0) & (times_s < event["duration_s"])]:
                yield f"{tower_id} got no hub answer after {event['time_s']:.0f} s: {event['name']}"


def check_canaries(history: History) -> Iterator[str]:
    """Only canary towers run a generation that is never released. `check_waves` covers imports with a selector."""
    labels = {event["label"] for event in history.events["command_finished"] if "label" in event and event["tower_ids"]}
    released = {event["generation"] for event in history.group_events("generation_released", "stage")["all"]}
    served = [
        np.unique(tower.received["generation"][tower.received["error"] == 0]) for tower in history.towers.values()
    ]
    for number, tower_count in zip(*np.unique(np.concatenate(served), return_counts=True), strict=True):
        if (
            (generation := history.generations.get(number))
            and generation.kind == "import"
            and generation.label in labels
        ):
            continue
        if number not in released and tower_count > CANARY_SHARE * len(history.towers) + MAX_ADDED_CANARY_COUNT:
            yield f"generation {number} ran on {tower_count} towers and was never released"


def check_settings(history: History) -> Iterator[str]:
    """Every node ends with the settings version of the fleet file."""
    versions = {event["node"]: event["version"] for event in history.events["settings_confirmed"]}
    expected = history.fleet.get("settings_version", 0)
    nodes = history.fleet["cores"] + [machine for hub in history.fleet["hubs"] for machine in hub["machines"]]
    for node_id in [node["id"] for node in nodes] + list_connected_towers(history):
        if (version := versions.get(node_id, 0)) != expected:
            yield f"{node_id} ended with settings version {version}; expected {expected}"


def check_revocations(history: History) -> Iterator[str]:
    renewals = history.group_events("tower_reinstated", "node")
    for event in history.events["tower_revoked"]:
        tower, start_s = history.towers[event["node"]], event["time_s"] + MAX_REVOCATION_S
        end_s = min((item["time_s"] for item in renewals[event["node"]] if item["time_s"] > start_s), default=np.inf)
        times_s = history.convert_time(tower.host, tower.received["received_ns"])
        is_served = (tower.received["source"] == ESCALATED) & (times_s > start_s) & (times_s < end_s)
        yield from describe_rows(event["node"], times_s[is_served], "hub answer after the revocation")
        for acknowledgement in history.group_events("delta_acknowledged", "node")[event["node"]]:
            if start_s < acknowledgement["time_s"] < end_s:
                yield f"{acknowledgement['delta_id']} was acknowledged after the revocation"


def check_audit_log(history: History) -> Iterator[str]:
    """A core node logs each confirmed command with its operator."""
    entries = [entry for entry in history.events["operator_command"] if entry.get("result") == "succeeded"]
    for event in list_confirmed(history, "publish", "promote", "rollback", "pause", "resume", "pin", "unpin"):
        words = event["words"]
        operator = Path(words[words.index("--credentials") + 1]).name if "--credentials" in words else "operator"
        start_s = history.convert_time(event["host"], event["launch_ns"])
        logged = {
            (item["operator"], item["command"].split()[0])
            for item in entries
            if item["time_s"] > start_s and item["time_s"] < event["time_s"] + 1
        }
        if event["is_upgraded"] and not event["is_degraded"] and (operator, words[0]) not in logged:
            yield f"{describe_command(event)} is not in the audit log, which has {logged}"


def check_retired_keys(history: History) -> Iterator[str]:
    for event in history.events["keys_retired"]:
        key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(event["public_key"]))
        commits = [commit for commit in history.events["generation_committed"] if commit["time_s"] > event["time_s"]]
        for number in {commit["generation"] for commit in commits} & history.generations.keys():
            generation = history.generations[number]
            try:
                key.verify(generation.signature, b"cellcascade manifest\0" + generation.body)
            except InvalidSignature:
                continue
            yield f"generation {number} is signed with the retired key"
