"""Finds the generations of a hub, a backup or an old disk that contain a delta which the core has folded again.

A second fold cannot be undone, because a fold is rounded and clipped. So the core never adopts such a generation,
unless the towers must serve it.
"""

from collections.abc import Iterable

from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.delta.records import DeltaId
from cellcascade.generation.manifest import Manifest


async def list_refolded(replica: Replica, base: Snapshot, numbers: Iterable[int]) -> list[int]:
    """Return those of `numbers` that share a delta with `base` without sharing its fold.

    `base` must list their manifests, and the core hold their ledgers. Missing receipts can hide a second fold.
    """
    search, refolded = _Search(replica, base), list[int]()
    for number in sorted(set(numbers).difference(base.state.retained)):
        manifest = search.graph.manifests[number]
        if search.graph.list_contained(number).intersection(refolded) or await search.has_second_fold(manifest):
            refolded.append(number)
    return refolded


class _Search:
    def __init__(self, replica: Replica, base: Snapshot) -> None:
        self.graph = base.build_graph()
        self._replica = replica
        self._base = base
        self._delta_ids: dict[int, list[DeltaId]] = {}
        self._ledgers: dict[int, Ledger] = {}

    async def has_second_fold(self, manifest: Manifest) -> bool:
        graph, state = self.graph, self._base.state
        if not (ledger := await self._read_ledger(manifest)).hubs:
            return False
        for other in map(graph.manifests.__getitem__, state.retained):
            delta_ids = [] if graph.may_contain(manifest.number, other) else await self._read_delta_ids(other)
            if any(key in ledger for key in delta_ids):
                return True
        # The second fold may no longer be retained. A branch tip or, after that, only the core's ledger then lists it.
        source = graph.manifests.get(manifest.weights_source)
        delta_ids = await self._read_delta_ids(source) if source else []
        if any(key in self._base.ledger for key in delta_ids) and self._base.ledger.lacks_any_delta(ledger):
            return True
        for tip in (*state.release.branch_tips, *state.release.pending_folds):
            if delta_ids and not graph.may_contain(tip, manifest):
                tip_ledger = await self._read_ledger(graph.manifests[tip])
                if any(key in tip_ledger for key in delta_ids):
                    return True
        return False

    async def _read_ledger(self, manifest: Manifest) -> Ledger:
        """A ledger that may list deltas which the weights lack counts as empty."""
        if manifest.number not in self._ledgers:
            ref = None if manifest.has_superset_ledger else manifest.exact_ledger
            self._ledgers[manifest.number] = await self._replica.load_ledger(ref, manifest.number) if ref else Ledger()
        return self._ledgers[manifest.number]

    async def _read_delta_ids(self, manifest: Manifest) -> list[DeltaId]:
        """Return the deltas that the commit of `manifest` has folded, or none if this node lacks its receipt."""
        if manifest.kind != "learned" or await self._replica.blobs.list_missing([manifest.receipt]):
            return []
        if manifest.number not in self._delta_ids:
            receipt = await self._replica.read_receipt(manifest)
            self._delta_ids[manifest.number] = [entry.id for entry in receipt.entries]
        return self._delta_ids[manifest.number]
