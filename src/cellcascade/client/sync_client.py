"""The blocking client."""

import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Self

from numpy.typing import ArrayLike

from cellcascade.client.records import Decision, build_error, decode_results, encode_outcomes, encode_requests
from cellcascade.protocol.client import Frame, FrameDecoder, FrameKind


class TowerClient:
    """Makes one call at a time; use one client per thread.

    A call connects if necessary. After an OSError (including TimeoutError), the next call reconnects.
    """

    def __init__(self, socket_path: str | os.PathLike[str], timeout_s: float = 1.0) -> None:
        self._socket_path = os.fspath(socket_path)
        self._timeout_s = timeout_s
        self._socket: socket.socket | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def request_decision(self, decision_type: int, features: ArrayLike, issued_ns: int | None = None) -> Decision:
        """Return the decision for one row. Deadlines count from `issued_ns`, a `time.monotonic_ns()` value."""
        rows: list[Any] = [features]
        return self.request_decisions(decision_type, rows, issued_ns)[0]

    def request_decisions(
        self, decision_types: ArrayLike, features: ArrayLike, issued_ns: int | None = None
    ) -> list[Decision]:
        """Return one decision per row of `features` once all are known, or raise the first row's error."""
        request_ids, request = encode_requests(0, decision_types, features, issued_ns)
        results: dict[int, Decision | Exception] = {}
        with self._send_frame(request) as frames:
            while len(results) < len(request_ids):
                results |= decode_results(next(frames))
        decisions = []
        for request_id in request_ids:
            if isinstance(result := results[request_id], Exception):
                raise result
            decisions.append(result)
        return decisions

    def report_outcomes(self, decision_types: ArrayLike, features: ArrayLike, labels: ArrayLike) -> None:
        """Give the tower the correct class of each row of `features`, for training."""
        with self._send_frame(encode_outcomes(decision_types, features, labels)) as frames:
            kind, code, message = next(frames)
            if kind != FrameKind.OUTCOME_STATUS:
                raise ConnectionError(f"the tower closed the connection: {message.decode(errors='replace')}")
        if code:
            raise build_error(code, message.decode())

    @contextmanager
    def _send_frame(self, frame: bytes) -> Iterator[Iterator[Frame]]:
        """Yield the response frames. An interrupted call closes the socket, so no later call reads its response."""
        try:
            if self._socket is None:
                self._socket = socket.socket(socket.AF_UNIX)
                self._socket.settimeout(self._timeout_s)
                try:
                    self._socket.connect(self._socket_path)
                except OSError as error:
                    raise ConnectionError(f"cannot connect to the tower at {self._socket_path}: {error}") from error
            self._socket.sendall(frame)
            yield _receive_frames(self._socket)
        except BaseException:
            self.close()
            raise


def _receive_frames(connection: socket.socket) -> Iterator[Frame]:
    decoder = FrameDecoder()
    while data := connection.recv(65536):
        yield from decoder.decode_frames(data)
    raise ConnectionError("the tower closed the connection")
