"""A tower's history and log on a directory, with a wall clock that the test sets."""

import asyncio
import dataclasses
from collections import Counter

import msgspec
import numpy as np

from cellcascade.admin.decision_records import decode_records
from cellcascade.config.decision_log import DecisionLogSettings
from cellcascade.protocol.client import FallbackReason, Source, get_decision_dtype
from cellcascade.storage.file_disk import FileDisk
from cellcascade.telemetry.decision_messages import MAX_RECORD_COUNT, DecisionQuery
from cellcascade.tower.decisions.history import DecisionHistory
from cellcascade.tower.log.responder import QueryResponder
from cellcascade.tower.log.writer import DecisionLog
from tests.cascade import CLASS_COUNT, create_context, draw_features, load_served_model

START_S = 1_800_000_000
"""The start of an hour."""
MODEL = load_served_model(1, for_hub=False)


@dataclasses.dataclass
class LoggingTower:
    directory: object
    time_s: float = START_S
    next_id: int = 1 << 40

    async def start_process(self, has_predecessor=False, **settings):
        self.context = context = create_context()
        context.disk, context.get_unix_time_s = FileDisk(self.directory), lambda: self.time_s
        self.set_settings(**settings)
        self.history = DecisionHistory(context)
        self.log = DecisionLog(context, self.history)
        self.log.has_predecessor = has_predecessor
        self._tasks = [asyncio.create_task(component.run()) for component in (self.history, self.log)]
        await asyncio.sleep(0)

    async def stop_process(self):
        for task in self._tasks:
            task.cancel()
        results = await asyncio.gather(*self._tasks, return_exceptions=True)
        assert all(isinstance(result, asyncio.CancelledError) for result in results), results

    def set_settings(self, **settings):
        decision_log = DecisionLogSettings(**{"min_free_mb": 0} | settings)
        self.context.set_fleet(msgspec.structs.replace(self.context.fleet, decision_log=decision_log))

    def add_decisions(self, row_count=1000):
        """Add a second of decisions: 2% have the rare action 1, and another 5% are fallbacks. Return their IDs."""
        records, features = np.zeros(row_count, get_decision_dtype(CLASS_COUNT)), draw_features(row_count, self.next_id)
        records["request_id"] = request_ids = range(self.next_id, self.next_id + row_count)
        records["generation"], records["source"], records["class_count"] = 1, Source.LOCAL, CLASS_COUNT
        records["probabilities"], records["action"][::50] = np.abs(features[:, :CLASS_COUNT]), 1
        records["source"][1::20], records["reason"][1::20] = Source.LOCAL_FALLBACK, FallbackReason.LOCAL_DEADLINE
        self.history.add_answers(MODEL, records.tobytes(), bytes(row_count), features.tobytes())
        self.time_s, self.next_id = self.time_s + 1, request_ids.stop
        return request_ids

    async def write_batches(self, batch_count):
        for _ in range(batch_count):
            self.add_decisions()
            assert await self.log.wait_for_flush(20)

    async def query_log(self, **fields):
        """Return the answer and its records."""
        query = DecisionQuery(1, "tower", **{"limit": MAX_RECORD_COUNT} | fields)
        answer = await QueryResponder(self.context, None, self.log, lambda query: True)._build_answer(query)
        return answer, decode_records(answer)

    def measure_size(self, pattern="*"):
        return sum(path.stat().st_size for path in (self.directory / "decisions").glob(pattern))


def count_classes(records):
    return Counter(
        "rare_action" if item.action else "ordinary" if item.source is Source.LOCAL else "escalation_or_fallback"
        for item in records
    )
