"""The store of a core with one site."""

import asyncio
import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from cellcascade.core.store.interface import CorruptStoreError, Key, Record, StoreUnavailableError, decode_record
from cellcascade.storage.record_file import encode_record

_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
"""The statements are fixed, so SQLITE_ERROR means a damaged schema."""


class SqliteStore:
    def __init__(self, path: Path) -> None:
        self._path = path

    async def read_record(self, key: Key) -> Record:
        return await asyncio.to_thread(self._read_record, key)

    async def swap_record(self, key: Key, expected: Record, value: bytes) -> Record | None:
        return await asyncio.to_thread(self._swap_record, key, expected, value)

    def discard_if_corrupt(self) -> bool:
        """Rename a damaged database, so that the store starts empty. Return whether it was damaged."""
        try:
            with self._open_transaction() as connection:
                if connection.execute("PRAGMA integrity_check").fetchone() != ("ok",):
                    raise CorruptStoreError(f"{self._path} fails its integrity check")
                _select_record(connection, "state")
                _select_record(connection, "leader")
        except CorruptStoreError:
            self._path.replace(self._path.with_suffix(".corrupt"))
            return True
        except StoreUnavailableError:
            pass  # A full disk is not damage.
        return False

    def _read_record(self, key: Key) -> Record:
        with self._open_transaction() as connection:
            return _select_record(connection, key)

    def _swap_record(self, key: Key, expected: Record, value: bytes) -> Record | None:
        record = Record(expected.version + 1, value)
        with self._open_transaction() as connection:
            if _select_record(connection, key) != expected:
                return None
            connection.execute("REPLACE INTO records_v1 VALUES (?, ?)", (key, encode_record(record)))
        return record

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            with contextlib.closing(sqlite3.connect(self._path, isolation_level=None)) as connection:
                # FULL does not sync the deletion of the rollback journal, so a power loss could undo a commit.
                connection.execute("PRAGMA synchronous = EXTRA")
                connection.execute("BEGIN IMMEDIATE")
                connection.execute("CREATE TABLE IF NOT EXISTS records_v1 (key TEXT PRIMARY KEY, data BLOB NOT NULL)")
                yield connection
                connection.execute("COMMIT")
        except sqlite3.DatabaseError as error:
            is_corrupt = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF in _CORRUPTION_CODES
            raise (CorruptStoreError if is_corrupt else StoreUnavailableError)(f"{self._path}: {error}") from error


def _select_record(connection: sqlite3.Connection, key: Key) -> Record:
    row = connection.execute("SELECT CAST(data AS BLOB) FROM records_v1 WHERE key = ?", (key,)).fetchone()
    return Record() if row is None else decode_record(row[0])
