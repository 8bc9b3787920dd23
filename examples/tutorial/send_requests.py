"""Asks the tower at the given socket for 200 decisions a second, and reports their outcomes."""

import itertools
import secrets
import sys
import time
from collections import Counter

from radio_rows import generate_rows

from cellcascade.client import TowerClient

with TowerClient(sys.argv[1]) as client:
    counts = Counter[str]()
    for request_count in itertools.count(1):
        decision_types, features, labels = generate_rows(20, seed=secrets.randbits(64))
        decisions = client.request_decisions(decision_types, features)
        client.report_outcomes_by_id([decision.request_id for decision in decisions], labels)
        counts.update(decision.source.name for decision in decisions)
        if request_count % 100 == 0:
            print(f"generation {decisions[-1].generation}: {dict(counts)}", flush=True)
            counts.clear()
        time.sleep(0.1)
