"""One call of a hub model, from the bodies of messages to their answers. This module performs no I/O."""

import numpy as np

from cellcascade.hub.escalation.requests import Computation, QueuedRequest
from cellcascade.model.format.answer_encoding import compute_class_bytes, encode_answers
from cellcascade.model.spec import Floats


class ModelCall:
    def __init__(self, requests: list[QueuedRequest], has_backups: bool, max_row_count: int | None = None) -> None:
        """Decode the unanswered messages of `requests`, which share one model, up to `max_row_count` rows."""
        self.requests = requests
        self.model = model = requests[0].model
        self.has_backups = has_backups
        computations: dict[Computation, bytes] = {}
        for request in requests:
            assert request.model is model, "a model call mixes generations"
            counter = request.envelope.counter
            for computation in request.computations:
                if computation.counter == counter and (has_backups or not computation.is_backup):
                    computations[computation], computation.body = computation.body, b""
        self._computations = sorted(computations, key=computations.__getitem__)  # Exact bodies sort first.
        self._bodies = bodies = list(map(computations.__getitem__, self._computations))
        self._row_counts, decision_types, features = model.row_codec.decode_bodies(bodies)
        if decision_types.tobytes().translate(None, bytes(model.class_counts)):
            is_known = np.isin(decision_types, list(model.class_counts))
            features[~is_known] = np.nan
            decision_types = np.where(is_known, decision_types, np.uint8(model.heads[0].decision_type))
        self._decision_types, self._features = decision_types[:max_row_count], features[:max_row_count]
        self.row_count = len(self._features)

    def compute_probabilities(self) -> Floats:
        """Another thread may call this."""
        if not self.row_count:
            return np.empty((0, 0), np.float32)
        logits = self.model.compute_logits(self._features)
        return self.model.gate.compute_hub_probabilities(logits, self._decision_types)

    def store_answers(self, probabilities: Floats) -> None:
        data, row_bytes, start = probabilities.tobytes(), 4 * probabilities.shape[1], 0
        for computation, row_count in zip(self._computations, self._row_counts, strict=True):
            computation.answer = data[start : (start := start + row_count * row_bytes)]
        if compute_class_bytes(probabilities.shape[1], len(self.model.row_codec.levels) - 1) < 4:
            self._shorten_answers(probabilities)

    def _shorten_answers(self, probabilities: Floats) -> None:
        """Replace the answer to each coarse body with that of its level."""
        data_by_level: dict[int, bytes] = {}
        start = 0
        for computation, row_count, body in zip(self._computations, self._row_counts, self._bodies, strict=True):
            if (codec := self.model.row_codec.get_body_codec(body)) and (level := codec.level) and len(probabilities):
                if level not in data_by_level:
                    data_by_level[level] = encode_answers(probabilities, level)
                row_bytes = len(data_by_level[level]) // len(probabilities)
                computation.answer = data_by_level[level][start * row_bytes : (start + row_count) * row_bytes]
            start += row_count
