"""Exports the expiry time of a node's own certificate."""

import asyncio
import contextlib

from cellcascade.link.identity.credentials import Credentials
from cellcascade.node.context import NodeContext

POLL_INTERVAL_S = 60.0


class CertificateMonitor:
    def __init__(self, context: NodeContext, credentials: Credentials) -> None:
        self._context = context
        self._credentials = credentials

    async def run(self) -> None:
        while True:
            with contextlib.suppress(OSError, ValueError):  # A renewal may be half written.
                expiry = self._credentials.read_certificate().not_valid_after_utc
                self._context.metrics["certificate_expiry_timestamp_seconds"] = expiry.timestamp()
            await asyncio.sleep(POLL_INTERVAL_S)
