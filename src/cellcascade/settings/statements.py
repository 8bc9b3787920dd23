"""A core node's handling of the revocations that the certificate authority states without a push."""

import asyncio
import contextlib
import secrets

from cellcascade.link.rpc import Empty, Peer, RejectedError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.settings.encoding import verify_statement
from cellcascade.settings.messages import WRITE_REVOCATIONS, Package
from cellcascade.settings.store import SettingsStore
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_dispensable_record, write_record

STATEMENT_FILE = "revocation-statement"


class StatementService:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, store: SettingsStore, lock: asyncio.Lock
    ) -> None:
        """`lock` serializes the writes of `store`."""
        self.nonce = secrets.token_hex(16)
        self._context = context
        self._transport = transport
        self._store = store
        self._lock = lock
        disk = FileDisk(store.credentials.directory, is_read_only=True)
        self._package = read_dispensable_record(disk, STATEMENT_FILE, Package)
        """The last statement that added a revocation. A core node that was down has missed it."""
        self._informed_ids: set[str] = set()
        context.may_lack_revocations = True
        router.add_handler(WRITE_REVOCATIONS, self._write_statement)

    async def forward_statement(self, core_id: str) -> None:
        informed_ids = self._informed_ids  # A statement that arrives during the call replaces the set.
        if self._package and core_id not in informed_ids:
            with contextlib.suppress(RejectedError):  # Its authority is retired, so later settings supersede it.
                await self._transport.call_method(core_id, WRITE_REVOCATIONS, self._package)
            informed_ids.add(core_id)

    async def _write_statement(self, peer: Peer, package: Package) -> Empty:
        directory = self._store.credentials.directory
        statement = verify_statement(package, self._store.credentials.ca_path.read_bytes())
        async with self._lock:
            if await self._store.adopt_revocations(statement):
                self._package, self._informed_ids = package, set()
                with contextlib.suppress(OSError):  # The store reports `settings_not_stored`.
                    await asyncio.to_thread(lambda: write_record(FileDisk(directory), STATEMENT_FILE, package))
        if self.nonce in statement.nonces:
            self._context.may_lack_revocations = False
        return Empty()
