"""Checks that `status` named the injected fault for at least 90% of the misses in each phase of miss_causes.toml.

python tools/check_miss_causes.py OUTPUT
"""

import bisect
import itertools
import json
import re
import sys
from collections import Counter
from pathlib import Path

from cellcascade.lab.scenario.file import load_scenario

SCENARIO = load_scenario(Path(__file__).parents[1] / "scenarios" / "miss_causes.toml")
EXPECTED_CAUSES = ("link_delay", "link_loss", "tower_stall", "hub_queue", "failover")
MIN_SHARE = 0.9


def count_causes_by_phase(host_directory):
    """Integrate the rates that the lab's polls of `status --json` returned."""
    polls = json.loads((host_directory / "host.json").read_text())["polls"]
    times_s = [time_s + duration_s for kind, time_s, duration_s in polls if kind == "status" and duration_s]
    documents = re.split(r"(?m)^(?=\{)", (host_directory / "status.json").read_text())[1:]
    phase_ends_s = list(itertools.accumulate(phase.duration_s for phase in SCENARIO.phases))[:-1]
    counts = [Counter() for _ in EXPECTED_CAUSES]
    for time_s, document in zip(times_s, documents, strict=True):
        for cause, rate in json.loads(document)["fleet"]["towers"]["traffic"]["misses_per_s"].items():
            counts[bisect.bisect(phase_ends_s, time_s)][cause] += rate * SCENARIO.monitoring_interval_s
    return counts


if __name__ == "__main__":
    shares = []
    for cause, counts in zip(EXPECTED_CAUSES, count_causes_by_phase(Path(sys.argv[1], "history/hosts/0")), strict=True):
        shares.append(counts[cause] / max(counts.total(), 1))
        print(
            f"{cause:<12}{shares[-1]:7.1%} of", ", ".join(f"{key} {value:,.0f}" for key, value in counts.most_common())
        )
    sys.exit(min(shares) < MIN_SHARE)
