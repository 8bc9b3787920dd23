"""Clients get the actions of the user's model: no step of `publish` or of learning makes them worse."""

import dataclasses
import itertools
from unittest import mock

import numpy as np
import onnx.parser
import pytest
from msgspec import convert, msgpack
from msgspec.structs import replace
from skl2onnx import to_onnx
from sklearn.tree import DecisionTreeClassifier

from cellcascade.background.jobs import run_to_completion
from cellcascade.cli.action_report import report_actions
from cellcascade.config.learning import LearningSettings
from cellcascade.core.validation.model_checks import validate_import
from cellcascade.core.validation.recent_rows import LearningState, weight_equally
from cellcascade.errors import InputError
from cellcascade.lab.bench.quality.fleet import LearningFleet
from cellcascade.model.format.files import read_model, read_model_pair, write_model_pair
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.schema_file import SchemaFile, read_schema_file
from cellcascade.model.onnx.combination import combine_heads
from cellcascade.model.onnx.graph import parse_graph
from cellcascade.model.onnx.training import train_graph
from cellcascade.model.publication import (
    LoadedPair,
    calibrate_pair,
    declare_schema,
    ensure_compatible_schema,
    load_model_pair,
    prepare_model_pair,
)
from cellcascade.model.schema import OutputSpec, create_implicit_schema
from cellcascade.model.serving import gate as gate_module
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import DecisionType, Gate, Head, LabelledRows, ModelPair
from cellcascade.model.training.action_costs import compare_costs, find_regression
from cellcascade.model.training.distillation import attach_fallback_models
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.row_filter import mark_trainable_rows
from cellcascade.model.training.scores import summarize_scores
from cellcascade.model.training.update import compute_update
from tests.model.onnx.test_combination import load_onto
from tests.model.onnx_files import write_graph
from tests.model.rare_class import declare_costs, draw_rare_rows, import_classifier, write_classifier
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair

SETTINGS, COSTS = LearningSettings(), [[0, 1], [8, 0]]
NEIGHBOUR_COSTS = [[0, 1, 1.2], [5, 0, 0.1], [5, 0.1, 0]]
MASKED_OUTPUTS = {
    "logits": "handoff = Where(is_available, scores, lowest)",
    "softmax": "logits = Where(is_available, scores, lowest) handoff = Softmax(logits)",
    "product": "all = Softmax(scores) kept = Mul(all, flags) total = ReduceSum(kept, one) handoff = Div(kept, total)",
    "reshaped": "logits = Where(is_available, scores, lowest) all = Softmax(logits) handoff = Flatten(all)",
    "ensemble": """logits = Where(is_available, scores, lowest) doubled = Add(logits, logits) first = Softmax(logits)
        second = Softmax(doubled) handoff = Mean(first, second)""",
    "one versus rest": """logits = Where(is_available, scores, lowest) all = Sigmoid(logits) total = ReduceSum(all, one)
        handoff = Div(all, total)""",
}


def import_graph(directory, text, costs=None):
    sources = write_graph(directory, text)
    pair = prepare_model_pair(*read_model_pair(sources, sources), SETTINGS)
    return declare_costs(pair, costs) if costs else pair


def draw_handoff_rows(row_count, seed):
    """A tenth are handoffs. Only the first two features predict them."""
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((row_count, 4), np.float32)
    labels = features[:, :2].sum(axis=1) - 2.85 > generator.logistic(size=row_count)
    return LabelledRows(np.zeros(row_count, np.uint8), features, labels.astype(np.uint8))


def import_overconfident_pair(directory):
    """Its mean probability is right. Only its adapter learns, as with trees."""
    text = """(float[N, 4] x) => (float[N, 1] handoff) <float[4] w = {1.25, 1.25, 0.75, -0.75}, float b = {-3.5},
        int64[1] one = {1}> { terms = Mul(x, w) total = ReduceSum(terms, one) handoff = Add(total, b) }"""
    return import_graph(directory, text, COSTS)


def measure_cost(pair, rows):
    return np.array(COSTS)[rows.labels, PairAnswers(pair, rows).choose_actions().indices].mean()


