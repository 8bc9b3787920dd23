"""`samples export` writes what the readers of rows files read back."""

import csv
import dataclasses
import errno
import os

import numpy as np
import pytest

from cellcascade.admin.training_data.dataset import load_dataset
from cellcascade.cli import samples
from cellcascade.cli.models import train_models
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model_pair
from cellcascade.model.format.rows import concatenate_rows, encode_rows, select_rows
from cellcascade.model.format.rows_csv import read_rows_csv
from cellcascade.model.format.schema_file import read_schema_file
from cellcascade.model.schema import InputSpec, OutputSpec, Schema
from cellcascade.model.schema_change import list_breaking_changes
from cellcascade.model.spec import LabelledRows
from tests.core.support import build_delta, build_pair, build_rows
from tests.core.virtual_core import run_on_core

OUTPUTS = (
    OutputSpec("handoff", ("stay", "=HYPERLINK(1)", "'@x"), ((0, 1, 1), (5, 0, 1), (1, 1, 0))),
    OutputSpec("interference", ("1", "-1")),
)
VECTOR = InputSpec("features", "float32", (4,), value_names=("RSRP dBm", "+gain", 'a,"b"', "größe"))


def draw_rows(schema, row_count=600):
    random, decision_types = np.random.default_rng(0), np.uint8(np.arange(row_count) % 2)
    parts = []
    for item in schema.inputs:
        shape = (row_count, item.value_count)
        floats = random.standard_normal(shape) * 10.0 ** random.integers(-40, 8, shape)
        parts.append(item.pack_values(floats if item.dtype == "float32" else random.integers(-(2**62), 2**62, shape)))
    return LabelledRows(decision_types, np.hstack(parts), np.uint8(random.integers(3 - decision_types)))


def export_rows(monkeypatch, path, schema, **options):
    monkeypatch.setattr(samples, "call_core", lambda *arguments: (draw_rows(schema), schema))
    samples.export_samples(path, **options)


@pytest.mark.parametrize(
    "inputs",
    [
        (VECTOR,),
        (InputSpec("features", "float32", (3,)),),
        (InputSpec("history", "float32", (2, 3)), InputSpec("cell", "int64", ()), VECTOR),
        tuple(InputSpec(name, "float32", (2,), value_names=("rsrp", "snr")) for name in ("serving", "neighbour")),
    ],
)
def test_file_is_read_back_bit_for_bit_and_has_no_formula(tmp_path, monkeypatch, inputs):
    schema, path = Schema(inputs, OUTPUTS), tmp_path / "rows.csv"

    export_rows(monkeypatch, path, schema)

    assert encode_rows(read_rows_csv(path, schema)) == encode_rows(draw_rows(schema))
    header, *records = csv.reader(path.read_text("utf-8-sig").splitlines())
    assert not [text for text in {*header, *(record[1] for record in records)} - {"-1"} if text[0] in "=+-@"]
    assert path.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    "inputs",
    [
        (VECTOR,),
        (InputSpec("features", "float32", (3,)),),
        (InputSpec("history", "float32", (2, 3)), InputSpec("cell", "int64", ()), VECTOR),
    ],
)
def test_training_keeps_the_inputs_the_class_order_and_the_costs(tmp_path, monkeypatch, inputs):
    schema, path = Schema(inputs, OUTPUTS), tmp_path / "rows.csv"
    export_rows(monkeypatch, path, schema)

    dataset = load_dataset(None, path, 0, read_schema_file(tmp_path / "rows.csv.schema.toml"))

    assert dataset.schema == schema and not list_breaking_changes(dataset.schema, schema)
    rows = concatenate_rows([dataset.training_rows, dataset.evaluation_rows])
    assert encode_rows(rows) == encode_rows(draw_rows(schema))


