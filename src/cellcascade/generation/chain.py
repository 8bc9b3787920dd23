"""The verified manifests that a node holds. This module does no I/O."""

from cellcascade.errors import InputError
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.manifest import Manifest, Release, Signed
from cellcascade.generation.signing import compute_manifest_hash, verify_record
from cellcascade.link.identity.keyring import Keyring


class ManifestChain:
    """A subset of the hash chain. Each manifest is signed, so gaps are allowed; adjacent manifests must link."""

    def __init__(self, keyring: Keyring) -> None:
        self._keyring = keyring
        self.manifests: dict[int, Manifest] = {}
        self.signed_manifests: dict[int, Signed] = {}
        self.content_hashes: dict[int, str] = {}
        """A hub compares them for each poll, and `Manifest.content_hash` encodes all gates."""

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
        self.content_hashes[number] = manifest.content_hash
        return manifest

    def remove_manifest(self, number: int) -> None:
        del self.manifests[number], self.signed_manifests[number], self.content_hashes[number]

    def build_graph(self) -> GenerationGraph:
        return GenerationGraph(self.manifests, self.signed_manifests)

    def find_newest_rollback(self) -> int:
        """Return the number of the newest rollback generation in the chain, or 0."""
        return max((number for number, manifest in self.manifests.items() if manifest.kind == "rollback"), default=0)


def list_release_generations(release: Release | None) -> list[int]:
    """Return the generations whose weights sites keep for `release`, most urgent first."""
    numbers = (release.released, release.canary, release.rollback_target) if release else ()
    return [number for number in numbers if number]


def list_generations_in_force(release: Release) -> list[int]:
    """Return the released generation, the one in trial and the shadow. Every hub stores them, even unloaded."""
    return [number for number in (release.released, release.canary, release.staged, release.get_shadow()) if number]


def _check_hash(description: str, expected: str | None, actual: str | None) -> None:
    if actual != expected:
        raise InputError(f"{description} is {actual}; expected {expected}")
