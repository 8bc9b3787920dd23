"""Runs one seed: safety under faults, then convergence without them."""

import asyncio
import contextlib
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from typing import Any

from cellcascade.admin.core_client import CoreClient, UnconfirmedError
from cellcascade.core.release.branch_limit import CONDITION_NAME as BRANCH_LIMIT_CONDITION
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.lab.checker.violations import Violations
from cellcascade.lab.simulation import runbook
from cellcascade.lab.simulation.checker import SimulationChecker
from cellcascade.lab.simulation.command_checker import WAVES
from cellcascade.lab.simulation.daemons import SimulatedTower, run_simulated_core, run_simulated_hub
from cellcascade.lab.simulation.fault_model import FaultModel
from cellcascade.lab.simulation.faults import FaultInjector
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.lab.simulation.network import MAX_DELAY_S, VirtualNetwork
from cellcascade.lab.simulation.operator import OPERATOR_ID, SimulatedOperator
from cellcascade.lab.simulation.plan import allow_waves, draw_plan
from cellcascade.lab.simulation.rollouts import RolloutOperator
from cellcascade.lab.simulation.store import Clusters
from cellcascade.lab.simulation.workload import create_model_pair
from cellcascade.node.log import LogSink
from cellcascade.protocol.client import Source

CONVERGENCE_LIMIT_S = 30 * 60
RUNBOOK_DELAY_POLLS = 10
MAX_COMMAND_RETURN_POLLS = 120
"""After the faults, the number of poll intervals in which the core must get back the commands of excluded hubs."""


@dataclass(frozen=True)
class SeedResult:
    seed: int
    violations: Violations
    error: str | None
    """The traceback of an exception that ended a simulated process."""
    counts: dict[str, int]
    convergence_s: float
    """Time from the end of the faults until every tower and hub machine served the newest generation."""

    @property
    def has_passed(self) -> bool:
        return self.error is None and not self.violations.examples


