"""The core's consensus store: linearizable compare-and-swap registers."""

from typing import Literal, Protocol

import msgspec

from cellcascade.link.rpc import RetryLaterError
from cellcascade.storage.record_file import verify_digest
from cellcascade.storage.watermarked_file import Freshness

Key = Literal["state", "leader", "seed"]
"""`state` is the committed CoreState. `leader` is a heartbeat, which a store may lose without harm. `seed` holds the
freshness of an etcd cluster's first state."""

VERSIONS_PER_EPOCH = 1 << 32


class Record(msgspec.Struct, frozen=True, order=True, array_like=True):
    """A register's content. `version` rises with every write; a register that was never written is `Record()`."""

    version: int = 0
    value: bytes = b""
    freshness: Freshness = Freshness.CURRENT
    """Not CURRENT if the core may have lost later writes. Only recovery, which asks the hubs, may replace it then."""

    @property
    def epoch(self) -> int:
        """Rises each time that the store starts again from checkpoints."""
        return self.version // VERSIONS_PER_EPOCH

    @property
    def is_first_of_epoch(self) -> bool:
        return self.version % VERSIONS_PER_EPOCH == 0

    def check_replaceable(self) -> None:
        if self.freshness is not Freshness.CURRENT:
            raise StoreUnavailableError("the core's state may be old, and is not yet compared with the hubs")


class StoreUnavailableError(RetryLaterError):
    """The store has no quorum or cannot use its disk. A write that raises this may still take effect."""


class CorruptStoreError(StoreUnavailableError):
    """This node's copy of the store is damaged."""


class Store(Protocol):
    async def read_record(self, key: Key) -> Record:
        """Return a record that is at least as new as every write that finished before the call."""

    async def swap_record(self, key: Key, expected: Record, value: bytes) -> Record | None:
        """Write `value` durably if the register holds `expected`. Return the new record, or None on a conflict."""


def decode_record(data: bytes) -> Record:
    """Records carry a digest, because etcd's database file does not detect a damaged value."""
    if (body := verify_digest(data)) is None:
        raise CorruptStoreError("a stored record does not match its digest")
    return msgspec.msgpack.decode(body, type=Record)
