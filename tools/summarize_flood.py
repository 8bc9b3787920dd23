"""Prints what became of the deltas that towers brought back in a reconnection scenario.

python tools/summarize_flood.py RETURN_TIME_S OUTPUT/history/hosts/*
"""

import bisect
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path


def read_events(host_directories):
    """Return the log events by name, in time order."""
    events = defaultdict(list)
    for directory in map(Path, host_directories):
        start_ns = json.loads((directory / "host.json").read_text())["start_ns"]
        for path in directory.glob("logs/*.jsonl"):
            for event in (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")):
                events[event["event"]].append(event | {"time_s": (event["monotonic_ns"] - start_ns) / 1e9})
    for named_events in events.values():
        named_events.sort(key=lambda event: event["time_s"])
    return events


def summarize_backlog(events, return_time_s):
    commit_times_s = [event["time_s"] for event in events["generation_committed"]]
    admitted_heads = {event["delta_id"]: event["head_generation"] for event in events["delta_admitted"]}
    backlog_ids = {event["delta_id"] for event in events["delta_sealed"] if event["time_s"] < return_time_s}
    if not backlog_ids:
        sys.exit(
            f"error: the logs have no delta sealed before {return_time_s:g} s; `lab agent` keeps them under --data"
        )
    acknowledged, refused = (
        [event for event in events[name] if event["delta_id"] in backlog_ids and event["time_s"] > return_time_s]
        for name in ("delta_acknowledged", "delta_refused")
    )

    def count_by_staleness(verdicts, get_head):
        return dict(sorted(Counter(get_head(event) - event["base_generation"] for event in verdicts).items()))

    delays_s = sorted(round(event["time_s"] - return_time_s, 1) for event in acknowledged + refused)
    uploaded_ids = {event["delta_id"] for event in refused if event["payload_bytes_sent"]}
    save_counts = Counter(event["delta_id"] for event in events["delta_saved"])
    catch_up_times_s = {}
    for event in events["generation_activated"]:
        if event["generation"] >= bisect.bisect(commit_times_s, return_time_s):
            catch_up_times_s.setdefault(event["node"], round(event["time_s"] - return_time_s, 1))
    return {
        "acknowledged_by_staleness": count_by_staleness(acknowledged, lambda event: admitted_heads[event["delta_id"]]),
        "refused_by_staleness": count_by_staleness(
            refused, lambda event: bisect.bisect(commit_times_s, event["time_s"])
        ),
        "refused_after_an_interrupted_upload": len(uploaded_ids & admitted_heads.keys()),
        "payloads_sent_without_admission": len(uploaded_ids - admitted_heads.keys()),
        "acknowledgements_repeated": sum(count > 1 for count in save_counts.values()),
        "median_verdict_s": delays_s[len(delays_s) // 2],
        "last_verdict_s": delays_s[-1],
        "towers_caught_up": len(catch_up_times_s),
        "last_catch_up_s": max(catch_up_times_s.values()),
        "batches": len(events["batch_submitted"]),
        "overlapping_batches": sum(event["overlap_count"] > 0 for event in events["batch_submitted"]),
    }


if __name__ == "__main__":
    print(json.dumps(summarize_backlog(read_events(sys.argv[2:]), float(sys.argv[1]))))