class Simulation:
    def __init__(self, seed: int, log_sink: LogSink | None = None, has_rollouts: bool = False) -> None:
        """Any further call changes the order of all later events, so rollouts are a second run of a seed."""
        self._seed = seed
        self._log_sink = log_sink
        self._plan = allow_waves(draw_plan(seed)) if has_rollouts else draw_plan(seed)
        self._loop = VirtualLoop(seed)
        self._network = VirtualNetwork(self._loop, self._plan.fleet, self._handle_event)
        self._network.has_core_archive = self._plan.has_core_archive
        self._network.persistent_watermark_share = self._plan.persistent_watermark_share
        self._checker = SimulationChecker(self._network)
        self._convergence_s = 0.0
        self._recovery_count = 0
        self._add_nodes()
        self._operator = SimulatedOperator(self._network, self._checker.commands)
        self._has_rollouts = has_rollouts
        self._rollouts = RolloutOperator(self._network, self._operator, self._checker, Random(f"rollouts {seed}"))
        self._faults = FaultInjector(
            FaultModel(self._plan, self._network, self._operator, self._checker.has_core_read_back)
        )

    def run(self) -> SeedResult:
        checker, error = self._checker, None
        try:
            self._loop.run_coroutine(self._run_phases())
        except Exception:
            error = traceback.format_exc()
        counts = {
            "simulated_seconds": round(self._loop.time()),
            "faults": self._faults.fault_count,
            "generations": len(checker.archive.manifests),
            "deltas_acknowledged": len(checker.acknowledged_ids),
            "deltas_folded": len(checker.folded_ids),
            "deltas_archived": checker.count_archived_deltas(),
            "commands_confirmed": checker.commands.count_confirmed_commands(),
            "promotions_confirmed": checker.commands.count_confirmed_commands(WAVES),
            "core_recoveries": self._recovery_count,
            "deltas_refused": len(checker.refused_ids),
            "decisions": sum(len(records) for *_, records in checker.decisions),
            "escalated": sum(int((records["source"] == Source.ESCALATED).sum()) for *_, records in checker.decisions),
            **checker.count_excused_cases(),
        }
        return SeedResult(self._seed, checker.violations, error, counts, self._convergence_s)

    def _add_nodes(self) -> None:
        fleet, add_node = self._plan.fleet, self._network.add_node
        clusters: Clusters = {}
        for core_id in fleet.cores_by_id:
            add_node(core_id, lambda node: run_simulated_core(node, clusters))
        for machine_id in fleet.machines_by_id:
            add_node(machine_id, run_simulated_hub)
        for tower_id in fleet.towers_by_id:
            add_node(tower_id, lambda node: SimulatedTower(node, self._checker, self._plan.fault_duration_s).run())

    def _handle_event(self, event: dict[str, Any]) -> None:
        if self._log_sink:
            self._log_sink({"time": round(self._loop.time(), 6), **event})
        self._recovery_count += event["event"] == "core_state_recovered"
        self._checker.handle_event(event)
        self._faults.handle_event(event)

    async def _run_phases(self) -> None:
        first_operator = CoreClient(self._plan.fleet, self._network.nodes[OPERATOR_ID], CONVERGENCE_LIMIT_S)
        await first_operator.publish_models(create_model_pair(hidden_width=24))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(self._plan.fault_duration_s), asyncio.TaskGroup() as tasks:
                tasks.create_task(self._monitor_commands())
                if self._has_rollouts:
                    tasks.create_task(self._rollouts.run())
                await self._faults.run()
        self._handle_event({"event": "faults_ended", "node": OPERATOR_ID})
        await asyncio.sleep(MAX_DELAY_S)  # A delayed message may still commit a generation.
        repairs = asyncio.create_task(self._end_waits_for_hubs())
        try:
            if await self._wait_until_empty(self._list_core_problems, CONVERGENCE_LIMIT_S):
                await self._wait_for_convergence(first_operator)
                self._checker.check_final_state()
                self._rollouts.check_activations()
        finally:
            await cancel_tasks([repairs])

    async def _wait_for_convergence(self, operator: CoreClient) -> None:
        if self._checker.read_head() == 0:  # The core lost its disks, and every hub with a generation was excluded.
            await operator.publish_models(create_model_pair(hidden_width=24))
        await self._check_final_commands()
        deadline_s = self._plan.fault_duration_s + CONVERGENCE_LIMIT_S
        await self._resume_releases(operator, deadline_s)
        if await self._wait_until_empty(self._list_outdated_nodes, deadline_s - self._loop.time()):
            self._convergence_s = self._loop.time() - self._plan.fault_duration_s
            archive_task = asyncio.create_task(self._add_archive_at_branch_limit())
            table_deletion = self._loop.call_later(
                CONVERGENCE_LIMIT_S / 6, runbook.delete_unreadable_verdicts, self._network
            )
            deletion = asyncio.create_task(self._delete_unreadable_deltas())
            promotions = [asyncio.create_task(self._rollouts.end_holds())] if self._has_rollouts else []
            timeout_s = CONVERGENCE_LIMIT_S + 3 * self._plan.period_s
            await self._wait_until_empty(self._list_unfinished_work, timeout_s)
            archive_task.cancel()
            table_deletion.cancel()
            for task in (deletion, *promotions):
                task.cancel()

    async def _resume_releases(self, operator: CoreClient, deadline_s: float) -> None:
        """The condition `no_hub_quorum` is delayed, so the runbook's repair may follow the first attempt."""
        while True:
            try:
                return await operator.set_paused(False)
            except UnconfirmedError:
                if self._loop.time() > deadline_s:
                    raise
                await asyncio.sleep(self._plan.poll_interval_s)

    async def _monitor_commands(self) -> None:
        while True:
            await asyncio.sleep(self._loop.random.uniform(0, self._plan.period_s / 2))
            if observation := await self._operator.observe_core():
                for problem in self._checker.commands.list_lost_commands(observation):
                    message = f"at {observation.start_s:.3f} s, {problem}"
                    self._checker.violations.add_violation("command_durability", message)

    async def _check_final_commands(self) -> None:
        problems = ["the core accepts no command"]
        for _ in range(MAX_COMMAND_RETURN_POLLS):
            if observation := await self._operator.observe_core():
                problems = self._checker.commands.list_lost_commands(observation, are_hubs_back=True)
                if not problems:
                    return
            await asyncio.sleep(self._plan.poll_interval_s)
        for problem in problems:
            self._checker.violations.add_violation("command_durability", f"after the faults, {problem}")

    async def _end_waits_for_hubs(self) -> None:
        """Follow the runbook for the hubs that the core keeps awaiting. Only removed ones are excluded."""
        network, previous_ids = self._network, set[str]()
        while True:
            await asyncio.sleep(RUNBOOK_DELAY_POLLS * self._plan.poll_interval_s)
            hub_ids = runbook.list_awaited_hubs(network)
            for hub in network.fleet.hubs:
                if hub.id in hub_ids & previous_ids:
                    runbook.delete_unreadable_records(network, hub)
            if removed_ids := sorted(hub_ids.intersection(previous_ids).difference(network.fleet.hubs_by_id)):
                await self._operator.exclude_hubs(removed_ids)
                self._checker.commands.waive_excluded_commands()
            previous_ids = hub_ids

    def _list_core_problems(self) -> list[str]:
        conditions = runbook.list_hub_waits(self._network)
        return conditions or (["the core has no current state"] if self._checker.read_head() is None else [])

    async def _add_archive_at_branch_limit(self) -> None:
        """Restart the core nodes with an archive once one of them reports the condition that asks for it."""
        core_nodes = [self._network.nodes[core_id] for core_id in self._plan.fleet.cores_by_id]
        while not self._network.has_core_archive:
            await asyncio.sleep(self._plan.poll_interval_s)
            if any(BRANCH_LIMIT_CONDITION in node.context.conditions for node in core_nodes):
                self._network.has_core_archive = True
                for node in core_nodes:
                    node.restart()

    async def _delete_unreadable_deltas(self) -> None:
        """Repeat the step, because the condition names one file at a time."""
        await asyncio.sleep(CONVERGENCE_LIMIT_S / 2)
        while True:
            runbook.delete_unreadable_deltas(self._network, self._checker.list_decided_ids())
            await asyncio.sleep(self._plan.poll_interval_s)

    async def _wait_until_empty(self, list_problems: Callable[[], list[str]], timeout_s: float) -> bool:
        """Report a `convergence` violation if problems remain after `timeout_s`. Return False on any violation."""
        deadline_s = self._loop.time() + timeout_s
        while problems := list_problems():
            if self._loop.time() + self._plan.poll_interval_s > deadline_s:
                self._checker.violations.add_violation("convergence", "; ".join(problems))
            if self._checker.violations.examples:
                return False
            await asyncio.sleep(self._plan.poll_interval_s)
        return True

    def _list_outdated_nodes(self, allows_trial: bool = True) -> list[str]:
        """With `allows_trial`, a tower outside the head's trial serves the released generation instead of the head."""
        if not (head := self._checker.read_head()):
            return ["the core has no current generation"]
        fleet, served = self._network.fleet, self._checker.served_generations
        release = self._checker.archive.state.release
        expected = dict.fromkeys((*fleet.machines_by_id, *fleet.towers_by_id), head)
        if allows_trial and release.canary:
            expected |= {tower_id: release.get_target(tower_id) for tower_id in fleet.towers_by_id}
        return [
            f"{node_id} serves generation {served.get(node_id)}, not {number}"
            for node_id, number in expected.items()
            if served.get(node_id) not in (number, head)
        ]

    def _list_unfinished_work(self) -> list[str]:
        problems = self._list_outdated_nodes(allows_trial=False)
        lost_ids = self._checker.list_lost_ids()
        unfolded_ids = self._checker.acknowledged_ids - self._checker.folded_ids - lost_ids
        problems += [f"{delta_id} is in no generation that can be restored" for delta_id in sorted(unfolded_ids)[:1]]
        return problems + [
            f"{node_id} still stores {directory}/{name}"
            for node_id in self._network.fleet.node_ids
            for directory in ("outbox", "deltas")
            for name in sorted(set(self._network.nodes[node_id].disk.list_files(directory)) - lost_ids)[:1]
        ]


def simulate_seed(seed: int, log_sink: LogSink | None = None, has_rollouts: bool = False) -> SeedResult:
    return Simulation(seed, log_sink, has_rollouts).run()
