"""Counts the actions that an import changes, which `publish` prints."""

import contextlib

import numpy as np

from cellcascade.core.validation.model_cost import compute_row_limit
from cellcascade.core.validation.recent_rows import decode_state, weight_equally
from cellcascade.core.validation.row_conversion import convert_rows
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import ActionChanges, RowSource
from cellcascade.model.format.rows import allocate_rows, decode_rows, has_schema, select_rows
from cellcascade.model.schema import Schema
from cellcascade.model.spec import DecisionType, LabelledRows, ModelPair
from cellcascade.model.training.action_costs import map_actions, map_classes
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.pair import draw_probe_features

_MAX_ROWS = 4096
_MIN_ROWS = 100


def count_fleet_changes(
    pair: ModelPair, current: ModelPair, state: bytes | None, trusted_rows: bytes | None
) -> ActionChanges | None:
    """Count on the core's own rows. Without enough of them, only a built-in model states the range of its features."""
    sources: dict[RowSource, LabelledRows] = {"recent": decode_state(state).get_rows(current).rows}
    if trusted_rows is not None and has_schema(trusted_rows, current.schema):
        sources["trusted"] = decode_rows(trusted_rows)
    if current.hub.spec.kind == "mlp":
        sources["synthetic"] = rows = allocate_rows(_MAX_ROWS // 4, current.hub.spec.feature_count)
        rows.features[:] = draw_probe_features(current, len(rows))
    results = (count_action_changes(pair, current, rows, current.schema, source) for source, rows in sources.items())
    return next(filter(None, results), None)


def count_action_changes(
    pair: ModelPair, current: ModelPair, rows: LabelledRows, schema: Schema, source: RowSource
) -> ActionChanges | None:
    """Return None if `rows`, which have `schema`, are too few or lack inputs of either pair.

    A decision type without rows of its own is counted on those of the other types.
    """
    rows, counts = select_rows(rows, np.random.default_rng(0).permutation(len(rows))), {}
    row_limit = min(_MAX_ROWS, compute_row_limit(pair.tower, pair.hub, current.tower, current.hub))
    with contextlib.suppress(InputError):
        for decision_type in sorted(_list_types(pair) & _list_types(current)) if len(rows) >= _MIN_ROWS else ():
            mask = rows.decision_types == decision_type
            features = rows.features[mask if mask.sum() >= _MIN_ROWS else slice(None)][:row_limit]
            types, labels = np.full(len(features), decision_type, np.uint8), np.zeros(len(features), np.uint8)
            part = weight_equally(LabelledRows(types, features, labels))
            new, old = (
                PairAnswers(item, convert_rows(part, schema, item.schema)[1].rows).choose_actions()
                for item in (pair, current)
            )
            indices = map_classes(*(item.schema.get_output(decision_type.label) for item in (old, new)))
            if len(new.indices) == len(old.indices) > 0:
                changed_count = int((map_actions(old.indices, indices) != new.indices).sum())
                counts[decision_type.label] = changed_count, len(features)
    return ActionChanges(source, counts) if counts else None


def _list_types(pair: ModelPair) -> set[DecisionType]:
    return {gate.decision_type for gate in pair.gates}
