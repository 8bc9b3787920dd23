"""Fetches and decodes the records of a tower's decision log."""

import asyncio
import dataclasses
import itertools
import math
import secrets
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.admin.core_client import DEFAULT_TIMEOUT_S, RETRY_INTERVAL_S
from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.link.rpc import RetryLaterError, Transport, UnreachableError
from cellcascade.model.client_schema import map_class_names
from cellcascade.model.schema import Schema
from cellcascade.model.spec import DecisionType
from cellcascade.protocol.client import DecisionFlag, FallbackReason, Source
from cellcascade.telemetry.decision_messages import (
    QUERY_DECISIONS,
    DecisionAnswer,
    DecisionQuery,
    get_input_dtype,
    get_record_dtype,
    unpack_rows,
)


@dataclasses.dataclass
class Replay:
    generation: int
    source: Source
    action: int
    action_name: str
    probabilities: list[float]
    tower_confidence: float


@dataclasses.dataclass
class DecisionRecord:
    """Has the fields of the client's `Decision`, with the label that the tower sent."""

    time_ms: int
    request_id: int
    decision_type: DecisionType
    generation: int
    source: Source
    reason: FallbackReason
    action: int
    action_name: str
    probabilities: list[float]
    tower_confidence: float
    class_names: tuple[str, ...]
    flags: DecisionFlag
    tower_probabilities: list[float] | None
    """None if the fallback model has answered instead."""
    hub_probabilities: list[float] | None
    schema: Schema
    features: NDArray[np.float32] | None
    """The inputs as a row of `schema`, if the tower has stored them."""
    replay: Replay | None = None


async def fetch_answer(transport: Transport, site_ids: Sequence[str], query: DecisionQuery) -> DecisionAnswer:
    """Try each site in turn, because the tower's hub may reach only one. Retry while no site is reachable."""
    loop, errors = asyncio.get_running_loop(), dict[str, Exception]()
    end_s = loop.time() + DEFAULT_TIMEOUT_S
    for site_id in itertools.cycle(site_ids):
        if site_id in errors:
            if loop.time() > end_s or not all(isinstance(error, UnreachableError) for error in errors.values()):
                break
            await asyncio.sleep(RETRY_INTERVAL_S)
        query, data = msgspec.structs.replace(query, id=secrets.randbits(63)), b""
        try:
            while not data:
                data = await transport.call_method(site_id, QUERY_DECISIONS, query)
                end_s = loop.time() + DEFAULT_TIMEOUT_S
            answer = msgspec.msgpack.decode(data, type=DecisionAnswer)
        except (RetryLaterError, UnreachableError, *DECODE_ERRORS) as error:
            errors[site_id] = error
            continue
        if answer.error:
            raise InputError(f"tower {query.tower_id} cannot answer: {answer.error}")
        return answer
    raise UnreachableError("; ".join(f"{site_id}: {error}" for site_id, error in errors.items()))


def decode_records(answer: DecisionAnswer) -> list[DecisionRecord]:
    """Return the records in the order of their times."""
    records = []
    for group in answer.groups:
        rows, names = unpack_rows(group.records, get_record_dtype(group.schema)), map_class_names(group.schema)
        inputs: Any = unpack_rows(group.inputs, get_input_dtype(group.schema)) if group.inputs else [None] * len(rows)
        for (decision, time_ms, decision_type, both), features in zip(rows.tolist(), inputs, strict=True):
            request_id, generation, confidence, _, source, reason, action, class_count, flags, _, values = decision
            probabilities, (tower, hub) = values[:class_count].tolist(), both[:, :class_count].tolist()
            if math.isnan(hub[0]):
                tower, hub = None if flags & DecisionFlag.FALLBACK_MODEL else probabilities, None
            records.append(
                DecisionRecord(
                    *(time_ms, request_id, DecisionType(decision_type), generation),
                    *(Source(source), FallbackReason(reason), action, names[decision_type][action]),
                    *(probabilities, confidence, names[decision_type], DecisionFlag(flags)),
                    tower_probabilities=tower,
                    hub_probabilities=hub,
                    schema=group.schema,
                    features=features,
                )
            )
    return sorted(records, key=lambda record: (record.time_ms, record.request_id))