def test_calibration_of_an_overconfident_model_finds_no_weights_and_raises_no_cost(tmp_path):
    pair, rows = import_overconfident_pair(tmp_path), draw_handoff_rows(8000, seed=0)
    calibrated = calibrate_pair(pair, rows, SETTINGS)
    assert calibrated.gates[0].tower_class_weights == () and measure_cost(calibrated, rows) <= measure_cost(pair, rows)


def test_learning_finds_no_weights_in_an_overconfident_model_and_raises_no_cost(tmp_path):
    fleet, seeds = LearningFleet(pair := import_overconfident_pair(tmp_path)), itertools.count(1)
    for _ in range(4):
        learned = fleet.run_period([draw_handoff_rows(128, next(seeds)) for _ in range(64)])
    rows = draw_handoff_rows(20000, seed=0)
    assert learned.gates[0].tower_class_weights == () and measure_cost(learned, rows) < 1.02 * measure_cost(pair, rows)


def test_stored_temperature_that_raises_the_cost_is_replaced(tmp_path):
    pair, rows = import_overconfident_pair(tmp_path), draw_handoff_rows(8000, seed=0)
    stored = replace(pair.gates[0], tower_temperature=2.5, hub_temperature=2.5, tower_class_weights=(0.8, 2.4))
    calibrated = calibrate_pair(dataclasses.replace(pair, gates=(stored,)), rows, SETTINGS)
    assert measure_cost(calibrated, rows) <= measure_cost(pair, rows)


def import_tree(directory, max_depth, class_weight=None, seed=100):
    rows = draw_handoff_rows(4000, seed)
    tree = DecisionTreeClassifier(max_depth=max_depth, class_weight=class_weight, random_state=0)
    onnx.save(to_onnx(tree.fit(rows.features, rows.labels.astype(int)), rows.features[:1]), directory / "tree.onnx")
    sources = [f"handoff={directory / 'tree.onnx'}"]
    return prepare_model_pair(*read_model_pair(sources, sources), SETTINGS)


def test_temperature_from_few_rows_raises_no_cost_on_other_rows(tmp_path):
    pair, rows = declare_costs(import_tree(tmp_path, max_depth=12), COSTS), draw_handoff_rows(10000, seed=99)
    calibrated = (calibrate_pair(pair, draw_handoff_rows(400, seed), SETTINGS) for seed in range(12))
    assert max(measure_cost(item, rows) for item in calibrated) < 1.05 * measure_cost(pair, rows)


@pytest.mark.parametrize("max_depth", [7, 10, 12])
@pytest.mark.parametrize("class_weight", [None, {0: 1, 1: 10}])
def test_class_weights_of_a_deep_tree_are_measured(tmp_path, max_depth, class_weight):
    pair = calibrate_pair(import_tree(tmp_path, max_depth, class_weight), draw_handoff_rows(4000, seed=0), SETTINGS)
    assert bool(pair.gates[0].tower_class_weights) == bool(class_weight)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/deep-tree-loses-class-weights.md")
def test_class_weights_of_trees_with_mostly_pure_leaves_are_measured(tmp_path):
    for seed in range(100, 110):
        pair = import_tree(tmp_path, max_depth=12, class_weight={0: 1, 1: 10}, seed=seed)
        assert calibrate_pair(pair, draw_handoff_rows(4000, seed=0), SETTINGS).gates[0].tower_class_weights


def test_learning_measures_the_class_weights_of_a_deep_tree(tmp_path):
    fleet = LearningFleet(import_tree(tmp_path, max_depth=10, class_weight={0: 1, 1: 10}))
    assert fleet.run_period([draw_handoff_rows(256, seed) for seed in range(16)]).gates[0].tower_class_weights


def import_masking_pair(directory, form):
    """The features are a level for each class, and then whether each class is available."""
    text = f"""(float[N, 6] x) => (float[N, 3] handoff) <int64[3] levels = {{0, 1, 2}}, int64[2] others = {{4, 5}},
        float half = {{0.5}}, float lowest = {{-1e9}}, int64[1] one = {{1}}, int64[4] pads = {{0, 1, 0, 0}},
        float unit = {{1}}> {{
        scores = Gather<axis = 1>(x, levels) values = Gather<axis = 1>(x, others) padded = Pad(values, pads, unit)
        is_available = Greater(padded, half) flags = Cast<to = 1>(is_available) {MASKED_OUTPUTS[form]} }}"""
    return import_graph(directory, text, NEIGHBOUR_COSTS)


