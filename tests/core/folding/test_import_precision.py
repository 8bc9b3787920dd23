import dataclasses

import pytest

from cellcascade.core.validation.import_precision import validate_import_precision
from cellcascade.core.validation.model_checks import validate_learned_pair
from cellcascade.core.validation.recent_rows import decode_state
from cellcascade.errors import InputError
from cellcascade.model.format.rows import encode_rows
from cellcascade.model.format.tensors import replace_spec
from tests.model.synthetic import draw_rows
from tests.model.test_hardware import import_pair


def test_import_without_calibration_rows_is_checked_on_the_recent_rows(tmp_path):
    pair = import_pair(tmp_path, outlier_scale=1000)
    state = encode_rows(draw_rows(1000), pair.schema)
    assert validate_import_precision(pair, None, skip_validation=False) is pair
    assert all(gate.row_encoding for gate in validate_import_precision(pair, state, skip_validation=False).gates)
    pair = dataclasses.replace(pair, hub=replace_spec(pair.hub, precision="int8"))
    with pytest.raises(InputError, match="int8 in the hub model changes"):
        validate_import_precision(pair, state, skip_validation=False)


def test_float16_is_checked_on_the_recent_rows_of_imports_and_learned_pairs(tmp_path):
    accurate, inaccurate = (
        dataclasses.replace(pair, hub=replace_spec(pair.hub, precision="float16", device="gpu"))
        for pair in (import_pair(tmp_path / "accurate"), import_pair(tmp_path / "inaccurate", outlier_scale=1e8))
    )
    state = encode_rows(draw_rows(1000), accurate.schema)
    validate_import_precision(accurate, state, skip_validation=False)
    with pytest.raises(InputError, match="float16 in the hub model changes"):
        validate_import_precision(inaccurate, state, skip_validation=False)
    with pytest.raises(InputError, match="float16 in the hub model changes"):
        validate_learned_pair(inaccurate, accurate, decode_state(state).get_rows(accurate))
