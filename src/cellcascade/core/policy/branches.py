"""Finds the branch tips: the generations that acknowledged deltas need. This module does no I/O.

Folds make a tree of tower models. It branches at each rollback and rejected round, and an import starts a new one
unless it repeats a retained tower model, whose ledger it then inherits.

Two invariants hold until a tip is archived or expires. A tip contains each folded delta. Each lineage that towers have
served has a tip, because a tower may still hold the only copy of an unfolded delta of it.
"""

from collections.abc import Iterable, Mapping, Sequence

from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.manifest import EMPTY_LEDGER, Manifest

MAX_ARCHIVED_TIP_COUNT = 32
"""Bounds `Release.archived_tips`, which every tower downloads."""


def is_import_without_deltas(manifest: Manifest) -> bool:
    return manifest.kind == "import" and manifest.exact_ledger in (None, EMPTY_LEDGER)


def add_branch_tip(tips: Sequence[int], number: int, graph: GenerationGraph) -> tuple[int, ...]:
    """Return `tips`, changed so that one contains the deltas of generation `number`, if it has any.

    They stay in order of their last use. Hubs return lost generations in any order, so `number` may precede some.
    """
    manifest = graph.manifests[number]
    if is_import_without_deltas(manifest) or manifest.ledger == EMPTY_LEDGER:
        return tuple(tips)
    if manifest.kind == "import" and any(graph.list_folds_since(manifest, tip) is not None for tip in tips):
        return tuple(tips)  # The import may not pass its trial, so it replaces no tip that has its deltas.
    newest = next((tip for tip in reversed(tips) if number in graph.list_contained(tip)), number)
    replaced = {newest, *_select_lineage(graph.list_contained(newest), newest, graph.manifests)}
    start = max([index + 1 for index, tip in enumerate(tips) if tip in replaced], default=0)
    end = next((index for index in range(start, len(tips)) if tips[index] > number), len(tips))
    return (*(tip for tip in tips[:end] if tip not in replaced), newest, *tips[end:])


def add_lineage_tip(tips: Sequence[int], number: int, manifests: Mapping[int, Manifest]) -> tuple[int, ...]:
    """Return `tips`, with generation `number` if none of them belongs to its lineage."""
    index = next((index for index, tip in enumerate(tips) if tip > number), len(tips))
    return tuple(tips) if _select_lineage(tips, number, manifests) else (*tips[:index], number, *tips[index:])


def list_contained_tips(tips: Sequence[int], number: int, graph: GenerationGraph) -> list[int]:
    """Return the tips that a fold into generation `number` replaces. If there are none, the fold adds a tip."""
    candidates = _select_lineage(tips, number, graph.manifests)
    return [tip for tip in candidates if graph.list_folds_since(graph.manifests[tip], number) is not None]


def _select_lineage(numbers: Iterable[int], member: int, manifests: Mapping[int, Manifest]) -> list[int]:
    """Return those of `numbers` that belong to the lineage of generation `member`."""
    return [number for number in numbers if manifests[number].lineage == manifests[member].lineage]
