"""Decodes a batch of escalation requests into the rows of each generation, and encodes the responses.

Each step is one NumPy call for the whole batch: there is no object for a request or a row.
"""

from collections.abc import Mapping, Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from cellcascade.client_protocol import FallbackReason
from cellcascade.escalation_protocol import GENERATION_KEY, REQUEST_HEADER, RESPONSE_HEADER, RESPONSE_STATUS
from cellcascade.link.byte_table import ByteTable, build_prefix_mask
from cellcascade.link.sockets import MAX_DATAGRAM_BYTES
from cellcascade.model.served_model import ServedModel

_CALL_ROWS = 256
"""With more rows in one model call, the activations no longer fit the CPU cache."""
_STATUS_COLUMNS = slice(REQUEST_HEADER.size, RESPONSE_HEADER.size)
_UNAVAILABLE_STATUS = RESPONSE_STATUS.pack(FallbackReason.GENERATION_UNAVAILABLE, 0)

RowSelection = slice | NDArray[np.intp]


class GenerationRows:
    """The rows of all requests for one generation, and their results."""

    def __init__(self, model: ServedModel, requests: ByteTable, is_member: NDArray[np.bool_]) -> None:
        """`is_member` marks the requests for `model`. The `row_counts` of the others are 0."""
        self.model, self.is_member = model, is_member
        row_bytes, self.result_bytes = 1 + 4 * model.feature_count, 4 * model.gate.class_count
        self.row_counts = _tabulate_row_counts(row_bytes, self.result_bytes)[requests.sizes] * is_member
        self.answered_counts = self.row_counts
        self.max_row_count = int(np.maximum.reduce(self.row_counts))
        self._has_row = build_prefix_mask(self.row_counts, self.max_row_count)
        rows = self._view_rows(requests, REQUEST_HEADER.size, row_bytes)
        self.decision_types = rows[..., 0][self._has_row]
        features = _view_as_items(rows[..., 1:])[self._has_row]
        self.features = features.view(np.float32).reshape(-1, model.feature_count)
        self.probabilities = np.empty((len(features), model.gate.class_count), np.float32)
        if self.decision_types.tobytes().translate(None, bytes(model.class_counts)):
            is_known = np.isin(self.decision_types, list(model.class_counts))
            self.features[~is_known] = np.nan
            self.decision_types[~is_known] = model.heads[0].decision_type

    def compute_rows(self, selection: RowSelection) -> None:
        features = self.features[selection]
        if len(features) <= _CALL_ROWS:
            logits = self.model.compute_logits(features)
        else:
            parts = [features[start : start + _CALL_ROWS] for start in range(0, len(features), _CALL_ROWS)]
            logits = np.concatenate(list(map(self.model.compute_logits, parts)))
        decision_types = self.decision_types[selection]
        self.probabilities[selection] = self.model.gate.compute_hub_probabilities(logits, decision_types)

    def write_results(self, responses: ByteTable, status: bytes) -> None:
        _view_as_items(responses.data[:, _STATUS_COLUMNS])[self.is_member] = status
        results = self._view_rows(responses, RESPONSE_HEADER.size, self.result_bytes)
        _view_as_items(results)[self._has_row] = _view_as_items(self.probabilities)
        responses.sizes[:] += self.result_bytes * self.answered_counts

    def _view_rows(self, table: ByteTable, header_bytes: int, row_bytes: int) -> NDArray[np.uint8]:
        """The axes are the request, its row and the row's byte. `_has_row` distinguishes rows from padding."""
        bodies = table.data[:, header_bytes : header_bytes + self.max_row_count * row_bytes]
        return bodies.reshape(len(bodies), self.max_row_count, row_bytes)


def decode_requests(requests: ByteTable, models: Mapping[bytes, ServedModel]) -> list[GenerationRows]:
    """The keys of `models` are packed with GENERATION_KEY. A match across two keys only yields an empty group."""
    keys = requests.data[:, : GENERATION_KEY.size].view(f"S{GENERATION_KEY.size}")[:, 0]
    joined_keys = keys.tobytes()
    return [GenerationRows(model, requests, keys == key) for key, model in models.items() if key in joined_keys]


def encode_responses(requests: ByteTable, groups: Sequence[GenerationRows], status: bytes) -> ByteTable:
    """Return the response to each request. `status` is the packed RESPONSE_STATUS of those in `groups`."""
    body_bytes = max([group.max_row_count * group.result_bytes for group in groups], default=0)
    responses = encode_refusals(requests, _UNAVAILABLE_STATUS, body_bytes)
    for group in groups:
        group.write_results(responses, status)
    return responses


def encode_refusals(requests: ByteTable, status: bytes, padding_bytes: int = 0) -> ByteTable:
    """Return a response without rows to each request."""
    data = np.empty((len(requests.sizes), RESPONSE_HEADER.size + padding_bytes), np.uint8)
    data[:, : REQUEST_HEADER.size] = requests.data[:, : REQUEST_HEADER.size]
    _view_as_items(data[:, _STATUS_COLUMNS])[:] = status
    return ByteTable(data, np.full(len(data), RESPONSE_HEADER.size, np.intp))


@lru_cache(16)
def _tabulate_row_counts(row_bytes: int, result_bytes: int) -> NDArray[np.intp]:
    """Return the row count by request size. It is 0 with a partial row, or if no datagram can hold the response."""
    counts, extra_bytes = np.divmod(np.arange(MAX_DATAGRAM_BYTES) - REQUEST_HEADER.size, row_bytes)
    return np.where((counts > 0) & (extra_bytes == 0) & (counts * result_bytes < MAX_DATAGRAM_BYTES), counts, 0)


def _view_as_items(array: NDArray[np.generic]) -> NDArray[np.void]:
    """Merge the last axis into one opaque item, which NumPy copies several times faster than its values."""
    return array.view(f"V{array.shape[-1] * array.itemsize}")[..., 0]
