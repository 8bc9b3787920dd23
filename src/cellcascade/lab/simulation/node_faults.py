"""Faults of one node's process, disk, clock or links. Each is a coroutine that undoes itself when it ends."""

import asyncio

from cellcascade.config.fleet import Role
from cellcascade.lab.simulation.fault_model import FaultModel
from cellcascade.lab.simulation.loop import MEAN_THREAD_DELAY_S
from cellcascade.lab.simulation.network import VirtualNode


async def kill_process(model: FaultModel, node: VirtualNode) -> None:
    if node.process.is_alive:
        node.process.kill()
        try:
            await model.wait_random_duration()
        finally:
            node.restart()


async def crash_during_write(model: FaultModel, node: VirtualNode) -> None:
    def crash_at_random() -> None:
        if model.random.random() < 0.2:
            node.disk.before_change = node.watermark.before_change = None
            node.power_off()
            node.restart()

    node.disk.before_change = node.watermark.before_change = crash_at_random
    try:
        await asyncio.sleep(model.plan.period_s)
    finally:
        node.disk.before_change = node.watermark.before_change = None


async def pause_process(model: FaultModel, node: VirtualNode) -> None:
    (process := node.process).pause()
    try:
        await model.wait_random_duration()
    finally:
        process.resume()


async def slow_process(model: FaultModel, node: VirtualNode) -> None:
    (process := node.process).mean_thread_delay_s = model.random.uniform(0.02, 1)
    try:
        await model.wait_random_duration()
    finally:
        process.mean_thread_delay_s = MEAN_THREAD_DELAY_S


async def fill_disk(model: FaultModel, node: VirtualNode) -> None:
    node.disk.is_full, node.watermark.is_full = True, model.random.random() < 0.5
    try:
        await model.wait_random_duration()
    finally:
        node.disk.is_full = node.watermark.is_full = False


async def damage_disk(model: FaultModel, node: VirtualNode) -> None:
    with model.power_off([node]):
        model.replace_files(node)
        await model.wait_random_duration()


async def interrupt_reads(model: FaultModel, node: VirtualNode) -> None:
    """Every read of a node, or of its whole hub or core, fails for a while. Some processes restart meanwhile."""
    nodes = model.random.choice(([node], model.list_group(node)))
    for other in nodes:
        other.disk.is_unreadable, other.watermark.is_unreadable = True, model.random.random() < 0.2
        if other.process.is_alive and model.random.random() < 0.5:
            other.restart()
    try:
        await model.wait_random_duration()
    finally:
        for other in nodes:
            other.disk.is_unreadable = other.watermark.is_unreadable = False


async def damage_sectors(model: FaultModel, node: VirtualNode) -> None:
    """Some files stay unreadable until they are replaced. In the end, the operator deletes those without a copy."""
    with model.power_off([node]):
        if model.admit_damage(node):
            probability = model.random.random()
            node.disk.unreadable_names |= {
                name for name in sorted(node.disk.files) if model.random.random() < probability
            }
    try:
        await model.wait_random_duration()
    finally:
        if node.identity.role is not Role.HUB and (names := node.disk.unreadable_names):
            node.disk.unreadable_names = set()
            if model.admit_damage(node):
                with model.power_off([node]):
                    node.disk.restore_files({key: data for key, data in node.disk.files.items() if key not in names})


async def step_clock(model: FaultModel, node: VirtualNode) -> None:
    """Set the wall clock of a node or of the core to 1970, to the start of the run, or minutes or years off."""
    cores = model.list_nodes(Role.CORE)
    nodes, elapsed_s = model.random.choice(([node], cores)), model.network.loop.time()
    errors_s = (-node.get_unix_time_s(), -elapsed_s, *(model.random.uniform(-1, 1) * max_s for max_s in (100, 1e8)))
    error_s = model.random.choice(errors_s)
    for other in nodes:
        other.clock_error_s = error_s
    try:
        await model.wait_periods(0, 8)
    finally:
        for other in nodes:
            other.clock_error_s = 0.0


async def partition_node(model: FaultModel, node: VirtualNode) -> None:
    probability = model.random.choice((0.5, 1))
    with model.block_traffic([node], [other for other in model.list_nodes() if model.random.random() < probability]):
        await model.wait_random_duration()


async def degrade_network(model: FaultModel, node: VirtualNode) -> None:
    model.network.fault_probability = model.random.uniform(0.01, 0.3)
    try:
        await model.wait_random_duration()
    finally:
        model.network.fault_probability = 0.0
