import asyncio
from contextlib import closing

import pytest
from typer.testing import CliRunner

from cellcascade.cli.app import create_app
from cellcascade.lab.bench.hub import run
from cellcascade.lab.bench.hub.processes import BenchProcesses
from cellcascade.lab.cluster.errors import RunError
from cellcascade.lab.scenario.plan import load_plan
from cellcascade.lab.scenario.topology import reserve_address_block


@pytest.mark.cluster
def test_rollout_step_gets_no_cached_answer_of_the_previous_step(tmp_path):
    with reserve_address_block() as address_block:
        plan_directory = run._prepare_fleet(tmp_path, address_block, run.CASES["small"].model, "cuda")
        next_pair = load_plan(plan_directory).published_pairs[0]
        with closing(BenchProcesses(plan_directory, 3)) as processes:
            processes.start_system("cellcascade")
            step = (processes, "cellcascade", 4, 1000, 6)
            run._measure_step(*step)
            rollout = run._measure_step(*step, lambda: asyncio.run(processes.publish_pair(next_pair)))
    assert rollout.on_time_share > 0  # A wrong answer raises RunError.


def test_failed_benchmark_prints_its_cause(monkeypatch):
    def fail_benchmark(*arguments):
        raise RunError("a load process exited")

    monkeypatch.setattr(run, "measure_hub", fail_benchmark)
    result = CliRunner().invoke(create_app({}), ["bench", "hub"])
    assert (result.exit_code, result.stderr) == (1, "error: a load process exited\n")
