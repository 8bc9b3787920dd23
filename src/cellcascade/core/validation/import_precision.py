"""Completes, on the fleet's recent rows, the precision checks for which `publish` may have had no real rows."""

import dataclasses

from cellcascade.core.validation.recent_rows import decode_state
from cellcascade.errors import InputError
from cellcascade.model.hardware import measure_precision_loss
from cellcascade.model.spec import ModelPair
from cellcascade.model.training.calibration import MIN_CALIBRATION_ROWS
from cellcascade.model.training.precision import LIMITS_TEXT, fit_row_encodings

_MAX_ROWS = 4096


def validate_import_precision(pair: ModelPair, state: bytes | None, skip_validation: bool) -> ModelPair:
    """Return `pair` with a validated row encoding. Raise InputError if its reduced precision exceeds the limits."""
    rows = decode_state(state).get_rows(pair)[:_MAX_ROWS].rows
    if len(rows) < MIN_CALIBRATION_ROWS:
        return pair
    for role, model in (("tower", pair.tower), ("hub", pair.hub)):
        if model.spec.precision != "float32" and not skip_validation:
            loss = measure_precision_loss(pair, role == "hub", rows)
            if not loss.limit_ratio <= 1:
                raise InputError(
                    f"on the fleet's recent rows, {model.spec.precision} in the {role} model {loss}; "
                    f"{LIMITS_TEXT}. Publish it with --{role}-precision float32"
                )
    if all(gate.row_encoding for gate in pair.gates):
        return pair
    return dataclasses.replace(pair, gates=fit_row_encodings(pair, rows))
