"""Orders the predecessor's messages, so that the buffers of slow clients delay no other client's state."""

import os

from cellcascade.telemetry.http_connection import HttpConnectionState
from cellcascade.tower.api.connection_state import LateFrames, NativeConnectionState
from cellcascade.tower.daemon import TowerState
from cellcascade.tower.handover.channel import Channel, Transfer

_MAX_SMALL_BYTES, _LARGE_BUDGET_BYTES = 16 << 10, 8 << 20
"""Connections with more buffered bytes than the first value share the second. The others of them are deferred."""


class StateSender:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._large_bytes = 0
        self._deferred: list[tuple[Transfer, int | None]] = []
        self._deferred_ids: set[tuple[str, int]] = set()
        """The tower ID and the connection ID of native connections, whose late frames must follow them."""

    def send_state(self, tower_id: str, state: TowerState, descriptor: int | None) -> None:
        is_deferred = False
        match state:
            case HttpConnectionState():
                is_deferred = self._charge_bytes(len(state.unhandled) + len(state.unsent))
            case NativeConnectionState():
                if is_deferred := self._charge_bytes(len(state.partial_frame) + len(state.unsent)):
                    self._deferred_ids.add((tower_id, state.connection_id))
            case LateFrames():
                is_deferred = (tower_id, state.connection_id) in self._deferred_ids
        if is_deferred:
            self._deferred.append((Transfer(tower_id, state), None if descriptor is None else os.dup(descriptor)))
        else:
            self._channel.send_message(Transfer(tower_id, state), descriptor)

    def send_deferred_states(self) -> None:
        """Call this once, after the last `send_state`."""
        self._deferred.reverse()
        while self._deferred:
            transfer, descriptor = self._deferred.pop()
            self._channel.send_message(transfer, descriptor)
            if descriptor is not None:
                os.close(descriptor)

    def _charge_bytes(self, size_bytes: int) -> bool:
        """Return whether the connection exceeds the budget."""
        if size_bytes <= _MAX_SMALL_BYTES:
            return False
        self._large_bytes += size_bytes
        return self._large_bytes > _LARGE_BUDGET_BYTES
