import dataclasses

import numpy as np
import pytest

from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model import hardware
from cellcascade.model.format.files import KeptModel, read_model_pair, write_model_pair
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.tensors import replace_spec, replace_tensors
from cellcascade.model.hardware import Requirement, select_hardware
from cellcascade.model.input_profile import add_calibration_profiles
from cellcascade.model.litert.runtime import LiteRtRuntime
from cellcascade.model.publication import prepare_model_pair
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import DecisionType, ModelPair
from cellcascade.model.training.precision import ReferenceAnswers
from tests.model.onnx.test_combination import load_onto
from tests.model.synthetic import HEADS, draw_rows

ROWS = draw_rows(2000)
FAST, SLOW, TOO_SLOW = ModelCost(1e-4, 1e-5), ModelCost(1e-3, 1e-3), ModelCost(0.1, 1e-2)


def create_model(seed, outlier_scale):
    """With a large `outlier_scale`, one activation dominates each row's int8 scale. The outputs do not change."""
    model = create_mlp((8, 256, 256), HEADS, seed)
    first, second = model.tensors["layer0.weight"].copy(), model.tensors["layer1.weight"].copy()
    first[:, 0] *= outlier_scale
    second[0] /= outlier_scale
    return replace_tensors(model, {"layer0.weight": first, "layer1.weight": second})


def import_pair(directory, outlier_scale=1.0):
    pair = ModelPair(create_model(0, outlier_scale), create_model(1, outlier_scale), ())
    sources = ([str(path)] for path in write_model_pair(pair, directory, "onnx"))
    return prepare_model_pair(*read_model_pair(*sources), LearningSettings())


def set_costs(monkeypatch, *costs):
    remaining_costs = iter(costs)
    monkeypatch.setattr(hardware, "measure_cost", lambda *_, **__: next(remaining_costs))


@pytest.mark.parametrize(
    ("for_hub", "costs", "expected"),
    [
        (False, [FAST], ("cpu", "float32")),
        (False, [SLOW, FAST], ("cpu", "int8")),
        (True, [SLOW, SLOW], ("cpu", "float32")),
        (True, [TOO_SLOW, SLOW], ("cpu", "int8")),
        (True, [TOO_SLOW, TOO_SLOW], ("gpu", "float16")),
    ],
)
def test_selection_follows_the_cost_and_keeps_the_weights_trainable(tmp_path, monkeypatch, for_hub, costs, expected):
    if "gpu" in expected:
        pytest.importorskip("torch")
    pair = import_pair(tmp_path)
    set_costs(monkeypatch, *costs)
    model, _, notes, _ = select_hardware(pair, for_hub, Requirement(4000), ROWS)
    assert (model.spec.device, model.spec.precision) == expected
    assert model.spec.tensors == (pair.hub if for_hub else pair.tower).spec.tensors
    assert all(tensor.trainable for tensor in model.spec.tensors)
    assert any("of the actions" in note for note in notes) == (expected[1] != "float32")
    assert isinstance(load_runtime(model), LiteRtRuntime) == ("LiteRT serves it" in notes) == (expected[1] == "int8")


def test_inaccurate_quantization_is_not_used(tmp_path, monkeypatch):
    pair = import_pair(tmp_path, outlier_scale=1000)
    set_costs(monkeypatch, SLOW, FAST, SLOW, FAST, TOO_SLOW, FAST)
    model, _, notes, _ = select_hardware(pair, False, Requirement(4000), ROWS)
    assert model.spec.precision == "float32" and notes[-1].startswith("not used: int8")
    for requirement, message in [
        (Requirement(4000, "int8"), "the limits are"),
        (Requirement(4000), "110.0 ms for one row"),
    ]:
        with pytest.raises(InputError, match=message):
            select_hardware(pair, False, requirement, ROWS)


@pytest.mark.parametrize(("cpu_count", "expected_fixed_s"), [(8, 0.007), (2, 0.002)])
def test_hub_model_that_needs_threads_stays_on_cpus(tmp_path, monkeypatch, cpu_count, expected_fixed_s):
    pair = import_pair(tmp_path)
    monkeypatch.setattr(hardware, "_THREADED_TIMING_COUNT", 1)
    monkeypatch.setattr(hardware.os, "sched_getaffinity", lambda _: range(cpu_count))
    set_costs(monkeypatch, TOO_SLOW, TOO_SLOW, ModelCost(0.05, 2e-3), ModelCost(0.007, 3e-4))
    model, cost, notes, thread_count = select_hardware(pair, True, Requirement(4000, core_count=8), ROWS)
    assert (model.spec.device, model.spec.precision, thread_count) == ("cpu", "int8", 7)
    assert cost.fixed_s == pytest.approx(expected_fixed_s)
    assert any("extrapolated" in note for note in notes) == (cpu_count < 7)


def test_int8_is_not_chosen_on_rows_of_an_unknown_scale(tmp_path, monkeypatch):
    pair = import_pair(tmp_path)
    profiled = dataclasses.replace(pair, gates=add_calibration_profiles(pair.gates, pair.schema, ROWS))
    for item, rows, expected in [
        (pair, None, "float32"),
        (pair, select_rows(ROWS, ROWS.decision_types == 0), "float32"),
        (profiled, None, "int8"),
    ]:
        set_costs(monkeypatch, SLOW, FAST)
        assert select_hardware(item, False, Requirement(4000), rows).model.spec.precision == expected


@pytest.mark.parametrize(("precision", "costs"), [("float32", [SLOW, FAST]), ("int8", [FAST, FAST])])
def test_kept_decision_type_keeps_its_precision(tmp_path, monkeypatch, precision, costs):
    pair = import_pair(tmp_path)
    kept = KeptModel(replace_spec(pair.tower, precision=precision), pair.gates, (DecisionType.INTERFERENCE,))
    set_costs(monkeypatch, *costs)
    assert select_hardware(pair, False, Requirement(4000, kept=kept), ROWS).model.spec.precision == precision


def test_kept_decision_type_stays_on_litert(tmp_path):
    pair = import_pair(tmp_path)
    sources = [f"{item.label}={tmp_path / 'tower.onnx'}" for item in DecisionType]
    pair = dataclasses.replace(pair, tower=read_model_pair(sources, sources)[0].model)
    pair = dataclasses.replace(pair, tower=select_hardware(pair, False, Requirement(1, "int8"), ROWS).model)
    loaded = load_onto(pair, tower=sources[:1])
    model = select_hardware(loaded.pair, False, Requirement(1, kept=loaded.models["tower"].kept), ROWS).model
    assert isinstance(load_runtime(model), LiteRtRuntime)


def test_precision_limits_apply_to_the_worst_decision_type(tmp_path):
    pair = import_pair(tmp_path)
    reference = ReferenceAnswers(pair, ROWS, runtime := load_runtime(pair.tower), for_hub=False)
    logits = runtime.compute_logits(reference.rows.features) + np.float32([0, 0, 0, 0, 0.05])
    assert reference.compare_logits(logits) == reference.compare_by_type(logits)[DecisionType.INTERFERENCE]
