"""Insert one violation at a time into a real record. Exits with status 1 unless each adds a message to its check."""

import argparse
import os
import sys
from pathlib import Path

import numpy as np
from check import CHECKS
from history import History
from workload import ESCALATED, LOCAL

MUTATIONS = {
    "deadline": ["drop_response", "duplicate_response", "delay_local", "delay_escalated", "return_not_ready"],
    "generation_match": ["retag_decision", "use_previous_hub_model", "label_escalation_local"],
    "delta_durability": ["delay_copies"],
    "exactly_once": ["lose_delta", "fold_delta_twice", "list_unfolded_delta", "supersede_current_deltas"],
    "staleness": ["admit_stale_delta", "refuse_folded_delta"],
    "monotonic_generation": ["retag_decision"],
    "content_hash": ["activate_other_content", "fork_manifest"],
    "convergence": ["end_on_old_generation"],
    "link_budget": ["exceed_budget", "bypass_hub"],
    "rollback_time": ["delay_rollback"],
    "canary_share": ["run_unreleased_generations"],
    "revocation": ["serve_revoked_tower"],
    "process_failure": ["fail_command"],
}


def apply_mutation(history: History, name: str) -> None:
    tower_id, tower = next(iter(history.towers.items()))
    rows, events = tower.received, history.events
    local_row, escalated_row = (rows[np.flatnonzero(rows["source"] == source)[-1]] for source in (LOCAL, ESCALATED))
    receipts = [item.receipt for _, item in sorted(history.generations.items()) if len(item.receipt["entries"]) > 1]
    traffic = {"host": tower.host, "time_s": 1e6, "drops": 0}
    match name:
        case "drop_response":
            tower.received = rows[:-1]
        case "duplicate_response":
            tower.received = np.append(rows, rows[-1:])
        case "delay_local":
            local_row["received_ns"] += 20_000_000
        case "delay_escalated":
            escalated_row["received_ns"] += 60_000_000
        case "return_not_ready":
            local_row["error"] = 1
        case "retag_decision":
            local_row["generation"] -= 1
        case "use_previous_hub_model":
            for number in range(max(history.generations), 1, -1):
                history.generations[number].hub = history.generations[number - 1].hub
        case "label_escalation_local":
            escalated_row["source"] = LOCAL
        case "delay_copies":
            delta_id = events["delta_acknowledged"][0]["delta_id"]
            for event in history.group_events("copy_observed", "delta_id")[delta_id][1:]:
                event["time_s"] += 1
        case "lose_delta":
            receipts[0]["entries"].pop()
        case "fold_delta_twice":
            receipts[1]["superseded"].append(receipts[0]["entries"][0])
        case "list_unfolded_delta":
            receipts[1]["entries"].append(receipts[0]["entries"].pop())
        case "supersede_current_deltas":
            number = max(number for number, item in history.generations.items() if item.receipt["entries"])
            generation = history.generations[number]
            generation.receipt["superseded"] += generation.receipt["entries"]
            generation.receipt["entries"], generation.tower = [], history.generations[number - 1].tower
        case "admit_stale_delta":
            admission = events["delta_admitted"][-1]
            events["head_learned"].append(admission | {"time_s": 0, "generation": admission["base_generation"] + 4})
        case "refuse_folded_delta":
            events["delta_refused"].append(events["delta_acknowledged"][0] | {"reason": "invalid"})
        case "activate_other_content":
            events["generation_activated"][-1]["content_hash"] = "0"
        case "fork_manifest":
            history.manifest_names.append("1.0")
        case "end_on_old_generation":
            rows["generation"][-1] -= 1
        case "exceed_budget":
            hub_host = history.fleet["hubs"][0]["machines"][0]["host"]
            events["traffic"].append(traffic | {"bytes": {hub_host: 2_510_000}})
        case "bypass_hub":
            events["traffic"].append(traffic | {"bytes": {history.fleet["cores"][0]["host"]: 40}})
        case "delay_rollback":
            events["generation_committed"][-1] |= {"kind": "rollback", "time_s": 0}
        case "run_unreleased_generations":
            events["generation_released"] = events["generation_listed"] = []
        case "serve_revoked_tower":
            events["tower_revoked"].append({"node": tower_id, "time_s": 0})
        case "fail_command":
            events["command_finished"].append({"status": 2})


def collect_messages(history: History, promise: str) -> set[str]:
    return {message for check in CHECKS[promise] for message in check(history)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    history = History(parser.parse_args().record_directory)
    miss_count = 0
    for promise, names in MUTATIONS.items():
        original_messages = collect_messages(history, promise)
        for name in names:
            if os.fork() == 0:  # The child process mutates its own copy of `history`.
                apply_mutation(history, name)
                new_messages = collect_messages(history, promise) - original_messages
                print(f"{promise}, {name}: {min(new_messages, default='NOT DETECTED')}")
                sys.exit(not new_messages)
            miss_count += os.wait()[1] != 0
    sys.exit(miss_count > 0)


if __name__ == "__main__":
    main()
