"""Send open-loop load to the towers of this machine, and append every request and response to files.

SIGTERM ends the outcomes, and the record after `--settle-s`. SIGINT ends the record at once.
"""

import argparse
import select
import signal
import socket
import struct
import time
from pathlib import Path

import numpy as np
from workload import (
    FEATURE_COUNT,
    OUTCOME_BY_ID,
    POOL_ROW_COUNT,
    RECEIVED,
    REQUEST,
    SENT,
    build_row_pool,
    create_first_id,
    open_record_files,
)

HEADER = struct.Struct("<BBHI")
REQUESTS, DECISIONS, OUTCOMES, OUTCOME_STATUS, SCHEMA, OUTCOMES_BY_ID = 1, 2, 3, 4, 7, 8
VERSION = 2
RESPONSE_KINDS = (DECISIONS, OUTCOME_STATUS, SCHEMA)
OUTCOME_INTERVAL_NS = 500_000_000
OUTCOME_ROW_COUNT = 32


class TowerRecorder:
    def __init__(self, socket_path: Path, rows_per_s: float, frame_row_count: int, output_directory: Path) -> None:
        self.connection: socket.socket | None = None
        self.next_request_ns = self.next_outcome_ns = time.monotonic_ns()
        self._next_id = create_first_id(client := "native")
        self._socket_path = socket_path
        self._mean_interval_ns = 1e9 * frame_row_count / rows_per_s
        self._frame_row_count = frame_row_count
        self._pool = build_row_pool(socket_path.stem)
        self._random = np.random.default_rng()
        self._input, self._output = bytearray(), bytearray()
        self._sent_file, self._received_file = open_record_files(output_directory, socket_path.stem, client)

    def send_requests(self) -> None:
        """Send the frame that is due. It is recorded even if the tower accepts no connection."""
        row_count = int(self._random.geometric(1 / self._frame_row_count))
        requests, records = np.zeros(row_count, REQUEST), np.zeros(row_count, SENT)
        requests["id"] = records["id"] = self._next_id + np.arange(row_count)
        requests["issued_ns"] = records["issued_ns"] = self.next_request_ns
        rows = self._pool[requests["id"] % POOL_ROW_COUNT]
        requests["type"], requests["features"] = rows["type"], rows["features"]
        records["send_lag_us"] = (time.monotonic_ns() - self.next_request_ns) // 1000
        self._send_frame(REQUESTS, requests.tobytes())
        self._sent_file.write(records.tobytes())
        self._next_id += row_count
        self.next_request_ns += int(self._random.exponential(self._mean_interval_ns))

    def send_outcomes(self, *, uses_ids: bool) -> None:
        if uses_ids and self._random.random() < 0.5:
            outcomes = np.zeros(OUTCOME_ROW_COUNT, OUTCOME_BY_ID)
            outcomes["id"] = self._next_id - 4 * OUTCOME_ROW_COUNT + np.arange(OUTCOME_ROW_COUNT)
            outcomes["label"] = self._pool["label"][outcomes["id"] % POOL_ROW_COUNT]
            self._send_frame(OUTCOMES_BY_ID, outcomes.tobytes(), width=0)
        else:
            rows = self._pool[self._random.integers(POOL_ROW_COUNT, size=OUTCOME_ROW_COUNT)]
            self._send_frame(OUTCOMES, rows.tobytes())
        self.next_outcome_ns += int(self._random.exponential(OUTCOME_INTERVAL_NS))

    def receive_frames(self) -> None:
        try:
            data = self.connection.recv(1 << 16)
        except ConnectionError:
            data = b""
        timestamp = struct.pack("<q", time.monotonic_ns())
        if not data:
            self._close_connection()
        elif self._output:
            self.flush_output()
        self._input += data
        while len(self._input) >= HEADER.size:
            version, kind, width, payload_bytes = HEADER.unpack_from(self._input)
            if len(payload := self._input[HEADER.size : HEADER.size + payload_bytes]) < payload_bytes:
                return
            del self._input[: HEADER.size + payload_bytes]
            assert version == VERSION and kind in RESPONSE_KINDS, f"{version=}, {kind=}, {payload=}"
            if kind == DECISIONS:
                size = 24 + 4 * width
                records = (timestamp + payload[start : start + size] for start in range(0, payload_bytes, size))
                self._received_file.write(b"".join(record.ljust(RECEIVED.itemsize, b"\0") for record in records))

    def _send_frame(self, kind: int, payload: bytes, width: int = FEATURE_COUNT) -> None:
        if self.connection is None:
            self.connection = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            if self.connection.connect_ex(str(self._socket_path)):
                self._close_connection()
                return
        self._output += HEADER.pack(VERSION, kind, width, len(payload)) + payload
        self.flush_output()

    def flush_output(self) -> None:
        try:
            del self._output[: self.connection.send(self._output)]
        except (BlockingIOError, ConnectionError):
            return  # `receive_frames` closes a broken connection after reading its last responses.

    def _close_connection(self) -> None:
        self.connection.close()
        self.connection = None
        self._input.clear()
        self._output.clear()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("towers", nargs="+", metavar="SOCKET=ROWS_PER_S")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--settle-s", type=float, default=40, help="final interval without outcomes")
    parser.add_argument("--frame-rows", type=int, default=3, help="mean rows of a frame")
    parser.add_argument("--outcome-ids", action="store_true", help="report half of the outcomes by request ID")
    options = parser.parse_args()
    pairs = (tower.split("=") for tower in options.towers)
    recorders = [TowerRecorder(Path(path), float(rate), options.frame_rows, options.output) for path, rate in pairs]
    start_ns = time.monotonic_ns()
    end_ns = start_ns + options.duration_s * 1e9

    def shorten_record(signal_number: int, _: object) -> None:
        nonlocal end_ns
        end_ns = min(end_ns, time.monotonic_ns() + (options.settle_s * 1e9 if signal_number == signal.SIGTERM else 0))

    signal.signal(signal.SIGTERM, shorten_record)
    signal.signal(signal.SIGINT, shorten_record)
    for recorder in recorders:
        recorder.next_request_ns = start_ns
    while (now_ns := time.monotonic_ns()) < end_ns + 3e9:
        for recorder in recorders:
            if recorder.next_request_ns <= now_ns < end_ns:
                recorder.send_requests()
            if recorder.next_outcome_ns <= now_ns < end_ns - options.settle_s * 1e9:
                recorder.send_outcomes(uses_ids=options.outcome_ids)
        connected = {recorder.connection: recorder for recorder in recorders if recorder.connection}
        wait_ns = min(recorder.next_request_ns for recorder in recorders) - time.monotonic_ns()
        for connection in select.select(connected, [], [], max(wait_ns / 1e9, 0) if now_ns < end_ns else 0.1)[0]:
            connected[connection].receive_frames()


if __name__ == "__main__":
    main()
