"""Trains the model pairs of a scenario, and stores them in its plan directory."""

import os
import shutil
from pathlib import Path

import numpy as np

from cellcascade.admin.training_data.radio import TRAINING_SITE_COUNT
from cellcascade.admin.training_data.workload import Workload
from cellcascade.config.fleet import Role
from cellcascade.generation.model_store import list_model_blobs, load_model, save_model
from cellcascade.lab.scenario.file import ModelSettings
from cellcascade.lab.scenario.plan import HostPaths, Plan, StoredPair
from cellcascade.lab.workload.dense_model import create_dense_model
from cellcascade.lab.workload.dense_training import train_dense_model
from cellcascade.lab.workload.lookup_table import add_lookup_table
from cellcascade.lab.workload.recurrent_model import create_recurrent_model
from cellcascade.model.format.grid import round_model
from cellcascade.model.format.rows import concatenate_rows, select_rows
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.onnx.weight_grids import find_weight_grids
from cellcascade.model.serving.int8_runtime import select_int8_runtime
from cellcascade.model.spec import Floats, LabelledRows, Model, ModelPair, Precision
from cellcascade.model.training.calibration import calibrate_gates
from cellcascade.model.training.distillation import replace_teacher
from cellcascade.model.training.pair import train_model_pair
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk

_CALIBRATION_ROW_COUNT = 8192
_DRIFTED_SEED_OFFSET = 1 << 40
"""Separates the drifted training rows from the requests and the outcomes of a run."""


def train_pair(
    plan_directory: Path, settings: ModelSettings, workload: Workload, run_seed: int, first: StoredPair | None = None
) -> StoredPair:
    """`first` is the run's first pair. That one is rounded as the core would, so that its blobs can be preseeded."""
    seed = run_seed + settings.seed
    rows = _draw_training_rows(settings, workload, seed)
    pair = train_model_pair(
        rows,
        workload.heads,
        workload.tower_feature_count,
        tower_widths=settings.tower_hidden_widths,
        hub_widths=settings.hub_hidden_widths,
        escalation_share=settings.low_confidence_share,
        step_count=settings.training_step_count,
        seed=seed,
    )
    tower, hub, gates = pair.tower, pair.hub, pair.gates
    if first and settings.tower_dense_width and (step_count := settings.tower_tuning_step_count):
        tower = train_dense_model(load_pair(plan_directory, first).tower, rows, step_count, seed, is_tuning=True)
    elif settings.tower_dense_width:
        tower = create_dense_model(tower, settings.tower_dense_width, rows.features, seed)
        if step_count := settings.tower_dense_step_count:
            tower = train_dense_model(tower, rows, step_count, seed, is_tuning=False)
    if settings.hub_dense_width:
        hub = create_dense_model(hub, settings.hub_dense_width, rows.features, seed + 1)
    if step_count := settings.hub_recurrent_step_count:
        hub = create_recurrent_model(workload.hub_feature_count, step_count, workload.heads, seed)
    tower = add_lookup_table(tower, int(settings.tower_table_mb * 1e6), is_trainable=True, seed=seed)
    hub = add_lookup_table(hub, int(settings.hub_table_mb * 1e6), is_trainable=False, seed=seed + 1)
    tower = _set_precision(tower, settings.tower_precision, rows.features)
    hub = _set_precision(hub, settings.hub_precision, rows.features)
    if tower is not pair.tower or hub is not pair.hub:
        calibration_rows = select_rows(rows, np.arange(len(rows))[-_CALIBRATION_ROW_COUNT:])
        gates = calibrate_gates(tower, hub, calibration_rows, settings.low_confidence_share)
    if first is None:
        tower, hub = (round_model(model, find_weight_grids(model)) for model in (tower, hub))
        gates = tuple(replace_teacher(gate, tower) for gate in gates)
    blobs = _open_blobs(plan_directory)
    return StoredPair(save_model(blobs, tower), save_model(blobs, hub), gates)


def _draw_training_rows(settings: ModelSettings, workload: Workload, seed: int) -> LabelledRows:
    if not (site_row_count := int(settings.training_row_count * settings.drifted_row_share / TRAINING_SITE_COUNT)):
        return workload.draw_training_rows(settings.training_row_count, seed)
    parts = [
        workload.draw_evaluation_rows(site_row_count, _DRIFTED_SEED_OFFSET + seed, index, drift=1.0)
        for index in range(TRAINING_SITE_COUNT)
    ]
    if remaining_count := settings.training_row_count - sum(map(len, parts)):
        parts.append(workload.draw_training_rows(remaining_count, seed))
    rows = concatenate_rows(parts)
    return select_rows(rows, np.random.default_rng(seed).permutation(len(rows)))


def _set_precision(model: Model, precision: Precision, features: Floats) -> Model:
    if precision == "int8":
        return select_int8_runtime(model, features)[0]
    return replace_spec(model, precision=precision, device="gpu") if precision == "float16" else model


def load_pair(plan_directory: Path, stored: StoredPair) -> ModelPair:
    blobs = _open_blobs(plan_directory)
    return ModelPair(load_model(blobs, stored.tower), load_model(blobs, stored.hub), stored.gates)


def preseed_blobs(plan: Plan, paths: HostPaths) -> None:
    """Put the first generation's blobs on the disks of the host's nodes, as hard links where possible."""
    for spec_ref, roles in ((plan.first_pair.tower, tuple(Role)), (plan.first_pair.hub, (Role.HUB, Role.CORE))):
        directories = [paths.data / node_id for node_id in plan.list_nodes(paths.host_index, *roles)]
        link_model_blobs(paths.plan, spec_ref, directories)


def link_model_blobs(plan_directory: Path, spec_ref: BlobRef, data_directories: list[Path]) -> None:
    for ref in list_model_blobs(_open_blobs(plan_directory), spec_ref):
        source = plan_directory / "models" / "blobs" / ref.sha256
        for target in (directory / "blobs" / ref.sha256 for directory in data_directories):
            target.parent.mkdir(parents=True, exist_ok=True)
            try:
                os.link(source, target)
            except FileExistsError:
                pass
            except OSError:
                source = shutil.copyfile(source, target)


def _open_blobs(plan_directory: Path) -> BlobStore:
    return BlobStore(FileDisk(plan_directory / "models"))
