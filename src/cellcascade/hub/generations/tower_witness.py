"""Finds generations of which only towers know. This module does no I/O.

The hubs that served one may be destroyed, or excluded together with the core's record of it. The core must continue
above such a generation, or its towers take no further release. Only a signed manifest counts, so that a stolen tower
key uses up no numbers.
"""

import contextlib
import zlib

from cellcascade.errors import InputError
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.epochs import select_epoch
from cellcascade.generation.manifest import Manifest, Release
from cellcascade.generation.messages import HubPoll
from cellcascade.generation.signing import verify_record
from cellcascade.link.identity.keyring import Keyring


class TowerWitness:
    def __init__(self, chain: ManifestChain, keyring: Keyring) -> None:
        self._chain = chain
        self._keyring = keyring
        self._verified = 0, 0
        """The number and the checksum of the highest unknown manifest that a tower has sent."""

    def get_number(self, release: Release | None) -> int:
        """Return a number that a core with `release` must exceed, or 0."""
        return self._compute_number(release, *self._verified)

    def handle_poll(self, release: Release | None, poll: HubPoll) -> bool:
        """Return whether the tower must send its newest manifest."""
        if signed := poll.newest_manifest:
            with contextlib.suppress(InputError):
                verified = verify_record(signed, Manifest, self._keyring).number, zlib.crc32(signed.body)
                self._verified = max(self._verified, verified, key=lambda item: self._compute_number(release, *item))
            return False
        return self._compute_number(release, poll.newest_number, poll.newest_checksum) > self.get_number(release)

    def _compute_number(self, release: Release | None, number: int, checksum: int) -> int:
        if release is None or number > release.head:
            return number
        own = self._chain.signed_manifests.get(number)
        is_repeated = own is not None and number >= release.released and zlib.crc32(own.body) != checksum
        return select_epoch(max(release.head, release.min_generation)) if is_repeated else 0
