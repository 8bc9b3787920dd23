"""Decodes a batch of escalation requests into one table of rows for each generation, and encodes responses."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from io import BytesIO
from itertools import compress
from typing import Generic, TypeVar

import numpy as np

from cellcascade.hub.escalation.request_group import RequestGroup
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import FORMAT_VERSION, REQUEST_HEADER, RESPONSE_STATUS

_HEADER, _BODY = slice(REQUEST_HEADER.size), slice(REQUEST_HEADER.size, None)

StateT = TypeVar("StateT")


class RequestBatch(Generic[StateT]):
    """The handle of a request is its header and the caller's state."""

    def __init__(self, models: Mapping[int, ServedModel]) -> None:
        self._models = {REQUEST_HEADER.pack(FORMAT_VERSION, number): model for number, model in models.items()}
        self._requests: defaultdict[bytes, tuple[list[bytes], list[int], list[tuple[bytes, StateT]]]] = defaultdict(
            lambda: ([], [], [])
        )

    def add_requests(self, payloads: Sequence[bytes], deadlines_ms: Sequence[int], states: Sequence[StateT]) -> None:
        headers = [payload[_HEADER] for payload in payloads]
        if headers and headers.count(headers[0]) == len(headers):
            bodies, all_deadlines_ms, handles = self._requests[headers[0]]
            bodies += [payload[_BODY] for payload in payloads]
            all_deadlines_ms += deadlines_ms
            handles += zip(headers, states, strict=True)
            return
        for payload, deadline_ms, header, state in zip(payloads, deadlines_ms, headers, states, strict=True):
            bodies, all_deadlines_ms, handles = self._requests[header]
            bodies.append(payload[_BODY])
            all_deadlines_ms.append(deadline_ms)
            handles.append((header, state))

    def decode_rows(
        self,
    ) -> tuple[list[RequestGroup[tuple[bytes, StateT]]], dict[FallbackReason, list[tuple[bytes, StateT]]]]:
        """Return the requests that need a model call, and the handles of the others by reason."""
        groups, refusals = [], defaultdict[FallbackReason, list[tuple[bytes, StateT]]](list)
        for key, (bodies, deadlines_ms, handles) in self._requests.items():
            if (model := self._models.get(key)) is None:
                refusals[FallbackReason.GENERATION_UNAVAILABLE] += handles
                continue
            row_counts, decision_types, features = model.row_codec.decode_bodies(bodies)
            if not all(row_counts):  # A probe, or a request with a partial row.
                refusals[FallbackReason.NONE] += compress(handles, [not count for count in row_counts])
                deadlines_ms = list(compress(deadlines_ms, row_counts))
                handles, row_counts = list(compress(handles, row_counts)), list(filter(None, row_counts))
            if not row_counts:
                continue
            if decision_types.tobytes().translate(None, bytes(model.class_counts)):
                is_known = np.isin(decision_types, list(model.class_counts))
                features[~is_known] = np.nan
                decision_types = np.where(is_known, decision_types, np.uint8(model.heads[0].decision_type))
            groups.append(RequestGroup(model, features, decision_types, row_counts, deadlines_ms, handles))
        return groups, refusals


def encode_responses(
    headers: Sequence[bytes],
    answered_counts: Sequence[int],
    probabilities: Floats | None,
    reason: FallbackReason,
    rate_limit: int,
) -> list[bytes]:
    status = RESPONSE_STATUS.pack(reason, rate_limit)
    if probabilities is None:
        return [header + status for header in headers]
    row_bytes = 4 * probabilities.shape[1]
    results = map(BytesIO(probabilities.tobytes()).read, [count * row_bytes for count in answered_counts])
    return list(map(status.join, zip(headers, results, strict=True)))


def answer_payload(models: Mapping[int, ServedModel], payload: bytes) -> bytes:
    """Return the response of a worker that has no other request. The simulator has no worker processes."""
    batch = RequestBatch[None](models)
    batch.add_requests([payload], [0], [None])
    groups, refusals = batch.decode_rows()
    probabilities = groups[0].compute_probabilities() if groups else None
    reason = next(iter(refusals), FallbackReason.NONE)
    return encode_responses([payload[_HEADER]], groups[0].row_counts if groups else [0], probabilities, reason, 0)[0]
