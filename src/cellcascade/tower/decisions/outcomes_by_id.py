"""Turns labels that name a recent decision into labelled rows. This module performs no I/O."""

from collections import defaultdict
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.client_schema import ClientSchema, map_class_names
from cellcascade.model.format.rows import concatenate_rows
from cellcascade.model.schema import Schema
from cellcascade.model.schema_change import convert_features
from cellcascade.model.spec import LabelledRows
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import MAX_OUTCOME_ID_COUNT
from cellcascade.protocol.request_ids import MIN_UNIQUE_ID
from cellcascade.tower.decisions.history import AMBIGUOUS, Block, DecisionHistory

RESTORE_POLL_INTERVAL_S = 0.01
_MAX_LISTED_ID_COUNT = 3

Location = tuple[Block, int]
"""A decision's block and row index."""


class OutcomeResolver:
    def __init__(
        self, context: NodeContext, history: DecisionHistory, add_outcomes: Callable[[LabelledRows], None]
    ) -> None:
        self._context = context
        self._history = history
        self._add_outcomes = add_outcomes

    def must_wait(self, request_ids: Sequence[int]) -> bool:
        """Return whether the decision of one of `request_ids` may yet arrive from a predecessor."""
        history, id_count = self._history, len(request_ids)
        return (
            history.is_restoring and id_count <= MAX_OUTCOME_ID_COUNT and len(history.find_rows(request_ids)) < id_count
        )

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
        An invalid label raises InputError before any outcome counts.
        """
        if len(request_ids) != len(labels) or len(labels) > MAX_OUTCOME_ID_COUNT:
            raise InputError(
                f"the outcomes have {len(request_ids)} request IDs and {len(labels)} labels; "
                f"expected equal numbers up to {MAX_OUTCOME_ID_COUNT}"
            )
        failed_ids = defaultdict[str, list[int]](list)
        locations = self._find_rows(request_ids, decision_type, failed_ids)
        labels_by_schema = defaultdict[int, dict[Location, tuple[int, int]]](dict)
        for index, label in zip(locations, _map_labels(schema, client_schema, locations, labels), strict=True):
            block, row = location = locations[index]
            new_labels = labels_by_schema[id(block.schema)]
            if label >= 0 and label != block.labels.get(row, new_labels.get(location, (label,))[0]):
                failed_ids["already have another label"].append(request_ids[index])
            elif label >= 0 and row not in block.labels:
                new_labels[location] = label, request_ids[index]
        parts, accepted = [], dict[Location, tuple[int, int]]()
        for new_labels in filter(None, labels_by_schema.values()):
            try:
                parts.append(_build_rows(schema, new_labels))
                accepted |= new_labels
            except InputError as error:
                failed_ids[f"have inputs of an earlier schema ({error})"] += [key for _, key in new_labels.values()]
        if accepted:
            self._add_outcomes(parts[0] if len(parts) == 1 else concatenate_rows(parts))
        for (block, row), (label, _) in accepted.items():
            block.labels[row] = label
        if failed_ids:
            problems = [f"{len(ids)} {text}, such as {ids[:_MAX_LISTED_ID_COUNT]}" for text, ids in failed_ids.items()]
            raise InputError(f"of {len(labels)} request IDs, {'; '.join(problems)}. Any others were accepted")
        return len(accepted)

    def _find_rows(
        self, request_ids: Sequence[int], decision_type: int | None, failed_ids: defaultdict[str, list[int]]
    ) -> dict[int, Location]:
        """Return the locations by index in `request_ids`. Add the other IDs to `failed_ids`."""
        found, locations = self._history.find_rows(request_ids), {}
        for index, request_id in enumerate(request_ids):
            if request_id < MIN_UNIQUE_ID:
                problem = f"are below {MIN_UNIQUE_ID}, where other connections may use them too"
            elif (location := found.get(index)) is None:
                window_s = self._context.fleet.decision_log.outcome_window_s
                problem = f"have expired or are unknown (decision_log.outcome_window_s is {window_s:g})"
                self._context.metrics["expired_outcomes_total"] += 1
            elif location[1] == AMBIGUOUS:
                problem = "belong to several decisions"
            elif decision_type not in (None, location[0].decision_types[location[1]]):
                problem = "belong to another decision type"
            else:
                locations[index] = location
                continue
            failed_ids[problem].append(request_id)
        return locations


def _map_labels(
    schema: Schema, client_schema: ClientSchema, locations: dict[int, Location], labels: NDArray[np.uint8]
) -> list[int]:
    """Return the class index for each of `locations`, or -1 if the client discards it. Raise InputError."""
    types, labels = bytes([block.decision_types[row] for block, row in locations.values()]), labels[list(locations)]
    if client_schema.class_names or client_schema.ignore_unknown:
        return list(client_schema.map_labels(schema, np.frombuffer(types, np.uint8), labels).tolist())
    names_by_type, classes = map_class_names(schema), list(labels.tolist())
    for index, decision_type, label in zip(locations, types, classes, strict=True):
        if label >= (class_count := len(names_by_type.get(decision_type, ()))):
            raise InputError(f"row {index} has label {label}; decision type {decision_type} has {class_count} classes")
    return classes


def _build_rows(schema: Schema, labels: dict[Location, tuple[int, int]]) -> LabelledRows:
    """`labels` has a class index and a request ID for each row. Inputs and values are mapped by name."""
    source_schema = next(iter(labels))[0].schema
    row_bytes = 4 * source_schema.column_count
    data = bytearray().join([block.features[row * row_bytes : (row + 1) * row_bytes] for block, row in labels])
    features = np.frombuffer(data, np.float32).reshape(-1, source_schema.column_count)
    if source_schema.inputs != schema.inputs:
        features = convert_features(features, source_schema, schema)
    types = np.array([block.decision_types[row] for block, row in labels], np.uint8)
    return LabelledRows(types, features, np.array([label for label, _ in labels.values()], np.uint8))
