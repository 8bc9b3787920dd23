"""A core site signs each query of a decision log, so that the hub machines which pass it on cannot forge one."""

from collections import Counter
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from cellcascade.link.identity.keyring import Keyring
from cellcascade.telemetry.decision_messages import DecisionQuery

SIGNED_QUERY_FLEET_FORMAT = 3
"""Sites of release 0.5.0 do not sign, and its hub machines drop the signature."""
MAX_SEARCH_COUNT = 4
"""For one query. A failed upload can need another search, and a hub machine that replays the query gets no more."""


def sign_query(query: DecisionQuery, boot_id: int, keyring: Keyring) -> DecisionQuery:
    """The signature is valid only for the tower process whose reports have `boot_id`."""
    assert keyring.signing_key is not None, "only a core site signs"
    return replace(query, signature=keyring.signing_key.sign(_encode_message(query, boot_id)))


class QueryVerifier:
    def __init__(
        self,
        tower_id: str,
        keyring: Keyring,
        get_boot_id: Callable[[], int],
        get_fleet_format: Callable[[], int | None],
    ) -> None:
        """`get_fleet_format` returns that of the newest signed release, or None before the first."""
        self._tower_id = tower_id
        self._keyring = keyring
        self._get_boot_id = get_boot_id
        self._get_fleet_format = get_fleet_format
        self._search_counts = Counter[int]()

    def admit_search(self, query: DecisionQuery) -> bool:
        if (self._get_fleet_format() or SIGNED_QUERY_FLEET_FORMAT) < SIGNED_QUERY_FLEET_FORMAT:
            return True
        message = _encode_message(query, self._get_boot_id())
        keys = [key for key in self._keyring.verify_keys if key.last_generation is None]
        if query.tower_id != self._tower_id or not any(key.has_signed(message, query.signature) for key in keys):
            return False
        self._search_counts[query.id] += 1
        return self._search_counts[query.id] <= MAX_SEARCH_COUNT


def _encode_message(query: DecisionQuery, boot_id: int) -> bytes:
    """The fields are listed, so that a new one in DecisionQuery leaves the signatures of other releases valid."""
    times, filters = (
        (query.since_ms, query.until_ms),
        (query.request_id, query.decision_type, query.source, query.action_name),
    )
    fields = boot_id, query.id, query.tower_id, times, filters, query.limit, query.includes_inputs, query.skip_count
    return b"cellcascade decision query\0" + msgspec.msgpack.encode(fields)
