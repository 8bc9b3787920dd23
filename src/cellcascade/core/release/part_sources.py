"""Refuses an import that would undo a later import or rollback, and derives its provenance. This module does no I/O."""

from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.operator_messages import PublishRequest
from cellcascade.generation.provenance import PARTS, SCHEMA_PART, Provenance
from cellcascade.storage.blob_ref import BlobRef

_FLEET_TOKEN_LENGTH = 8


def find_replaced_manifest(base: Snapshot) -> Manifest | None:
    """Return what an import replaces if it commits now: an import that awaits its release, else the released one."""
    release = base.state.release
    pending = base.manifests.get(release.staged or release.canary or base.state.interrupted_import or 0)
    return pending if pending and pending.kind == "import" else base.released


def check_part_sources(request: PublishRequest, replaced: Manifest | None) -> None:
    """Raise InputError if an import or a rollback has replaced a part since the generation that it derives from."""
    if replaced is None:
        return
    provenance, equal_parts = replaced.provenance, _list_equal_parts(request.tower_spec, request.hub_spec, replaced)
    origins = provenance.get_origins(replaced.lineage)
    for source in request.sources:
        if source.part in equal_parts or source.part not in origins:
            continue
        rollbacks = [high for low, high in provenance.discarded_ranges if low < source.generation < high]
        if rollbacks:
            cause = f"the rollback in generation {rollbacks[-1]} has discarded it"
        elif origins[source.part] != source.origin:
            cause = f"generation {origins[source.part]} has replaced it"
        else:
            continue
        name = _describe_part(source.part)
        if source.is_kept:
            raise InputError(
                f"publish took the {name} from generation {source.generation}, but {cause}. "
                "Repeat the command once no import is in trial"
            )
        raise InputError(
            f"the {name} comes from an export of generation {source.generation}, but {cause}. Export the released "
            "generation, or publish only the model or decision type that you changed. "
            "--allow-stale-export replaces it anyway"
        )


def check_kept_parts(stored: Manifest, base: Snapshot) -> None:
    """Raise InputError if a rollback has discarded a part that the import `stored` took from an earlier generation."""
    assert base.released is not None
    graph, released_origins = base.build_graph(), _get_origins(base.released)
    for part, origin in _find_kept_origins(stored, base.released).items():
        is_discarded = origin != released_origins[part] and any(
            low < origin < high for low, high in base.released.provenance.discarded_ranges
        )
        if is_discarded or (part != SCHEMA_PART and graph.is_rolled_back(stored.replaces)):
            raise InputError(
                f"generation {stored.number} took its {_describe_part(part)} from generation {stored.replaces}, "
                "but a rollback has discarded that; publish the models again"
            )


def is_independent(stored: Manifest, rejected: Manifest, restored: Manifest) -> bool:
    """Return whether the import `stored` has kept none of the parts in which `rejected` differs from `restored`."""
    discarded = _get_origins(rejected).items() - _get_origins(restored).items()
    return discarded.isdisjoint(_find_kept_origins(stored, restored).items())


def derive_provenance(
    request: PublishRequest, replaced: Manifest | None, number: int, *, has_same_schema: bool
) -> Provenance:
    """Return the provenance of the import `number`. A part that it leaves unchanged keeps its origin."""
    if replaced is None:
        return Provenance(request.label, request.request_id[:_FLEET_TOKEN_LENGTH], (number,) * len(PARTS))
    unchanged_parts = {source.part for source in request.sources if source.is_kept} - {SCHEMA_PART}
    unchanged_parts |= _list_equal_parts(request.tower_spec, request.hub_spec, replaced)
    unchanged_parts |= {SCHEMA_PART} if has_same_schema else set()
    previous = replaced.provenance
    origins = [
        old if part in unchanged_parts else number for part, old in previous.get_origins(replaced.lineage).items()
    ]
    ranges = tuple(item for item in previous.discarded_ranges if item[1] > min(origins))
    return Provenance(request.label, previous.fleet_token, tuple(origins), ranges)


def _get_origins(manifest: Manifest) -> dict[str, int]:
    return manifest.provenance.get_origins(manifest.lineage)


def _find_kept_origins(stored: Manifest, other: Manifest) -> dict[str, int]:
    """Return the origins of the parts that the import `stored` has not supplied itself, and that `other` lacks."""
    equal_parts = _list_equal_parts(stored.tower.spec, stored.hub.spec, other)
    return {part: key for part, key in _get_origins(stored).items() if key != stored.number and part not in equal_parts}


def _describe_part(part: str) -> str:
    return part if part == SCHEMA_PART else f"{part} model"


def _list_equal_parts(tower_spec: BlobRef, hub_spec: BlobRef, other: Manifest) -> set[str]:
    """Return the parts in which the two specs equal those of `other`. The hub model's spec covers the schema."""
    is_equal = {"tower": tower_spec == other.tower.spec, "hub": hub_spec == other.hub.spec}
    return {part for part in PARTS if is_equal["hub" if part == SCHEMA_PART else part.split()[0]]}
