"""The blocking client."""

import math
import os
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Self

import numpy as np
from numpy.typing import ArrayLike

from cellcascade.client.records import (
    Decision,
    Features,
    Request,
    add_row_axis,
    encode_outcomes,
    encode_outcomes_by_id,
    encode_requests,
)
from cellcascade.client.session import ClientSession, check_status
from cellcascade.model.schema import Schema
from cellcascade.protocol.client import Frame, FrameKind
from cellcascade.protocol.labelling import PendingCall, split_records


class TowerClient:
    """Makes one call at a time; use one client per thread.

    A call connects if necessary. After an OSError (including TimeoutError) or a fork, the next call reconnects.
    """

    def __init__(
        self, socket_path: str | os.PathLike[str], timeout_s: float = 1.0, ignore_unknown: bool = False
    ) -> None:
        """With `ignore_unknown`, the tower discards the inputs, values and classes that its generation lacks."""
        self._socket_path = os.fspath(socket_path)
        self._timeout_s = timeout_s
        self._ignore_unknown = ignore_unknown
        self._socket: socket.socket | None = None
        self._process_id = 0
        """Of the process that opened `_socket`."""
        self._session = ClientSession()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def request_decision(self, decision_type: int, features: Features, issued_ns: int | None = None) -> Decision:
        """Return the decision for one row. Deadlines count from `issued_ns`, a `time.monotonic_ns()` value."""
        return self.request_decisions(decision_type, add_row_axis(features), issued_ns)[0]

    def request_decisions(
        self, decision_types: ArrayLike, features: Features, issued_ns: int | None = None
    ) -> list[Decision]:
        """Return one decision per row of `features` once all are known, or raise the first row's error."""
        call, request = encode_requests(decision_types, features, issued_ns, self._ignore_unknown)
        with self._send_request(request):
            self._receive_records(call)
        return self._session.build_decisions(request, call)

    def report_outcomes(self, decision_types: ArrayLike, features: Features, labels: ArrayLike) -> None:
        """Give the tower the index or name of the correct class of each row of `features`, for training."""
        self._send_outcomes(encode_outcomes(decision_types, features, labels, self._ignore_unknown))

    def report_outcomes_by_id(self, request_ids: ArrayLike, labels: ArrayLike) -> None:
        """Like `report_outcomes`, for the decisions of the last seconds that have these values of `request_id`."""
        self._send_outcomes(encode_outcomes_by_id(request_ids, labels, self._ignore_unknown))

    def get_schema(self) -> Schema:
        """Return the inputs and classes of the tower's active generation."""
        self.report_outcomes([], np.empty((0, 0)), [])
        return self._session.get_schema()

    def _send_outcomes(self, request: Request) -> None:
        statuses: list[Frame] = []
        with self._send_request(request):
            while not statuses:
                statuses = [frame for frame in self._receive_frames(self._timeout_s) if frame.kind == FrameKind.STATUS]
        check_status(statuses[0])

    def _receive_records(self, call: PendingCall) -> None:
        while call.return_at_ns > -math.inf:
            has_fallbacks = call.return_at_ns < math.inf
            timeout_s = max(call.return_at_ns - time.monotonic_ns(), 0) / 1e9 if has_fallbacks else self._timeout_s
            try:
                frames = self._receive_frames(timeout_s)
            except OSError as error:
                if not has_fallbacks:
                    raise
                if isinstance(error, ConnectionError):
                    self.close()
                return
            for _, width, payload in frames:
                for record in split_records(width, payload):
                    if record[0] in call.request_ids:  # The others belong to calls that returned a fallback.
                        call.add_record(*record)

    def _receive_frames(self, timeout_s: float) -> list[Frame]:
        assert self._socket is not None
        self._socket.settimeout(timeout_s)
        if not (data := self._socket.recv(65536)):
            raise ConnectionError("the tower closed the connection")
        return self._session.decode_responses(data)

    @contextmanager
    def _send_request(self, request: Request) -> Iterator[None]:
        """An interrupted call closes the socket, so no later call reads its response."""
        if self._process_id != os.getpid():  # An inherited socket also carries the responses of another process.
            self.close()
        try:
            if self._socket is not None:
                self._socket.settimeout(self._timeout_s)
                try:
                    self._socket.sendall(self._session.encode_request(request))
                except BrokenPipeError:  # The tower has restarted, or has closed this connection as idle.
                    self.close()
            if self._socket is None:
                self._connect_socket().sendall(self._session.encode_request(request))
            yield
        except BaseException:
            self.close()
            raise

    def _connect_socket(self) -> socket.socket:
        self._socket, self._session = socket.socket(socket.AF_UNIX), ClientSession()
        self._process_id = os.getpid()
        self._socket.settimeout(self._timeout_s)
        try:
            self._socket.connect(self._socket_path)
        except OSError as error:
            raise ConnectionError(f"cannot connect to the tower at {self._socket_path}: {error}") from error
        return self._socket
