from random import Random

import pytest

from cellcascade.config.fleet import Role
from cellcascade.generation.transfer import HashMismatchError, PeerSource, add_blob_handler, download_blob
from cellcascade.link.rpc import Peer, Router, Transport
from cellcascade.storage.blob_store import CHECKSUM_BLOCK_BYTES, BlobStore
from cellcascade.storage.file_disk import FileDisk

CONTENT = Random(0).randbytes(20 * CHECKSUM_BLOCK_BYTES + 1000)


class LocalTransport(Transport):
    chunk_bytes = CHECKSUM_BLOCK_BYTES

    def __init__(self, directory):
        self.received_bytes = 0
        self._router = Router()
        blobs = BlobStore(FileDisk(directory))
        self.ref = blobs.write_blob(CONTENT)
        add_blob_handler(self._router, blobs)

    async def send_request(self, peer_id, name, body, priority, timeout_s):
        response = await self._router.dispatch_request(Peer("tower", Role.TOWER), name, body)
        self.received_bytes += len(response)
        return response


@pytest.mark.parametrize(("stored_bytes", "offset"), [(700_000, 0), (700_000, 699_999), (len(CONTENT), -1)])
async def test_a_corrupt_byte_in_a_partial_download_costs_one_chunk(tmp_path, stored_bytes, offset):
    transport, blobs = LocalTransport(tmp_path / "hub"), BlobStore(FileDisk(tmp_path / "tower"))
    partial = bytearray(CONTENT[:stored_bytes])
    partial[offset] ^= 1
    blobs.append_partial(transport.ref.sha256, 0, partial)
    await download_blob(blobs, PeerSource(transport, ["hub"]), transport.ref)
    assert blobs.read_blob(transport.ref) == CONTENT
    assert transport.received_bytes < len(CONTENT) - stored_bytes + transport.chunk_bytes + 500


async def test_a_partial_download_that_cannot_be_repaired_starts_again(tmp_path):
    transport, blobs = LocalTransport(tmp_path / "hub"), BlobStore(FileDisk(tmp_path / "tower"))
    blobs.append_partial(transport.ref.sha256, 0, CONTENT + b"excess")
    with pytest.raises(HashMismatchError):
        await download_blob(blobs, PeerSource(transport, ["hub"]), transport.ref)
    await download_blob(blobs, PeerSource(transport, ["hub"]), transport.ref)
    assert blobs.read_blob(transport.ref) == CONTENT
