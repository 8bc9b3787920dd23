"""Reads the generations and raw deltas that the daemons copied into the audit archives."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from cellcascade.delta.records import MAX_STALENESS, Delta, Receipt, ReceiptEntry
from cellcascade.errors import InputError
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.signing import compute_manifest_hash, decode_signed
from cellcascade.lab.checker.observer import has_hash
from cellcascade.lab.checker.violations import Violations
from cellcascade.model.format.tensors import assemble_model, decode_spec
from cellcascade.model.spec import Model
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.file_disk import FileDisk


class Archive:
    """The union of all hosts' archives. A read raises InputError if the file is missing or has another hash."""

    def __init__(self, directories: Sequence[Path], violations: Violations) -> None:
        self._roots = {str(path.relative_to(root)): root for root in directories for path in root.glob("*/*")}
        self._verified: set[tuple[str, str]] = set()
        self.lost_numbers: set[int] = set()
        """The generations that a recovered core did not continue from. It may have got some of them back."""
        self.numbers_by_hash: dict[str, int] = {}
        self.manifests = self._read_chain(violations)
        self.receipts: dict[int, Receipt] = {}
        for number, manifest in self.manifests.items():
            try:
                self.receipts[number] = msgspec.msgpack.decode(self.read_blob(manifest.receipt), type=Receipt)
            except InputError as error:
                self.receipts[number] = Receipt()
                violations.add_violation("content_hash", f"receipt of generation {number}: {error}")

    def read_blob(self, ref: BlobRef) -> memoryview:
        return self._read_file(f"blobs/{ref.sha256}", ref.sha256)

    def read_delta(self, entry: ReceiptEntry) -> Delta:
        return msgspec.msgpack.decode(self._read_file(f"deltas/{entry.id}", entry.sha256), type=Delta)

    def load_model(self, spec_ref: BlobRef) -> Model:
        spec = decode_spec(self.read_blob(spec_ref))
        return assemble_model(spec, {ref: self.read_blob(ref) for ref in spec.list_blobs()})

    def find_manifest(self, number: int) -> Manifest | None:
        return self.manifests.get(number)

    def find_source(self, manifest: Manifest) -> Manifest | None:
        """Return the generation that `manifest` restores, or the newest of its lineage to which its patches apply."""
        if manifest.restores:
            return self.manifests.get(manifest.restores)
        expected = manifest.lineage, *(ref.patch_base or ref.spec for ref in (manifest.tower, manifest.hub))
        earlier = (item for item in reversed(self.manifests.values()) if item.number < manifest.number)
        return next((item for item in earlier if (item.lineage, item.tower.spec, item.hub.spec) == expected), None)

    def list_ancestors(self, numbers: Iterable[int]) -> set[int]:
        """Return `numbers`, and the generations from whose weights theirs were computed."""
        ancestors = set(numbers)
        for number, manifest in reversed(self.manifests.items()):
            if number in ancestors and (source := self.find_source(manifest)):
                ancestors.add(source.number)
        return ancestors

    def has_recovery_between(self, first: int, last: int) -> bool:
        """Return whether the core skipped numbers, which it does only if it may have lost state."""
        return sum(first <= number < last for number in self.manifests) < last - first

    def _read_file(self, name: str, sha256: str) -> memoryview:
        if name not in self._roots:
            raise InputError(f"{name} is not in the archive")
        if (name, sha256) not in self._verified and not has_hash(self._roots[name] / name, sha256):
            raise InputError(f"{name} does not have the hash {sha256}")
        self._verified.add((name, sha256))
        return FileDisk(self._roots[name]).map_file(name)

    def _read_chain(self, violations: Violations) -> dict[int, Manifest]:
        """Return the manifests in ascending order, and report each fork or gap of their hash chain."""
        names = [name for name in self._roots if name.startswith(("manifests/", "pending-manifests/"))]
        records = [decode_signed((self._roots[name] / name).read_bytes()) for name in names]
        by_hash = {compute_manifest_hash(item): msgspec.msgpack.decode(item.body, type=Manifest) for item in records}
        self.numbers_by_hash = {key: manifest.number for key, manifest in by_hash.items()}
        manifests: dict[int, Manifest] = {}
        for manifest in sorted(by_hash.values(), key=lambda manifest: manifest.number):
            if manifests.setdefault(manifest.number, manifest) is not manifest:
                violations.add_violation("content_hash", f"generation {manifest.number} has two different manifests")
            parent = by_hash.get(manifest.parent_hash or "")
            next_number = (parent.number if parent else 0) + 1
            # Any other kind of generation can only follow a skip, which leaves the numbers before it unused.
            is_skip = manifests.keys().isdisjoint(range(manifest.number - MAX_STALENESS, manifest.number))
            if parent and (is_skip or manifest.kind == "rollback") and manifest.number > max(next_number, BLOCK_SIZE):
                self.lost_numbers |= {number for number in manifests if next_number <= number < manifest.number}
            elif len(manifests) == 1:  # A reboot or an absent hub machine can move the first import to a later block.
                if manifest.parent_hash or manifest.kind != "import" or 1 < manifest.number <= BLOCK_SIZE:
                    violations.add_violation("content_hash", f"generation {manifest.number} cannot be the first one")
            elif manifest.number != next_number:
                violations.add_violation("content_hash", f"generation {manifest.number} does not link to its parent")
        return manifests
