"""Answers every question about the ancestry of generations, from the links in their manifests. This module does no I/O.

There are two relations. `weights_parent` makes a tree of tower models, which tells whose deltas a generation contains.
`restores` and `replaces` lead back through what the towers served, which tells what a rollback has discarded.
"""

import math
from collections.abc import Mapping
from itertools import pairwise
from typing import NamedTuple

from cellcascade.generation.jumps import get_group_start
from cellcascade.generation.manifest import EMPTY_LEDGER, Manifest, Signed
from cellcascade.generation.manifest_migration import migrate_manifests


class ServedHistory(NamedTuple):
    """A generation and those that were served before it, without those that rollbacks had discarded by then."""

    numbers: set[int]
    repeated: set[int]
    """The generation itself, and those of `numbers` that a later one restores."""
    end: int
    """The first generation on the way back that has no manifest. Nothing is known about those below it."""


class GenerationGraph:
    """A snapshot of the manifests that a node holds. It may have gaps, across which it infers no relation."""

    def __init__(self, manifests: Mapping[int, Manifest], signed_manifests: Mapping[int, Signed]) -> None:
        self.manifests = migrate_manifests(manifests, signed_manifests)
        """In ascending order, each with its height and links."""

    def get_max_height(self) -> int:
        return max((manifest.height for manifest in self.manifests.values()), default=0)

    def count_commits(self, base: int, head: int) -> int:
        """Return how many generations follow `base` up to `head`. Without the manifest of either, it is a minimum."""
        numbers = sorted({base, head, *(number for number in self.manifests if base < number < head)})
        groups = {get_group_start(number, self.manifests): number for number in numbers}
        pairs = pairwise(map(self.manifests.get, groups.values())) if base < head else ()
        # A generation that the core has lost can be higher than its successor.
        return sum(max(later.height - earlier.height, 1) if earlier and later else 1 for earlier, later in pairs)

    def list_contained(self, number: int) -> set[int]:
        """Return the other generations whose deltas are all in the tower model and the ledger of `number`.

        Of two generations with the same deltas, only the later one contains the other.
        """
        source = self.manifests[number].weights_source
        ancestors = set(self._list_weights_chain(source))
        return {
            key
            for key, manifest in self.manifests.items()
            if manifest.weights_source in ancestors and (manifest.weights_source != source or key < number)
        }

    def list_folds_since(self, ancestor: Manifest, number: int) -> list[int] | None:
        """Return the folds that lead from the weights of `ancestor` to those of `number`, or None if none do."""
        chain = self._list_weights_chain(self.manifests[number].weights_source)
        return chain[: chain.index(ancestor.weights_source)] if ancestor.weights_source in chain else None

    def may_contain(self, number: int, ancestor: Manifest) -> bool:
        """Return False if the manifests show that generation `number` does not extend the weights of `ancestor`."""
        chain = self._list_weights_chain(self.manifests[number].weights_source)
        root = self.manifests.get(chain[-1])  # One with deltas is from before release 0.5, and has an unknown parent.
        has_gap = (root is None or root.ledger != EMPTY_LEDGER) and chain[-1] > ancestor.weights_source
        return has_gap or ancestor.weights_source in chain

    def trace_served_history(self, number: int) -> ServedHistory:
        numbers, repeated = {number}, {number}
        while manifest := self.manifests.get(number):
            numbers.add(number := manifest.restores or manifest.replaces or number - 1)
            if manifest.restores:
                repeated.add(number)
        return ServedHistory(numbers, repeated, number)

    def find_verdict_source(self, number: int) -> int | None:
        """Return the generation whose failure `number` inherits. A fold after a gap inherits from its lineage."""
        manifest = self.manifests[number]
        if manifest.kind != "learned":
            return manifest.restores
        if manifest.replaces in self.manifests:
            return manifest.replaces
        earlier = (key for key, item in self.manifests.items() if key < number and item.lineage == manifest.lineage)
        return max(earlier, default=manifest.lineage)

    def is_rolled_back(self, number: int, head: float = math.inf) -> bool:
        """Return whether a rollback up to `head` has discarded generation `number`, and no later one has undone it."""
        for manifest in reversed(self.manifests.values()):
            if manifest.restores is not None and number < manifest.number <= head:
                head = manifest.restores
        return head < number

    def _list_weights_chain(self, number: int) -> list[int]:
        """Return `number` and its ancestors by `weights_parent`, newest first. The last may lack a manifest."""
        chain = [number]
        while (manifest := self.manifests.get(chain[-1])) and manifest.weights_parent:
            chain.append(manifest.weights_parent)
        return chain
