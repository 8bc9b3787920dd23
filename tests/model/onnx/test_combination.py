"""A publication of one model or one decision type keeps the other answers of the released generation."""

import numpy as np
import pytest

from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model_pair, write_model_pair
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.format.tensors import replace_trainable_vector
from cellcascade.model.publication import calibrate_pair, load_model_pair, prepare_model_pair
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import ModelPair
from cellcascade.model.training.distillation import replace_teacher
from cellcascade.model.training.update import select_trainer
from tests.model.gradient_check import assert_step_follows_gradient
from tests.model.onnx_files import export_classifiers, write_graph
from tests.model.synthetic import draw_rows, get_trained_pair

pytestmark = pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning", "ignore::DeprecationWarning")

SETTINGS, ROWS = LearningSettings(), draw_rows(64, seed=1)
HANDOFF, INTERFERENCE = slice(0, 3), slice(3, 5)


def load_onto(released, tower=(), hub=()):
    def fetch_model(role):
        return getattr(released, role), released.gates

    return load_model_pair(tower, hub, SchemaFile(), None, SETTINGS, lambda: released.schema, fetch_model=fetch_model)


def import_learned_pair(sources):
    pair = prepare_model_pair(*read_model_pair(sources, sources), SETTINGS)
    model = replace_trainable_vector(pair.hub, np.linspace(-1, 1, pair.hub.spec.parameter_count, dtype=np.float32))
    return ModelPair(model, model, pair.gates)


def assert_equal_logits(first, second, columns):
    logits = (compute_all_logits(model, ROWS.features)[:, columns] for model in (first, second))
    np.testing.assert_allclose(*logits, atol=1e-4)


@pytest.mark.parametrize("kind", ["mlp", "onnx"])
def test_new_decision_type_leaves_the_other_one_unchanged_and_both_keep_learning(tmp_path, kind):
    released = get_trained_pair()
    if kind == "onnx":
        released = import_learned_pair(export_classifiers(tmp_path, ("mlp", "forest"))[1])
    sources = export_classifiers(tmp_path, ("logistic", "logistic"))[1]
    expected = read_model_pair(sources, sources)[0].model
    pair = load_onto(released, sources[:1], sources[:1]).pair
    for role in ("tower", "hub"):
        assert_equal_logits(model := getattr(pair, role), expected, HANDOFF)
        assert_equal_logits(model, getattr(released, role), INTERFERENCE)
        trainable_scopes = {name.partition(".")[0] for name in model.spec.list_onnx_trainable_names()}
        assert trainable_scopes == {"handoff", "interference"}
        assert_step_follows_gradient(model, select_trainer(model, None), ROWS)
    assert pair.gates[1] == replace_teacher(released.gates[1], pair.tower)


def test_alternating_publications_do_not_enlarge_the_model(tmp_path):
    pair = import_learned_pair(export_classifiers(tmp_path, ("forest", "logistic"))[1])
    sources, sizes = export_classifiers(tmp_path, ("logistic", "logistic"))[1], []
    pair = load_onto(pair, sources[:1]).pair
    assert b"TreeEnsemble" not in pair.tower.graph
    for index in (1, 0, 0, 1, 1, 0):
        pair = load_onto(pair, [sources[index]]).pair
        sizes.append(pair.tower.spec.size_bytes)
    assert len(set(sizes)) == 1


def test_omitted_model_is_the_released_one(tmp_path):
    released, sources = get_trained_pair(), export_classifiers(tmp_path, ("logistic", "logistic"))[1]
    assert load_onto(released, hub=sources).pair.tower.spec == released.tower.spec
    assert load_onto(released, tower=sources).pair.hub.spec == released.hub.spec
    assert load_onto(released).pair.gates == released.gates


def test_combined_model_can_be_exported_and_published_again(tmp_path):
    sources = export_classifiers(tmp_path, ("logistic", "logistic"))[1]
    pair = load_onto(get_trained_pair(), sources[:1], sources[:1]).pair
    paths = write_model_pair(pair, tmp_path / "exported", "onnx")
    again = load_onto(pair, [f"interference={paths[0]}"], [str(paths[1])]).pair
    assert_equal_logits(again.tower, pair.tower, slice(None))
    assert again.hub.spec.parameter_count == pair.hub.spec.parameter_count


def test_calibration_rows_are_needed_only_for_the_decision_types_that_change(tmp_path):
    released, rows = get_trained_pair(), draw_rows(2000, seed=2)
    loaded = load_onto(released, export_classifiers(tmp_path, ("logistic", "logistic"))[1][:1])
    handoff_rows, other_rows = (select_rows(rows, rows.decision_types == index) for index in (0, 1))
    gates = (calibrated := calibrate_pair(loaded.pair, handoff_rows, SETTINGS, loaded.list_kept_gates())).gates
    assert (
        gates[1] == replace_teacher(released.gates[1], calibrated.tower)
        and gates[0].threshold != loaded.pair.gates[0].threshold
    )
    with pytest.raises(InputError, match="needs 400 handoff rows"):
        calibrate_pair(loaded.pair, other_rows, SETTINGS, loaded.list_kept_gates())


def test_file_that_does_not_fit_the_released_models_is_refused_by_name(tmp_path):
    sources = write_graph(tmp_path, "(float[N,9] x) => (float[N,9] handoff) { handoff = Relu(x) }")
    with pytest.raises(InputError, match="the released hub model"):
        load_onto(get_trained_pair(), sources)


def test_first_publication_needs_both_models(tmp_path):
    sources = export_classifiers(tmp_path, ("logistic", "logistic"))[1]
    with pytest.raises(InputError, match="no released generation"):
        load_model_pair(sources, (), SchemaFile(), None, SETTINGS, lambda: None, fetch_model=pytest.fail)
