"""One version of the committed state, as a core node has read it. This module does no I/O."""

import dataclasses
from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import replace

from cellcascade.core.policy.branches import add_branch_tip, add_lineage_tip
from cellcascade.core.policy.state import CoreState
from cellcascade.core.store.interface import Record
from cellcascade.core.store.ledger import Ledger
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.manifest import FLEET_FORMAT, Manifest, Signed
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.watermarked_file import Freshness


@dataclasses.dataclass(frozen=True)
class Snapshot:
    """One version of the committed state, with the small blobs that it references decoded."""

    record: Record
    state: CoreState
    signed_release: Signed | None
    manifests: dict[int, Manifest]
    signed_manifests: dict[int, Signed]
    ledger: Ledger
    expired_tips: tuple[int, ...] = ()
    """In a base that is not committed yet: the branch tips that it drops."""

    @property
    def is_current(self) -> bool:
        """False before the first read, and while the store may have lost commits."""
        return bool(self.record.version) and self.record.freshness is Freshness.CURRENT

    @property
    def head(self) -> Manifest | None:
        return self.manifests.get(self.state.release.head)

    @property
    def released(self) -> Manifest | None:
        return self.manifests.get(self.state.release.released)

    @property
    def ledger_ref(self) -> BlobRef | None:
        return self.state.ledger or (self.head.ledger if self.head else None)

    def get_content_hash(self, number: int) -> str | None:
        return self.manifests[number].content_hash if number in self.manifests else None

    def build_graph(self) -> GenerationGraph:
        return GenerationGraph(self.manifests, self.signed_manifests)

    def replace_state(self, state: CoreState) -> "Snapshot":
        """Return a base whose successor also commits the changes in `state`."""
        return dataclasses.replace(self, state=state)

    def add_manifests(self, signed_manifests: Iterable[Signed]) -> "Snapshot":
        """Return a base that also lists these verified manifests."""
        new = [(msgspec.msgpack.decode(signed.body, type=Manifest), signed) for signed in signed_manifests]
        manifests = {manifest.number: manifest for manifest, _ in new} | self.manifests
        signed = {manifest.number: signed for manifest, signed in new} | self.signed_manifests
        return dataclasses.replace(
            self, manifests=dict(sorted(manifests.items())), signed_manifests=dict(sorted(signed.items()))
        )

    def retain_branch(self, number: int) -> "Snapshot":
        """Return a base whose branch tips contain the deltas of generation `number`."""
        return self.replace_branch_tips(add_branch_tip(self.state.branch_tips, number, self.build_graph()))

    def retain_lineages(self, numbers: Iterable[int | None]) -> "Snapshot":
        """Return a base with a branch tip in the lineage of each of `numbers` that it retains."""
        tips = self.state.branch_tips
        for number in numbers:
            if number and number in self.state.retained:
                tips = add_lineage_tip(tips, number, self.manifests)
        if tips == self.state.branch_tips:
            return self
        return self.replace_state(self.replace_branch_tips(tips).state.update_release())

    def lacks_lineage_tip(self, number: int) -> bool:
        """Return whether generation `number` was a tip before a recovery, and its lineage has none now."""
        read_back, tips = self.state.release.read_back, self.state.branch_tips
        is_unread = read_back is not None and number in read_back.tips
        return is_unread and add_lineage_tip(tips, number, self.manifests) != tips

    def replace_branch_tips(self, tips: Sequence[int]) -> "Snapshot":
        exact = tuple(tip for tip in tips if self.manifests[tip].has_exact_ledger)
        release, inexact = (
            replace(self.state.release, branch_tips=exact),
            tuple(tip for tip in tips if tip not in exact),
        )
        return self.replace_state(replace(self.state, release=release, inexact_tips=inexact))

    def is_comparison_deferred(self, number: int | None) -> bool:
        """Return whether the lineage of generation `number` may yet prove worse than what preceded its import.

        A comparison with that generation then validates nothing.
        """
        manifest = self.manifests.get(number or 0)
        return manifest is not None and self.state.unvalidated_imports.get(manifest.lineage) is not None

    def list_used_generations(self) -> list[int]:
        """Return the generations without which the core cannot continue."""
        release = self.state.release
        return sorted({release.head, *release.list_required_generations(), *self.find_lineage_heads().values()} - {0})

    def list_fold_bases(self) -> list[int]:
        """Return the newest final generation of each lineage that has a pending fold."""
        pending = self.state.release.pending_folds
        newest = {self.manifests[number].lineage: number for number in self.state.retained if number not in pending}
        return [newest[lineage] for number in pending if (lineage := self.manifests[number].lineage) in newest]

    def can_group_folds(self) -> bool:
        """Hubs of release 0.5.0 count each fold of a group as a generation."""
        return self.state.release.fleet_format >= FLEET_FORMAT

    def find_open_group(self) -> int:
        """Return the `group_start` for a fold of a replaced lineage: 0 unless the head is such a fold too."""
        head, released = self.head, self.released
        if head and released and head.kind == "learned" and head.lineage != released.lineage and self.can_group_folds():
            return head.group_start or head.number
        return 0

    def find_lineage_heads(self) -> dict[int, int]:
        """Return the head of each lineage that has retained weights. A state of version 1 names none."""
        retained = self.state.retained
        newest = {self.manifests[number].lineage: number for number in retained}
        return newest | {lineage: number for lineage, number in self.state.lineage_heads.items() if number in retained}
