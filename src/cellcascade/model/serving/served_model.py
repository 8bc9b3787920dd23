"""A model that is loaded to answer requests."""

from collections.abc import Sequence

import numpy as np

from cellcascade.model.client_schema import is_complete_row, map_class_names
from cellcascade.model.format.row_encoding import RowCodec
from cellcascade.model.format.rows import MAX_FEATURE_MAGNITUDE, has_bounded_norm
from cellcascade.model.onnx.session import OnnxRuntime
from cellcascade.model.serving.fallback import FallbackModel
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import mark_defined_rows
from cellcascade.model.serving.runtime import Runtime, load_runtime
from cellcascade.model.spec import Floats, Gate, Model


class ServedModel:
    """The tower or hub model of one generation, with its gates. The constructor blocks."""

    def __init__(
        self,
        generation: int,
        feature_count: int,
        gates: Sequence[Gate],
        model: Model,
        for_hub: bool,
        runtime: Runtime | None = None,
    ) -> None:
        """Without a `runtime`, this loads the default one."""
        self.generation = generation
        self.checksum = 0
        """The manifest's `content_checksum`, if the model takes part in escalations."""
        self.feature_count = feature_count
        self.heads = model.spec.heads
        self.gates = gates
        self.class_counts = {int(head.decision_type): head.class_count for head in self.heads}
        self.decision_types = bytes(self.class_counts)
        self.schema = model.resolve_schema(feature_count)
        self.class_names = map_class_names(self.schema)
        self.flat_shape = (feature_count,) if is_complete_row(self.schema, (feature_count,)) else None
        """Unnamed float32 rows of this shape need no conversion."""
        self.row_codec = RowCodec(gates, feature_count)
        self.gate = ConfidenceGate(self.heads, gates, self.schema)
        self.fallback = FallbackModel(self.heads, (), self.schema)
        """It answers no decision type, except on a tower. Only the core has verified that it belongs to `model`."""
        self._logit_count = model.spec.logit_count
        self._runtime = runtime or load_runtime(model, for_hub)
        if runtime is None:
            self._runtime.compute_logits(np.zeros((8, feature_count), np.float32))  # The first call is slow.

    def compute_logits(self, features: Floats) -> Floats:
        """Return the logits of untrusted rows. An invalid row gets NaN logits and does not affect the others."""
        if has_bounded_norm(features):
            return self._runtime.compute_logits(features)
        is_valid = (np.abs(features) <= MAX_FEATURE_MAGNITUDE).all(axis=1, keepdims=True)
        return np.where(is_valid, self._runtime.compute_logits(np.where(is_valid, features, 0)), np.nan)

    def compute_test_logits(self, features: Floats) -> Floats:
        """Evaluate synthetic rows, whose values need not be among the categories or indices that the model knows.

        A row on which the model is undefined gets the logits of its example row, if it has one.
        """
        if not isinstance(self._runtime, OnnxRuntime):
            return self.compute_logits(features)
        logits = self._runtime.compute_substituted_logits(features)
        if (row := self._runtime.example_row) is not None:
            logits[~mark_defined_rows(self.heads, logits)] = self._runtime.compute_logits(row[np.newaxis])
        return logits