def test_export_of_one_decision_type_trains_a_model_that_replaces_the_released_one(tmp_path, monkeypatch):
    schema, path = Schema((VECTOR, InputSpec("cell", "int64", ())), OUTPUTS), tmp_path / "rows.csv"
    rows = select_rows(draw_rows(schema), slice(0, None, 2))
    monkeypatch.setattr(samples, "call_core", lambda *arguments: (rows, schema))
    samples.export_samples(path)

    train_models(tmp_path, rows=path, schema=tmp_path / "rows.csv.schema.toml", hub_widths="8", steps=4)

    paths = ([str(tmp_path / f"{role}.safetensors")] for role in ("tower", "hub"))
    assert read_model_pair(*paths)[1].model.schema == Schema(schema.inputs, OUTPUTS[:1])


def test_derived_column_names_are_no_names(tmp_path, monkeypatch):
    export_rows(monkeypatch, path := tmp_path / "rows.csv", Schema((InputSpec("features", "float32", (2,)),), OUTPUTS))
    path.write_text(path.read_text().replace("interference,-1", "interference,0"))
    assert load_dataset(None, path, 0).schema.inputs[0].value_names == ()
    path.write_text("decision_type,label,rsrp,speed\nhandoff,stay,1,2\n")
    stored = Schema((InputSpec("features", "float32", (2,), value_names=("features_0", "features_1")),), OUTPUTS)
    assert read_rows_csv(path, stored).features.tolist() == [[1, 2]]


@pytest.mark.parametrize("names", [("Label", "x"), ("a b", "A-B"), ("hub_probability_0", "x")])
def test_names_that_a_reader_would_confuse_are_refused(tmp_path, monkeypatch, names):
    schema = Schema((InputSpec("features", "float32", (2,), value_names=names),), OUTPUTS)
    with pytest.raises(InputError, match="reserved or repeated"):
        export_rows(monkeypatch, tmp_path / "rows.csv", schema)
    assert not list(tmp_path.iterdir())


def test_earlier_file_survives_a_refusal_and_a_full_disk(tmp_path, monkeypatch):
    def raise_disk_error(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    schema, path = Schema((VECTOR,), OUTPUTS), tmp_path / "rows.csv"
    path.write_text("earlier")
    for target, message in ((path, "--overwrite"), (tmp_path, "not a regular file"), (path / "x", "does not exist")):
        with pytest.raises(InputError, match=message):
            export_rows(monkeypatch, target, schema)
    with monkeypatch.context() as patch, pytest.raises(InputError, match=r"cannot write .*No space left"):
        patch.setattr(os, "fsync", raise_disk_error)
        export_rows(monkeypatch, path, schema, overwrite=True)
    assert [item.read_text() for item in tmp_path.iterdir()] == ["earlier"]

    export_rows(monkeypatch, path, schema, overwrite=True)
    assert len(read_rows_csv(path, schema)) == 600


def list_records(rows):
    return sorted(zip(rows.labels.tolist(), rows.features.tolist(), strict=True))


@run_on_core()
async def test_rounds_are_in_time_order_after_a_failover_and_an_import_with_other_inputs(core):
    with pytest.raises(InputError, match="the core has no labelled rows"):
        await samples.fetch_labelled_rows(core.client)
    for sequence in range(3):
        await core.fold_deltas(build_delta(sequence, sample_row_count=50))
    await core.client.publish_models(build_pair(feature_count=3), skip_validation=True, skip_canary=True)
    core.nodes[await core.get_leader_id()].power_off()

    rows, schema = await samples.fetch_labelled_rows(core.client)

    assert schema == build_pair().schema and len(rows) == 150
    for sequence in range(3):
        part = LabelledRows(*(array[50 * sequence :][:50] for array in dataclasses.astuple(rows)))
        assert list_records(part) == list_records(build_rows(50, sequence))


@run_on_core()
async def test_lost_rows_give_the_error_of_an_empty_store(core):
    await core.fold_deltas(build_delta(0))
    for node in core.nodes.values():
        node.disk.files.pop(f"blobs/{core.get_snapshot().state.samples.sha256}", None)

    with pytest.raises(InputError, match="the core has no labelled rows"):
        await samples.fetch_labelled_rows(core.client)
