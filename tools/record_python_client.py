"""Record the results of `TowerClient` for tools/audit, which must be on PYTHONPATH and imports no product code."""

import time

import numpy as np
from record_http import OTHER_ERROR, create_parser, record_calls
from workload import FALLBACK_MODEL, NOT_READY, OVERLOADED, REDUCED_PRECISION

from cellcascade.client import InputError, NotReadyError, OverloadedError, TowerClient, TowerError


def main() -> None:
    options = create_parser(__doc__).parse_args()
    client = TowerClient(options.address, timeout_s=60)

    def request_rows(rows: np.ndarray, sent: np.ndarray, received: np.ndarray) -> None:
        sent["issued_ns"] = issued_ns = time.monotonic_ns()
        try:
            decisions = client.request_decisions(rows["type"], rows["features"], issued_ns)
        except (InputError, TowerError) as error:
            received["error"] = {NotReadyError: NOT_READY, OverloadedError: OVERLOADED}.get(type(error), OTHER_ERROR)
            return
        finally:
            received["received_ns"] = time.monotonic_ns()
        for field in ("generation", "source", "reason", "action", "probabilities"):
            received[field] = [getattr(decision, field) for decision in decisions]
        received["confidence"] = [decision.tower_confidence for decision in decisions]
        received["flags"] = [
            item.is_reduced_precision * REDUCED_PRECISION + item.is_fallback_model * FALLBACK_MODEL
            for item in decisions
        ]

    record_calls(options, "python", request_rows)


if __name__ == "__main__":
    main()
