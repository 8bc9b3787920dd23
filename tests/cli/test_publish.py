import functools

import pytest

from cellcascade.cli import models
from cellcascade.config import fleet
from cellcascade.errors import InputError
from tests.core.support import build_fleet
from tests.model.onnx.test_example_row import FEATURES
from tests.model.onnx_files import write_graph


class UploadStartedError(Exception):
    pass


def test_publish_refuses_a_model_that_is_no_better_than_a_constant_unless_validation_is_skipped(tmp_path, monkeypatch):
    def start_upload(*arguments):
        raise UploadStartedError

    monkeypatch.setattr(fleet, "load_fleet", lambda path: build_fleet())
    monkeypatch.setattr(models, "call_core", lambda *arguments: None)
    monkeypatch.setattr("cellcascade.admin.hardware.select_pair_hardware", start_upload)
    sources = write_graph(tmp_path, "(float[N,2] x) => (float[N,2] handoff) {handoff = Neg(x)}")
    lines = (f"handoff,{int(second > first)},{first},{second}" for first, second in FEATURES)
    (rows_path := tmp_path / "rows.csv").write_text("\n".join(["decision_type,label,a,b", *lines]))
    publish = functools.partial(models.publish_models, sources, sources, calibration_rows=rows_path)

    with pytest.raises(InputError, match="no better than a constant"):
        publish()
    with pytest.raises(UploadStartedError):
        publish(skip_validation=True)
