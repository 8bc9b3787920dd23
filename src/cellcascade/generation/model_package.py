"""Stores the blobs of a package while it is still arriving, so that little work follows its last byte. This blocks."""

from cellcascade.errors import InputError
from cellcascade.generation.model_store import load_spec
from cellcascade.model.format.package import RECORD_SIZE, decode_record
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore


def unpack_records(blobs: BlobStore, package: BlobRef, spec_ref: BlobRef, offset: int) -> tuple[int, int]:
    """Store the blobs of `spec_ref` from the records at `offset` and later that have arrived, or raise InputError.

    Return the offset of the first incomplete record, and the size of the download at which to continue.
    """

    def read_range(start: int, length: int) -> bytes | None:
        if start + length > package.size_bytes:
            return None
        arguments = package.sha256, start, length
        return blobs.read_partial_range(*arguments) or blobs.read_range(*arguments)

    missing_refs = {ref for ref in load_spec(blobs, spec_ref).list_blobs() if not blobs.has_blob(ref)}
    while header := read_range(offset, RECORD_SIZE.size):
        end = offset + RECORD_SIZE.size + RECORD_SIZE.unpack(header)[0]
        if not (data := read_range(offset + RECORD_SIZE.size, end - offset - RECORD_SIZE.size)):
            return offset, end
        if (decoded := decode_record(data, missing_refs, blobs.map_blob)) and blobs.write_blob(decoded[1]) != decoded[
            0
        ]:
            raise InputError(f"package {package.sha256} does not reproduce blob {decoded[0].sha256}")
        offset = end
    return offset, offset + RECORD_SIZE.size
