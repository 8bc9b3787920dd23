"""Reads the generations of a core site's archive, and computes their answers in float64."""

from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import onnx
import onnx.reference.op_run
from msgspec import msgpack
from workload import CLASS_COUNT, DECISION_TYPES

GRID = np.dtype([("exponent", "i1"), ("center", "<i2")])
TOLERANCE, INT8_TOLERANCE = 1e-4, 3e-3
"""Of a probability. A float32 rounding error can change the code of an int8 activation."""
MIN_INT8_WEIGHT_COUNT = 65_536
PRIORITY_PER_BIT, EXACT_PRIORITY = 8, 255


class Gate(NamedTuple):
    decision_type: int
    threshold: float
    tower_temperature: float
    hub_temperature: float
    row_encoding: tuple[int, bytes] | None = None
    hub_weight: float = 1.0
    scorer: bytes = b""
    fallback: bytes = b""
    coarse_encoding: tuple[bytes, list[int], list[float]] | None = None
    deferral: tuple[list[list[float]], bytes, float] | None = None


class Answers(NamedTuple):
    local: np.ndarray
    confidence: np.ndarray
    escalated: np.ndarray
    reduced_precision: np.ndarray
    """By row and level. Level 0 is the compact encoding."""


def multiply_int8(values: np.ndarray, weight: np.ndarray) -> np.ndarray:
    """Round each column of a large `weight` and each row of `values`, which follow a ReLU, to 8 bits."""
    if weight.size < MIN_INT8_WEIGHT_COUNT:
        return values @ weight
    weight_steps = np.maximum(np.abs(weight).max(axis=0), 1e-20) / np.float32(127)
    value_steps = np.maximum(values.max(axis=1, keepdims=True), 1e-20) / 255
    return np.rint(values / value_steps) @ np.rint(weight / weight_steps) * value_steps * weight_steps


class Gemm(onnx.reference.op_run.OpRun):
    """Replaces the operator of this name in an int8 graph."""

    def _run(self, values, weight, bias=0, *, transB, **_):
        return (multiply_int8(values, weight.T if transB else weight) + bias,)


class MatMul(onnx.reference.op_run.OpRun):
    def _run(self, values, weight):
        return (multiply_int8(values, weight),)


@dataclass
class Model:
    sha256: str
    base_sha256: str | None
    """The model from which this one was learned."""
    tensors: dict[str, np.ndarray]
    trainable_names: list[str]
    graph: onnx.ModelProto | None = None
    """Without one, the model is a built-in MLP."""
    feature_count: int = 0
    is_int8: bool = False

    def get_vector(self) -> np.ndarray:
        return np.concatenate([self.tensors[name].ravel() for name in self.trainable_names], dtype=float)

    def compute_logits(self, features: np.ndarray) -> np.ndarray:
        if self.graph:
            inputs = {self.graph.graph.input[0].name: features[:, : self.feature_count]} | self.tensors
            evaluator = onnx.reference.ReferenceEvaluator(self.graph, new_ops=[Gemm, MatMul] if self.is_int8 else [])
            return evaluator.run(None, inputs)[0].astype(float)
        multiply = multiply_int8 if self.is_int8 else np.matmul
        values = features[:, : len(self.tensors["layer0.weight"])].astype(float)
        values = (values - self.tensors.get("input.offset", 0)) * self.tensors.get("input.scale", 1)
        for index in range(sum(name.endswith(".weight") for name in self.tensors)):
            logits = multiply(values, self.tensors[f"layer{index}.weight"]) + self.tensors[f"layer{index}.bias"]
            values = np.maximum(logits, 0)
        return logits

    def compute_probabilities(self, features: np.ndarray, decision_type: int, temperature: float) -> np.ndarray:
        return compute_softmax(
            self.compute_logits(features).reshape(-1, 2, CLASS_COUNT)[:, decision_type] / temperature
        )


@dataclass
class Generation:
    number: int
    sha256: str
    parent_sha256: str | None
    kind: str
    restores: int | None
    receipt: dict
    tower: Model
    hub: Model
    gates: list[Gate]
    body: bytes
    signature: bytes
    lineage: int
    replaces: int
    """The generation that was released at the commit. Release 0.4.3 does not state it."""
    action_costs: list[list | None]
    """For each decision type, `[outcome][action]`."""
    label: str
    group_start: int
    """The first of the folds of replaced lineages whose height this one shares, or 0."""

    def get_tolerance(self) -> float:
        return INT8_TOLERANCE if self.tower.is_int8 or self.hub.is_int8 else TOLERANCE

    def compute_answers(self, features: np.ndarray, gate: Gate) -> Answers:
        local = self.tower.compute_probabilities(features, gate.decision_type, gate.tower_temperature)
        margin_costs, action_scorer, _ = gate.deferral or ([], b"", 0)
        costs = local @ np.transpose(margin_costs) if margin_costs else -local
        lowest, second_lowest = np.sort(costs).T[:2]
        confidence = (second_lowest - lowest) / (second_lowest + lowest if margin_costs else 1)
        if gate.scorer:
            scorers = np.frombuffer(gate.scorer + action_scorer, "<f4").reshape(-1, features.shape[1] + 1).astype(float)
            scores = features @ scorers[:, :-1].T + scorers[:, -1]
            if action_scorer:
                scores[:, 0] += np.minimum(4 * confidence, 1) * scores[np.arange(len(costs)), 1 + costs.argmin(axis=1)]
            confidence = 1 - (1 - confidence) * np.exp(np.minimum(scores[:, 0], 0))
        levels = range(1 + (len(gate.coarse_encoding[1]) if gate.coarse_encoding else 0))
        hub_answers = (
            self.hub.compute_probabilities(inputs, gate.decision_type, gate.hub_temperature)
            for inputs in (features, *(round_features(features, gate, level) for level in levels))
        )
        exact, *reduced = (local + gate.hub_weight * (hub - local) for hub in hub_answers)
        return Answers(local, confidence, exact, np.stack(reduced, axis=1))


