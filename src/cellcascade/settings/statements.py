"""While a core node may lack revocations, it serves only operators who have proved the certificate authority's key.

The proof is a signed statement of the revocations in the operator's deployment directory, which the node adopts.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Callable

from cellcascade.config.fleet import Role
from cellcascade.link.rpc import Empty, Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.settings.chunks import send_large_request
from cellcascade.settings.encoding import verify_statement
from cellcascade.settings.messages import GET_NONCE, REVOCATIONS_UNCONFIRMED, WRITE_REVOCATIONS, Package
from cellcascade.settings.store import SettingsStore
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_dispensable_record, write_record

STATEMENT_FILE = "revocation-statement"


class StatementService:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        store: SettingsStore,
        lock: asyncio.Lock,
        has_confirmed_revocations: Callable[[], bool],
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
        self._has_confirmed_revocations = has_confirmed_revocations
        self._proven_ids: set[str] = set()
        """The senders of a statement with `nonce`. It may be from an old directory, so it admits no other operator."""
        router.check_caller = self._check_caller
        router.add_handler(GET_NONCE, self._get_nonce)
        router.add_handler(WRITE_REVOCATIONS, self._write_statement)

    async def forward_statement(self, core_id: str) -> None:
        informed_ids = self._informed_ids  # A statement that arrives during the call replaces the set.
        if self._package and core_id not in informed_ids:
            with contextlib.suppress(RejectedError):  # Its authority is retired, so later settings supersede it.
                await send_large_request(self._transport, core_id, WRITE_REVOCATIONS, self._package)
            informed_ids.add(core_id)

    def _check_caller(self, peer: Peer, method_name: str) -> None:
        is_unproven = peer.role is Role.OPERATOR and peer.node_id not in self._proven_ids
        is_guarded = method_name not in (GET_NONCE.name, WRITE_REVOCATIONS.name)
        if is_unproven and is_guarded and not self._has_confirmed_revocations():
            raise RetryLaterError(f"{REVOCATIONS_UNCONFIRMED}. That also applies while it has no quorum of core nodes")

    async def _get_nonce(self, peer: Peer, request: Empty) -> str:
        return self.nonce

    async def _write_statement(self, peer: Peer, package: Package) -> Empty:
        directory = self._store.credentials.directory
        statement = verify_statement(package, self._store.credentials.ca_path.read_bytes())
        if has_changed := self._store.apply_revocations(statement):
            self._package, self._informed_ids = package, set()
        async with self._lock:
            await self._store.save_changes()
            if has_changed:
                with contextlib.suppress(OSError):  # The store reports `settings_not_stored`.
                    await asyncio.to_thread(lambda: write_record(FileDisk(directory), STATEMENT_FILE, package))
        if self.nonce in statement.nonces:
            self._proven_ids.add(peer.node_id)
        return Empty()
