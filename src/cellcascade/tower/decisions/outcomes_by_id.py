"""Turns labels that name a recent decision into labelled rows. This module performs no I/O."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.client_schema import ClientSchema
from cellcascade.model.schema import Schema
from cellcascade.model.schema_change import convert_features
from cellcascade.model.spec import LabelledRows
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import MAX_OUTCOME_ID_COUNT
from cellcascade.protocol.request_ids import MIN_UNIQUE_ID
from cellcascade.tower.decisions.history import AMBIGUOUS, Block, DecisionHistory

_MAX_LISTED_ID_COUNT = 3


class OutcomeResolver:
    def __init__(
        self, context: NodeContext, history: DecisionHistory, add_outcomes: Callable[[LabelledRows], None]
    ) -> None:
        self._context = context
        self._history = history
        self._add_outcomes = add_outcomes
        self._deferred_calls: list[Callable[[], int]] | None = None

    @contextlib.contextmanager
    def defer_outcomes(self) -> Iterator[None]:
        """Accept all IDs while a predecessor's window is restored, and then use them. Their errors are only counted."""
        calls = self._deferred_calls = []
        try:
            yield
        finally:
            self._deferred_calls = None
            for add_labels in calls:
                try:
                    add_labels()
                except InputError:
                    self._context.metrics["client_errors_total:invalid_outcome"] += 1

    def add_labels(
        self,
        schema: Schema,
        client_schema: ClientSchema,
        request_ids: Sequence[int],
        labels: NDArray[np.uint8],
        decision_type: int | None = None,
    ) -> int:
        """Pass on each new outcome as a row of the active `schema`, and return the number of those rows.

        Raise InputError for the IDs that cannot be used. The others count, and repeating them has no effect.
        """
        if len(request_ids) != len(labels) or len(labels) > MAX_OUTCOME_ID_COUNT:
            raise InputError(
                f"the outcomes have {len(request_ids)} request IDs and {len(labels)} labels; "
                f"expected equal numbers up to {MAX_OUTCOME_ID_COUNT}"
            )
        if self._deferred_calls is not None:
            arguments = schema, client_schema, request_ids, labels, decision_type
            self._deferred_calls.append(partial(self.add_labels, *arguments))
            return len(labels)
        failed_ids, row_count = defaultdict[str, list[int]](list), 0
        for block, matches in self._find_rows(request_ids, decision_type, failed_ids).items():
            indices, positions = map(list, zip(*matches, strict=True))
            types = np.frombuffer(block.decision_types, np.uint8)[indices]
            classes = labels[positions].astype(np.int16)
            if client_schema.class_names or client_schema.ignore_unknown:
                classes = client_schema.map_labels(schema, types, labels[positions])
            new_labels: dict[int, int] = {}
            for (index, position), label in zip(matches, classes.tolist(), strict=True):
                if label >= 0 and label != (block.labels.get(index, new_labels.get(index, label))):
                    failed_ids["already have another label"].append(request_ids[position])
                elif label >= 0 and index not in block.labels:
                    new_labels[index] = label
            if new_labels:
                self._add_outcomes(_build_rows(block, schema, new_labels))
                block.labels |= new_labels
                row_count += len(new_labels)
        if failed_ids:
            problems = [f"{len(ids)} {text}, such as {ids[:_MAX_LISTED_ID_COUNT]}" for text, ids in failed_ids.items()]
            raise InputError(f"of {len(labels)} request IDs, {'; '.join(problems)}. Any others were accepted")
        return row_count

    def _find_rows(
        self, request_ids: Sequence[int], decision_type: int | None, failed_ids: defaultdict[str, list[int]]
    ) -> dict[Block, list[tuple[int, int]]]:
        """Return pairs of an index in the block and one in `request_ids`. Add the other IDs to `failed_ids`."""
        tables = [(block, block.index_rows()) for block in self._history.list_blocks() if not block.is_final]
        matches = defaultdict[Block, list[tuple[int, int]]](list)
        for position, request_id in enumerate(request_ids):
            found = [(block, indices[request_id]) for block, indices in tables if request_id in indices]
            if request_id < MIN_UNIQUE_ID:
                problem = f"are below {MIN_UNIQUE_ID}, where other connections may use them too"
            elif not found:
                window_s = self._context.fleet.decision_log.outcome_window_s
                problem = f"have expired or are unknown (decision_log.outcome_window_s is {window_s:g})"
                self._context.metrics["expired_outcomes_total"] += 1
            elif len(found) > 1 or found[0][1] == AMBIGUOUS:
                problem = "belong to several decisions"
            elif decision_type not in (None, found[0][0].decision_types[found[0][1]]):
                problem = "belong to another decision type"
            else:
                matches[found[0][0]].append((found[0][1], position))
                continue
            failed_ids[problem].append(request_id)
        return matches


def _build_rows(block: Block, schema: Schema, labels: dict[int, int]) -> LabelledRows:
    """`labels` are by row index. After a change of the schema, inputs and values are mapped by name."""
    indices = list(labels)
    features = np.frombuffer(block.features, np.float32).reshape(-1, block.schema.column_count)[indices]
    if block.schema.inputs != schema.inputs:
        features = convert_features(features, block.schema, schema)
    types = np.frombuffer(block.decision_types, np.uint8)[indices]
    return LabelledRows(types, features, np.array(list(labels.values()), np.uint8))
