"""Call a tower's inference API, one request at a time, and append every request and response to files."""

import argparse
import gzip
import http.client
import json
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from workload import (
    CLASS_COUNT,
    DECISION_TYPES,
    FALLBACK_MODEL,
    NOT_READY,
    OVERLOADED,
    POOL_ROW_COUNT,
    RECEIVED,
    REDUCED_PRECISION,
    SENT,
    SOURCES,
    build_row_pool,
    create_first_id,
    open_record_files,
)

REASONS = (
    "",
    "link_budget",
    "hub_overloaded",
    "hub_unreachable",
    "timeout",
    "generation_unavailable",
    "local_deadline",
    "hub_error",
    "link_latency",
)
OTHER_ERROR = 255
MEAN_CALL_ROW_COUNT = 2

RequestRows = Callable[[np.ndarray, np.ndarray, np.ndarray], None]
"""Takes pool rows of one decision type, and fills in their SENT and RECEIVED records. OSError means no response."""


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("tower_id")
    parser.add_argument("address")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--mean-interval-s", type=float, default=0.02, help="from a response to the next call")
    return parser


def record_calls(options: argparse.Namespace, client: str, request_rows: RequestRows) -> None:
    sent_file, received_file = open_record_files(options.output, options.tower_id, client)
    pool, random = build_row_pool(options.tower_id), np.random.default_rng()
    next_id, end_s = create_first_id(client), time.monotonic() + options.duration_s
    terminated = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: terminated.set())
    while time.monotonic() < end_s and not terminated.is_set():
        time.sleep(random.exponential(options.mean_interval_s))
        ids = next_id + np.arange(random.geometric(1 / (2 * MEAN_CALL_ROW_COUNT - 1)))
        next_id += len(ids)
        decision_types = pool["type"][ids % POOL_ROW_COUNT]
        ids = ids[decision_types == decision_types[0]]
        sent, received = np.zeros(len(ids), SENT), np.zeros(len(ids), RECEIVED)
        sent["id"] = received["id"] = ids
        try:
            request_rows(pool[ids % POOL_ROW_COUNT], sent, received)
        except OSError:
            received = received[:0]
        sent_file.write(sent.tobytes())
        received_file.write(received.tobytes())


def encode_request(tensor: dict, features: np.ndarray, variant: int) -> tuple[bytes | list[bytes], dict]:
    """The bits of `variant` select a binary tensor, compression, and chunks, as which `http.client` sends a list."""
    data = {"parameters": {"binary_data_size": features.nbytes}} if variant & 1 else {"data": features.tolist()}
    body, headers = json.dumps({"inputs": [tensor | data]}).encode(), {}
    if variant & 1:
        body, headers = body + features.tobytes(), {"Inference-Header-Content-Length": len(body)}
    if variant & 2:
        body, headers = gzip.compress(body), headers | {"Content-Encoding": "gzip"}
    return [body[:50], body[50:]] if variant & 4 else body, headers


def main() -> None:
    options = create_parser(__doc__).parse_args()
    connection = http.client.HTTPConnection(options.address, timeout=60)

    def request_rows(rows: np.ndarray, sent: np.ndarray, received: np.ndarray) -> None:
        features = rows["features"]
        tensor = {"name": "features", "datatype": "FP32", "shape": features.shape}
        body, headers = encode_request(tensor, features, variant=int(sent["id"][0]) % 8)
        sent["issued_ns"] = time.monotonic_ns()
        try:
            connection.request("POST", f"/v2/models/{DECISION_TYPES[rows['type'][0]]}/infer", body, headers)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.IncompleteRead) as error:
            connection.close()
            raise ConnectionError from error
        received["received_ns"] = time.monotonic_ns()
        if response.status != 200:
            error_code = NOT_READY if b"not_ready" in body else OVERLOADED
            received["error"] = error_code if response.status == 503 else OTHER_ERROR
            return
        result = json.loads(body)
        outputs = {output["name"]: output["data"] for output in result["outputs"]}
        received["generation"] = int(result["model_version"])
        received["action"], received["confidence"] = outputs["action"], outputs["tower_confidence"]
        received["probabilities"] = np.reshape(outputs["probabilities"], (-1, CLASS_COUNT))
        received["source"] = [SOURCES.index(name) for name in outputs["source"]]
        received["reason"] = [REASONS.index(name) for name in outputs["fallback_reason"]]
        received["flags"] = np.multiply(outputs.get("is_reduced_precision", False), REDUCED_PRECISION)
        received["flags"] += np.multiply(outputs.get("is_fallback_model", False), FALLBACK_MODEL).astype("u2")

    record_calls(options, "http", request_rows)


if __name__ == "__main__":
    main()
