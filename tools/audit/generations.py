"""Reads the generations of a core site's archive, and computes their answers in float64."""

from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import msgpack
from workload import CLASS_COUNT

GRID = np.dtype([("exponent", "i1"), ("center", "<i2")])


class Gate(NamedTuple):
    decision_type: int
    threshold: float
    tower_temperature: float
    hub_temperature: float
    row_encoding: tuple[int, bytes] | None = None
    hub_weight: float = 1.0
    scorer: bytes = b""


class Answers(NamedTuple):
    local: np.ndarray
    confidence: np.ndarray
    escalated: np.ndarray
    reduced_precision: np.ndarray


@dataclass
class Model:
    sha256: str
    base_sha256: str | None
    """The model from which this one was learned."""
    tensors: dict[str, np.ndarray]
    trainable_names: list[str]

    def get_vector(self) -> np.ndarray:
        return np.concatenate([self.tensors[name].ravel() for name in self.trainable_names], dtype=float)

    def compute_probabilities(self, features: np.ndarray, decision_type: int, temperature: float) -> np.ndarray:
        values = features[:, : len(self.tensors["layer0.weight"])].astype(float)
        values = (values - self.tensors.get("input.offset", 0)) * self.tensors.get("input.scale", 1)
        for index in range(sum(name.endswith(".weight") for name in self.tensors)):
            logits = values @ self.tensors[f"layer{index}.weight"] + self.tensors[f"layer{index}.bias"]
            values = np.maximum(logits, 0)
        logits = logits.reshape(-1, 2, CLASS_COUNT)[:, decision_type] / temperature
        exponentials = np.exp(logits - logits.max(axis=1, keepdims=True))
        return exponentials / exponentials.sum(axis=1, keepdims=True)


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

    def compute_answers(self, features: np.ndarray, gate: Gate) -> Answers:
        local = self.tower.compute_probabilities(features, gate.decision_type, gate.tower_temperature)
        confidence = np.diff(np.sort(local))[:, -1]
        if gate.scorer:
            scorer = np.frombuffer(gate.scorer, "<f4").astype(float)
            confidence = 1 - (1 - confidence) * np.exp(np.minimum(features @ scorer[:-1] + scorer[-1], 0))
        hub_answers = (
            self.hub.compute_probabilities(inputs, gate.decision_type, gate.hub_temperature)
            for inputs in (features, round_features(features, gate))
        )
        return Answers(local, confidence, *(local + gate.hub_weight * (hub - local) for hub in hub_answers))


def round_features(features: np.ndarray, gate: Gate) -> np.ndarray:
    if gate.row_encoding is None:
        return features
    bit_count, grid_bytes = gate.row_encoding
    grids = np.frombuffer(grid_bytes, GRID)
    steps = (2 ** (grids["exponent"] / 4)).astype("f4")
    codes = np.rint(features / steps)
    return np.where(np.abs(codes - grids["center"]) < 2 ** (bit_count - 1), codes * steps, features)


def load_model(blob_directory: Path, reference: list) -> Model:
    (sha256, _), _, base = reference
    specs = msgpack.decode((blob_directory / sha256).read_bytes())["tensors"]
    tensors = {
        spec["name"]: np.fromfile(blob_directory / spec["blob"][0], spec["dtype"]).reshape(spec["shape"])
        for spec in specs
    }
    return Model(sha256, base and base[0], tensors, [spec["name"] for spec in specs if spec["trainable"]])


def load_generation(manifest_path: Path) -> Generation:
    blob_directory = manifest_path.parents[1] / "blobs"
    body, signature, *_ = msgpack.decode(manifest_path.read_bytes())
    _, number, parent_sha256, kind, _, restores, tower, hub, _, gates, receipt_ref, *_ = msgpack.decode(body)
    receipt = msgpack.decode((blob_directory / receipt_ref[0]).read_bytes())
    content = load_model(blob_directory, tower), load_model(blob_directory, hub), [Gate(*gate) for gate in gates]
    sha256 = manifest_path.suffix[1:]
    return Generation(number, sha256, parent_sha256, kind, restores, receipt, *content, body, signature)
