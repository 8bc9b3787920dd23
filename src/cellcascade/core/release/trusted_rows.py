"""Reads the trusted validation rows in the schema of a generation, which may differ from the schema of the rows.

Encoded rows hold only a hash of their schema, so the release names the schema itself.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from cellcascade.core.policy.rollback_verdicts import RELEASED_VERDICTS
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import Proposal
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.core.validation.recent_rows import decode_state, weight_equally
from cellcascade.core.validation.row_conversion import convert_rows
from cellcascade.errors import InputError
from cellcascade.generation.commands import VALIDATION_SCHEMA, record_command
from cellcascade.generation.manifest import TrustedSchemaRef
from cellcascade.generation.schema_fetch import read_schema
from cellcascade.link.rpc import CallError
from cellcascade.model.format.rows import decode_rows, encode_rows, has_schema
from cellcascade.model.schema import Schema, decode_schema, encode_schema
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref


async def read_trusted_rows(
    replica: Replica, base: Snapshot, schema: Schema, import_schema: Schema | None = None
) -> tuple[bytes | None, Snapshot]:
    """Return the trusted rows in `schema`, and a base whose release names the current schema of the stored rows.

    Rows that have `import_schema` are returned unchanged. Raise InputError if the rows are lost or cannot be converted.
    """
    data, ref = await replica.read_validation_rows(base), base.state.validation_rows
    if (
        data is None
        or ref is None
        or (import_schema and not has_schema(data, schema) and has_schema(data, import_schema))
    ):
        return data, base
    try:
        source = await _read_stored_schema(replica, base, data, ref, schema)
        if not has_schema(data, schema):
            data, source = await asyncio.to_thread(_convert_encoded_rows, data, source, schema)
    except InputError as error:
        raise InputError(
            f"the trusted validation rows have other inputs or classes than the released pair: {error}; "
            "clear or replace them"
        ) from error
    encoded, state = encode_schema(source), base.state
    named = TrustedSchemaRef(ref.sha256, compute_blob_ref(encoded), source.identity)
    if named != state.release.validation_schema or await replica.blobs.list_missing([named.schema]):
        await replica.blobs.pin_proposal(proposal := Proposal(base.record.version, frozenset([named.schema])))
        await asyncio.to_thread(replica.blobs.local.write_blob, encoded)
        await replica.blobs.replicate_proposal(proposal)
        release = record_command(state.release, VALIDATION_SCHEMA, state.min_generation)
        base = base.replace_state(replace(state, release=release).update_release(validation_schema=named))
    return data, base


async def _read_stored_schema(replica: Replica, base: Snapshot, data: bytes, ref: BlobRef, schema: Schema) -> Schema:
    """Return what the columns of `data` mean, or raise InputError. `schema` is that of the released generation."""
    if named := base.state.get_validation_schema():
        try:
            return decode_schema(await replica.blobs.read_blob(named.schema))
        except CallError as error:
            if not replica.blobs.is_loss(error):
                raise
    else:  # Release 0.4 kept it in the learning state.
        stored = (await asyncio.to_thread(decode_state, await replica.read_samples(base))).trusted_schema
        if stored and stored.rows_sha256 == ref.sha256:
            return stored.schema
    source = schema if has_schema(data, schema) else await _find_retained_schema(replica, base, data)
    if source is None or (named and source.identity != named.identity):
        raise InputError("no retained generation has their schema")
    return source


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
