"""Random pairs keep the user's actions and masks, and their decision types stay independent through a `publish`."""

import itertools

import numpy as np
import onnx
import pytest
from msgspec import convert
from onnx import helper, numpy_helper
from scipy.special import softmax
from skl2onnx import to_onnx
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import RobustScaler
from sklearn.tree import DecisionTreeClassifier

from cellcascade.background.jobs import run_to_completion
from cellcascade.config.learning import LearningSettings
from cellcascade.model.format.rows import concatenate_rows, select_rows
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.publication import calibrate_pair, load_model_pair
from cellcascade.model.serving.gate import FAILED_ACTION
from cellcascade.model.spec import DecisionType, LabelledRows
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.row_filter import mark_trainable_rows
from cellcascade.model.training.update import compute_update, select_trainer

pytestmark = pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning", "ignore::DeprecationWarning")

SETTINGS = LearningSettings()
CLASSIFIERS = {
    "tree": lambda weights: DecisionTreeClassifier(max_depth=8, class_weight=weights, random_state=0),
    "mlp": lambda _: make_pipeline(
        RobustScaler(), MLPClassifier((32,), learning_rate_init=0.02, max_iter=60, random_state=0)
    ),
    "linear": lambda weights: make_pipeline(RobustScaler(), LogisticRegression(class_weight=weights)),
}
FLAG_COLUMN, CELL_COLUMN, CELL_COUNT = 6, 7, 10


class Task:
    """One decision type. Its last class may be masked where FLAG_COLUMN is 0."""

    def __init__(self, decision_type, generator):
        self.decision_type, self.generator = decision_type, generator
        self.class_count, self.has_mask = generator.integers(2, 5), generator.random() < 0.5
        self.weight = generator.normal(size=(3, self.class_count)) * 0.8
        self.bias = -generator.uniform(1, 3.5, self.class_count) * (np.arange(self.class_count) > 0)
        self.costs = generator.uniform(0.1, 1.5, (self.class_count,) * 2).round(2)
        self.costs[1:, 0] = generator.integers(2, 20)
        np.fill_diagonal(self.costs, 0)

    def draw_rows(self, row_count):
        features = self.generator.standard_normal((row_count, 8), np.float32)
        features[self.generator.random(row_count) < 0.05, 5] = -999
        features[:, FLAG_COLUMN] = self.generator.random(row_count) < 0.7
        # Interference requests name cells that the handoff models do not know.
        features[:, CELL_COLUMN] = self.generator.integers(CELL_COUNT, size=row_count) + 100 * self.decision_type
        logits = self.compute_logits(features)
        labels = (logits + self.generator.gumbel(size=logits.shape)).argmax(axis=1)
        return LabelledRows(np.full(row_count, self.decision_type, np.uint8), features, labels.astype(np.uint8))

    def compute_logits(self, features):
        return np.where(self.mark_masked_actions(features), -np.inf, features[:, :3] @ self.weight + self.bias)

    def mark_masked_actions(self, features):
        return np.outer(self.has_mask & (features[:, FLAG_COLUMN] == 0), np.eye(self.class_count, dtype=bool)[-1])

    def write_model(self, path, family):
        """Return the source, and a function that gives the framework's own unmasked actions of least expected cost."""
        rows = self.draw_rows(1000)
        classifier = CLASSIFIERS[family]("balanced" if self.generator.random() < 0.3 else None)
        classifier.fit(rows.features, rows.labels.astype(int))
        onnx.save(self._wrap_graph(to_onnx(classifier, rows.features[:1], options={"zipmap": False})), path)

        def choose_actions(features):
            is_masked = self.mark_masked_actions(features)
            probabilities = (classifier.predict_proba(features) + 1e-6) * ~is_masked
            return np.where(is_masked, np.inf, probabilities @ self.costs).argmin(axis=1)

        return f"{self.decision_type.label}={path}", choose_actions

    def _wrap_graph(self, proto):
        """Add the mask, and for handoff a factor of 1 from a table of cells."""
        last_class = np.eye(self.class_count, dtype=np.float32)[-1] * self.has_mask
        tensors = {"flag_column": [FLAG_COLUMN], "cell_column": [CELL_COLUMN], "axis": [1], "tiny": np.float32(1e-6)}
        tensors |= {
            "last": last_class,
            "others": 1 - last_class,
            "table": np.ones(CELL_COUNT + 100 * self.decision_type, np.float32),
        }
        proto.graph.initializer.extend(
            numpy_helper.from_array(np.array(value), name) for name, value in tensors.items()
        )
        proto.graph.node.extend(
            [
                helper.make_node("Gather", ["X", "flag_column"], ["signed_flag"], axis=1),
                helper.make_node("Abs", ["signed_flag"], ["flag"]),
                helper.make_node("Gather", ["X", "cell_column"], ["cell"], axis=1),
                helper.make_node("Cast", ["cell"], ["cell_index"], to=onnx.TensorProto.INT64),
                helper.make_node("Gather", ["table", "cell_index"], ["factor"]),
                helper.make_node("Mul", ["flag", "last"], ["last_flag"]),
                helper.make_node("Add", ["last_flag", "others"], ["flags"]),
                helper.make_node("Mul", ["flags", "factor"], ["mask"]),
                helper.make_node("Add", ["probabilities", "tiny"], ["positive"]),
                helper.make_node("Mul", ["positive", "mask"], ["masked"]),
                helper.make_node("ReduceSum", ["masked", "axis"], ["total"]),
                helper.make_node("Div", ["masked", "total"], ["scores"]),
            ]
        )
        proto.graph.ClearField("output")
        proto.graph.output.append(helper.make_tensor_value_info("scores", onnx.TensorProto.FLOAT, [None, None]))
        next(item for item in proto.opset_import if not item.domain).version = 17
        return proto