def draw_masked_rows(row_count, seed, available_share=0.7):
    generator = np.random.default_rng(seed)
    flags = generator.random((row_count, 3)) < [1, available_share, available_share]
    levels = generator.standard_normal((row_count, 3))
    labels = np.where(flags, levels + generator.gumbel(size=levels.shape), -np.inf).argmax(axis=1)
    return LabelledRows(np.zeros(row_count, np.uint8), np.float32(np.hstack([levels, flags])), labels.astype(np.uint8))


@pytest.mark.parametrize("form", MASKED_OUTPUTS)
def test_masked_class_is_never_the_action(tmp_path, form):
    rows = draw_masked_rows(2000, seed=0)
    pair = calibrate_pair(import_masking_pair(tmp_path, form), rows, SETTINGS)
    answers, gate = PairAnswers(pair, rows), ConfidenceGate(pair.tower.spec.heads, pair.gates, pair.schema)
    logits = np.where(rows.features[:, 3:], rows.features[:, :3], -np.inf)
    served = [answer[2] for answer in gate.answer_rows(logits, rows.decision_types.tolist(), rows.features)]
    for actions in (served, *(answers.choose_actions(name).indices for name in answers.probabilities)):
        assert rows.features[np.arange(len(rows)), 3 + np.array(actions)].all()
    assert pair.gates[0].has_masked_classes and not pair.gates[0].fallback


COMPLEMENT = "q = Sub(unit, p) handoff = Concat<axis = 1>(q, p)"
BOTH_LOGITS = "other = Mul(score, zero) both = Concat<axis = 1>(other, logit) all = Softmax(both)"
PENALTY = "penalty = Where(is_available, zero, lowest)"
BINARY_OUTPUTS = {
    "sigmoid": (1, "handoff = Sigmoid(logit)"),
    "masked probability": (2, f"all = Sigmoid(score) p = Where(is_available, all, zero) {COMPLEMENT}"),
    "sigmoid and complement": (2, f"p = Sigmoid(logit) {COMPLEMENT}"),
    "softmax column": (1, f"{BOTH_LOGITS} handoff = Gather<axis = 1>(all, one)"),
    "split softmax": (1, f"{BOTH_LOGITS} q, handoff = Split<axis = 1>(all, sizes)"),
    "softmax column and complement": (2, f"{BOTH_LOGITS} p = Gather<axis = 1>(all, one) {COMPLEMENT}"),
    "ensemble": (1, "doubled = Add(logit, logit) a = Sigmoid(logit) b = Sigmoid(doubled) handoff = Mean(a, b)"),
    "mask in a bias": (2, f"{PENALTY} z = Gemm(x, weight, penalty) p = Sigmoid(z) {COMPLEMENT}"),
    "calibrating layer": (2, f"z = Gemm(logit, gain) p = Sigmoid(z) {COMPLEMENT}"),
    "L1 norm": (
        2,
        """other = Neg(logit) both = Concat<axis = 1>(other, logit) all = Sigmoid(both)
        ratio = LpNormalization<p = 1>(all) total = ReduceSum(ratio, one) handoff = Div(ratio, total)""",
    ),
    "exponential": (2, f"{BOTH_LOGITS} logarithms = LogSoftmax(both) handoff = Exp(logarithms)"),
    "mask in a weight": (
        2,
        f"barred = Not(is_available) bit = Cast<to = 1>(barred) "
        f"inputs = Concat<axis = 1>(score, bit) z = MatMul(inputs, masking) p = Sigmoid(z) {COMPLEMENT}",
    ),
}


