"""Draws faults and operator actions from the seed."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any

from cellcascade.lab.simulation import failover_faults, fleet_changes, node_faults, site_faults
from cellcascade.lab.simulation.fault_model import FaultModel
from cellcascade.lab.simulation.network import VirtualNode

Fault = Callable[[FaultModel, VirtualNode], Coroutine[Any, Any, None]]

TRIGGER_EVENTS = (
    "delta_stored",
    "delta_saved",
    "delta_acknowledged",
    "batch_submitted",
    "transfer_started",
    "commit_started",
    "generation_committed",
    "generation_activated",
    "recovery_finished",
    "etcd_started",
)


async def run_operator_command(model: FaultModel, node: VirtualNode) -> None:
    await model.operator.run_random_command()


async def pause_releases(model: FaultModel, node: VirtualNode) -> None:
    for is_paused in (True, False):
        await model.operator.set_paused(is_paused)
        await model.wait_random_duration()


async def back_up_core(model: FaultModel, node: VirtualNode) -> None:
    await model.operator.back_up_core()


async def restore_backup(model: FaultModel, node: VirtualNode) -> None:
    await model.operator.restore_backup()


FAULT_KINDS: tuple[Fault, ...] = (
    node_faults.kill_process,
    node_faults.crash_during_write,
    node_faults.pause_process,
    node_faults.slow_process,
    node_faults.fill_disk,
    node_faults.damage_disk,
    node_faults.interrupt_reads,
    node_faults.damage_sectors,
    node_faults.step_clock,
    node_faults.partition_node,
    node_faults.degrade_network,
    site_faults.cut_group_power,
    site_faults.restart_without_third_node,
    site_faults.partition_group,
    site_faults.leave_outdated_majority,
    site_faults.restore_core,
    fleet_changes.rehome_tower,
    run_operator_command,
    pause_releases,
    back_up_core,
    restore_backup,
    site_faults.restore_core_images,
    site_faults.destroy_hub_site,
    site_faults.lose_core_and_hub_site,
    fleet_changes.add_hub,
    fleet_changes.remove_hub,
    failover_faults.flap_home_hub,
    failover_faults.restore_tower_after_failover,
    fleet_changes.restore_tower_after_move,
    site_faults.restore_hub_images,
)


class FaultInjector:
    def __init__(self, model: FaultModel) -> None:
        self.fault_count = 0
        self._model = model
        self._random = model.random
        self._triggers: dict[str, asyncio.Future[VirtualNode]] = {}

    async def run(self) -> None:
        """Start faults until cancelled. Each seed weights the kinds differently, so rare combinations occur."""
        plan = self._model.plan
        weights = [self._random.expovariate(1) ** 2 for _ in FAULT_KINDS]
        mean_interval_s = plan.period_s * self._random.choice((0.25, 0.5, 1))
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(self._random.expovariate(1 / mean_interval_s))
                tasks.create_task(self._run_fault(self._random.choices(FAULT_KINDS, weights)[0]))

    def handle_event(self, event: dict[str, Any]) -> None:
        self._model.handle_event(event)
        if (trigger := self._triggers.pop(event["event"], None)) and not trigger.done():
            trigger.set_result(self._model.network.nodes[event["node"]])

    async def _run_fault(self, apply_fault: Fault) -> None:
        """Apply the fault to a random node now, or to the next node that emits a trigger event."""
        model = self._model
        node = self._random.choice(model.list_nodes())
        if self._random.random() < 0.5:
            trigger = self._triggers[self._random.choice(TRIGGER_EVENTS)] = model.network.loop.create_future()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(model.plan.period_s):
                    node = await trigger
            await asyncio.sleep(self._random.choice((0, self._random.uniform(0, 0.05))))
        model.copy_disks()
        self.fault_count += 1
        fields = {"kind": apply_fault.__name__, "index": self.fault_count}
        model.emit_event("fault_started", node, **fields)
        await apply_fault(model, node)
        model.emit_event("fault_ended", node, **fields)
