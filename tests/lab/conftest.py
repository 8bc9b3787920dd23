import contextlib
import tempfile
from pathlib import Path

import pytest

from cellcascade.lab.cluster.shard import ShardSpec
from cellcascade.lab.scenario.file import load_scenario
from cellcascade.lab.scenario.prepare import prepare_run
from cellcascade.lab.scenario.topology import reserve_address_block

BASE_SCENARIO = """
phases = [{ duration_s = 10 }]
topology.towers_per_hub = [2, 1]
model = { hub_hidden_widths = [16], training_row_count = 500, training_step_count = 0 }
"""


@pytest.fixture
def scenario_path(tmp_path):
    path = tmp_path / "base.toml"
    path.write_text(BASE_SCENARIO)
    return path


@pytest.fixture
def create_scenario(scenario_path):
    return lambda *overrides: load_scenario(scenario_path, overrides)


@pytest.fixture
def prepare_shard(create_scenario, tmp_path):
    """Return a function that prepares a run, and returns its plan and the spec of a shard with the given nodes."""
    with contextlib.ExitStack() as stack:

        def prepare(node_ids, *overrides):
            block = stack.enter_context(reserve_address_block())
            plan = prepare_run(create_scenario(*overrides), tmp_path, [], block, None)
            for name in ("links", "requests", "decisions", "samples"):
                (tmp_path / name).mkdir()
            sockets = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            return plan, ShardSpec(0, node_ids, str(tmp_path / "plan"), str(tmp_path), str(sockets), None)

        yield prepare