def publish_pair(tower, hub, rows, released=None, schema_file=None):
    def fetch_model(role):
        return getattr(released, role), released.gates

    arguments = schema_file or SchemaFile(), None, SETTINGS, lambda: released and released.schema
    loaded = load_model_pair(tower, hub, *arguments, fetch_model=fetch_model)
    return calibrate_pair(loaded.pair, rows, SETTINGS, loaded.list_kept_gates())


def check_actions(pair, task, rows, choose_own_actions):
    actions = PairAnswers(pair, rows).choose_actions().indices
    assert FAILED_ACTION not in actions
    assert not task.mark_masked_actions(rows.features)[np.arange(len(rows)), actions].any()
    by_label = (task.costs[:, actions] - task.costs[:, choose_own_actions(rows.features)]).T
    probabilities = softmax(task.compute_logits(rows.features), axis=1)
    variances = (probabilities * by_label**2).sum(axis=1) - (probabilities * by_label).sum(axis=1) ** 2
    assert by_label[np.arange(len(rows)), rows.labels].sum() <= 3 * np.sqrt(variances.sum())


@pytest.mark.parametrize("seed", range(9))
def test_publish_keeps_the_actions_the_masks_and_the_other_decision_type(tmp_path, seed):
    generator, paths = np.random.default_rng(seed), (tmp_path / f"{index}.onnx" for index in itertools.count())
    tower_family, hub_family = list(itertools.product(CLASSIFIERS, repeat=2))[seed % 9]
    tasks = [Task(decision_type, generator) for decision_type in DecisionType]
    tower, choosers = zip(*(task.write_model(next(paths), tower_family) for task in tasks), strict=True)
    hub = [task.write_model(next(paths), hub_family)[0] for task in tasks]
    parts = [task.draw_rows(2000) for task in tasks]
    outputs = {task.decision_type.label: {"action_costs": task.costs.tolist()} for task in tasks}

    released = publish_pair(tower, hub, concatenate_rows(parts), schema_file=convert({"outputs": outputs}, SchemaFile))

    for arguments in zip(tasks, parts, choosers, strict=True):
        check_actions(released, *arguments)

    source, choose_own_actions = tasks[0].write_model(next(paths), hub_family)
    rows = tasks[0].draw_rows(generator.choice([400, 2000]))
    other_rows = tasks[1].draw_rows(generator.choice([0, 50, 500]))

    pair = publish_pair([source], [source] * (seed % 2), concatenate_rows([rows, other_rows]), released)

    check_actions(pair, tasks[0], rows, choose_own_actions)
    new, old = (PairAnswers(item, parts[1]) for item in (pair, released))
    np.testing.assert_allclose(new.probabilities["cascade"], old.probabilities["cascade"], atol=1e-5)
    assert pair.schema == released.schema
    assert pair.gates[1].tower_class_weights == released.gates[1].tower_class_weights
    assert seed % 2 or pair.gates[0].hub_class_weights == released.gates[0].hub_class_weights
    assert mark_trainable_rows(pair.tower, parts[1]).all()
    batches = [select_rows(parts[1], slice(64))]
    update = run_to_completion(compute_update(pair.tower, select_trainer(pair.tower, None), batches, 0.05))
    assert np.isfinite(update).all() and np.abs(update).max() > 1e-4
