"""The verified manifests that a node holds. This module does no I/O."""

import math

from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest, Release, Signed
from cellcascade.generation.signing import compute_manifest_hash, verify_record
from cellcascade.link.identity.keyring import Keyring


class ManifestChain:
    """A subset of the hash chain. Each manifest is signed, so gaps are allowed; adjacent manifests must link."""

    def __init__(self, keyring: Keyring) -> None:
        self._keyring = keyring
        self.manifests: dict[int, Manifest] = {}
        self.signed_manifests: dict[int, Signed] = {}

    def add_manifest(self, signed: Signed) -> Manifest:
        """Verify and add `signed`; raise InputError if it is forged or contradicts a manifest in the chain."""
        manifest = verify_record(signed, Manifest, self._keyring)
        number, actual_hash = manifest.number, compute_manifest_hash(signed)
        if existing := self.signed_manifests.get(number):
            _check_hash(f"hash of generation {number}", compute_manifest_hash(existing), actual_hash)
        if child := self.manifests.get(number + 1):
            _check_hash(f"hash of generation {number}", child.parent_hash, actual_hash)
        if parent := self.signed_manifests.get(number - 1):
            _check_hash(f"parent_hash of generation {number}", compute_manifest_hash(parent), manifest.parent_hash)
        self.manifests[number] = manifest
        self.signed_manifests[number] = signed
        return manifest

    def remove_manifest(self, number: int) -> None:
        del self.manifests[number], self.signed_manifests[number]

    def is_rolled_back(self, number: int, head: float = math.inf) -> bool:
        """Return whether a rollback up to `head` has discarded generation `number`, and no later one has undone it."""
        for manifest in sorted(self.manifests.values(), key=lambda manifest: -manifest.number):
            if manifest.restores is not None and number < manifest.number <= head:
                head = manifest.restores
        return head < number

    def find_newest_rollback(self) -> int:
        """Return the number of the newest rollback generation in the chain, or 0."""
        return max((number for number, manifest in self.manifests.items() if manifest.kind == "rollback"), default=0)


def list_release_generations(release: Release | None) -> list[int]:
    """Return the generations whose weights sites keep for `release`, most urgent first."""
    numbers = (release.released, release.canary, release.rollback_target) if release else ()
    return [number for number in numbers if number]


def is_parent(parent_number: int, signed_parent: Signed, child: Manifest) -> bool:
    """Return whether `child` directly follows `parent_number`. Only a hash links across a jump of numbers."""
    return parent_number == child.number - 1 or child.parent_hash == compute_manifest_hash(signed_parent)


def _check_hash(description: str, expected: str | None, actual: str | None) -> None:
    if actual != expected:
        raise InputError(f"{description} is {actual}; expected {expected}")
