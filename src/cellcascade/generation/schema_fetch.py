"""Reads the schema of a generation without its weights, and identifies it in a request to publish."""

from collections.abc import Awaitable, Callable

from cellcascade.generation.manifest import Manifest
from cellcascade.model.format.tensors import decode_spec
from cellcascade.model.schema import Schema, decode_schema, encode_schema
from cellcascade.model.spec import Model
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref


async def read_schema(manifest: Manifest, read_blob: Callable[[BlobRef], Awaitable[bytes]]) -> Schema:
    spec = decode_spec(await read_blob(manifest.hub.spec))
    if spec.schema is None:
        return Model(spec, {}).resolve_schema(spec.feature_count)
    return decode_schema(await read_blob(spec.schema))


def compute_schema_hash(schema: Schema | None) -> str:
    """Unlike `Schema.identity`, this covers defaults and action costs. None stands for a fleet without a generation."""
    return compute_blob_ref(encode_schema(schema) if schema else b"").sha256