def import_binary_pair(directory, column_count, output, lowest="-1e9"):
    """The first feature times the weight is the logit. A last feature of 1 or more masks the handoff."""
    text = f"""(float[N, 4] x) => (float[N, {column_count}] handoff) <int64[1] one = {{1}}, int64[1] last = {{3}},
        float lowest = {{{lowest}}}, float zero = {{0}}, float unit = {{1}}, float[4, 1] weight = {{1, 0, 0, 0}},
        float[2, 1] masking = {{1, -1e9}}, int64[2] sizes = {{1, 1}}, float[1, 1] gain = {{1.5}}> {{
        score = MatMul(x, weight) flag = Gather<axis = 1>(x, last) is_available = Less(flag, unit)
        logit = Where(is_available, score, lowest) {output} }}"""
    return import_graph(directory, text)


@pytest.mark.parametrize("form", BINARY_OUTPUTS)
def test_mask_of_a_binary_model_prevents_a_fallback_model(tmp_path, form):
    pair = import_binary_pair(tmp_path, *BINARY_OUTPUTS[form])
    (gate,) = attach_fallback_models(pair, draw_handoff_rows(1000, seed=0)).gates
    assert gate.has_masked_classes and not gate.fallback


def test_layers_before_an_added_mask_stay_trainable(tmp_path):
    output = f"{PENALTY} z = Add(score, penalty) p = Sigmoid(z) {COMPLEMENT}"
    tower, rows = import_binary_pair(tmp_path, 2, output).tower, draw_handoff_rows(64, seed=0)
    assert tower.spec.list_onnx_trainable_names() == ["weight"]
    update = run_to_completion(compute_update(tower, train_graph, [rows], 0.1))
    assert np.isfinite(update).all() and update.any()


@pytest.mark.parametrize("lowest", ["-1e9", "-inf"])
@pytest.mark.parametrize("form", [form for form in BINARY_OUTPUTS if form != "masked probability"])
def test_rounded_probability_of_a_binary_model_is_no_mask(tmp_path, form, lowest):
    tower = import_binary_pair(tmp_path, *BINARY_OUTPUTS[form], lowest).tower
    logits = compute_all_logits(tower, np.float32([[-400, 0, 0, 0], [400, 0, 0, 0], [400, 0, 0, 1]]))
    assert (np.ptp(logits, axis=1) >= 1000).tolist() == [False, False, True] and logits[2].argmax() == 0


@pytest.mark.parametrize("operator", ["MatMul", "Gemm"])
def test_mask_passes_a_matrix_product_of_probabilities(tmp_path, operator):
    text = f"""(float[N, 2] x) => (float[N, 1] handoff) <int64[2] first = {{0, 0}}, int64[1] last = {{1}},
        float lowest = {{-1e9}}, float unit = {{1}}, float[2, 1] shares = {{0.25, 0.75}}> {{
        scores = Gather<axis = 1>(x, first) flag = Gather<axis = 1>(x, last) is_available = Less(flag, unit)
        logits = Where(is_available, scores, lowest) members = Sigmoid(logits)
        handoff = {operator}(members, shares) }}"""
    sources, schema_path = write_graph(tmp_path, text), tmp_path / "schema.toml"
    schema_path.write_text('outputs.handoff.kind = "probabilities"')
    pair = prepare_model_pair(*read_model_pair(sources, sources, schema_file=read_schema_file(schema_path)), SETTINGS)
    logits = compute_all_logits(pair.tower, np.float32([[-400, 0], [400, 0], [400, 1]]))
    assert (np.ptp(logits, axis=1) >= 1000).tolist() == [False, False, True] and logits[2].argmax() == 0


@pytest.mark.parametrize(
    "logit", ["z = Identity(score)", "h = Relu(score) deep = MatMul(h, gain) z = Add(score, deep)"]
)
def test_model_that_cannot_mask_gets_no_nodes_for_masks(tmp_path, logit):
    tower = import_binary_pair(tmp_path, 2, f"{logit} p = Sigmoid(z) {COMPLEMENT}").tower
    assert "Where" not in {node.op_type for node in parse_graph(tower).graph.node}


