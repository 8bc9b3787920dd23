"""Typed calls between nodes, independent of the transport that carries them."""

import asyncio
import math
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from enum import Enum, StrEnum
from typing import Any, Generic, TypeVar

import msgspec

from cellcascade import __version__
from cellcascade.config.fleet import Role
from cellcascade.errors import DECODE_ERRORS, InputError

RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")

MAX_LONG_POLL_S = 1.1


class Priority(Enum):
    CONTROL = "control"
    """Small messages that use the link's control reserve."""
    LONG_POLL = "long_poll"
    """Like CONTROL, but the handler waits for news. On a tower link, it responds within MAX_LONG_POLL_S."""
    SYNC = "sync"
    """Bulk data that uses the budget that control messages and escalations leave."""


class OperatorRole(StrEnum):
    """Each role has the permissions of those before it."""

    VIEWER = "viewer"
    PUBLISHER = "publisher"
    ADMINISTRATOR = "administrator"

    def includes_role(self, other: "OperatorRole") -> bool:
        return list(OperatorRole).index(self) >= list(OperatorRole).index(other)


class CallError(Exception):
    """A call returned no response."""


class UnreachableError(CallError):
    """The peer did not respond. The handler may have run, or may still run."""


class RetryLaterError(CallError):
    """The peer cannot serve the call now: it is recovering, overloaded, out of disk space or not the leader."""


class RejectedError(CallError):
    """The request is invalid or not permitted. A retry gets the same error."""


class PermissionDeniedError(RejectedError):
    """The caller's role may not call the method. The caller receives a plain RejectedError."""


@dataclass(frozen=True)
class Peer:
    """The identity in the caller's verified certificate."""

    node_id: str
    role: Role
    operator_role: OperatorRole = OperatorRole.ADMINISTRATOR
    """It applies only to Role.OPERATOR."""
    certificate_ids: tuple[str, ...] = field(default=(), compare=False)
    """The serial, the group serial and the issuer: the entries of a fleet file that can end the certificate's use."""


@dataclass(frozen=True)
class Method(Generic[RequestT, ResponseT]):
    name: str
    """Ends in the wire format version: `blob.read.v1`."""
    request_type: type[RequestT]
    response_type: type[ResponseT]
    caller_roles: tuple[Role, ...]
    priority: Priority = Priority.CONTROL
    operator_role: OperatorRole = OperatorRole.ADMINISTRATOR
    """The least role that an operator needs, if `caller_roles` admits operators."""


@dataclass(frozen=True)
class Download:
    """What a tower still expects of a model."""

    remaining_bytes: int
    is_prefetch: bool


class Empty(msgspec.Struct, frozen=True):
    """A request or response without fields."""


class Transport(ABC):
    """The calling side. Delivery is at least once, so every handler is idempotent."""

    chunk_bytes: int
    """Payload size for one call of a bulk transfer. A message may be up to four times as large."""

    @abstractmethod
    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        """Return the encoded response, or raise CallError. Waiting for budget does not count toward `timeout_s`."""

    def get_answer_time_s(self, site_id: str) -> float:
        """Return the event loop's time at which the site last answered any call, if the transport records that."""
        return -math.inf

    async def wait_during_outage(self, peer_id: str, timeout_s: float) -> bool:
        """Wait at most `timeout_s` while the transport's own probes reach no machine of the hub of `peer_id`.

        Return whether there was such an outage.
        """
        return False

    async def call_method(
        self, peer_id: str, method: Method[RequestT, ResponseT], request: RequestT, timeout_s: float = 3.0
    ) -> ResponseT:
        """Call `method` on `peer_id`; raise UnreachableError after `timeout_s` without progress."""
        body = msgspec.msgpack.encode(request)
        response = await self.send_request(peer_id, method.name, body, method.priority, timeout_s)
        try:
            return msgspec.msgpack.decode(response, type=method.response_type)
        except DECODE_ERRORS as error:
            raise RejectedError(f"{peer_id} sent a malformed response to {method.name}: {error}") from error


class Router:
    """The serving side: authorizes and decodes each request, and runs its handler."""

    def __init__(self) -> None:
        self._routes: dict[str, tuple[Method[Any, Any], Callable[[Peer, Any], Awaitable[Any]]]] = {}
        self._guards: dict[str, Callable[[], Awaitable[None]]] = {}
        self.check_caller: Callable[[Peer, str], None] = lambda peer, method_name: None
        """Raises CallError to refuse a call of any method."""
        self.on_operator_rejected: Callable[[Peer, str, RejectedError], None] = lambda peer, method_name, error: None
        self.call_times: dict[str, float] = {}
        """The event loop's time at each peer's last call."""
        self.sync_times: dict[str, float] = {}
        """The event loop's time at which each tower last reported a transfer in progress, with any machine."""
        self.downloads: dict[str, Download] = {}
        """By tower ID, from its last poll. They order the towers' claims on the access link."""

    def add_handler(
        self, method: Method[RequestT, ResponseT], handler: Callable[[Peer, RequestT], Awaitable[ResponseT]]
    ) -> None:
        assert method.name not in self._routes, f"{method.name} has two handlers"
        self._routes[method.name] = (method, handler)

    def add_guard(self, method: Method[Any, Any], guard: Callable[[], Awaitable[None]]) -> None:
        """Run `guard` before each call of `method`'s handler. It raises CallError to refuse the call."""
        assert method.name not in self._guards, f"{method.name} has two guards"
        self._guards[method.name] = guard

    async def dispatch_request(self, peer: Peer, name: str, body: bytes) -> bytes:
        """Return the encoded response, or raise RejectedError or RetryLaterError."""
        try:
            return await self._run_handler(peer, name, body)
        except RejectedError as error:
            if peer.role is Role.OPERATOR:
                self.on_operator_rejected(peer, name, error)
            raise

    async def _run_handler(self, peer: Peer, name: str, body: bytes) -> bytes:
        self.call_times[peer.node_id] = asyncio.get_running_loop().time()
        if name not in self._routes:
            # The request may be valid, and succeed after an upgrade, so the caller must not discard it.
            raise RetryLaterError(f"version mismatch: the peer runs {__version__}, which has no method {name[:64]!r}")
        method, handler = self._routes[name]
        if peer.role not in method.caller_roles:
            raise PermissionDeniedError(f"{peer.node_id} has role {peer.role}, which may not call {name}")
        if peer.role is Role.OPERATOR and not peer.operator_role.includes_role(method.operator_role):
            raise PermissionDeniedError(
                f"permission denied: {peer.node_id} has the role {peer.operator_role}, and {name} needs the role "
                f"{method.operator_role}; pass such an operator's --credentials"
            )
        self.check_caller(peer, name)
        try:
            request = msgspec.msgpack.decode(body, type=method.request_type)
        except DECODE_ERRORS as error:
            raise RejectedError(f"malformed {name} request: {error}") from error
        try:
            if guard := self._guards.get(name):
                await guard()
            return msgspec.msgpack.encode(await handler(peer, request))
        except InputError as error:
            raise RejectedError(str(error)) from error
        except (OSError, UnreachableError) as error:
            raise RetryLaterError(f"{name} failed: {error}") from error
