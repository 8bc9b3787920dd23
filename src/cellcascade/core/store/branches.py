"""Finds the generations that must be kept because no other one contains their deltas. This module does no I/O.

Folds make a tree of tower models. It branches at each rollback and rejected round, and an import starts a new one
unless it repeats a retained tower model, whose ledger it then inherits.
"""

from collections.abc import Mapping, Sequence

from cellcascade.core.store.ledger import EMPTY_LEDGER
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_fetch import list_inherited_generations


def is_import_without_deltas(manifest: Manifest) -> bool:
    return manifest.kind == "import" and manifest.exact_ledger in (None, EMPTY_LEDGER)


def add_branch_tip(tips: Sequence[int], number: int, manifests: Mapping[int, Manifest]) -> tuple[int, ...]:
    """Return `tips`, changed so that one contains the deltas of generation `number`, if it has any.

    They stay in order of their last use. Hubs return lost generations in any order, so `number` may precede some.
    """
    manifest, history = manifests[number], manifests.values()
    if is_import_without_deltas(manifest) or manifest.ledger == EMPTY_LEDGER:
        return tuple(tips)
    if manifest.kind == "import" and any(
        (tip.tower.spec, tip.ledger) == (manifest.tower.spec, manifest.ledger)
        or number in list_inherited_generations(tip, history)
        for tip in map(manifests.__getitem__, tips)
    ):
        return tuple(tips)  # The import may not pass its trial, so it replaces no tip that has its deltas.
    descendants = (tip for tip in reversed(tips) if number in list_inherited_generations(manifests[tip], history))
    newest = next(descendants, number)
    replaced = {newest, *list_inherited_generations(manifests[newest], history)}
    start = max([index + 1 for index, tip in enumerate(tips) if tip in replaced], default=0)
    end = next((index for index in range(start, len(tips)) if tips[index] > number), len(tips))
    return (*(tip for tip in tips[:end] if tip not in replaced), newest, *tips[end:])


def list_contained_tips(tips: Sequence[int], number: int, manifests: Mapping[int, Manifest]) -> list[int]:
    """Return the tips that a fold into generation `number` replaces. If there are none, the fold adds a tip."""
    if (manifest := manifests[number]).ledger == EMPTY_LEDGER:
        return []
    ancestors = list_inherited_generations(manifest, manifests.values())
    return [tip for tip in tips if tip in ancestors or has_same_deltas(manifests[tip], manifest)]


def has_same_deltas(tip: Manifest, other: Manifest) -> bool:
    """A fold can leave the tower model unchanged, so an exact ledger of `tip` must be equal too."""
    return tip.tower.spec == other.tower.spec and tip.exact_ledger in (None, other.ledger)
