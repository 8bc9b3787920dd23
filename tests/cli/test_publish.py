import asyncio
import functools
from unittest import mock

import pytest

from cellcascade.admin.core_client import UnconfirmedError
from cellcascade.admin.deployment import UNPUBLISHED_FILE
from cellcascade.cli import models
from cellcascade.config import fleet
from cellcascade.errors import InputError
from tests.core.support import build_fleet, build_pair
from tests.core.virtual_core import run_on_core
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


@pytest.mark.parametrize("is_committed", [False, True])
def test_first_publish_deletes_the_marker_at_its_commit(tmp_path, monkeypatch, capsys, is_committed):
    """With the marker, a `publish` after the loss of the core and every hub would repeat generation 1."""

    async def fail_to_publish(*arguments, on_commit, **options):
        if is_committed:
            on_commit(1)
        raise UnconfirmedError

    client = mock.AsyncMock(publish_models=fail_to_publish, **{"find_released_manifest.return_value": None})
    monkeypatch.setattr(fleet, "load_fleet", lambda path: build_fleet())
    monkeypatch.setattr(models, "call_core", lambda path, credentials, operation: asyncio.run(operation(client)))
    monkeypatch.setattr(models, "read_deployment_id", lambda path, credentials: "deployment")
    sources = write_graph(tmp_path, "(float[N,2] x) => (float[N,2] handoff) {handoff = Neg(x)}")
    (marker := tmp_path / UNPUBLISHED_FILE).touch()

    with pytest.raises(UnconfirmedError):
        models.publish_models(sources, sources, skip_validation=True, fleet=tmp_path / "fleet.toml")

    assert marker.exists() != is_committed
    assert ("Generation 1 is committed" in capsys.readouterr().err) == is_committed


@pytest.mark.parametrize("skip_canary", [False, True])
@run_on_core()
async def test_publish_explains_an_import_that_a_rollback_has_ended(core, skip_canary):
    number = await core.client.publish_models(build_pair(1), True, skip_canary)
    assert await models.explain_ended_import(core.client, number) is None

    await core.client.roll_back()

    assert (await models.explain_ended_import(core.client, number)).startswith("It is already rolled back: ")
