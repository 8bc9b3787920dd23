"""Reads the trusted validation rows in the schema of a generation, which may differ from the schema of the rows.

Encoded rows hold only a hash of their schema, so the learning state keeps the schema itself.
"""

import asyncio
import contextlib

import msgspec

from cellcascade.core.store.ancestry import RELEASED_VERDICTS
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import Snapshot
from cellcascade.core.validation.recent_rows import TrustedSchema, decode_state, weight_equally
from cellcascade.core.validation.row_conversion import convert_rows
from cellcascade.errors import InputError
from cellcascade.generation.schema_fetch import read_schema
from cellcascade.link.rpc import CallError
from cellcascade.model.format.rows import decode_rows, encode_rows, has_schema
from cellcascade.model.schema import Schema


async def read_trusted_rows(
    replica: Replica, base: Snapshot, samples: bytes | None, schema: Schema, import_schema: Schema | None = None
) -> tuple[bytes | None, bytes | None]:
    """Return the trusted rows in `schema`, and the learning state `samples` with the schema of the stored rows.

    Rows that have `import_schema` are returned unchanged. Raise InputError if the rows are lost or cannot be converted.
    """
    data, ref = await replica.read_validation_rows(base), base.state.validation_rows
    if (
        data is None
        or ref is None
        or (import_schema and not has_schema(data, schema) and has_schema(data, import_schema))
    ):
        return data, samples
    state = await asyncio.to_thread(decode_state, samples)
    source: Schema | None
    if state.trusted_schema and state.trusted_schema.rows_sha256 == ref.sha256:
        source = state.trusted_schema.schema
    else:
        source = schema if has_schema(data, schema) else await _find_retained_schema(replica, base, data)
    try:
        if source is None:
            raise InputError("no retained generation has their schema")
        if not has_schema(data, schema):
            data, source = await asyncio.to_thread(_convert_encoded_rows, data, source, schema)
    except InputError as error:
        raise InputError(
            f"the trusted validation rows have other inputs or classes than the released pair: {error}; "
            "clear or replace them"
        ) from error
    if state.trusted_schema != (trusted_schema := TrustedSchema(ref.sha256, source)):
        state.trusted_schema = trusted_schema
        samples = await asyncio.to_thread(msgspec.msgpack.encode, state)
    return data, samples


async def _find_retained_schema(replica: Replica, base: Snapshot, data: bytes) -> Schema | None:
    """Return the schema of `data`, with the names that the later released generations have added to it."""
    manifests, source = [base.manifests[number] for number in base.state.retained], None
    released = {item.lineage for item in manifests if base.state.get_verdict(item.number) in RELEASED_VERDICTS}
    for lineage, manifest in {item.lineage: item for item in manifests}.items():
        try:
            schema = await read_schema(manifest, replica.blobs.read_blob)
        except CallError as error:
            if not replica.blobs.is_loss(error):
                raise
            continue
        if has_schema(data, schema):
            source = schema
        elif source and lineage in released:
            with contextlib.suppress(InputError):
                _, source = await asyncio.to_thread(_convert_encoded_rows, data, source, schema)
    return source


def _convert_encoded_rows(data: bytes, source: Schema, target: Schema) -> tuple[bytes, Schema]:
    """Return the rows in `target`, and the schema of `data` from now on.

    That is `target` if no value moves, so that a later reordering follows the names that `target` has added.
    """
    rows = decode_rows(data)
    converted = encode_rows(convert_rows(weight_equally(rows), source, target)[1].rows, target)
    return converted, target if converted == encode_rows(rows, target) else source
