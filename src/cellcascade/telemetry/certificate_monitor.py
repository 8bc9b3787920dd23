"""Exports the expiry time of a node's own certificate."""

import asyncio
import contextlib
import re
from datetime import datetime

from cellcascade.link.identity.credentials import Credentials
from cellcascade.node.context import NodeContext

POLL_INTERVAL_S = 60.0
_VALIDITY_PATTERN = re.compile(rb"\x30[\x1e\x20]\x17\x0d\d{12}Z(?:\x17\x0d|\x18\x0f(\d\d))(\d{12})Z")
"""The DER form of X.509's Validity. The groups are the century of notAfter, present from 2050 on, and its remainder."""


class CertificateMonitor:
    def __init__(self, context: NodeContext, credentials: Credentials) -> None:
        self._context = context
        self._credentials = credentials

    async def run(self) -> None:
        while True:
            with contextlib.suppress(OSError, ValueError):  # A renewal may be half written.
                expiry = _parse_expiry(self._credentials.read_certificate_der())
                self._context.metrics["certificate_expiry_timestamp_seconds"] = expiry.timestamp()
            await asyncio.sleep(POLL_INTERVAL_S)


def _parse_expiry(certificate_der: bytes) -> datetime:
    match = _VALIDITY_PATTERN.search(certificate_der)
    if match is None:
        raise ValueError("the certificate has no validity period")
    digits = b"".join(match.groups(b"20")).decode()
    return datetime.fromisoformat(f"{digits[:8]}T{digits[8:]}Z")
