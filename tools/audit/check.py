"""Check a record against each promise, and print its figures. Exits with status 1 on any violation."""

import argparse
import sys
from collections import Counter
from pathlib import Path

import check_commands
import check_decisions
import check_deltas
import check_fleet
import check_operations
import check_rollouts
import numpy as np
from history import History
from workload import CLIENTS, COARSE_LEVEL_SHIFT, FALLBACK_MODEL, REDUCED_PRECISION, mask_client

CHECKS = {
    "one_decision": [check_decisions.check_responses],
    "true_label": [check_decisions.check_labels],
    "deadline": [check_decisions.check_deadlines],
    "generation_match": [check_decisions.check_outputs],
    "delta_durability": [check_deltas.check_copies],
    "exactly_once": [check_deltas.check_receipts, check_deltas.check_lineages, check_deltas.check_weights],
    "staleness": [check_deltas.check_staleness],
    "monotonic_generation": [check_decisions.check_monotonicity, check_decisions.check_activations],
    "content_hash": [check_fleet.check_content, check_fleet.check_commit_order],
    "convergence": [check_fleet.check_convergence, check_fleet.check_waits],
    "link_budget": [check_fleet.check_links],
    "complete_capture": [check_fleet.check_capture],
    "rollback_time": [check_fleet.check_rollbacks],
    "failover": [check_operations.check_failovers],
    "on_time_share": [check_operations.check_on_time_share],
    "canary": [check_operations.check_canaries],
    "waves": [check_rollouts.check_waves],
    "hold": [check_rollouts.check_holds],
    "confirmed_command": [check_commands.check_subjects, check_commands.check_served_lineages],
    "publish": [check_commands.check_imports, check_commands.check_descendants],
    "rollback": [check_commands.check_rollback_targets],
    "export": [check_commands.check_exports],
    "delta_show": [check_commands.check_delta_states],
    "decision_log": [check_commands.check_logged_decisions],
    "samples": [check_commands.check_samples],
    "settings": [check_operations.check_settings],
    "revocation": [check_operations.check_revocations],
    "audit_log": [check_operations.check_audit_log],
    "key_rotation": [check_operations.check_retired_keys],
    "process_failure": [check_fleet.check_processes],
}
TIMED_PROMISES = ("true_label", "deadline", "complete_capture", "rollback_time", "on_time_share")


def print_figures(history: History) -> None:
    rows = np.concatenate([tower.received for tower in history.towers.values()])
    print("requests:", sum(len(tower.sent) for tower in history.towers.values()))
    print("responses by client:", {client: int(mask_client(rows, client).sum()) for client in CLIENTS})
    print("responses with reduced precision:", np.count_nonzero(rows["flags"] & REDUCED_PRECISION))
    print("responses by coarse level:", np.bincount(rows["flags"] >> COARSE_LEVEL_SHIFT).tolist())
    int8_numbers = [key for key, item in history.generations.items() if item.tower.is_int8 or item.hub.is_int8]
    print("responses of int8 generations:", np.isin(rows["generation"], int8_numbers).sum())
    print("responses of the fallback model:", np.count_nonzero(rows["flags"] & FALLBACK_MODEL))
    for field in ("error", "source", "reason"):
        print(f"responses by {field} code:", dict(enumerate(np.bincount(rows[field]).tolist())))
    print("generations:", dict(Counter(generation.kind for generation in history.generations.values())))
    print("deltas acknowledged:", len(history.group_events("delta_acknowledged", "delta_id")))
    print("deltas in receipts:", len(check_deltas.list_folds(history)))
    print("deltas folded again:", sum(len(numbers) > 1 for numbers in check_deltas.list_folds(history).values()))
    print("deltas by final state:", dict(Counter(check_deltas.classify_deltas(history).values())))
    print("deltas in the newest weights:", len(check_deltas.count_deltas_in_weights(history)[max(history.generations)]))
    for name in ("refused", "discarded"):
        print(f"deltas {name}:", dict(Counter(event["reason"] for event in history.events[f"delta_{name}"])))
    print(f"slowest rollback without a fault: {max(check_fleet.measure_rollbacks(history).values(), default=0):.2f} s")
    for event in history.events["service_expected"]:
        counts = check_operations.count_escalations(history, event["time_s"], event["time_s"] + event["duration_s"])
        print("on time after the {}: {} of {}".format(event["name"], *sum(counts.values())))
    print(f"highest link budget ratio: {max(ratio for ratio, _ in check_fleet.measure_links(history).values()):.3f}")
    commands = history.events["command_finished"]
    print("commands by exit status:", dict(Counter(f"{event['words'][0]} {event['status']}" for event in commands)))
    print(
        "handovers by success:", dict(Counter(event["has_succeeded"] for event in history.events["handover_attempted"]))
    )
    print("faults:", dict(Counter(event["kind"] for event in history.events["fault_started"])))


def check_record(directory: Path, *, is_timed: bool) -> bool:
    """Print the figures and the violations, and return whether there are any violations."""
    history = History(directory)
    print_figures(history)
    message_count = 0
    for promise, checks in CHECKS.items():
        if is_timed or promise not in TIMED_PROMISES:
            messages = [message for check in checks for message in check(history)]
            message_count += len(messages)
            print(f"{promise}: {f'FAILED ({len(messages)})' if messages else 'passed'}", *messages[:30], sep="\n    ")
    return message_count > 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--timed", action="store_true", help=f"also check {', '.join(TIMED_PROMISES)}")
    options = parser.parse_args()
    sys.exit(check_record(options.record_directory, is_timed=options.timed))


if __name__ == "__main__":
    main()
