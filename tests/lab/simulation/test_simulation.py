import asyncio
import errno
import json
import os
import subprocess
import sys
from unittest import mock

import pytest

from cellcascade.lab.simulation.checker import SimulationChecker
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.lab.simulation.network import VirtualNetwork
from cellcascade.lab.simulation.plan import draw_plan
from cellcascade.lab.simulation.run import simulate_seed
from cellcascade.lab.simulation.runbook import delete_unreadable_deltas, delete_unreadable_verdicts
from cellcascade.storage.disk import describe_read_errors
from tests.lab.simulation.mutations import CATCHING_SEEDS, VIOLATED_PROMISES, select_scripted_fault
from tests.lab.simulation.quorum_faults import lose_register_during_write, replace_running_core


@pytest.mark.parametrize("seed", range(6))
def test_seed_keeps_every_promise(seed):
    result = simulate_seed(seed)
    assert result.has_passed, result.error or result.violations.examples
    assert all(result.counts[name] for name in ("faults", "deltas_acknowledged", "escalated"))


def test_seed_with_rollouts_keeps_every_promise():
    result = simulate_seed(0, has_rollouts=True)
    assert result.has_passed, result.error or result.violations.examples


@pytest.mark.timeout(1200)  # A change of the order of events can make it search many seeds.
@pytest.mark.parametrize("apply_mutation", VIOLATED_PROMISES)
def test_mutation_is_caught(apply_mutation, monkeypatch):
    apply_mutation(monkeypatch)
    promise, first_seed = VIOLATED_PROMISES[apply_mutation], CATCHING_SEEDS.get(apply_mutation, 0)
    results = (
        simulate_seed(seed, has_rollouts=promise == "held_import") for seed in dict.fromkeys([first_seed, *range(99)])
    )
    assert any(result.violations.counts.get(promise) for result in results)


@pytest.mark.parametrize(("kind", "hub_count"), [(replace_running_core, 3), (lose_register_during_write, 1)])
def test_scripted_fault_violates_nothing_without_its_mutation(kind, hub_count, monkeypatch):
    select_scripted_fault(monkeypatch, kind, hub_count)
    result = simulate_seed(0)
    assert result.has_passed, result.error or result.violations.examples
    assert result.counts["core_recoveries"]


def test_command_replays_a_seed_exactly_under_any_hash_seed():
    command = [sys.executable, "-m", "cellcascade", "lab", "simulate", "--seed", "7", "--trace", "--json"]
    first, second = (
        subprocess.run(command, env=os.environ | {"PYTHONHASHSEED": hash_seed}, capture_output=True, check=True)
        for hash_seed in "12"
    )
    assert first.stderr.splitlines() == second.stderr.splitlines()
    assert b"generation_committed" in first.stderr
    assert json.loads(first.stdout)["failed_seeds"] == []


@pytest.mark.parametrize(
    ("number", "excluded_ids", "expected"),
    [
        (30_000_001, [], 0),
        (30_000_000, [], 1),
        (1_000_100, [], 1),
        (1_000_100, ["hub-0"], 0),
        (29_999_999, ["hub-0"], 1),
    ],
)
def test_commit_that_is_not_above_a_learned_head_violates_content_hash(number, excluded_ids, expected):
    network = VirtualNetwork(VirtualLoop(0), draw_plan(0).fleet, lambda event: None)
    checker = SimulationChecker(network)
    with mock.patch.multiple(checker.archive, copy_blobs=mock.Mock(), read_state=mock.Mock(return_value=None)):
        network.nodes["core-a"] = mock.Mock(context=mock.Mock(fleet=network.fleet))
        checker.handle_event(
            {"event": "operator_command", "node": "core-a", "command": "exclude", "hubs": excluded_ids}
        )
        checker.handle_event({"event": "head_learned", "node": "hub-0-a", "generation": 30_000_000})
        for name in ("commit_started", "generation_committed"):
            fields = {"generation": number, "base_version": 1, "content_hash": "", "kind": "learned"}
            checker.handle_event({"event": name, "node": "core-a", **fields})
    assert checker.violations.counts["content_hash"] == expected


@pytest.mark.parametrize(
    "obstacle",
    [None, "delta_acknowledged", "delta_saved", "readable", "unreported", "other_name", "peer_copy", "tower_copy"],
)
def test_operator_deletes_only_the_unreadable_last_copy_of_an_undecided_delta(obstacle):
    async def run_test():
        network = VirtualNetwork(loop, draw_plan(0).fleet, lambda event: None)
        node_ids = [*network.fleet.machines_by_id, "tower-0"]
        node, peer, *_, tower = (network.add_node(node_id, lambda node: asyncio.sleep(0)) for node_id in node_ids)
        node.disk.write_file("deltas/id", b"payload")
        if obstacle != "readable":
            node.disk.unreadable_names.add("deltas/id")
        if obstacle != "unreported":
            error = OSError(errno.EIO, "Input/output error", "deltas/id2" if obstacle == "other_name" else "deltas/id")
            node.context.conditions["deltas_unreadable"] = describe_read_errors([str(error)], "deltas")
        checker = SimulationChecker(network)
        if obstacle in ("delta_acknowledged", "delta_saved"):
            checker.handle_event({"event": obstacle, "node": node_ids[0], "delta_id": "id"})
        if obstacle == "peer_copy":
            peer.disk.write_file("deltas/id", b"payload")
        if obstacle == "tower_copy":
            tower.disk.write_file("outbox/id", b"payload")

        delete_unreadable_deltas(network, checker.list_decided_ids())

        assert node.disk.list_files("deltas") == (["id"] if obstacle else [])

    loop = VirtualLoop(0)
    loop.run_coroutine(run_test())


@pytest.mark.parametrize("obstacle", [None, "readable", "unreported", "recovered_peers"])
def test_operator_deletes_only_an_unreadable_verdict_table_for_which_a_peer_waits(obstacle):
    async def run_test():
        network = VirtualNetwork(loop, draw_plan(0).fleet, lambda event: None)
        node, *peers = (network.add_node(key, lambda node: asyncio.sleep(0)) for key in network.fleet.machines_by_id)
        node.disk.write_file("verdicts", b"table")
        if obstacle != "readable":
            node.disk.unreadable_names.add("verdicts")
        for other in {"unreported": peers, "recovered_peers": [node]}.get(obstacle, [node, peers[0]]):
            other.context.conditions["awaiting_hub_peers"] = "may lack votes"

        delete_unreadable_verdicts(network)

        assert ("verdicts" in node.disk.files) == bool(obstacle)

    loop = VirtualLoop(0)
    loop.run_coroutine(run_test())


def test_archived_branch_is_not_restorable_before_the_checker_has_read_a_state():
    async def run_test():
        network = VirtualNetwork(loop, draw_plan(0).fleet, lambda event: None)
        for core_id in network.fleet.cores_by_id:
            network.add_node(core_id, lambda node: asyncio.sleep(0))
        checker = SimulationChecker(network)
        checker.handle_event({"event": "branch_archived", "node": "core-a", "generation": 4})

        assert checker.read_head() is None and not checker.folded_ids

    loop = VirtualLoop(0)
    loop.run_coroutine(run_test())
