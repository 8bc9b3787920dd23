"""The two levels of the merge tree: a hub merges deltas into a batch, and the core adds up batches."""

import hashlib

import msgspec

from cellcascade.config.learning import LearningSettings
from cellcascade.delta.codec import read_parameter_count
from cellcascade.delta.fixed_point import MAX_WEIGHT, FixedPointSum, ParsedSum, parse_sum
from cellcascade.delta.records import Batch, Delta, ReceiptEntry
from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.model.spec import ModelSpec

_MAX_BATCH_SAMPLE_BYTES = 2 << 20
_MAX_ROUND_SAMPLE_BYTES = 32 << 20


class SampleSet:
    """Keeps an evenly spaced subset of the encoded samples that it is given, within `capacity_bytes`."""

    def __init__(self, capacity_bytes: int) -> None:
        self.samples: list[bytes] = []
        self._capacity_bytes = capacity_bytes
        self._size_bytes = 0
        self._offered_count = 0
        self._stride = 1

    def add_sample(self, sample: bytes) -> None:
        self._offered_count += 1
        if self._offered_count % self._stride:
            return
        self.samples.append(sample)
        self._size_bytes += len(sample)
        while self._size_bytes > self._capacity_bytes:
            del self.samples[::2]
            self._size_bytes = sum(map(len, self.samples))
            self._stride *= 2


class BatchBuilder:
    """Merges validated deltas of one lineage, one at a time. The hub need not hold that lineage's model."""

    def __init__(self, lineage: int, hub_id: str, settings: LearningSettings) -> None:
        self._sum: FixedPointSum | None = None
        self._lineage = lineage
        self._hub_id = hub_id
        self._settings = settings
        self._entries: list[ReceiptEntry] = []
        self._sample_set = SampleSet(_MAX_BATCH_SAMPLE_BYTES)

    def add_delta(self, encoded_delta: bytes, machine_ids: tuple[str, ...], staleness: int) -> None:
        """Add a delta whose base is `staleness` generations behind the head."""
        try:
            delta = msgspec.msgpack.decode(encoded_delta, type=Delta)
        except DECODE_ERRORS as error:
            raise InputError(f"invalid delta: {error}") from error
        if delta.content.lineage != self._lineage:
            raise InputError(f"delta {delta.id} has lineage {delta.content.lineage}; expected {self._lineage}")
        weight = compute_weight(delta.content.row_count, staleness, self._settings)
        sha256 = hashlib.sha256(encoded_delta).hexdigest()
        entry = ReceiptEntry(delta.id, sha256, self._hub_id, machine_ids, weight, self._settings.clip_norm)
        if self._sum is None:
            self._sum = FixedPointSum(read_parameter_count(delta.content.update))
        self._sum.add_update(delta.content.update, entry)
        self._entries.append(entry)
        self._sample_set.add_sample(delta.content.sample)

    def build_batch(self) -> Batch:
        total = b"" if self._sum is None else self._sum.encode_sum()
        return Batch(self._lineage, list(self._entries), total, msgspec.msgpack.encode(self._sample_set.samples))


class BatchSum:
    """The batches of one round, for the tower model with `spec`. The caller excludes duplicate deltas."""

    def __init__(self, spec: ModelSpec, lineage: int) -> None:
        self.lineage = lineage
        self.total = FixedPointSum(spec.parameter_count)
        self.entries: list[ReceiptEntry] = []
        self.sample_set = SampleSet(_MAX_ROUND_SAMPLE_BYTES)

    def add_batch(self, batch: Batch, total: ParsedSum | None = None) -> None:
        """Add `batch`, or raise InputError and change nothing. `total` is the result of `parse_total`, if known."""
        if batch.lineage != self.lineage:
            raise InputError(f"the batch has lineage {batch.lineage}; expected {self.lineage}")
        try:
            samples = msgspec.msgpack.decode(batch.sample, type=list[bytes])
        except DECODE_ERRORS as error:
            raise InputError(f"invalid batch sample: {error}") from error
        if total := total or parse_total(batch, self.total.parameter_count):
            self.total.add_parsed_sum(total)
        self.entries += batch.entries
        for sample in samples:
            self.sample_set.add_sample(sample)


def parse_total(batch: Batch, parameter_count: int) -> ParsedSum | None:
    """Validate the sum of `batch`, or return None if the batch is empty."""
    return parse_sum(batch.total, parameter_count, batch.entries) if batch.entries or batch.total else None


def compute_weight(row_count: int, staleness: int, settings: LearningSettings) -> int:
    """Return a weight from 1 to MAX_WEIGHT that is proportional to `row_count` / (1 + `staleness`)."""
    max_rows = settings.max_outcome_rows
    return max(1, MAX_WEIGHT * min(row_count, max_rows) // (max_rows * (1 + max(staleness, 0))))
