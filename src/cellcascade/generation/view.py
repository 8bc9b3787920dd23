"""What a hub machine knows about generations, as delta admission needs it."""

from typing import Protocol

from cellcascade.generation.manifest import Manifest
from cellcascade.model.spec import ModelSpec


class GenerationView(Protocol):
    def is_caught_up(self) -> bool:
        """Return whether this process has learned the head from the core, directly or through its LAN peers."""

    def get_head(self) -> int:
        """Return the newest committed generation that the machine knows, or 0. It never decreases in a process."""

    def get_released(self) -> int:
        """Return the generation that is released to all towers, or 0. It is below the head during a canary trial."""

    def get_stored_generation(self) -> int:
        """Return the newest generation whose models and ledger are on the machine's disk, or 0."""

    def get_core_contact_age_s(self) -> float:
        """Return an upper bound on the time since the core had no generation above `get_head()`; may be infinite."""

    def get_manifest(self, number: int) -> Manifest | None:
        """Return the manifest of a recent generation, or None if the machine does not hold it."""

    def is_rolled_back(self, number: int) -> bool:
        """Return whether a rollback has discarded the recent generation `number`."""

    async def fetch_tower_spec(self, number: int) -> ModelSpec:
        """Return the tower spec of the recent generation `number`; raise CallError or OSError."""
