"""A hub machine pools the input profiles of its towers, so that each can compare itself with its peers.

No profile reaches the core. A tower reports only the names of its drifted inputs.
"""

import asyncio
import itertools
from typing import Annotated

import msgspec
import numpy as np

from cellcascade.config.fleet import Role
from cellcascade.link.rpc import Method, Peer, RejectedError, Router
from cellcascade.model.input_profile import (
    BYTES_PER_COLUMN,
    MAX_ENCODED_COLUMN_COUNT,
    Profile,
    Reference,
    decode_profile,
    encode_profile,
    pool_profiles,
)
from cellcascade.model.spec import DecisionType
from cellcascade.node.context import NodeContext

MIN_PEER_COUNT = 4
MAX_PROFILE_AGE_S = 3600.0

_MAX_POOLED_COUNT = 64
_CACHE_S_PER_PEER = 0.1
_EncodedProfile = Annotated[bytes, msgspec.Meta(max_length=BYTES_PER_COLUMN * MAX_ENCODED_COLUMN_COUNT)]


class TowerInputs(msgspec.Struct, frozen=True, array_like=True):
    decision_type: DecisionType
    inputs_hash: int
    """Only the towers whose generations have the same inputs are peers."""
    profile: _EncodedProfile


class PeerInputs(msgspec.Struct, frozen=True, array_like=True):
    """Empty if fewer than MIN_PEER_COUNT towers have sent a profile."""

    profile: _EncodedProfile = b""
    scatter: bytes = b""

    def decode_reference(self, column_count: int) -> Reference | None:
        known, scatter = np.frombuffer(self.scatter, "<f4", len(self.scatter) // 4), np.zeros(column_count)
        scatter[: len(known)] = np.nan_to_num(known[:column_count])
        return Reference(decode_profile(self.profile, column_count), scatter) if self.profile else None


EXCHANGE_INPUTS = Method("telemetry.inputs.v1", TowerInputs, PeerInputs, (Role.TOWER,))


class PeerInputService:
    def __init__(self, context: NodeContext, router: Router) -> None:
        self._context = context
        self._entries: dict[tuple[str, DecisionType], tuple[float, object, Profile]] = {}
        """By tower and decision type: the time of arrival, the group of peers and the profile. The newest is last."""
        self._responses: dict[object, tuple[float, PeerInputs]] = {}
        """By group, the expiry time and the response."""
        router.add_handler(EXCHANGE_INPUTS, self._exchange_inputs)

    async def _exchange_inputs(self, peer: Peer, request: TowerInputs) -> PeerInputs:
        fleet, now_s = self._context.fleet, asyncio.get_running_loop().time()
        if not fleet.is_tower_of_hub(peer.node_id, hub_id := fleet.get_hub(self._context.node_id).id):
            raise RejectedError(f"{peer.node_id} is not a tower of hub {hub_id}")
        column_count, key = len(request.profile) // BYTES_PER_COLUMN, (peer.node_id, request.decision_type)
        group = request.decision_type, request.inputs_hash, column_count
        self._entries.pop(key, None)
        self._entries[key] = now_s, group, decode_profile(request.profile, column_count)
        while next(iter(self._entries.values()))[0] < now_s - MAX_PROFILE_AGE_S:
            del self._entries[next(iter(self._entries))]
        self._responses = {key: item for key, item in self._responses.items() if item[0] > now_s}
        if group not in self._responses:
            members = (profile for _, other, profile in reversed(self._entries.values()) if other == group)
            if len(newest := list(itertools.islice(members, _MAX_POOLED_COUNT))) < MIN_PEER_COUNT:
                return PeerInputs()
            pooled = pool_profiles(newest)
            response = PeerInputs(encode_profile(pooled.profile), pooled.scatter.astype("<f4").tobytes())
            self._responses[group] = now_s + _CACHE_S_PER_PEER * len(newest), response
        return self._responses[group][1]
