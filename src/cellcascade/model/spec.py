"""What a model is: its tensors, its outputs and its gates."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.model.schema import COLUMNS_PER_VALUE, MAX_VALUE_COUNT, Schema, create_implicit_schema
from cellcascade.model.schema import MAX_CLASS_COUNT as MAX_CLASS_COUNT
from cellcascade.storage.blob_ref import BlobRef

Floats = NDArray[np.float32]
Precision = Literal["float32", "int8", "float16"]
Device = Literal["cpu", "gpu"]

MAX_FEATURE_COUNT = MAX_VALUE_COUNT * max(COLUMNS_PER_VALUE.values())
"""The most float32 columns that a row can have."""


class DecisionType(IntEnum):
    HANDOFF = 0
    INTERFERENCE = 1

    @property
    def label(self) -> str:
        """The name that files and commands use."""
        return self.name.lower()


class Head(msgspec.Struct, frozen=True):
    """The logits of one decision type. A model's output is its heads' columns, in order."""

    decision_type: DecisionType
    class_count: Annotated[int, msgspec.Meta(ge=2, le=MAX_CLASS_COUNT)]


class TensorSpec(msgspec.Struct, frozen=True):
    """One tensor. Its blob holds the raw little-endian values in C order, so it can be memory-mapped."""

    name: str
    dtype: str
    shape: tuple[Annotated[int, msgspec.Meta(ge=1)], ...]
    blob: BlobRef
    trainable: bool


class ModelSpec(msgspec.Struct, frozen=True, kw_only=True):
    """Stored as a MessagePack blob, whose hash therefore covers every byte of the model.

    The trainable tensors are float32. Concatenated in order, they form the vector that deltas and patches update.
    """

    format_version: Literal[1, 2] = 2
    kind: Literal["mlp", "onnx"]
    feature_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_FEATURE_COUNT)]
    """The model reads this many leading columns of a row. Rows are as wide as the hub model's `feature_count`."""
    heads: Annotated[tuple[Head, ...], msgspec.Meta(min_length=1)]
    tensors: tuple[TensorSpec, ...]
    graph: BlobRef | None = None
    schema: BlobRef | None = None
    """Version 1 lacks this field and the following ones."""
    precision: Precision = "float32"
    """The arithmetic in which the model is served. Its tensors are stored and trained unchanged."""
    device: Device = "cpu"

    @property
    def logit_count(self) -> int:
        return sum(head.class_count for head in self.heads)

    @property
    def parameter_count(self) -> int:
        """The length of the trainable vector."""
        return sum(math.prod(tensor.shape) for tensor in self.tensors if tensor.trainable)

    @property
    def size_bytes(self) -> int:
        return sum(blob.size_bytes for blob in self.list_blobs())

    def mark_logit_columns(self, decision_types: Collection[DecisionType]) -> NDArray[np.bool_]:
        counts = [head.class_count for head in self.heads]
        return np.repeat([head.decision_type in decision_types for head in self.heads], counts)

    def list_class_counts(self, decision_types: NDArray[np.uint8]) -> NDArray[np.intp]:
        counts = {int(head.decision_type): head.class_count for head in self.heads}
        return np.array([counts[item] for item in decision_types.tolist()], np.intp)

    def list_onnx_trainable_names(self) -> list[str]:
        """Return the tensors that learn once the model is an ONNX graph. An MLP's lookup tables do not."""
        names = [tensor.name for tensor in self.tensors if tensor.trainable]
        return [name for name in names if self.kind == "onnx" or name.startswith("layer")]

    def list_blobs(self) -> list[BlobRef]:
        return [tensor.blob for tensor in self.tensors] + [ref for ref in (self.graph, self.schema) if ref]


@dataclass(frozen=True)
class Model:
    """A spec with its data. The arrays may be read-only memory maps."""

    spec: ModelSpec
    tensors: dict[str, NDArray[Any]]
    graph: bytes | None = None
    schema: Schema | None = None
    """The declared schema, which is the same in both models of a pair."""

    def resolve_schema(self, row_feature_count: int) -> Schema:
        """Return the declared schema, or else the implicit one of rows with `row_feature_count` columns."""
        class_counts = {head.decision_type.label: head.class_count for head in self.spec.heads}
        return self.schema or create_implicit_schema(row_feature_count, class_counts)


class RowEncoding(msgspec.Struct, frozen=True, array_like=True):
    """The fixed-point grid of each column, on which towers may send escalated rows."""

    bit_count: Annotated[int, msgspec.Meta(ge=2, le=16)]
    grids: bytes


