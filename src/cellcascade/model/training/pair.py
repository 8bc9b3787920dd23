"""Trains a first model pair, and checks that a pair can be served."""

import dataclasses
from collections.abc import Callable, Sequence

import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.format.rows import check_rows, select_rows
from cellcascade.model.format.tensors import attach_schema, replace_spec
from cellcascade.model.input_profile import add_calibration_profiles
from cellcascade.model.onnx.example_row import draw_unit_rows, read_example_row
from cellcascade.model.onnx.graph import parse_graph
from cellcascade.model.schema import Schema
from cellcascade.model.serving.heads import mark_defined_rows
from cellcascade.model.serving.mlp import INPUT_OFFSET_NAME, INPUT_SCALE_NAME, create_mlp
from cellcascade.model.serving.runtime import compute_all_logits, load_runtime
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, Gate, Head, LabelledRows, Model, ModelPair
from cellcascade.model.training.calibration import calibrate_gates
from cellcascade.model.training.class_weights import check_class_weights
from cellcascade.model.training.deferral import check_selection
from cellcascade.model.training.fitting import fit_mlp
from cellcascade.model.training.input_transform import InputTransform

_MAX_CALIBRATION_ROWS = 16384
_EXAMPLE_LOG_DEVIATION = 0.1


def train_model_pair(
    rows: LabelledRows,
    heads: Sequence[Head],
    tower_feature_count: int | None = None,
    *,
    tower_widths: Sequence[int] = (64,),
    hub_widths: Sequence[int] = (256, 256),
    escalation_share: float = 0.05,
    step_count: int = 8000,
    seed: int = 0,
    on_step: Callable[[], None] = lambda: None,
    transform: InputTransform | None = None,
    schema: Schema | None = None,
) -> ModelPair:
    """Train two MLPs with the given hidden widths, and calibrate them on rows that are held out of the training.

    A user's raw rows need a `transform`. With one, the result does not depend on the order of `rows`.
    """
    if len(rows) < 2:
        raise InputError(f"training needs at least 2 rows; got {len(rows)}")
    hub_feature_count = rows.features.shape[1]
    if tower_feature_count and tower_feature_count > hub_feature_count:
        raise InputError(f"the tower model would read {tower_feature_count} features; rows have {hub_feature_count}")
    order = np.random.default_rng(seed).permutation(len(rows))
    mlp_rows = rows
    if transform:
        mlp_rows = dataclasses.replace(rows, features=transform.transform_features(rows.features))
        order = np.lexsort((*rows.features.T, *mlp_rows.features.T, rows.labels, rows.decision_types))[order]
    calibration_count = min(len(rows) // 5 + 1, _MAX_CALIBRATION_ROWS)
    training_rows = select_rows(mlp_rows, order[calibration_count:])

    def train_model(feature_count: int, widths: Sequence[int], *, for_hub: bool) -> Model:
        input_count = transform.count_inputs(feature_count) if transform else feature_count
        model = create_mlp((input_count, *widths), heads, seed + 1 if for_hub else seed)
        check_rows(mlp_rows, model.spec)
        model = fit_mlp(model, training_rows, step_count, seed, for_hub, on_step)
        model = transform.wrap_model(model, feature_count) if transform else model
        return attach_schema(model, schema) if schema and schema != model.resolve_schema(hub_feature_count) else model

    tower = train_model(tower_feature_count or hub_feature_count, tower_widths, for_hub=False)
    hub = train_model(hub_feature_count, hub_widths, for_hub=True)
    gates = calibrate_gates(tower, hub, select_rows(rows, order[:calibration_count]), escalation_share)
    gates = add_calibration_profiles(gates, hub.resolve_schema(hub_feature_count), rows)
    return ModelPair(tower, hub, gates)


def check_model_pair(pair: ModelPair) -> None:
    """Raise InputError unless both models run and agree with each other and with the gates."""
    tower, hub = pair.tower.spec, pair.hub.spec
    if tower.heads != hub.heads:
        raise InputError(
            f"the tower model has outputs {_format_heads(tower.heads)}, but the hub model {_format_heads(hub.heads)}"
        )
    if tower.feature_count > hub.feature_count:
        raise InputError(
            f"the tower model reads {tower.feature_count} features, more than the hub model's {hub.feature_count}"
        )
    if [gate.decision_type for gate in pair.gates] != [head.decision_type for head in tower.heads]:
        raise InputError(f"expected one gate for each of the outputs {_format_heads(tower.heads)}")
    for gate, head in zip(pair.gates, tower.heads, strict=True):
        check_class_weights(gate, head.class_count)
        temperatures = (gate.tower_temperature, gate.hub_temperature)
        if not (gate.threshold >= 0 and all(1e-3 <= temperature <= 1e3 for temperature in temperatures)):
            raise InputError(f"{gate} needs a threshold of at least 0 and temperatures from 0.001 to 1000")
        check_selection(gate, hub.feature_count, head.class_count)
        if not 0 < gate.hub_weight <= 1:
            raise InputError(f"the {gate.decision_type.label} gate's hub_weight is {gate.hub_weight}; expected (0, 1]")
    rows = draw_unit_rows(hub.feature_count)
    _check_output(pair.tower, pair.gates, rows, for_hub=False)
    _check_output(pair.hub, pair.gates, rows, for_hub=True)


def draw_probe_features(pair: ModelPair, row_count: int) -> Floats:
    """Return random rows, on the scale of the training rows if the hub model states it. Integer inputs are 0.

    A row that a model does not answer is replaced by one with the signs and integer inputs of its example row.
    """
    rows = np.random.default_rng(0).standard_normal((row_count, pair.hub.spec.feature_count), np.float32)
    if (scale := pair.hub.tensors.get(INPUT_SCALE_NAME)) is not None and scale.shape == rows.shape[1:]:
        rows = rows / np.where(scale == 0, np.inf, scale) + pair.hub.tensors.get(INPUT_OFFSET_NAME, 0)
    is_integer_column = pair.schema.is_integer_column
    factors = np.exp(_EXAMPLE_LOG_DEVIATION * np.where(is_integer_column, np.float32(0), rows.clip(-4, 4)))
    rows = np.where(is_integer_column, np.float32(0), rows)
    for model in (pair.hub, pair.tower):
        if model.spec.kind == "onnx" and (example := read_example_row(parse_graph(model))) is not None:
            logits = compute_all_logits(replace_spec(model, precision="float32"), rows, model is pair.hub)
            is_undefined = ~mark_defined_rows(model.spec.heads, logits)
            rows[is_undefined, : len(example)] = example * factors[is_undefined, : len(example)]
    return rows


def _check_output(model: Model, gates: Sequence[Gate], rows: Floats, for_hub: bool) -> None:
    role = "hub" if for_hub else "tower"
    try:
        served_model = ServedModel(0, rows.shape[1], gates, model, for_hub, load_runtime(model, for_hub))
        logits = served_model.compute_test_logits(rows)
    except Exception as error:  # The errors of ONNX Runtime have no narrower common base.
        raise InputError(f"the {role} model does not run: {error}") from error
    expected_shape = (len(rows), model.spec.logit_count)
    if logits.shape != expected_shape or logits.dtype != np.float32:
        raise InputError(f"the {role} model returns {logits.dtype} {logits.shape}; expected float32 {expected_shape}")
    trainable = (model.tensors[tensor.name] for tensor in model.spec.tensors if tensor.trainable)
    message = f"the {role} model has NaN or infinite weights or outputs"
    if not all(np.isfinite(array).all() for array in trainable):
        raise InputError(message)
    if not (logits < np.inf).all():  # A logit of -inf excludes a class. Synthetic rows may exclude all of them.
        hint = "; if it is undefined for values in [0, 1), publish it with --calibration-rows"
        raise InputError(message + hint * (model.spec.kind == "onnx"))


def _format_heads(heads: Sequence[Head]) -> str:
    return ", ".join(f"{head.decision_type.label} ({head.class_count} classes)" for head in heads)
