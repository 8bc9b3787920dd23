"""The calls with which hubs tell the core, and learn from it, what a tower may have activated at another hub."""

from typing import Annotated

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.generation.messages import Activation
from cellcascade.link.rpc import Empty, Method

MAX_REGISTRATION_COUNT = 1024


class Registration(msgspec.Struct, frozen=True):
    activations: Annotated[dict[str, Activation], msgspec.Meta(max_length=MAX_REGISTRATION_COUNT)]
    """By tower ID. The core records each move, and for a guest also the generation."""
    guest_ids: Annotated[frozenset[str], msgspec.Meta(max_length=MAX_REGISTRATION_COUNT)] = frozenset()


class RegistrationResult(msgspec.Struct, frozen=True):
    min_generation: int
    """The core's. A registered move must be registered again after this has changed."""
    refused_ids: list[str] = []
    """The guests for which the core's settings name another standby hub or another `rehome_count`."""
    moves_version: int = 0
    """`Release.moves_version`."""


class Placement(msgspec.Struct, frozen=True, array_like=True):
    rehome_count: int
    standby_id: str
    """Empty without a standby hub."""


class RegistryStatus(msgspec.Struct, frozen=True):
    min_generation: int = 0
    """Activations below this generation may be missing from the registry."""
    guest_generation: int = 0
    """The highest generation that any tower of the caller's hub may have activated through a standby."""
    placements: dict[str, Placement] = {}
    """For those of the caller's towers for which the core has a higher `rehome_count` or another standby hub."""
    listed_counts: dict[str, int] = {}
    """The `rehome_count` in the core's settings, for those of the request's towers that have another."""
    moves_version: int = 0
    """`Release.moves_version`."""


REGISTER_ACTIVATIONS = Method("registry.register.v1", Registration, RegistrationResult, (Role.HUB,))
READ_REGISTRY = Method("registry.read.v1", dict[str, Placement], RegistryStatus, (Role.HUB,))
"""The request has each of the hub's own towers, and each guest that is starting, by ID."""
COMMIT_MOVES = Method("registry.moves.v1", int, Empty, (Role.HUB,))
"""Takes a settings version. It succeeds once a write quorum of hubs stores at least that `Release.moves_version`."""
