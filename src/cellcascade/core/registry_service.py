"""Serves the TowerRegistry to hubs (docs/generations.md). Only the leading site answers, after any recovery."""

import asyncio
import contextlib
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import Fleet
from cellcascade.core.policy.tower_registry import TowerRegistry
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import ConflictError, Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import DECODE_ERRORS
from cellcascade.generation.registry_messages import (
    READ_REGISTRY,
    REGISTER_ACTIVATIONS,
    Placement,
    Registration,
    RegistrationResult,
    RegistryStatus,
)
from cellcascade.link.rpc import Method, Peer, RejectedError, Router
from cellcascade.node.context import NodeContext

MAX_ATTEMPT_COUNT = 3
MAX_LISTED_MOVE_COUNT = 256
"""Each commit carries the registry. Beyond this size, it takes only the moves that the core's settings lack."""
_READ_ENCODED_REGISTRY = Method(READ_REGISTRY.name, msgspec.Raw, RegistryStatus, READ_REGISTRY.caller_roles)


class _Comparison(NamedTuple):
    fleet: Fleet
    inputs: tuple[bytes, dict[str, int]]
    differences: dict[str, Placement]
    listed_counts: dict[str, int]


def add_registry_handlers(context: NodeContext, router: Router, replica: Replica, leadership: Leadership) -> None:
    commit_lock = asyncio.Lock()
    comparisons: dict[str, _Comparison] = {}  # The last one of each hub.

    async def read_snapshot() -> Snapshot:
        leadership.check_can_commit()
        snapshot = await replica.read_snapshot()
        leadership.check_can_commit()
        return snapshot

    async def register_activations(peer: Peer, request: Registration) -> RegistrationResult:
        fleet = context.fleet
        hub_id = fleet.get_hub(peer.node_id).id
        refused_ids = [  # With another `rehome_count`, the guest's home hub may not be that of the settings.
            key
            for key, item in request.activations.items()
            if key in request.guest_ids
            and not (fleet.is_guest_of_hub(key, hub_id) and item.get_move_count() == _get_listed_count(fleet, key))
        ]
        accepted = {key: item for key, item in request.activations.items() if key not in refused_ids}
        request = replace(request, activations=accepted)
        state = (await commit_registration(request, fleet)).state
        return RegistrationResult(state.min_generation, refused_ids, state.release.moves_version)

    async def commit_registration(request: Registration, fleet: Fleet) -> Snapshot:
        """Other commits follow a rollback, and after an error the hub would first try every other route."""
        for attempt_index in range(MAX_ATTEMPT_COUNT):
            if is_read := attempt_index > 0 or commit_lock.locked():
                await read_snapshot()
            async with commit_lock:  # The first caller's commit usually covers the others.
                base = replica.snapshot
                if (registry := _extend_registry(base, request, fleet)) != base.state.tower_registry:
                    leadership.check_can_commit()
                    with contextlib.suppress(ConflictError):  # A successful swap proves that `base` was current.
                        await replica.commit_state(base, replace(base.state, tower_registry=registry))
                        return base
                elif is_read:
                    return base
        raise ConflictError(f"other commits have replaced the core state {MAX_ATTEMPT_COUNT} times")

    async def read_registry(peer: Peer, placements: msgspec.Raw) -> RegistryStatus:
        """A hub's machines repeat one request, which names all its towers, so it is rarely decoded."""
        state, fleet = (await read_snapshot()).state, context.fleet
        registry, hub_id = state.tower_registry, fleet.get_hub(peer.node_id).id
        last, inputs = comparisons.get(hub_id), (bytes(placements), registry.rehome_counts)
        if not (last and last.fleet is fleet and last.inputs == inputs):
            last = comparisons[hub_id] = _Comparison(fleet, inputs, *_compare_placements(fleet, *inputs))
        differences, listed_counts = last.differences, last.listed_counts
        guest_generation = registry.guest_generations.get(hub_id, 0)
        min_generation = state.min_generation if len(fleet.hubs) > 1 else 0
        return RegistryStatus(min_generation, guest_generation, differences, listed_counts, state.release.moves_version)

    router.add_handler(REGISTER_ACTIVATIONS, register_activations)
    router.add_handler(_READ_ENCODED_REGISTRY, read_registry)


def _compare_placements(
    fleet: Fleet, data: bytes, rehome_counts: dict[str, int]
) -> tuple[dict[str, Placement], dict[str, int]]:
    """Return `RegistryStatus.placements` and `listed_counts` for the encoded request `data`."""
    try:
        placements = msgspec.msgpack.decode(data, type=READ_REGISTRY.request_type)
    except DECODE_ERRORS as error:
        raise RejectedError(f"malformed {READ_REGISTRY.name} request: {error}") from error
    differences, listed_counts = {}, {}
    for tower_id, placement in placements.items():
        if (listed_count := _get_listed_count(fleet, tower_id)) != placement.rehome_count:
            listed_counts[tower_id] = listed_count
        count = max(rehome_counts.get(tower_id, 0), listed_count)
        standby_id = fleet.standby_hub_ids.get(tower_id, "")
        if count > placement.rehome_count or standby_id != placement.standby_id:
            differences[tower_id] = Placement(count, standby_id)
    return differences, listed_counts


def _extend_registry(base: Snapshot, request: Registration, fleet: Fleet) -> TowerRegistry:
    registry = base.state.tower_registry
    generations, counts = dict(registry.guest_generations), dict(registry.rehome_counts)
    for tower_id, activation in request.activations.items():
        if tower_id in request.guest_ids:
            home_id = fleet.get_hub(tower_id).id
            generations[home_id] = max(generations.get(home_id, 0), min(activation.generation, base.state.release.head))
        listed_count = _get_listed_count(fleet, tower_id) if len(counts) >= MAX_LISTED_MOVE_COUNT else 0
        if (count := activation.get_move_count()) > max(counts.get(tower_id, 0), listed_count):
            counts[tower_id] = count
    return TowerRegistry(generations, counts)


def _get_listed_count(fleet: Fleet, tower_id: str) -> int:
    return fleet.towers_by_id[tower_id].rehome_count if tower_id in fleet.towers_by_id else 0
