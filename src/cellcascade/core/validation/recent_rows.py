"""The labelled rows that the core keeps from recent rounds. Losing them only delays calibration and hub training."""

import contextlib
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.core.validation.model_cost import compute_row_limit
from cellcascade.delta.outliers import OutlierDetector, summarize_sample
from cellcascade.delta.sample import Sample, decode_sample
from cellcascade.errors import InputError
from cellcascade.model.format.rows import (
    allocate_rows,
    check_rows,
    concatenate_rows,
    decode_rows,
    encode_rows,
    has_schema,
    select_rows,
)
from cellcascade.model.schema import Schema
from cellcascade.model.spec import DecisionType, Floats, LabelledRows, ModelPair
from cellcascade.model.training.anchors import Anchor
from cellcascade.model.training.row_filter import mark_trainable_rows

UNKNOWN_SENDER = 0
HOLDOUT_INTERVAL = 4
"""The hub model never trains on one in this many rows. A tower trains on no row that it sends."""
_MAX_WEIGHT_TO_MEDIAN = 8


@dataclass(frozen=True)
class WeightedRows:
    """A row's weight is proportional to the number of outcomes that it stands for."""

    rows: LabelledRows
    weights: Floats
    senders: NDArray[np.uint32]
    """The CRC-32 of the ID of each row's tower, or UNKNOWN_SENDER."""

    def __len__(self) -> int:
        return len(self.weights)

    def __getitem__(self, index: slice | NDArray[Any]) -> "WeightedRows":
        return WeightedRows(select_rows(self.rows, index), self.weights[index], self.senders[index])


def weight_equally(rows: LabelledRows) -> WeightedRows:
    return WeightedRows(rows, np.ones(len(rows), np.float32), np.full(len(rows), UNKNOWN_SENDER, np.uint32))


class _RoundRows(msgspec.Struct, frozen=True):
    generation: int
    """The head when the round was folded."""
    rows: bytes
    weights: bytes
    senders: bytes = b""
    """Empty up to release 0.3."""


class TrustedSchema(msgspec.Struct, frozen=True):
    """What the columns and the labels of the trusted rows with `rows_sha256` mean."""

    rows_sha256: str
    schema: Schema


class StoredAnchor(msgspec.Struct, frozen=True):
    decision_type: DecisionType
    row_count: int
    features: bytes
    logits: bytes

    @classmethod
    def encode_anchor(cls, anchor: Anchor) -> "StoredAnchor":
        return cls(anchor.decision_type, len(anchor.features), *(array.astype("<f4").tobytes() for array in anchor[1:]))

    def decode_anchor(self) -> Anchor:
        arrays = (np.frombuffer(data, "<f4").reshape(self.row_count, -1) for data in (self.features, self.logits))
        return Anchor(self.decision_type, *arrays)


class LearningState(msgspec.Struct):
    format_version: Literal[2] = 2
    rounds: list[_RoundRows] = []
    """Newest first."""
    rollback_generation: int | None = None
    """Outcomes that were reported up to this generation may still have the fault that caused the rollback."""
    lowest_trusted_losses: dict[str, float] = {}
    """The lowest log losses of a pair and its learned ancestors on the trusted rows."""
    trusted_losses_key: str = ""
    """Identifies that pair and those rows."""
    trusted_schema: TrustedSchema | None = None
    cheapest_trusted_actions: bytes = b""
    """For each of those rows, the action of the ancestor with the lowest cost for its decision type."""
    anchors: dict[str, list[StoredAnchor]] = {}
    """By the hash of the spec of the tower or hub model that continues them."""

    def is_suspect(self, sample: Sample) -> bool:
        return self.rollback_generation is not None and sample.origin.first_generation <= self.rollback_generation

    def add_round(self, generation: int, new_rows: WeightedRows, pair: ModelPair, row_limit: int) -> None:
        """Add `new_rows`, and keep the newest `row_limit` rows that fit `pair`."""
        rounds, self.rounds = [(generation, new_rows), *self._decode_rounds(pair)], []
        for number, part in rounds:
            if part := part[:row_limit]:
                columns = part.weights.astype("<f4").tobytes(), part.senders.astype("<u4").tobytes()
                self.rounds.append(_RoundRows(number, encode_rows(part.rows, pair.schema), *columns))
                row_limit -= len(part)

    def get_rows(self, pair: ModelPair) -> WeightedRows:
        """Return the rows that fit `pair`, newest first."""
        return _concatenate_weighted_rows([part for _, part in self._decode_rounds(pair)], pair)

    def count_newest_rows(self) -> int:
        return len(np.frombuffer(self.rounds[0].weights, "<f4")) if self.rounds else 0

    def read_rows_by_age(self, schema: Schema) -> LabelledRows | None:
        """Return the rows of `schema`, oldest round first. The order within a round is random."""
        parts = [decode_rows(item.rows) for item in reversed(self.rounds) if has_schema(item.rows, schema)]
        return concatenate_rows(parts) if parts else None

    def _decode_rounds(self, pair: ModelPair) -> list[tuple[int, WeightedRows]]:
        rounds, schema = [], pair.schema
        for item in self.rounds:
            with contextlib.suppress(InputError):
                rows = decode_rows(item.rows, schema)
                check_rows(rows, pair.hub.spec)
                senders = np.frombuffer(item.senders or bytes(len(item.weights)), "<u4")
                rounds.append((item.generation, WeightedRows(rows, np.frombuffer(item.weights, "<f4"), senders)))
        return rounds


