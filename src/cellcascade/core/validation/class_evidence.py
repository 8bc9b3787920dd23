"""Requires evidence that the two models of an import order their classes alike, if `publish` had none."""

from collections.abc import Collection

import numpy as np

from cellcascade.core.validation.model_checks import check_trusted_rows
from cellcascade.core.validation.model_cost import compute_row_limit
from cellcascade.core.validation.recent_rows import decode_state
from cellcascade.errors import InputError
from cellcascade.model.format.rows import concatenate_rows, select_rows
from cellcascade.model.spec import DecisionType, ModelPair
from cellcascade.model.training.class_order import MIN_LABELLED_ROWS, check_labelled_order, has_matching_answers
from cellcascade.model.training.pair import draw_probe_features

_PROBE_ROW_COUNT = 512
_MAX_ROW_COUNT = 4096


def check_class_evidence(
    pair: ModelPair, decision_types: Collection[DecisionType], samples: bytes | None, trusted_rows: bytes | None
) -> None:
    """Raise InputError unless labelled rows, or else the answers to synthetic rows, show each type's class order."""
    if not (heads := [head for head in pair.tower.spec.heads if head.decision_type in decision_types]):
        return
    trusted = [] if trusted_rows is None else [check_trusted_rows(trusted_rows, pair)]
    rows = concatenate_rows([*trusted, decode_state(samples).get_rows(pair).rows])
    row_limit = min(max(compute_row_limit(pair.tower, pair.hub), 4 * MIN_LABELLED_ROWS), _MAX_ROW_COUNT)
    for head in heads:
        own_rows = select_rows(rows, np.flatnonzero(rows.decision_types == head.decision_type)[:row_limit])
        if check_labelled_order(pair, head, own_rows):
            continue
        if not has_matching_answers(pair, head, draw_probe_features(pair, _PROBE_ROW_COUNT)):
            raise InputError(
                f"nothing shows that the two models order their {head.decision_type.label} classes alike: the files do "
                "not both name them, the core's labelled rows are too few, and the models' "
                "answers to synthetic rows do not match. Publish the pair with --calibration-rows"
            )
