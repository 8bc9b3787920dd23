"""Measures a hub's merge, alternately with Flower's federated averaging. Each run has its own process.

A hub reads each compressed delta from a file, hashes it, validates it, adds it and encodes the batch. Flower
deserializes and averages uncompressed float32 updates from memory.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cellcascade.config.learning import LearningSettings
from cellcascade.delta.codec import parse_update, unpack_signs
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.merge import BatchBuilder, BatchSum
from cellcascade.delta.records import Batch, Delta, DeltaId
from cellcascade.errors import InputError
from cellcascade.lab.bench import flower_merge
from cellcascade.model.format.rows import allocate_rows
from cellcascade.model.format.tensors import build_model, encode_spec
from cellcascade.model.spec import DecisionType, Floats, Head, ModelSpec

_SETTINGS = LearningSettings()
_VERIFIED_BLOCKS = slice(None, None, 61)


def run_merge_benchmark(
    delta_count: int,
    parameter_count: int,
    repeat_count: int,
    flower_python: Path | None,
    report_progress: Callable[[str], None],
) -> dict[str, Any]:
    """Return the median times, the highest memory use and every run. Flower runs only if `flower_python` is given."""
    weights = {"weights": np.zeros(parameter_count, np.float32)}
    spec = build_model("mlp", 32, [Head(DecisionType.HANDOFF, 2)], weights, weights).spec
    runs, flower_runs = [], []
    with tempfile.TemporaryDirectory(prefix="cellcascade-") as directory_name:
        directory = Path(directory_name)
        report_progress(f"encoding {delta_count} deltas")
        expected_mean = _write_inputs(directory, spec, delta_count)
        for index in range(repeat_count):
            report_progress(f"run {index + 1} of {repeat_count}")
            runs.append(_run_process(sys.executable, "-m", __name__, directory))
            _verify_batch((directory / "batch").read_bytes(), spec, expected_mean)
            if flower_python is not None:
                flower_runs.append(
                    _run_process(flower_python, "-I", flower_merge.__file__, delta_count, parameter_count)
                )
    result = {"delta_count": delta_count, "parameter_count": parameter_count} | _summarize_runs(runs)
    flower = _summarize_runs(flower_runs) if flower_runs else None
    return result | {"flower": flower, "peer_ratio": flower and round(flower["seconds"] / result["seconds"], 2)}


def _write_inputs(directory: Path, spec: ModelSpec, delta_count: int) -> Floats:
    """Write independent deltas of norm 1, and return the floating-point mean of their _VERIFIED_BLOCKS."""
    (directory / "spec").write_bytes(encode_spec(spec))
    generator, sample = np.random.default_rng(0), allocate_rows(_SETTINGS.sample_rows, spec.feature_count)
    blocks = []
    for sequence in range(delta_count):
        vector = generator.random(spec.parameter_count, np.float32) - np.float32(0.5)
        vector /= np.linalg.norm(vector)
        content = build_delta_content(1, 1, vector, _SETTINGS.max_outcome_rows, sample)
        delta = Delta(DeltaId("tower", "0" * 16, sequence), content)
        (directory / f"{sequence}.delta").write_bytes(msgspec.msgpack.encode(delta))
        update = parse_update(content.update, spec.parameter_count)
        blocks.append(unpack_signs(update.packed_signs[_VERIFIED_BLOCKS]) * update.magnitudes[_VERIFIED_BLOCKS, None])
    mean: Floats = np.mean(blocks, axis=0)
    return mean


def _measure_merge(directory: Path) -> dict[str, float]:
    paths = list(directory.glob("*.delta"))
    start_s = time.perf_counter()
    builder = BatchBuilder(1, "hub", _SETTINGS)
    for path in paths:
        builder.add_delta(path.read_bytes(), machine_ids=(), staleness=0)
    encoded_batch = msgspec.msgpack.encode(builder.build_batch())
    result = flower_merge.describe_run(time.perf_counter() - start_s, paths[0].stat().st_size)
    (directory / "batch").write_bytes(encoded_batch)
    return result


def _verify_batch(encoded_batch: bytes, spec: ModelSpec, expected_mean: Floats) -> None:
    batch_sum = BatchSum(spec, 1)
    batch_sum.add_batch(msgspec.msgpack.decode(encoded_batch, type=Batch))
    actual_mean = np.concatenate(list(batch_sum.total.iterate_mean_chunks(step=1.0)))[_VERIFIED_BLOCKS]
    np.testing.assert_allclose(actual_mean, expected_mean, atol=1e-3 * np.abs(expected_mean).max())


def _run_process(*arguments: object) -> dict[str, float]:
    command = [str(argument) for argument in arguments]
    try:
        result: dict[str, float] = json.loads(subprocess.check_output(command))
    except (OSError, subprocess.CalledProcessError) as error:
        raise InputError(f"cannot run the benchmark with {command[0]}: {error}") from error
    return result


def _summarize_runs(runs: list[dict[str, float]]) -> dict[str, Any]:
    return {
        "seconds": statistics.median(run["seconds"] for run in runs),
        "seconds_by_run": [run["seconds"] for run in runs],
        "peak_resident_mb": max(run["peak_resident_mb"] for run in runs),
        "delta_bytes": runs[0]["delta_bytes"],
    }


if __name__ == "__main__":
    print(json.dumps(_measure_merge(Path(sys.argv[1]))))
