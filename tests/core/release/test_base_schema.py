"""A pair is committed only on top of the schema against which `publish` has checked it."""

import pytest

from cellcascade.generation.schema_fetch import compute_schema_hash
from cellcascade.link.rpc import RejectedError
from cellcascade.model.format.schema_file import read_schema_file
from cellcascade.model.publication import declare_schema
from tests.core.support import build_pair
from tests.core.virtual_core import run_on_core


@run_on_core()
async def test_pair_is_refused_if_another_import_has_changed_the_schema(core, tmp_path):
    (tmp_path / "schema.toml").write_text("outputs.handoff.action_costs = [[0, 1], [5, 0]]")
    schema_file, base_schema = read_schema_file(tmp_path / "schema.toml"), await core.client.fetch_schema()

    async def publish_pair(pair):
        return await core.client.publish_models(pair, True, True, base_schema=compute_schema_hash(base_schema))

    assert await publish_pair(declare_schema(build_pair(1), schema_file)) == 2
    with pytest.raises(RejectedError, match="generation 2 was released with another schema"):
        await publish_pair(build_pair(2))
    assert await publish_pair(declare_schema(build_pair(2), schema_file)) == 3
    base_schema = await core.client.fetch_schema()
    assert await publish_pair(build_pair(3)) == 4
