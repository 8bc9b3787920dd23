"""What a hub machine knows about generations, as delta admission needs it."""

from collections.abc import Callable, Collection, Iterable
from typing import Protocol

from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.jumps import Jumps
from cellcascade.generation.manifest import Manifest
from cellcascade.model.spec import ModelSpec


class StoredGenerations(Protocol):
    """The complete generations on the machine's disk, with which the hub can replace what the core loses."""

    list_pending_lineages: Callable[[], set[int] | None]
    """Set by the delta service: returns the lineages of the machine's deltas, or None until it has loaded them."""
    lineage_heads: dict[int, int]
    """Set by the delta service: the generation to download for each of those lineages, if the machine has none."""
    generation_bytes: int
    """The size of the newest complete generation, without the frozen tensors, which a fold shares with it."""

    def get_lineages(self) -> dict[int, int]:
        """Return the lineage of each stored generation."""

    def list_offers(self) -> dict[int, int]:
        """Return the part of `get_lineages` that a core without its state may need."""

    def has_unread_peer_generations(self) -> bool:
        """Return whether a peer may store a generation that this machine lacks, but has not been able to read it."""

    def handle_known_generations(self, known: Iterable[int], required: Collection[int]) -> None:
        """Permit the deletion of `known` if the machine stores `required`, which the core keeps in their place."""

    def has_copied_peers(self) -> bool:
        """Return whether both peers answer, and store nothing that this machine still has to copy."""

    def may_lack_generations(self) -> bool:
        """Return whether the machine has yet to copy both peers' generations since it started or lost a file."""


class GenerationView(Protocol):
    @property
    def stored(self) -> StoredGenerations: ...

    def is_caught_up(self) -> bool:
        """Return whether this process has learned the head from the core, directly or through its LAN peers."""

    def get_head(self) -> int:
        """Return the newest committed generation that the machine knows, or 0. It never decreases in a process."""

    def get_released(self) -> int:
        """Return the generation that is released to all towers, or 0. It is below the head during a canary trial."""

    def is_lineage_stored(self, lineage: int) -> bool:
        """Return whether a write quorum of hubs stores a generation of `lineage`, or the core predates quorums."""

    def get_jumps(self) -> Jumps:
        """Return the jumps of numbers that the machine's newest release lists."""

    def get_core_contact_age_s(self) -> float:
        """Return an upper bound on the time since the core had no generation above `get_head()`; may be infinite."""

    def get_manifest(self, number: int) -> Manifest | None:
        """Return the manifest of a recent generation, or None if the machine does not hold it."""

    def build_graph(self) -> GenerationGraph:
        """Return the graph of the recent generations."""

    async def fetch_tower_spec(self, number: int) -> ModelSpec:
        """Return the tower spec of the recent generation `number`; raise CallError or OSError."""
