"""Infers the height and the links that the manifests of releases up to 0.4 do not state. This module does no I/O.

Their signed bytes cannot change, so each node infers them from the manifests that it holds. Where those leave a doubt,
a generation gets no `weights_parent`: that can keep a generation too many, but never drops the only one with a delta.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from cellcascade.generation.manifest import EMPTY_LEDGER, Manifest, Signed
from cellcascade.generation.signing import compute_manifest_hash


def migrate_manifests(manifests: Mapping[int, Manifest], signed_manifests: Mapping[int, Signed]) -> dict[int, Manifest]:
    """Return `manifests` in ascending order, all with a height and links."""
    migrated = dict(sorted(manifests.items()))
    old = [manifest for manifest in migrated.values() if not manifest.height]
    hashes = {manifest.number: compute_manifest_hash(signed_manifests[manifest.number]) for manifest in old}
    heights = _infer_heights(old, hashes)
    earlier: list[Manifest] = []
    linked_count = 0
    for manifest in old:
        is_linked = earlier and (
            earlier[0].number == manifest.number - 1 or hashes[earlier[0].number] == manifest.parent_hash
        )
        linked_count = linked_count + 1 if is_linked else 0
        parent = _find_weights_parent(manifest, earlier, linked_count)
        migrated[manifest.number] = replace(
            manifest,
            height=heights[manifest.number],
            weights_parent=parent.weights_source if parent else manifest.restores or 0,
            replaces=_find_replaced(manifest, earlier[:linked_count]),
            has_superset_ledger=not manifest.has_exact_ledger or bool(parent and parent.has_superset_ledger),
        )
        earlier.insert(0, migrated[manifest.number])
    return migrated


def _infer_heights(old: Sequence[Manifest], hashes: Mapping[int, str]) -> dict[int, int]:
    """The height of the newest manifest is its number, so all nodes agree on the one that the stated heights follow."""
    heights: dict[int, int] = {}
    heights_by_hash: dict[str | None, int] = {}
    skipped_count = 0
    for manifest in reversed(old):
        height = heights[manifest.number] = heights_by_hash.get(
            hashes[manifest.number], manifest.number + skipped_count
        )
        heights_by_hash[manifest.parent_hash], skipped_count = height - 1, height - manifest.number
    return heights


def _find_weights_parent(manifest: Manifest, earlier: Sequence[Manifest], linked_count: int) -> Manifest | None:
    """`earlier` is in descending order, and no manifest is missing up to the last of its first `linked_count`."""
    if manifest.kind == "rollback":
        return next((item for item in earlier if item.number == manifest.restores), None)
    if manifest.kind == "import":
        if manifest.exact_ledger in (None, EMPTY_LEDGER):
            return None
        copies = (item for item in earlier if item.tower.spec == manifest.tower.spec)
        return next((item for item in copies if item.exact_ledger in (None, manifest.ledger)), None)
    expected = manifest.lineage, *(model.patch_base or model.spec for model in (manifest.tower, manifest.hub))
    for index, item in enumerate(earlier):
        # A fold that changed nothing may have been rejected, and followed by a rollback whose manifest is missing.
        is_unchanged = all(model.patch_base in (None, model.spec) for model in (item.tower, item.hub))
        is_doubtful = item.kind == "learned" and is_unchanged and index >= linked_count
        if (item.lineage, item.tower.spec, item.hub.spec) == expected and not is_doubtful:
            return item
    return None


def _find_replaced(manifest: Manifest, linked: Sequence[Manifest]) -> int:
    """A fold follows its own lineage, and any other generation the one that was served. Other folds can lie between."""
    served_lineages = (item.lineage for item in linked if item.kind != "learned")
    lineage = manifest.lineage if manifest.kind == "learned" else next(served_lineages, None)
    numbers = (item.number for item in linked if lineage in (None, item.lineage))
    return next(numbers, (manifest, *linked)[-1].number - 1)
