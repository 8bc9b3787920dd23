"""Check a record against each promise, and print its figures. Exits with status 1 on any violation."""

import argparse
import sys
from collections import Counter
from pathlib import Path

import check_decisions
import check_deltas
import check_fleet
import check_operations
import numpy as np
from history import History
from workload import CLIENTS, REDUCED_PRECISION, mask_client

CHECKS = {
    "one_decision": [check_decisions.check_responses],
    "true_label": [check_decisions.check_labels],
    "deadline": [check_decisions.check_deadlines],
    "generation_match": [check_decisions.check_outputs],
    "delta_durability": [check_deltas.check_copies],
    "exactly_once": [check_deltas.check_receipts, check_deltas.check_lineages, check_deltas.check_weights],
    "staleness": [check_deltas.check_staleness],
    "monotonic_generation": [check_decisions.check_monotonicity],
    "content_hash": [check_fleet.check_content, check_fleet.check_commit_order],
    "convergence": [check_fleet.check_convergence],
    "link_budget": [check_fleet.check_links],
    "rollback_time": [check_fleet.check_rollbacks],
    "on_time_share": [check_operations.check_on_time_share],
    "bad_generation": [check_operations.check_bad_generations],
    "two_of_three": [check_operations.check_progress],
    "restore": [check_operations.check_restores],
    "settings": [check_operations.check_settings],
    "revocation": [check_operations.check_revocations],
    "key_rotation": [check_operations.check_retired_keys],
    "process_failure": [check_fleet.check_processes],
}


def print_figures(history: History) -> None:
    rows = np.concatenate([tower.received for tower in history.towers.values()])
    print("requests:", sum(len(tower.sent) for tower in history.towers.values()))
    print("responses by client:", {client: int(mask_client(rows, client).sum()) for client in CLIENTS})
    print("responses with reduced precision:", np.count_nonzero(rows["flags"] & REDUCED_PRECISION))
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
    for host, stalls in history.group_events("stall", "host").items():
        longest = sorted(stalls, key=lambda stall: -stall["duration_ms"])[:10]
        descriptions = (f"{stall['duration_ms']:.0f} ms at {stall['time_s']:.2f} s" for stall in longest)
        print(f"{len(stalls)} CPU stalls on {host}:", ", ".join(descriptions))
    for number, seconds in check_fleet.measure_rollbacks(history).items():
        print(f"rollback generation {number}: {seconds:.2f} s")
    for event in history.events["progress_expected"]:
        delay_s = check_operations.measure_progress_s(history, event)
        print(f"progress of {event['group']} after {event['time_s']:.0f} s: {delay_s:.1f} s")
    for event in history.events["service_expected"]:
        counts = check_operations.count_escalations(history, event["time_s"], event["time_s"] + event["duration_s"])
        descriptions = (f"{on_time} of {total} on {host}" for host, (on_time, total) in counts.items())
        print(f"on time, {event['name']}:", ", ".join(descriptions))
    for name, (ratio, time_s) in check_fleet.measure_links(history).items():
        print(f"link {name}: {ratio:.3f} of its budget at {time_s:.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    history = History(parser.parse_args().record_directory)
    print_figures(history)
    message_count = 0
    for promise, checks in CHECKS.items():
        messages = [message for check in checks for message in check(history)]
        message_count += len(messages)
        print(f"{promise}: {f'FAILED ({len(messages)})' if messages else 'passed'}", *messages[:30], sep="\n    ")
    sys.exit(message_count > 0)


if __name__ == "__main__":
    main()