def compute_softmax(logits: np.ndarray) -> np.ndarray:
    exponentials = np.exp(logits - logits.max(axis=1, keepdims=True))
    return exponentials / exponentials.sum(axis=1, keepdims=True)


def compute_fallback_answers(features: np.ndarray, gate: Gate) -> np.ndarray:
    """Return the probabilities of the gate's fallback model, or NaN if it has none."""
    if not gate.fallback:
        return np.full((len(features), CLASS_COUNT), np.nan)
    _, columns, scaling, hidden, output = msgpack.decode(gate.fallback)
    offset, scale = np.frombuffer(scaling, "<f4").reshape(2, -1)
    hidden = np.frombuffer(hidden, "<f2").reshape(len(columns) + 1, -1).astype(float)
    output = np.frombuffer(output, "<f2").reshape(-1, CLASS_COUNT).astype(float)
    values = np.maximum(np.arcsinh((features[:, columns] - offset) * scale) @ hidden[:-1] + hidden[-1], 0)
    return compute_softmax(values @ output[:-1] + output[-1])


def round_features(features: np.ndarray, gate: Gate, level: int) -> np.ndarray:
    if gate.row_encoding is None:
        return features
    bit_count, grid_bytes = gate.row_encoding
    grids = np.frombuffer(grid_bytes, GRID)
    steps = (2 ** (grids["exponent"] / 4)).astype("f4")
    if level:
        priorities, threshold = np.frombuffer(gate.coarse_encoding[0], "u1"), gate.coarse_encoding[1][level - 1]
        bit_counts = ((priorities.astype(int) - threshold) // PRIORITY_PER_BIT).clip(1, bit_count)
        bit_counts[priorities == EXACT_PRIORITY] = bit_count
        ratios = ((2**bit_count - 1) / (2**bit_counts - 1)).astype("f4")
        steps, centers = steps * ratios, grids["center"] / ratios
        codes = np.rint(features / steps - centers)
        return np.where(np.abs(codes) < 2 ** (bit_counts - 1), (codes + centers) * steps, features)
    codes = np.rint(features / steps)
    return np.where(np.abs(codes - grids["center"]) < 2 ** (bit_count - 1), codes * steps, features)


def load_model(blob_directory: Path, reference: list) -> Model:
    (sha256, _), _, base, *_ = reference
    spec = msgpack.decode((blob_directory / sha256).read_bytes())
    tensors = {
        item["name"]: np.fromfile(blob_directory / item["blob"][0], item["dtype"]).reshape(item["shape"])
        for item in spec["tensors"]
    }
    trainable_names = [item["name"] for item in spec["tensors"] if item["trainable"]]
    graph = spec["graph"] and onnx.load_from_string((blob_directory / spec["graph"][0]).read_bytes())
    return Model(
        sha256, base and base[0], tensors, trainable_names, graph, spec["feature_count"], spec["precision"] == "int8"
    )


def load_action_costs(blob_directory: Path, hub: Model) -> list[list | None]:
    schema_ref = msgpack.decode((blob_directory / hub.sha256).read_bytes())["schema"]
    outputs = msgpack.decode((blob_directory / schema_ref[0]).read_bytes())["outputs"] if schema_ref else []
    costs = {output["name"]: output.get("action_costs") or None for output in outputs}
    return [costs.get(name) for name in DECISION_TYPES]


def has_receipt(manifest_path: Path) -> bool:
    """A site that has read a generation back from the hubs archives it without its receipt."""
    receipt_ref = msgpack.decode(msgpack.decode(manifest_path.read_bytes())[0])[10]
    return (manifest_path.parents[1] / "blobs" / receipt_ref[0]).exists()


def load_generation(manifest_path: Path) -> Generation:
    blob_directory = manifest_path.parents[1] / "blobs"
    body, signature, *_ = msgpack.decode(manifest_path.read_bytes())
    _, number, parent_sha256, kind, lineage, restores, tower, hub, _, gates, receipt_ref, *rest = msgpack.decode(body)
    receipt_path = blob_directory / receipt_ref[0]
    receipt = msgpack.decode(receipt_path.read_bytes()) if receipt_path.exists() else {"entries": [], "superseded": []}
    tower, hub = load_model(blob_directory, tower), load_model(blob_directory, hub)
    return Generation(
        number=number,
        sha256=manifest_path.suffix[1:],
        parent_sha256=parent_sha256,
        kind=kind,
        restores=restores,
        receipt=receipt,
        tower=tower,
        hub=hub,
        gates=[Gate(*gate[:7], *gate[13:14], *gate[15:17]) for gate in gates],
        body=body,
        signature=signature,
        lineage=lineage,
        replaces=rest[5] if len(rest) > 5 else number - 1,
        action_costs=load_action_costs(blob_directory, hub),
        label=rest[2][0] if len(rest) > 2 else "",
        group_start=rest[7] if len(rest) > 7 else 0,
    )
