"""Loads one tower through the client of the installation that runs this file, and prints a JSON line per request."""

import itertools
import json
import sys
import time

import numpy as np

from cellcascade.client import Decision, NotReadyError, TowerClient

REQUEST_ROWS = 10
REQUEST_INTERVAL_S = 0.025
OUTCOME_INTERVAL_COUNT = 10


def get_reason(decision: Decision) -> str:
    return "REDUCED_PRECISION" if decision.is_reduced_precision else decision.reason.name


def main(socket_path: str, rows_path: str) -> None:
    rows = dict(np.load(rows_path))
    with TowerClient(socket_path) as client:
        for index in itertools.count():
            first = index * REQUEST_ROWS % len(rows["labels"])
            types, features, labels = (
                rows[key][first : first + REQUEST_ROWS] for key in ("types", "features", "labels")
            )
            sent_s, decisions, latency_s = time.monotonic(), [], 0.0
            try:
                decisions = client.request_decisions(types, features)
                latency_s = time.monotonic() - sent_s
                if index % OUTCOME_INTERVAL_COUNT == 0:
                    client.report_outcomes(types, features, labels)
            except (OSError, NotReadyError):
                pass
            answers = [(item.source.name, item.generation, item.probabilities, get_reason(item)) for item in decisions]
            print(json.dumps([sent_s, latency_s, first, answers]), flush=True)
            time.sleep(max(0.0, sent_s + REQUEST_INTERVAL_S - time.monotonic()))


if __name__ == "__main__":
    main(*sys.argv[1:])
