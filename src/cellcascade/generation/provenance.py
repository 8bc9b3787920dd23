"""Which import supplied each part of a generation, so that a `publish` cannot silently undo another command.

A part is the schema, or one model's answers to one decision type. Its origin is the import that last replaced it.
A learned generation inherits the provenance of its parent, and a rollback that of the generation that it restores.
"""

from typing import Annotated

import msgspec
from msgspec.structs import replace

from cellcascade.model.spec import DecisionType

SCHEMA_PART = "schema"
PARTS = (SCHEMA_PART, *(f"{role} {item.label}" for item in DecisionType for role in ("tower", "hub")))
MAX_LABEL_LENGTH = 64

_MAX_DISCARDED_RANGE_COUNT = 8

Label = Annotated[str, msgspec.Meta(max_length=MAX_LABEL_LENGTH, pattern=r"\A[^\x00-\x1f\x7f-\x9f]*\Z")]


class Provenance(msgspec.Struct, frozen=True, array_like=True):
    label: str = ""
    """The `--label` of the import that the generation descends from."""
    fleet_token: str = ""
    """Random, from the fleet's first import. It is empty if release 0.4 or an earlier one committed that import."""
    origins: tuple[int, ...] = ()
    """In the order of PARTS. Empty in the manifests of release 0.4, whose lineage is the origin of every part."""
    discarded_ranges: tuple[tuple[int, int], ...] = ()
    """Rollbacks have discarded the generations strictly between the two numbers of each pair."""
    trusted_rows_hash: str | None = None
    """Of the trusted rows that the import passed; empty without any. None with `--skip-validation`, and up to 0.5."""

    def get_origins(self, lineage: int) -> dict[str, int]:
        return dict.fromkeys(PARTS, lineage) | dict(zip(PARTS, self.origins, strict=False))

    def add_rollback(self, lineage: int, restores: int, number: int) -> "Provenance":
        """Return the provenance of rollback `number`, given the provenance and `lineage` of generation `restores`."""
        ranges = [*self.discarded_ranges, (restores, number)]
        if len(ranges) > _MAX_DISCARDED_RANGE_COUNT:  # A wider range can only cause more refusals.
            ranges[:2] = [(ranges[0][0], ranges[1][1])]
        return replace(self, origins=tuple(self.get_origins(lineage).values()), discarded_ranges=tuple(ranges))


class PartSource(msgspec.Struct, frozen=True):
    """States that a part of a published pair derives from `generation`, in which the part had `origin`."""

    part: str
    generation: int
    origin: int
    is_kept: bool = False
    """Whether `publish` took the part from the released generation, rather than from an exported file."""
