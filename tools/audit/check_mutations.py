"""Insert one violation at a time into a real record. Exits with status 1 unless each adds a message to its check."""

import argparse
import copy
import os
import sys
from pathlib import Path

import numpy as np
from check import CHECKS
from check_commands import find_previous_core, get_core, list_confirmed
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from history import History
from workload import COARSE_LEVEL_SHIFT, ESCALATED, FALLBACK, LOCAL, REDUCED_PRECISION, mask_client

MUTATIONS = {
    "one_decision": ["drop_response", "duplicate_response", "return_not_ready", "drop_provisional_records"],
    "true_label": ["delay_http", "delay_python", "delay_escalated"],
    "deadline": ["delay_provisional_record"],
    "generation_match": [
        "retag_decision",
        "use_first_hub_model",
        "label_escalation_local",
        "invert_precision_flags",
        "raise_coarse_level",
    ],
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
    "monotonic_generation": ["retag_decision", "activate_first_generation"],
    "content_hash": ["activate_other_content", "fork_manifest", "reuse_number"],
    "convergence": ["end_on_old_generation", "exceed_timeout"],
    "link_budget": ["exceed_budget", "bypass_hub"],
    "complete_capture": ["drop_packet"],
    "rollback_time": ["delay_rollback"],
    "on_time_share": ["delay_escalated"],
    "failover": ["stop_escalations"],
    "canary": ["run_unreleased_generations"],
    "waves": ["leave_wave"],
    "hold": ["forget_rollout", "miss_wave"],
    "audit_log": ["clear_audit_log"],
    "confirmed_command": ["invert_pause", "add_pin", "release_during_pause", "undo_last_command"],
    "publish": ["import_other_model", "drop_costs", "publish_stale_export", "learn_from_other_model"],
    "rollback": ["restore_other_generation", "skip_healthy_generation"],
    "export": ["export_other_model", "expire_pin"],
    "delta_show": ["show_other_generation"],
    "decision_log": ["log_other_action", "omit_logged_decisions"],
    "samples": ["export_unsent_samples"],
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
    traffic = {"host": tower.host, "drops": 0}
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
            history.generations[escalated_row["generation"]].hub = first.hub
        case "invert_precision_flags":
            rows["flags"] ^= REDUCED_PRECISION
        case "raise_coarse_level":
            for received in (record.received for record in history.towers.values()):
                received["flags"][received["flags"] & REDUCED_PRECISION > 0] += 1 << COARSE_LEVEL_SHIFT
        case "miss_wave":
            for record in history.towers.values():
                record.received["generation"] = first.number
        case "clear_audit_log":
            events["operator_command"].clear()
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
            history.final_exports.popitem()
        case "change_weights_without_delta":
            first.kind = "learned"
        case "admit_stale_delta":
            admission = events["delta_admitted"][-1]
            events["head_learned"].append(admission | {"time_s": 0, "generation": admission["base_generation"] + 4})
        case "refuse_folded_delta":
            events["delta_refused"].append(events["delta_acknowledged"][0] | {"reason": "invalid"})
        case "activate_other_content":
            events["generation_activated"][-1]["content_hash"] = "0"
        case "activate_first_generation":
            events["generation_activated"][-1]["generation"] = first.number
        case "fork_manifest":
            history.manifest_names.append("1.0")
        case "reuse_number":
            events["generation_committed"].append(events["generation_committed"][0])
        case "stop_escalations":
            rows["source"][rows["source"] == ESCALATED] = FALLBACK
        case "exceed_timeout":
            events["wait_failed"].append({"time_s": 0, "description": name})
        case "miss_push":
            history.fleet["settings_version"] = 1000
        case "sign_with_retired_key":
            key = Ed25519PrivateKey.generate()
            last.signature = key.sign(b"cellcascade manifest\0" + last.body)
            events["keys_retired"].append({"public_key": key.public_key().public_bytes_raw().hex(), "time_s": 0})
        case "end_on_old_generation":
            rows["generation"][-1] -= 1
        case "drop_packet":
            events["traffic"][0]["drops"] += 1
        case "exceed_budget":
            hub_host = history.fleet["hubs"][0]["machines"][0]["host"]
            events["traffic"].append(traffic | {"rows": [[0, tower.host, hub_host, 2_510_000]]})
        case "bypass_hub":
            events["traffic"].append(traffic | {"rows": [[0, tower.host, history.fleet["cores"][0]["host"], 40]]})
        case "delay_rollback":
            events["generation_committed"][-1] |= {"kind": "rollback", "time_s": 0}
        case "run_unreleased_generations":
            for event in events["generation_released"]:
                event["stage"] = None
        case "serve_revoked_tower":
            events["tower_revoked"].append({"node": tower_id, "time_s": 0})
        case "fail_command":
            events["command_finished"][0] |= {"status": 2, "expected_status": 0}
        case _:
            apply_command_mutation(history, name)


def apply_command_mutation(history: History, name: str) -> None:
    commands, generations = history.events["command_finished"], history.generations
    status = [event for event in commands if get_core(event)][-1]
    core, last = get_core(status), generations[max(generations)]
    learned = [generation for generation in generations.values() if generation.kind == "learned"]
    imports = [event for event in list_confirmed(history, "publish") if event.get("sources")]
    rollback = [event for event in list_confirmed(history, "rollback") if "--shadow" not in event["words"]][-1]
    match name:
        case "invert_pause":
            core["paused"] = not core["paused"]
        case "add_pin":
            core["release"]["pinned"].append(last.number + 1)
        case "release_during_pause":
            commands.append(status | {"words": ["pause"]})
            for generation in learned[-2:]:
                commands.append(copy.deepcopy(status))
                get_core(commands[-1])["release"]["released"], get_core(commands[-1])["paused"] = (
                    generation.number,
                    True,
                )
        case "leave_wave":
            for event in commands:
                event["tower_ids"] = []
        case "forget_rollout":
            for state in filter(None, map(get_core, commands)):
                state["rollout"] = None
        case "undo_last_command":
            commands += [rollback, status]
            core["release"]["released"] = 1
        case "import_other_model":
            generations[imports[-1]["output"]["generation"]].hub = learned[0].tower
            generations[imports[-1]["output"]["generation"]].tower = learned[0].hub
        case "drop_costs":
            imports[-1] |= {"costs": [[1]], "sources": {}}
        case "publish_stale_export":
            first, second = imports[-2:]
            first["sources"], second["words"] = {"hub handoff": "pair0"}, ["publish"]
            second["sources"] = {"hub handoff": generations[first["output"]["generation"]].replaces}
            generations[second["output"]["generation"]].replaces = first["output"]["generation"]
        case "learn_from_other_model":
            learned[-1].hub = learned[-1].tower
        case "restore_other_generation":
            rollback["words"] = ["rollback", "--to", str(rollback["output"]["generation"] + 10**9)]
        case "skip_healthy_generation":
            rollback["words"], generation = ["rollback"], generations[rollback["output"]["generation"]]
            generation.restores, generation.replaces = 1, learned[1].number
            learned[1].replaces, learned[0].replaces = learned[0].number, 1
            find_previous_core(history, rollback)["history"].append(
                {"generation": learned[0].number, "verdict": "healthy"}
            )
        case "export_other_model":
            for event in list_confirmed(history, "export"):
                event["output"]["generation"] = 1
        case "expire_pin":
            commands.append(status | {"words": ["generations"], "time_s": 0})
            commands[-1]["output"] = [{"number": 1, "pinned": True, "retained": False}]
        case "log_other_action":
            for row in (row for event in list_confirmed(history, "decisions") for row in event["output"]):
                row["action"] += 1
        case "omit_logged_decisions":
            for event in list_confirmed(history, "decisions"):
                event["output"] = []
        case "export_unsent_samples":
            history.towers.popitem()
        case "show_other_generation":
            list_confirmed(history, "delta")[-1]["output"] |= {"state": "folded", "generation": 1}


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
            sys.stdout.flush()
            if os.fork() == 0:  # The child process mutates its own copy of `history`.
                apply_mutation(history, name)
                new_messages = collect_messages(history, promise) - original_messages
                print(f"{promise}, {name}: {min(new_messages, default='NOT DETECTED')}")
                sys.exit(not new_messages)
            miss_count += os.wait()[1] != 0
    sys.exit(miss_count > 0)


if __name__ == "__main__":
    main()
