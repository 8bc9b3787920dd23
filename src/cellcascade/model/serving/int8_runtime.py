"""Assigns an int8 model to LiteRT if its translation is verified, and otherwise to ONNX Runtime."""

import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.litert.marker import set_litert_marker
from cellcascade.model.litert.runtime import LiteRtError, load_library
from cellcascade.model.schema import MAX_FEATURE_MAGNITUDE
from cellcascade.model.serving.runtime import compute_all_logits, load_runtime
from cellcascade.model.spec import Floats, Model

_ROW_COUNT, _EXTREME_ROW_COUNT = 96, 16
_BATCH_SIZES = (1, 2, 5, 17)
_MAX_ERROR_RATIO = 1.5
"""Relative to ONNX Runtime's error in int8. The same weights give a ratio near 1."""
_MAX_BATCH_DIFFERENCE = 1e-5


def select_int8_runtime(model: Model, features: Floats, keeps_onnx_runtime: bool = False) -> tuple[Model, str]:
    """Return `model` in int8, and a note that names its runtime. `features` are typical rows."""
    model = set_litert_marker(replace_spec(model, precision="int8"), is_set=False)
    try:
        if keeps_onnx_runtime:
            raise InputError("it serves the kept decision type, whose answers must not change")
        if model.graph is None or load_library() is None:
            raise InputError("LiteRT needs an ONNX model, and its library on this machine")
        _verify_litert(marked := set_litert_marker(model, is_set=True), model, features)
    except (InputError, LiteRtError) as error:
        return model, f"ONNX Runtime serves it, in up to twice the time of LiteRT: {error}"
    return marked, "LiteRT serves it"


def _verify_litert(marked: Model, unmarked: Model, features: Floats) -> None:
    """Raise InputError unless LiteRT answers as close to float32 as ONNX Runtime does, in batches of any size."""
    random, runtime = np.random.default_rng(0), load_runtime(marked)
    extreme_rows = random.uniform(-1, 1, (_EXTREME_ROW_COUNT, features.shape[1])) * MAX_FEATURE_MAGNITUDE
    rows = np.vstack([extreme_rows, random.choice(features, _ROW_COUNT)], dtype=np.float32)
    logits = runtime.compute_logits(rows)
    parts = [runtime.compute_logits(rows[-size:]) for size in _BATCH_SIZES]
    del runtime
    if not all(np.allclose(part, logits[-len(part) :], 0, _MAX_BATCH_DIFFERENCE, equal_nan=True) for part in parts):
        raise InputError("LiteRT's answers depend on the batch size")
    expected = compute_all_logits(replace_spec(unmarked, precision="float32"), rows)
    if not (np.isfinite(expected).all() and np.isfinite(logits).all()):
        raise InputError(f"the model overflows for features of up to {MAX_FEATURE_MAGNITUDE:g}")
    error, limit = (
        np.abs(values - expected)[_EXTREME_ROW_COUNT:].mean() for values in (logits, compute_all_logits(unmarked, rows))
    )
    if not error <= _MAX_ERROR_RATIO * limit:
        raise InputError(f"LiteRT's logits differ from float32 by {error:.2g}, and ONNX Runtime's by {limit:.2g}")
