"""Tells a restart of the process from a boot, after which a persistent watermark may be from a snapshot."""

import asyncio
import contextlib

from cellcascade.node.context import NodeContext
from cellcascade.storage.record_file import read_dispensable_record, write_record

MARKER_FILE = "watermark-checked"


def may_have_restored_watermark(context: NodeContext) -> bool:
    """Return True from a boot until `write_boot_marker`, unless no snapshot includes the watermark."""
    return context.has_restorable_watermark and not read_dispensable_record(context.volatile, MARKER_FILE, bool)


async def write_boot_marker(context: NodeContext) -> None:
    """State that the watermark has no unchecked content from before this boot."""
    if may_have_restored_watermark(context):
        with contextlib.suppress(OSError):  # The next process checks the watermark again.
            await asyncio.to_thread(write_record, context.volatile, MARKER_FILE, True)
