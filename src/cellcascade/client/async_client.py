"""The asyncio client."""

import asyncio
import os
from collections import deque
from typing import Any, Self, TypeVar, cast

from numpy.typing import ArrayLike

from cellcascade.client.records import Decision, build_error, decode_results, encode_outcomes, encode_requests
from cellcascade.errors import InputError
from cellcascade.protocol.client import FrameDecoder, FrameKind

ResultT = TypeVar("ResultT")


class AsyncTowerClient:
    """Carries any number of concurrent calls on one connection.

    A call connects if necessary. After an OSError, the next call reconnects.
    """

    def __init__(self, socket_path: str | os.PathLike[str], timeout_s: float = 1.0) -> None:
        self._socket_path = os.fspath(socket_path)
        self._timeout_s = timeout_s
        self._connection: _Connection | None = None
        self._connect_lock = asyncio.Lock()
        self._next_request_id = 0

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connection. Calls in progress raise ConnectionError."""
        if self._connection is not None:
            self._connection.transport.abort()
            self._connection = None

    async def request_decision(self, decision_type: int, features: ArrayLike, issued_ns: int | None = None) -> Decision:
        """Return the decision for one row. Deadlines count from `issued_ns`, a `time.monotonic_ns()` value."""
        rows: list[Any] = [features]
        return (await self.request_decisions(decision_type, rows, issued_ns))[0]

    async def request_decisions(
        self, decision_types: ArrayLike, features: ArrayLike, issued_ns: int | None = None
    ) -> list[Decision]:
        """Return one decision per row of `features` once all are known, or raise a row's error."""
        request_ids, request = encode_requests(self._next_request_id, decision_types, features, issued_ns)
        self._next_request_id = request_ids.stop
        async with asyncio.timeout(self._timeout_s):
            connection = await self._send_frame(request)
            futures = [asyncio.Future[Decision]() for _ in request_ids]
            connection.decisions.update(zip(request_ids, futures, strict=True))
            try:
                return await asyncio.gather(*futures)
            finally:
                for request_id in request_ids:
                    connection.decisions.pop(request_id, None)

    async def report_outcomes(self, decision_types: ArrayLike, features: ArrayLike, labels: ArrayLike) -> None:
        """Give the tower the correct class of each row of `features`, for training."""
        request = encode_outcomes(decision_types, features, labels)
        async with asyncio.timeout(self._timeout_s):
            connection = await self._send_frame(request)
            connection.outcome_statuses.append(status := asyncio.Future[None]())
            await status

    async def _send_frame(self, frame: bytes) -> "_Connection":
        async with self._connect_lock:
            if self._connection is None or self._connection.transport.is_closing():
                try:
                    loop = asyncio.get_running_loop()
                    _, self._connection = await loop.create_unix_connection(_Connection, self._socket_path)
                except OSError as error:
                    raise ConnectionError(f"cannot connect to the tower at {self._socket_path}: {error}") from error
            connection = self._connection
            await connection.writable.wait()
            if connection.transport.is_closing():
                raise ConnectionError("the connection to the tower is closed")
            connection.transport.write(frame)
        return connection


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self) -> None:
        self.decisions: dict[int, asyncio.Future[Decision]] = {}
        self.outcome_statuses: deque[asyncio.Future[None]] = deque()
        self.writable = asyncio.Event()
        self._decoder = FrameDecoder()
        self._close_reason = "the connection to the tower is closed"

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.writable.set()

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def data_received(self, data: bytes) -> None:
        try:
            for frame in self._decoder.decode_frames(data):
                if frame.kind == FrameKind.OUTCOME_STATUS:
                    rejection = build_error(frame.width, frame.payload.decode()) if frame.width else None
                    _resolve_future(self.outcome_statuses.popleft(), rejection)
                else:
                    for request_id, result in decode_results(frame).items():
                        if future := self.decisions.pop(request_id, None):
                            _resolve_future(future, result)
        except (ConnectionError, InputError) as error:
            self._close_reason = str(error)
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.writable.set()
        futures: list[asyncio.Future[Any]] = [*self.decisions.values(), *self.outcome_statuses]
        for future in futures:
            _resolve_future(future, ConnectionError(self._close_reason))


def _resolve_future(future: asyncio.Future[ResultT], result: ResultT | Exception) -> None:
    if future.done():
        return
    if isinstance(result, Exception):
        future.set_exception(result)
    else:
        future.set_result(result)
