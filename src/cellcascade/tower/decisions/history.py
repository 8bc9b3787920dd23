"""The decisions of the last seconds, in memory. Outcomes by ID and the decision log read them."""

import asyncio
import math
import struct
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, count, groupby, starmap
from operator import attrgetter, itemgetter

import msgspec
import numpy as np

from cellcascade.model.schema import Schema
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import Records, get_decision_dtype
from cellcascade.protocol.labelling import split_records
from cellcascade.tower.decisions.request_index import RequestIndex
from cellcascade.tower.row import UncertainRow

SEAL_INTERVAL_S = 1.0
AMBIGUOUS = -1
_MIN_PEAK_DECISIONS_PER_S = 2000
_PEAK_MARGIN = 2
"""Above this multiple of the tower's peak rate, the window gets shorter, which bounds its memory."""
_MAX_NEW_BYTES, _MAX_NEW_BATCHES = 1 << 16, 32
"""Limit what one pass copies, and so the time for which it occupies the event loop."""
_block_keys = count()
_pack_time = struct.Struct("<q").pack
_get_decision_type, _get_features = attrgetter("decision_type"), attrgetter("features")


class Block(msgspec.Struct, dict=True, eq=False):
    """Columns of rows that have one schema. Unlike an object for each row, they cost the garbage collector nothing."""

    schema: Schema
    width: int
    """Probabilities per record."""
    is_final: bool
    """Whether these are the final records of low-confidence rows. The other blocks have each row's first record."""
    records: bytearray = bytearray()
    decision_types: bytearray = bytearray()
    features: bytearray = bytearray()
    times_ms: bytearray = bytearray()
    """Unix times, as int64."""
    model_probabilities: bytearray = bytearray()
    """If `is_final`, those of the tower model and of the hub model. The latter are NaN without a hub answer."""
    sealed_s: float = math.inf
    labels: dict[int, int] = {}
    """The reported outcomes, by row index."""

    def __post_init__(self) -> None:
        self._row_indices: dict[int, int] = {}
        self._indexed_count = 0
        self.key = next(_block_keys)

    def add_rows(
        self, records: Sequence[bytes], decision_types: bytes, features: Iterable[bytes], times_s: Sequence[float]
    ) -> None:
        """Each item of `records` holds the rows of one item of `times_s`."""
        record_bytes = get_decision_dtype(self.width).itemsize
        self.records += b"".join(records)
        self.decision_types += decision_types
        self.features += b"".join(features)
        for part, time_s in zip(records, times_s, strict=True):
            self.times_ms += _pack_time(int(1000 * time_s)) * (len(part) // record_bytes)

    def get_records(self) -> Records:
        """Return a view. Nothing can be appended to the block while it exists."""
        return np.frombuffer(self.records, get_decision_dtype(self.width))

    def index_rows(self) -> dict[int, int]:
        """Return the row index of each request ID, or AMBIGUOUS. RequestIndex covers the sealed blocks."""
        indices = self._row_indices
        if (start := self._indexed_count) < len(self.decision_types):
            for index, request_id in enumerate(self.get_records()["request_id"][start:].tolist(), start):
                indices[request_id] = AMBIGUOUS if request_id in indices else index
            self._indexed_count = len(self.decision_types)
        return indices

    def clear_index(self) -> None:
        self._row_indices, self._indexed_count = {}, 0


class DecisionHistory:
    """Records decisions only while it runs, because `run` is what frees them."""

    def __init__(self, context: NodeContext) -> None:
        self.on_sealed: Callable[[Block], None] = lambda block: None
        self.is_restoring = False
        """Whether blocks of a predecessor can still arrive."""
        self.open_calls: set[object] = set()
        """The calls inside this process whose records `replace_record` can still change."""
        self._context = context
        self._expiry_start_s = -math.inf
        self._index = RequestIndex()
        self._indexed_blocks: dict[int, Block] = {}
        self._new_answers: list[tuple[ServedModel, bytes, bytes, bytes, float]] = []
        self._new_bytes = 0
        self._new_final_records: list[tuple[ServedModel, bytes, list[UncertainRow], float]] = []
        self._blocks = deque[Block]()
        self._open_blocks: dict[tuple[ServedModel, bool], Block] = {}
        self._is_running = False

    def add_answers(self, model: ServedModel, records: bytes, decision_types: bytes, features: bytes) -> None:
        """Record the first answers, final or provisional, to the rows of one model call."""
        if self._is_running and records:
            self._new_answers.append((model, records, decision_types, features, self._context.get_unix_time_s()))
            self._new_bytes += len(features)
            if self._new_bytes > _MAX_NEW_BYTES or len(self._new_answers) > _MAX_NEW_BATCHES:
                self.list_blocks()

    def add_final_records(self, rows: list[UncertainRow], records: bytes) -> None:
        """`rows` have one model."""
        if self._is_running:
            self._new_final_records.append((rows[0].model, records, rows, self._context.get_unix_time_s()))

    def list_blocks(self) -> deque[Block]:
        """Return all blocks, oldest first.

        New rows are copied here, because a copy after each model call has cold CPU caches (journal/decision-log.md).
        """
        for model, answers in groupby(self._new_answers, itemgetter(0)):
            _, records, decision_types, features, times_s = zip(*answers, strict=True)
            block = self._get_open_block(model, is_final=False)
            block.add_rows(records, b"".join(decision_types), features, times_s)
        for model, deliveries in groupby(self._new_final_records, itemgetter(0)):
            _, records, row_lists, times_s = zip(*deliveries, strict=True)
            block, rows = self._get_open_block(model, is_final=True), list(chain(*row_lists))
            block.add_rows(records, bytes(map(_get_decision_type, rows)), map(_get_features, rows), times_s)
            missing_values = [math.nan] * block.width
            values = [row.model_probabilities or (*row.probabilities, *missing_values) for row in rows]
            block.model_probabilities += b"".join(starmap(struct.Struct(f"<{2 * block.width}f").pack, values))
        self._new_bytes = 0
        self._new_answers.clear()
        self._new_final_records.clear()
        return self._blocks

    def replace_record(self, record: bytes) -> None:
        """Replace the final record that has the request ID of `record`, which has become late or an error."""
        request_id, size_bytes = int.from_bytes(record[:8], "little"), len(record)
        for block in reversed(self.list_blocks()):
            if (index := block.index_rows().get(request_id, AMBIGUOUS)) != AMBIGUOUS:
                span = slice(index * size_bytes, (index + 1) * size_bytes)
                [(_, is_provisional, _)] = split_records(block.width, bytes(block.records[span]))
                if block.is_final or not is_provisional:
                    block.records[span] = record
                    return

    def find_rows(self, request_ids: Sequence[int]) -> dict[int, tuple[Block, int]]:
        """By index in `request_ids`, return the block and the row index, or AMBIGUOUS, of each ID in the window."""
        self.list_blocks()
        ids = np.array([max(request_id, 0) for request_id in request_ids], np.uint64)
        matches = [(index, self._indexed_blocks[key], row) for index, key, row in self._index.find_rows(ids)]
        for block in self._open_blocks.values():
            if not block.is_final:
                rows = block.index_rows()
                matches += [(index, block, rows[key]) for index, key in enumerate(request_ids) if key in rows]
        found: dict[int, tuple[Block, int]] = {}
        for index, block, row in matches:
            found[index] = block, AMBIGUOUS if index in found else row
        return found

    async def run(self) -> None:
        self._is_running = True
        try:
            while True:
                await asyncio.sleep(SEAL_INTERVAL_S)
                self.seal_blocks()
        finally:
            self._is_running = False

    def seal_blocks(self) -> None:
        """Pass the open blocks to `on_sealed`, and free those that have left the outcome window."""
        now_s, fleet = asyncio.get_running_loop().time(), self._context.fleet
        row_counts = [0 if block.is_final else len(block.decision_types) for block in self.list_blocks()]
        for block in self._open_blocks.values():
            block.sealed_s = now_s
            self._index_block(block)
            self.on_sealed(block)
        self._open_blocks.clear()
        window_s, tower = fleet.decision_log.outcome_window_s, fleet.towers_by_id.get(self._context.node_id)
        peak_rate = max(tower.peak_decisions_per_s if tower else 0, _MIN_PEAK_DECISIONS_PER_S)
        excess_count = sum(row_counts) - _PEAK_MARGIN * peak_rate * window_s
        expiry_s, freed_keys = now_s - window_s if now_s > self._expiry_start_s else -math.inf, set()
        for row_count in row_counts:
            if row_count > excess_count and self._blocks[0].sealed_s > expiry_s:
                break
            excess_count -= row_count
            freed_keys.add(key := self._blocks.popleft().key)
            self._indexed_blocks.pop(key, None)
        self._index.remove_blocks(freed_keys)

    def suspend_expiry(self) -> None:
        """During a handover, an outcome can wait for its decision, which must not expire meanwhile."""
        self._expiry_start_s = math.inf

    def start_restoring(self) -> None:
        self.is_restoring = True
        self.suspend_expiry()

    def finish_restoring(self) -> None:
        self.is_restoring, self._expiry_start_s = False, asyncio.get_running_loop().time() + SEAL_INTERVAL_S

    def encode_window(self) -> Iterator[bytes]:
        """Return the arguments of `restore_block`, with which a successor on this machine accepts outcomes by ID."""
        self.seal_blocks()
        return map(msgspec.msgpack.encode, [block for block in reversed(self._blocks) if not block.is_final])

    def restore_block(self, data: bytes) -> None:
        block = msgspec.msgpack.decode(data, type=Block)
        if self._blocks and self._blocks[0].schema == block.schema:  # Outcomes are grouped by the schema object.
            block.schema = self._blocks[0].schema
        self._blocks.appendleft(block)
        self._index_block(block)

    def _index_block(self, block: Block) -> None:
        block.clear_index()
        if not block.is_final:
            self._indexed_blocks[block.key] = block
            self._index.add_block(block.key, block.get_records()["request_id"])

    def _get_open_block(self, model: ServedModel, is_final: bool) -> Block:
        if (block := self._open_blocks.get((model, is_final))) is None:
            block = self._open_blocks[model, is_final] = Block(model.schema, model.gate.class_count, is_final)
            self._blocks.append(block)
        return block
