"""The manifest chain with its copy on disk."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable

import msgspec

from cellcascade.errors import InputError
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.messages import READ_MANIFESTS, ManifestList, ManifestRequest
from cellcascade.generation.signing import decode_signed
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Method, Transport
from cellcascade.storage.disk import Disk

MANIFESTS_PER_REQUEST = 8
MAX_RESPONSE_BYTES = 32 << 10
"""A response exceeds this by less than one manifest, and so fits the smallest message of every link."""


class ManifestStore(ManifestChain):
    """The files in `manifests/` are a cache: a manifest that cannot be written stays usable in memory."""

    def __init__(self, disk: Disk, keyring: Keyring) -> None:
        super().__init__(keyring)
        self._disk = disk
        self.unreadable_names: list[str] = []
        self.unsaved_numbers: set[int] = set()
        """The manifests whose writes have failed or are in progress."""

    async def load_manifests(self) -> None:
        """Add the stored manifests to the chain, and delete the files that fail verification."""
        await self._load_files(await asyncio.to_thread(self._disk.list_files, "manifests"))

    async def retry_unreadable_files(self) -> None:
        await self._load_files(self.unreadable_names)

    async def _load_files(self, names: list[str]) -> None:
        unreadable_names = []
        for name in names:
            try:
                self.add_manifest(decode_signed(await asyncio.to_thread(self._disk.read_file, f"manifests/{name}")))
            except FileNotFoundError:
                pass
            except OSError:
                unreadable_names.append(name)
            except InputError:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._disk.delete_file, f"manifests/{name}")
        self.unreadable_names = unreadable_names

    async def save_manifest(self, signed: Signed) -> Manifest:
        """Add `signed` as `add_manifest` does, and write it to disk if there is space."""
        manifest = self.add_manifest(signed)
        self.unsaved_numbers.add(manifest.number)
        await self._write_manifest(manifest.number)
        return manifest

    async def retry_unsaved_manifests(self) -> None:
        for number in sorted(self.unsaved_numbers):
            if number in self.unsaved_numbers:
                await self._write_manifest(number)

    async def _write_manifest(self, number: int) -> None:
        data = msgspec.msgpack.encode(self.signed_manifests[number])
        with contextlib.suppress(OSError):
            await asyncio.to_thread(self._disk.write_file, f"manifests/{number}", data)
            self.unsaved_numbers.discard(number)

    def remove_manifest(self, number: int) -> None:
        super().remove_manifest(number)
        self.unsaved_numbers.discard(number)

    def sync_manifest(self, number: int) -> bool:
        """Make the file of generation `number` durable, and return whether that succeeded. This blocks."""
        try:
            if self._disk.get_size(name := f"manifests/{number}") is None:
                self._disk.write_file(name, msgspec.msgpack.encode(self.signed_manifests[number]))
            self._disk.sync_file(name)
        except OSError:
            return False
        return True

    async def fetch_manifests(
        self,
        transport: Transport,
        peer_id: str,
        numbers: Iterable[int],
        method: Method[ManifestRequest, ManifestList] = READ_MANIFESTS,
    ) -> None:
        """Save those of `numbers` that the chain lacks and `peer_id` holds; raise CallError or InputError."""
        missing = sorted(set(numbers) - self.manifests.keys())
        while missing:
            count = 1
            while count < min(len(missing), MANIFESTS_PER_REQUEST) and missing[count] == missing[0] + count:
                count += 1
            request = ManifestRequest(missing[0], count, MAX_RESPONSE_BYTES)
            response = await transport.call_method(peer_id, method, request)
            received = [(await self.save_manifest(signed)).number for signed in response.manifests]
            is_truncated = sum(len(signed.body) for signed in response.manifests) >= MAX_RESPONSE_BYTES
            last_number = max(missing[0], *received) if is_truncated else missing[count - 1]
            missing = [number for number in missing if number > last_number]

    async def prune_manifests(self, is_retained: Callable[[int], bool]) -> None:
        """Delete each manifest for whose number `is_retained` returns False, after a retry of the unreadable ones."""
        await self.retry_unreadable_files()
        numbers = [number for number in self.manifests if not is_retained(number)]
        for number in numbers:
            self.remove_manifest(number)
        for number in numbers:
            with contextlib.suppress(OSError):  # A file with a damaged inode must not stop garbage collection.
                await asyncio.to_thread(self._disk.delete_file, f"manifests/{number}")
