"""Insert one violation at a time into a real record. Exits with status 1 unless each adds a message to its check."""

import argparse
import os
import sys
from pathlib import Path

import numpy as np
from check import CHECKS
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from history import History
from workload import ESCALATED, LOCAL, REDUCED_PRECISION, mask_client

MUTATIONS = {
    "one_decision": ["drop_response", "duplicate_response", "return_not_ready", "drop_provisional_records"],
    "true_label": ["delay_http", "delay_python", "delay_escalated"],
    "deadline": ["delay_provisional_record"],
    "generation_match": ["retag_decision", "use_first_hub_model", "label_escalation_local", "invert_precision_flags"],
    "delta_durability": ["delay_copies"],
    "exactly_once": [
        "lose_delta",
        "fold_delta_twice",
        "list_unfolded_delta",
        "supersede_delta",
        "fold_into_other_import",
        "skip_fold",
        "lose_unserved_weights",
        "change_weights_without_delta",
    ],
    "staleness": ["admit_stale_delta", "refuse_folded_delta"],
    "monotonic_generation": ["retag_decision"],
    "content_hash": ["activate_other_content", "fork_manifest", "reuse_number", "export_other_model"],
    "convergence": ["end_on_old_generation"],
    "link_budget": ["exceed_budget", "bypass_hub"],
    "rollback_time": ["delay_rollback"],
    "on_time_share": ["delay_escalated"],
    "bad_generation": ["run_unreleased_generations", "release_bad_generation"],
    "two_of_three": ["stop_commits", "stop_acknowledgements"],
    "restore": ["restore_other_model"],
    "settings": ["miss_push"],
    "key_rotation": ["sign_with_retired_key"],
    "revocation": ["serve_revoked_tower"],
    "process_failure": ["fail_command"],
}


def apply_mutation(history: History, name: str) -> None:
    tower_id, tower = next(iter(history.towers.items()))
    rows, events = tower.received, history.events
    local_row, escalated_row = (rows[np.flatnonzero(rows["source"] == source)[-1]] for source in (LOCAL, ESCALATED))
    receipts = [item.receipt for _, item in sorted(history.generations.items()) if len(item.receipt["entries"]) > 1]
    first, last = (history.generations[select(history.generations)] for select in (min, max))
    traffic = {"host": tower.host, "time_s": 1e6, "drops": 0}
    match name:
        case "drop_response":
            tower.received = rows[:-1]
        case "duplicate_response":
            tower.received = np.append(rows, rows[-1:])
        case "drop_provisional_records":
            for record in history.towers.values():
                record.provisional = record.provisional[:-1]
        case "delay_http" | "delay_python":
            for received in (record.received for record in history.towers.values()):
                is_selected = mask_client(received, name.removeprefix("delay_")) & (received["source"] == LOCAL)
                received["received_ns"][np.flatnonzero(is_selected)[-1:]] += 20_000_000
        case "delay_escalated":
            rows["received_ns"][rows["source"] == ESCALATED] += 60_000_000
        case "delay_provisional_record":
            tower.provisional["received_ns"][-1] += 60_000_000
        case "return_not_ready":
            local_row["error"] = 1
        case "retag_decision":
            local_row["generation"] = first.number
        case "use_first_hub_model":
            last.hub = first.hub
        case "invert_precision_flags":
            rows["flags"] ^= REDUCED_PRECISION
        case "label_escalation_local":
            escalated_row["source"] = LOCAL
        case "delay_copies":
            delta_id = events["delta_acknowledged"][0]["delta_id"]
            for event in history.group_events("copy_observed", "delta_id")[delta_id][1:]:
                event["time_s"] += 1
        case "lose_delta":
            receipts[0]["entries"].pop()
        case "fold_delta_twice":
            receipts[1]["entries"].append(receipts[0]["entries"][0])
        case "list_unfolded_delta":
            receipts[1]["entries"].append(receipts[0]["entries"].pop())
        case "supersede_delta":
            receipts[0]["superseded"].append(receipts[0]["entries"].pop())
        case "fold_into_other_import":
            for generation in history.generations.values():
                generation.tower.base_sha256 = generation.tower.sha256
        case "skip_fold":
            generation = next(item for item in history.generations.values() if item.receipt["entries"])
            generation.tower.tensors, generation.receipt["step"] = first.tower.tensors, 0
        case "lose_unserved_weights":
            history.export_directories["final"] = {last.number: history.export_directories["final"][last.number]}
        case "change_weights_without_delta":
            first.kind = "learned"
        case "admit_stale_delta":
            admission = events["delta_admitted"][-1]
            events["head_learned"].append(admission | {"time_s": 0, "generation": admission["base_generation"] + 4})
        case "refuse_folded_delta":
            events["delta_refused"].append(events["delta_acknowledged"][0] | {"reason": "invalid"})
        case "activate_other_content":
            events["generation_activated"][-1]["content_hash"] = "0"
        case "fork_manifest":
            history.manifest_names.append("1.0")
        case "reuse_number":
            events["generation_committed"].append(events["generation_committed"][0])
        case "export_other_model":
            exports = history.export_directories["exports"]
            exports[max(exports)] = exports[min(exports)]
        case "release_bad_generation":
            events["bad_generation_published"].append({"generation": last.number})
        case "stop_commits":
            events["progress_expected"], events["generation_committed"] = [{"group": "core", "time_s": 30}], []
        case "stop_acknowledgements":
            events["progress_expected"] = [{"group": history.fleet["hubs"][0]["id"], "time_s": 30}]
            events["delta_acknowledged"] = [event for event in events["delta_acknowledged"] if event["time_s"] > 46]
        case "restore_other_model":
            events["backup_restored"].append({"generations": [first.number]})
            history.export_directories["restored"][first.number] = history.export_directories["exports"][last.number]
        case "miss_push":
            events["operator_command"].append({"version": 1000})
        case "sign_with_retired_key":
            key = Ed25519PrivateKey.generate()
            last.signature = key.sign(b"cellcascade manifest\0" + last.body)
            events["keys_retired"].append({"public_key": key.public_key().public_bytes_raw().hex(), "time_s": 0})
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
            for event in events["generation_released"] + events["generation_listed"]:
                event["stage"] = None
        case "serve_revoked_tower":
            events["tower_revoked"].append({"node": tower_id, "time_s": 0})
        case "fail_command":
            events["command_finished"].append({"status": 2, "expected_status": 0})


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