@pytest.mark.parametrize("temperature", [0.25, 1, 8])
@pytest.mark.parametrize(("gap", "is_masked"), [(30, False), (100, False), (999, False), (1000, True), (np.inf, True)])
def test_only_the_logit_gap_decides_whether_a_class_is_masked(temperature, gap, is_masked):
    output = OutputSpec("handoff", ("stay", "move", "measure"), ((0, 4, 1), (4, 0, 1), (1, 1, 0)))
    schema = replace(create_implicit_schema(1, {"handoff": 3}), outputs=(output,))
    gates = [Gate(DecisionType.HANDOFF, 0.1, temperature, temperature, hub_weight=1 / 32)]
    gate, logits = ConfidenceGate([Head(DecisionType.HANDOFF, 3)], gates, schema), np.float32([[0, 0, -gap]])
    assert gate.answer_rows(logits, [0], logits)[0][2] == (0 if is_masked else 2)
    (hub,) = gate.compute_hub_probabilities(logits, np.uint8([0])).tolist()
    assert gate.blend_row([0.1, 0.1, 0.8], hub, 0)[2] == pytest.approx(0 if is_masked else 0.775, abs=1e-3)


def test_constant_factor_is_no_mask_in_a_converted_opset(tmp_path):
    text = """<ir_version: 8, opset_import: ["": 11]> model (float[N, 2] x) => (float[N, 2] handoff)
        <float[2] factors = {1, 1}> { votes = Hardmax(x) handoff = Mul(votes, factors) }"""
    onnx.save(onnx.parser.parse_model(text), path := tmp_path / "model.onnx")
    logits = compute_all_logits(read_model([str(path)]).model, np.float32([[1, 0]]))
    assert logits[0, 1] == pytest.approx(np.log(1e-6))


def test_blend_keeps_the_mask_of_either_model():
    gate = ConfidenceGate([Head(DecisionType.HANDOFF, 3)], [Gate(DecisionType.HANDOFF, 0.1, 1, 1, hub_weight=0.5)])
    masked, unmasked = [0.5, 0.5, 0.0], [0.01, 0.01, 0.98]
    assert gate.blend_row(masked, unmasked, 0) == gate.blend_row(unmasked, masked, 0) == [0.5, 0.5, 0]


def test_mask_in_the_last_rows_prevents_a_fallback_model_for_good(tmp_path):
    rows = draw_masked_rows(6000, seed=0, available_share=1)
    rows.features[-20:, 4] = 0
    pair = attach_fallback_models(import_masking_pair(tmp_path, "logits"), rows)
    assert not attach_fallback_models(pair, select_rows(rows, slice(5000))).gates[0].fallback


def test_outlying_value_is_no_mask():
    pair, rows = get_trained_pair(), draw_rows(1000)
    rows.features[:4, 0] = 1e8
    pair = dataclasses.replace(pair, gates=tuple(replace(gate, fallback=b"") for gate in pair.gates))
    assert not any(gate.has_masked_classes for gate in attach_fallback_models(pair, rows).gates)


def test_costs_of_many_classes_are_not_multiplied_in_python(monkeypatch):
    costs = np.abs(np.subtract.outer(range(128), range(128))).astype(float)
    output = OutputSpec("handoff", tuple(map(str, range(128))), tuple(map(tuple, costs.tolist())))
    schema = replace(create_implicit_schema(1, {"handoff": 128}), outputs=(output,))
    gate = ConfidenceGate([Head(DecisionType.HANDOFF, 128)], [Gate(DecisionType.HANDOFF, 0.1, 1, 1)], schema)
    probabilities = np.random.default_rng(0).dirichlet(np.ones(128), 20)
    monkeypatch.setattr(gate_module, "mul", None)
    assert np.array_equal(gate.choose_actions(probabilities, np.zeros(20, np.uint8)), (probabilities @ costs).argmin(1))


def test_failed_rows_are_never_scored_as_right(tmp_path):
    text = """(float[N, 1] x) => (float[N, 2] handoff) <float[2] w = {1, -1}> { y = %s(x) handoff = Mul(y, w) }"""
    rows = LabelledRows(np.zeros(400, np.uint8), np.float32([[4], [-4]] * 200), np.zeros(400, np.uint8))
    failing, total = (PairAnswers(import_graph(tmp_path, text % name, COSTS), rows) for name in ("Sqrt", "Abs"))
    assert summarize_scores(failing.compute_scores("cascade")).accuracy == 0.5
    assert find_regression(compare_costs(rows, failing.choose_actions(), total.choose_actions()))