def decode_state(data: bytes | None) -> LearningState:
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.msgpack.decode(data or b"", type=LearningState)
    with contextlib.suppress(InputError):  # Version 1 is only the encoded rows.
        weights = np.ones(len(decode_rows(data or b"")), "<f4")
        return LearningState(rounds=[_RoundRows(0, data or b"", weights.tobytes())])
    return LearningState()


def roll_back_samples(state: bytes | None, restored_generation: int, rollback_generation: int) -> bytes:
    """Return `state` without what the core has collected since `restored_generation`, or at an unknown time."""
    previous = decode_state(state)
    rounds = [item for item in previous.rounds if 0 < item.generation < restored_generation]
    return msgspec.msgpack.encode(
        LearningState(rounds=rounds, rollback_generation=rollback_generation, trusted_schema=previous.trusted_schema)
    )


def decode_samples(encoded_samples: Sequence[bytes], pair: ModelPair) -> list[Sample]:
    """Return the samples that have rows of the schema of `pair`."""
    samples, schema = [], pair.schema
    for data in encoded_samples:
        with contextlib.suppress(InputError):
            sample = decode_sample(data, schema)
            check_rows(sample.rows, pair.hub.spec)
            if sample.rows:
                samples.append(sample)
    return samples


def remove_outliers(samples: Sequence[Sample]) -> list[Sample]:
    """A hub accepts the first outlier of a tower, and every delta if it has too few towers to compare."""
    if not (summaries := [summarize_sample(sample) for sample in samples]):
        return []
    detector = OutlierDetector(summaries)
    return [sample for sample, summary in zip(samples, summaries, strict=True) if not detector.explain_outlier(summary)]


def remove_unanswered_rows(rows: WeightedRows, pair: ModelPair) -> WeightedRows:
    """Remove the rows that a model of `pair` cannot evaluate. A costly model checks only the first rows."""
    is_kept = np.ones(len(rows), bool)
    for model, for_hub in ((pair.tower, False), (pair.hub, True)):
        if checked := rows[: compute_row_limit(model)]:
            is_kept[: len(checked)] &= mark_trainable_rows(model, checked.rows, for_hub)
    return rows[is_kept]


def weight_by_traffic(samples: Sequence[Sample], pair: ModelPair) -> WeightedRows:
    """Return the rows of `samples`. The limit on the weights keeps a client that repeats outcomes from dominating."""
    weights = np.array([max(sample.origin.outcome_count / len(sample.rows), 1) for sample in samples], np.float32)
    if samples:
        weights = np.minimum(weights, _MAX_WEIGHT_TO_MEDIAN * np.median(weights))
        weights /= weights.mean()
    parts = [
        WeightedRows(
            rows, np.full(len(rows), weight), np.full(len(rows), zlib.crc32(origin.tower_id.encode()), np.uint32)
        )
        for (origin, rows), weight in zip(samples, weights, strict=True)
    ]
    return _concatenate_weighted_rows(parts, pair)


def _concatenate_weighted_rows(parts: list[WeightedRows], pair: ModelPair) -> WeightedRows:
    parts = parts or [weight_equally(allocate_rows(0, pair.hub.spec.feature_count))]
    return WeightedRows(
        concatenate_rows([part.rows for part in parts]),
        np.concatenate([part.weights for part in parts]),
        np.concatenate([part.senders for part in parts]),
    )
