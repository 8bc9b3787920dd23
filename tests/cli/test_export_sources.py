"""Fleets that began with release 0.4.3 all have the empty token."""

import pytest

from cellcascade.cli.released_generation import ReleasedGeneration, describe_export_source
from cellcascade.config.learning import LearningSettings
from cellcascade.model.format.files import write_model_pair
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.publication import load_model_pair
from tests.cascade import create_manifest, create_pair
from tests.model.synthetic import get_trained_pair


@pytest.mark.parametrize(("deployment_id", "is_checked"), [("own", True), ("other", False), ("", True)])
def test_only_an_export_of_the_same_deployment_is_checked_for_staleness(tmp_path, deployment_id, is_checked):
    manifest = create_manifest(1, create_pair(1))
    assert not manifest.provenance.fleet_token
    paths = write_model_pair(get_trained_pair(), tmp_path, "onnx", describe_export_source(manifest, deployment_id))
    loaded = load_model_pair(*([str(path)] for path in paths), SchemaFile(), None, LearningSettings(), lambda: None)

    sources = ReleasedGeneration(lambda operation: manifest).list_part_sources(loaded, "own", allow_stale_export=False)

    assert bool(sources) == is_checked