class CoarseEncoding(msgspec.Struct, frozen=True, array_like=True):
    """Levels with fewer bits than the RowEncoding, for rows that would otherwise fall back. All gates have the same."""

    priorities: bytes
    """For each column, the logarithm of its effect on the hub's answers. A level gives more bits to a higher one."""
    thresholds: Annotated[
        tuple[Annotated[int, msgspec.Meta(ge=-255, le=255)], ...], msgspec.Meta(min_length=1, max_length=7)
    ]
    """For each level, the priority at which a column would get no bit."""
    changed_action_shares: tuple[float, ...]
    """For each level, as measured at calibration."""


class DeferralRule(msgspec.Struct, frozen=True, array_like=True):
    """The parts of a gate that concern actions. Release 0.4 would ignore them."""

    margin_costs: tuple[tuple[float, ...], ...]
    """By action and label, the costs at calibration. If it is empty, the margin is that of the probabilities."""
    action_scorer: bytes
    """Empty, or a scorer like `Gate.scorer` for each action. That of the cheapest action adds to the score."""
    plain_threshold: float
    """The threshold at which the margin of the probabilities alone escalates the same share."""


class Gate(msgspec.Struct, frozen=True, array_like=True):
    """A row escalates if the tower's confidence is below `threshold` (see `ConfidenceGate`)."""

    decision_type: DecisionType
    threshold: float
    tower_temperature: float
    hub_temperature: float
    row_encoding: RowEncoding | None = None
    hub_weight: float = 1.0
    """An escalated answer is this share of the hub's probabilities, and the rest of the tower's."""
    scorer: bytes = b""
    """Empty, or a float32 weight for each feature and then a bias, which predict where the hub disagrees."""
    tower_class_weights: tuple[float, ...] = ()
    """Empty, or the class weights that learning keeps. The fields from here to `fallback` affect no answer."""
    hub_class_weights: tuple[float, ...] = ()
    has_provisional_weights: bool = True
    """Whether the fleet's outcomes have yet to show the class weights of the import, as in a gate of release 0.4."""
    weight_row_count: int = 0
    """The rows outside the commonest class on which the provisional weights were measured."""
    lacks_outcomes: bool = False
    """Whether the fleet reports almost no outcomes of this decision type, so that learning keeps its answers."""
    has_confirmed_weights: bool = False
    """Whether the operator intends the tower model's class weights. A faulty bias shows the same weights."""
    fallback: bytes = b""
    """Empty, or the encoded FallbackHead that answers shed rows. Release 0.4 would leave it out of the content hash."""
    input_profile: bytes = b""
    """Empty, or quantiles of the import's calibration rows, with which towers detect drift. It affects no answer."""
    coarse_encoding: CoarseEncoding | None = None
    """Release 0.4 would leave it out of the content hash."""
    deferral: DeferralRule | None = None
    has_masked_classes: bool = False
    """Whether the tower model was seen to mask a class on some rows only. Its lineage then gets no fallback model."""

    def remove_deferral(self) -> "Gate":
        """Return a gate that escalates the same share of rows without a DeferralRule."""
        if self.deferral is None:
            return self
        return msgspec.structs.replace(self, threshold=self.deferral.plain_threshold, scorer=b"", deferral=None)

    def get_class_weights(self, for_hub: bool) -> tuple[float, ...]:
        return self.hub_class_weights if for_hub else self.tower_class_weights

    def summarize_for_log(self) -> "Gate":
        """Return the gate without the fields that grow with the feature count, which may not fit a log line."""
        return msgspec.structs.replace(
            self,
            row_encoding=None,
            scorer=b"",
            tower_class_weights=(),
            hub_class_weights=(),
            input_profile=b"",
            fallback=b"",
            coarse_encoding=None,
            deferral=None,
        )

    def list_hashed_fields(self) -> list[Any]:
        """Return the fields that affect answers, without trailing defaults, so that a new field changes no hash."""
        fields = msgspec.structs.fields(self)[: self.__struct_fields__.index("tower_class_weights")]
        values = [getattr(self, field.name) for field in fields]
        if self.deferral:
            return [*values, self.fallback, self.coarse_encoding, self.deferral]
        if self.coarse_encoding:
            return [*values, self.fallback, self.coarse_encoding]
        if self.fallback:
            return [*values, self.fallback]
        while values[-1] == fields[len(values) - 1].default:
            values.pop()
        return values


@dataclass(frozen=True)
class ModelPair:
    tower: Model
    hub: Model
    gates: tuple[Gate, ...]

    @property
    def schema(self) -> Schema:
        return self.hub.resolve_schema(self.hub.spec.feature_count)


@dataclass(frozen=True)
class LabelledRows:
    decision_types: NDArray[np.uint8]
    features: Floats
    labels: NDArray[np.uint8]

    def __len__(self) -> int:
        return len(self.labels)


@dataclass(frozen=True)
class SoftLabelledRows(LabelledRows):
    targets: Floats
    """The probabilities from which `labels` were drawn. Their gradient has no sampling noise."""
    weights: Floats
