"""Decodes a batch of escalation requests into one table of rows for each generation."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from io import BytesIO
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import GENERATION_KEY, REQUEST_HEADER, RESPONSE_STATUS

_CALL_ROWS = 256
"""With more rows in one model call, the activations no longer fit the CPU cache."""
_KEY, _HEADER, _BODY = slice(GENERATION_KEY.size), slice(REQUEST_HEADER.size), slice(REQUEST_HEADER.size, None)
_UNAVAILABLE_STATUS = RESPONSE_STATUS.pack(FallbackReason.GENERATION_UNAVAILABLE, 0)

RowSelection = slice | NDArray[np.intp]


class _GenerationRequests:
    """The encoded rows of the requests for one generation."""

    def __init__(self, model: ServedModel) -> None:
        self.model = model
        self.row_bytes = 1 + 4 * model.feature_count
        self.request_indices: list[int] = []
        self.row_counts: list[int] = []
        self.chunks: list[bytes] = []

    def add_payloads(self, request_indices: Iterable[int], payloads: Iterable[bytes]) -> None:
        row_bytes, bodies = self.row_bytes, [payload[_BODY] for payload in payloads]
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
        if len(features) <= _CALL_ROWS:
            logits = self.model.compute_logits(features)
        else:
            parts = [features[start : start + _CALL_ROWS] for start in range(0, len(features), _CALL_ROWS)]
            logits = np.concatenate(list(map(self.model.compute_logits, parts)))
        decision_types = self.decision_types[selection]
        self.probabilities[selection] = self.model.gate.compute_hub_probabilities(logits, decision_types)

    def encode_results(self) -> Iterable[bytes]:
        """Return the probabilities of the answered rows of each request."""
        row_bytes = 4 * self.model.gate.class_count
        results = map(BytesIO(self.probabilities.tobytes()).read, [count * row_bytes for count in self.row_counts])
        if self.answered_counts == self.row_counts:
            return results
        return [result[: count * row_bytes] for result, count in zip(results, self.answered_counts, strict=True)]


class RequestBatch:
    """Takes payloads in chunks and keeps no reference to them, so the next chunk reuses their cached memory."""

    def __init__(self, models: Mapping[bytes, ServedModel]) -> None:
        """The keys of `models` are packed with GENERATION_KEY."""
        self.headers: list[bytes] = []
        self._models = models
        self._requests: dict[bytes, _GenerationRequests] = {}

    def add_requests(self, payloads: Sequence[bytes]) -> None:
        first_index, headers = len(self.headers), [payload[_HEADER] for payload in payloads]
        self.headers += headers
        if headers and (key := min(headers)[_KEY]) == max(headers)[_KEY]:  # All headers then start with `key`.
            self._add_generation_requests(key, range(first_index, len(self.headers)), payloads)
            return
        payloads_by_key: defaultdict[bytes, dict[int, bytes]] = defaultdict(dict)
        for index, payload in enumerate(payloads, first_index):
            payloads_by_key[payload[_KEY]][index] = payload
        for key, payloads_by_index in payloads_by_key.items():
            self._add_generation_requests(key, payloads_by_index.keys(), payloads_by_index.values())

    def decode_rows(self) -> list[GenerationRows]:
        return [GenerationRows(requests) for requests in self._requests.values()]

    def encode_responses(self, groups: Sequence[GenerationRows], status: bytes) -> list[bytes]:
        """Return the response to each request. `status` is the packed RESPONSE_STATUS of those in `groups`."""
        headers = self.headers
        if len(groups) == 1 and len(groups[0].request_indices) == len(headers):
            return list(map(status.join, zip(headers, groups[0].encode_results(), strict=True)))
        responses = [header + _UNAVAILABLE_STATUS for header in headers]
        for group in groups:
            for index, result in zip(group.request_indices, group.encode_results(), strict=True):
                responses[index] = headers[index] + status + result
        return responses

    def _add_generation_requests(self, key: bytes, request_indices: Iterable[int], payloads: Iterable[bytes]) -> None:
        if key in self._models:
            if key not in self._requests:
                self._requests[key] = _GenerationRequests(self._models[key])
            self._requests[key].add_payloads(request_indices, payloads)
