"""Decodes a batch of escalation requests into one table of rows for each generation."""

from collections.abc import Mapping, Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from cellcascade.escalation_protocol import GENERATION_KEY, REQUEST_HEADER
from cellcascade.model.served_model import ServedModel

_CALL_ROWS = 256
"""With more rows in one model call, the activations no longer fit the CPU cache."""
_KEY, _HEADER, _BODY = slice(GENERATION_KEY.size), slice(REQUEST_HEADER.size), slice(REQUEST_HEADER.size, None)

RowSelection = slice | NDArray[np.intp]


class _GenerationRequests:
    """The encoded rows of the requests for one generation."""

    def __init__(self, model: ServedModel) -> None:
        self.model = model
        self.row_bytes = 1 + 4 * model.feature_count
        self.request_indices: list[int] = []
        self.row_counts: list[int] = []
        self.chunks: list[bytes] = []

    def add_bodies(self, request_indices: list[int], bodies: list[bytes]) -> None:
        row_bytes = self.row_bytes
        row_counts, chunk = [len(body) // row_bytes for body in bodies], b"".join(bodies)
        if len(chunk) != sum(row_counts) * row_bytes:  # A request with a partial row gets no answers.
            row_counts = [0 if len(body) % row_bytes else len(body) // row_bytes for body in bodies]
            chunk = b"".join(compress(bodies, row_counts))
        self.request_indices += request_indices
        self.row_counts += row_counts
        self.chunks.append(chunk)


class GenerationRows:
    """The rows of all requests for one generation, and their results."""

    def __init__(self, requests: _GenerationRequests) -> None:
        table = np.frombuffer(b"".join(requests.chunks), np.uint8).reshape(-1, requests.row_bytes)
        self.model = model = requests.model
        self.request_indices = requests.request_indices
        self.row_counts = self.answered_counts = requests.row_counts
        self.decision_types = table[:, 0]
        self.features = table[:, 1:].copy().view(np.float32)
        self.probabilities = np.empty((len(table), model.gate.class_count), np.float32)
        if self.decision_types.tobytes().translate(None, bytes(model.class_counts)):
            is_known = np.isin(self.decision_types, list(model.class_counts))
            self.features[~is_known] = np.nan
            self.decision_types = np.where(is_known, self.decision_types, np.uint8(model.heads[0].decision_type))

    def compute_rows(self, selection: RowSelection) -> None:
        features = self.features[selection]
        starts = range(0, len(features), _CALL_ROWS)
        logits = np.concatenate([self.model.compute_logits(features[start : start + _CALL_ROWS]) for start in starts])
        decision_types = self.decision_types[selection]
        self.probabilities[selection] = self.model.gate.compute_hub_probabilities(logits, decision_types)


class RequestBatch:
    """Takes payloads in chunks and keeps no reference to them, so the next chunk reuses their cached memory."""

    def __init__(self, models: Mapping[bytes, ServedModel]) -> None:
        """The keys of `models` are packed with GENERATION_KEY."""
        self.headers: list[bytes] = []
        self.unavailable_indices: list[int] = []
        """The requests whose generation is not in `models`."""
        self._models = models
        self._requests: dict[bytes, _GenerationRequests] = {}

    def add_requests(self, payloads: Sequence[bytes]) -> None:
        first_index = len(self.headers)
        self.headers += [payload[_HEADER] for payload in payloads]
        for key, indices in _group_by_generation(payloads).items():
            request_indices = [first_index + index for index in indices]
            if key not in self._models:
                self.unavailable_indices += request_indices
                continue
            if key not in self._requests:
                self._requests[key] = _GenerationRequests(self._models[key])
            self._requests[key].add_bodies(request_indices, [payloads[index][_BODY] for index in indices])

    def decode_rows(self) -> list[GenerationRows]:
        return [GenerationRows(requests) for requests in self._requests.values()]


def _group_by_generation(payloads: Sequence[bytes]) -> Mapping[bytes, Sequence[int]]:
    """Return the indices of `payloads` by their GENERATION_KEY."""
    keys = [payload[_KEY] for payload in payloads]
    if keys and keys.count(keys[0]) == len(keys):
        return {keys[0]: range(len(keys))}
    indices_by_key: dict[bytes, list[int]] = {}
    for index, key in enumerate(keys):
        indices_by_key.setdefault(key, []).append(index)
    return indices_by_key