def test_kept_tower_model_keeps_its_weights_and_temperature_on_few_rows(tmp_path):
    released = import_classifier("balanced")
    released = dataclasses.replace(released, gates=(replace(released.gates[0], tower_temperature=1.5),))
    loaded = load_onto(released, hub=[write_classifier(tmp_path / "hub.onnx", None)])
    (gate,) = calibrate_pair(loaded.pair, draw_rare_rows(400, seed=3), SETTINGS, loaded.list_kept_gates()).gates
    assert (gate.tower_class_weights, gate.tower_temperature) == (released.gates[0].tower_class_weights, 1.5)


@pytest.mark.parametrize("row_count", [50, 1000])
@pytest.mark.parametrize("has_new_hub", [False, True])
def test_kept_type_is_not_recalibrated_for_costs_that_are_already_released(row_count, has_new_hub):
    def declare_type_costs(pair, name, costs):
        return declare_schema(pair, convert({"outputs": {name: {"action_costs": costs}}}, SchemaFile))

    released, rows = declare_type_costs(get_trained_pair(), "interference", COSTS), draw_rows(3000, seed=1)
    rows = select_rows(rows, (rows.decision_types == 0) | (rows.decision_types.cumsum() <= row_count))
    kept_gates = load_onto(released).list_kept_gates()
    if has_new_hub:
        del kept_gates[DecisionType.HANDOFF, True]
    pair = released if has_new_hub else declare_type_costs(released, "handoff", NEIGHBOUR_COSTS)
    handoff, interference = calibrate_pair(pair, rows, SETTINGS, kept_gates, released.schema).gates
    assert (interference.threshold, interference.deferral) == (released.gates[1].threshold, released.gates[1].deferral)
    assert handoff.threshold != released.gates[0].threshold


def test_few_rare_rows_do_not_show_that_a_model_has_no_weights():
    pair = import_classifier(None, None)
    gates = [calibrate_pair(pair, draw_rare_rows(row_count), SETTINGS).gates[0] for row_count in (400, 4000)]
    assert [gate.has_provisional_weights for gate in gates] == [True, False]


def test_trained_hub_file_does_not_revert_the_released_costs(tmp_path):
    trained, released = (declare_costs(import_classifier(None), [[0, 1], [cost, 0]]) for cost in (2, 9))
    _, hub_path = write_model_pair(trained, tmp_path, "safetensors")
    assert load_onto(released, hub=[str(hub_path)]).pair.schema == released.schema


TWO_HEADS = """(float[N, 3] x) => (float[N, 2] handoff, float[N, 2] interference) <int64[1] first = {0},
    int64[1] second = {1}, int64 third = {2}, float[1, 2] w = {1, -1}, float[1, 2] v = {-1, 1},
    float[2, 2] table = {0, 1, 1, 0}> {
    a = Gather<axis = 1>(x, first) b = Gather<axis = 1>(x, second) cell = Gather<axis = 1>(x, third)
    index = Cast<to = 7>(cell) offset = Gather(table, index) rate = Div(b, b) scores = MatMul(rate, w)
    handoff = Add(scores, offset) interference = MatMul(a, v) }"""


@pytest.mark.parametrize("file_format", [None, "onnx"])
@pytest.mark.parametrize("trainable_patterns", [(), ("table", "v")])
def test_undefined_head_affects_neither_the_answers_nor_the_training_of_the_other(
    tmp_path, file_format, trainable_patterns
):
    sources = write_graph(tmp_path, TWO_HEADS)
    pair = prepare_model_pair(*read_model_pair(sources, sources, trainable_patterns), SETTINGS)
    if file_format:
        sources = ([str(path)] for path in write_model_pair(pair, tmp_path, file_format))
        pair = prepare_model_pair(*read_model_pair(*sources), SETTINGS)
    rows = LabelledRows(np.uint8([1, 1, 0, 0]), np.float32([[1, 0, 0], [1, 1, 9]] * 2), np.zeros(4, np.uint8))
    assert mark_trainable_rows(pair.tower, rows).tolist() == [True, True, False, False]
    with np.errstate(over="raise", invalid="raise"):
        update = run_to_completion(compute_update(pair.tower, train_graph, [select_rows(rows, slice(2))], 0.1))
    assert np.isfinite(update).all() and np.abs(update).max() > 0.01


