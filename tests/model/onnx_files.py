"""Writes ONNX files for tests."""

import onnx
from skl2onnx import to_onnx
from sklearn.ensemble import GradientBoostingClassifier, RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from cellcascade.model.spec import DecisionType
from tests.model.synthetic import draw_rows

CLASSIFIERS = {
    "logistic": lambda: make_pipeline(StandardScaler(), LogisticRegression()),
    "forest": lambda: RandomForestClassifier(5, max_depth=3, random_state=0),
    "boosting": lambda: GradientBoostingClassifier(n_estimators=5, random_state=0),
    "mlp": lambda: MLPClassifier((12,), max_iter=20, random_state=0),
}


def export_classifiers(directory, names):
    rows, classifiers, sources = draw_rows(400), [], []
    for decision_type, name in zip(DecisionType, names, strict=True):
        mask = rows.decision_types == decision_type
        classifiers.append(CLASSIFIERS[name]().fit(rows.features[mask], rows.labels[mask].astype(int)))
        onnx.save(to_onnx(classifiers[-1], rows.features[:1]), directory / f"{decision_type.label}.onnx")
        sources.append(f"{decision_type.label}={directory / decision_type.label}.onnx")
    return classifiers, sources


def write_graph(directory, text):
    onnx.save(onnx.parser.parse_model(f'<ir_version: 8, opset_import: ["": 17]> model {text}'), directory / "m.onnx")
    return [str(directory / "m.onnx")]
