"""Proves the certificate authority's key to a core node that may lack revocations, and gives it the directory's."""

import os
from pathlib import Path

from cellcascade.admin import AUTHORITY_DIRECTORY
from cellcascade.admin.authority import Authority
from cellcascade.config.fleet import Fleet
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.rpc import Empty, Priority, RetryLaterError, Transport
from cellcascade.settings.encoding import sign_statement
from cellcascade.settings.messages import GET_NONCE, REVOCATIONS_UNCONFIRMED, WRITE_REVOCATIONS, RevocationStatement


class AuthorityTransport(Transport):
    """Repeats a call that fails with REVOCATIONS_UNCONFIRMED after a statement, if `directory` has the keys for it."""

    def __init__(self, transport: Transport, fleet: Fleet, credentials: Credentials, directory: Path) -> None:
        self.chunk_bytes = transport.chunk_bytes
        self._transport = transport
        self._fleet = fleet
        self._credentials = credentials
        self._authority_directory = directory / AUTHORITY_DIRECTORY

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        try:
            return await self._transport.send_request(peer_id, name, body, priority, timeout_s)
        except RetryLaterError as error:
            if REVOCATIONS_UNCONFIRMED not in str(error) or not os.access(self._authority_directory, os.R_OK):
                raise
        await self.send_statement(peer_id)
        return await self._transport.send_request(peer_id, name, body, priority, timeout_s)

    async def send_statement(self, core_id: str) -> None:
        fleet = self._fleet
        self._credentials.check_unrevoked(fleet)
        nonce = await self._transport.call_method(core_id, GET_NONCE, Empty())
        statement = RevocationStatement(fleet.revoked_certificates, fleet.retired_authorities, frozenset([nonce]))
        package = sign_statement(statement, Authority(self._authority_directory).list_private_keys())
        await self._transport.call_method(core_id, WRITE_REVOCATIONS, package)