def test_publish_reports_the_calibration_rows_on_which_a_model_fails(tmp_path):
    rows = LabelledRows(np.uint8([1, 1, 0, 0]), np.float32([[1, 0, 0], [1, 1, 1]] * 2), np.zeros(4, np.uint8))
    fields, text = report_actions(import_graph(tmp_path, TWO_HEADS), mock.Mock(manifest=None), None, rows)
    assert fields["failed_row_counts"] == {"tower handoff": 1, "hub handoff": 1} and "fails on 1 calibration" in text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/one-head-fails-the-other.md")
def test_index_inside_a_branch_fails_only_its_own_head(tmp_path):
    branch = """offset = If(always) <then_branch = a () => (float[N, 2] p) { p = Gather(table, index) },
        else_branch = b () => (float[N, 2] q) { q = Gather(table, index) }>"""
    text = TWO_HEADS.replace("offset = Gather(table, index)", branch).replace(
        "<int64[1] first", "<bool always = {1}, int64[1] first"
    )
    rows = LabelledRows(np.uint8([1]), np.float32([[1, 1, 9]]), np.uint8([0]))
    assert mark_trainable_rows(import_graph(tmp_path, text).tower, rows).all()


def test_decision_type_can_be_removed_only_on_purpose():
    current, state = get_trained_pair(), LearningState()
    state.add_round(1, weight_equally(draw_rows(2000)), current, 2000)
    models = (combine_heads({HEADS[0]: model}, None) for model in (current.tower, current.hub))
    arguments = ModelPair(*models, current.gates[:1]), current, msgpack.encode(state), SETTINGS
    removed_types = LoadedPair(arguments[0], current.schema, {}).list_removed_types()
    assert removed_types == (DecisionType.INTERFERENCE,)
    validate_import(*arguments, removed_types=removed_types)
    with pytest.raises(InputError, match="no interference output"):
        validate_import(*arguments)


def test_shorter_head_ignores_nan_in_the_other():
    softmax = HeadSoftmax(HEADS)
    assert softmax.compute_probabilities(np.float32([[np.nan] * 3 + [0, 0]]), np.uint8([1])).tolist() == [[0.5, 0.5, 0]]


def test_default_of_a_new_category_is_one_that_the_model_knows(tmp_path):
    categories = 3, 7, 20, 78
    text = f"""(float[N, 2] x) => (float[N, 2] handoff) <float[2, 2] w = {{1, 0, 0, 1}}, int64[1] second = {{1}},
        float[{len(categories)}] known = {{{str(categories)[1:-1]}}}, int64[1] one = {{1}}> {{
        band = Gather<axis = 1>(x, second) is_equal = Equal(band, known) matches = Cast<to = 7>(is_equal)
        count = ReduceSum(matches, one) quotient = Div(one, count) offset = Cast<to = 1>(quotient)
        scores = MatMul(x, w) handoff = Add(scores, offset) }}"""
    features = np.float32(np.column_stack([np.linspace(0, 1, 400), np.resize(categories, 400)]))
    rows, sources = (
        LabelledRows(np.zeros(400, np.uint8), features, np.zeros(400, np.uint8)),
        write_graph(tmp_path, text),
    )
    pair = prepare_model_pair(*read_model_pair(sources, sources, read_rows=lambda _: rows), SETTINGS)
    current = create_implicit_schema(1, {"handoff": 2})
    assert ensure_compatible_schema(pair, current, rows).schema.inputs[0].defaults == (20,)
    declared = declare_schema(pair, convert({"inputs": {"features": {"defaults": [4]}}}, SchemaFile))
    with pytest.raises(InputError, match="the tower model fails on 400 of 400 handoff calibration rows"):
        ensure_compatible_schema(declared, current, rows)


def test_one_file_for_both_models_proves_the_class_order(tmp_path):
    first, second = (write_classifier(tmp_path / f"{seed}.onnx", None, seed) for seed in (0, 1))
    for hub, expected in ((first, ()), (second, (DecisionType.HANDOFF,))):
        assert (
            load_model_pair([first], [hub], SchemaFile(), None, SETTINGS, lambda: None).list_unproven_types()
            == expected
        )
