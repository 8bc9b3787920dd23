"""Faults of a whole hub or of the whole core. Each is a coroutine that undoes itself when it ends."""

import asyncio
import contextlib
from collections.abc import Iterator

from cellcascade.config.fleet import Hub, Role
from cellcascade.lab.simulation.fault_model import FaultModel
from cellcascade.lab.simulation.fleet_changes import add_hub, discard_hub
from cellcascade.lab.simulation.network import VirtualNode

STEP_PROBABILITY = 0.5
"""That of each optional step of a fault, such as an operator's command."""


async def cut_group_power(model: FaultModel, node: VirtualNode) -> None:
    with model.power_off(model.list_group(node)):
        await model.wait_random_duration()


async def restart_without_third_node(model: FaultModel, node: VirtualNode) -> None:
    """One node of a hub or of the core is down while one or both others restart or reboot."""
    group = model.list_group(node)
    absent, *others = model.random.sample(group, len(group))
    with model.power_off([absent]):
        await asyncio.sleep(model.plan.period_s * model.random.choice((0, 1)))
        for other in others[: model.random.randint(1, 2)]:
            if other.process.is_alive:
                model.random.choice((other.power_off, other.process.kill))()
                other.restart()
        await model.wait_periods(1, 4)


async def partition_group(model: FaultModel, node: VirtualNode) -> None:
    """Separate a hub or the core from all nodes of one role."""
    role = model.random.choice((Role.TOWER, Role.HUB, Role.CORE))
    with model.block_traffic(model.list_group(node), model.list_nodes(role)):
        await model.wait_random_duration()


async def leave_outdated_majority(model: FaultModel, node: VirtualNode) -> None:
    """One replica misses periods, a second loses its disk, the third stops, and towers repeat old deltas."""
    if len(group := model.list_group(node)) == 1:
        return
    outdated, damaged, current = model.random.sample(group, 3)
    towers = model.list_nodes(Role.TOWER)
    with model.power_off([outdated]):
        with model.block_traffic(towers, group):
            await asyncio.sleep(model.plan.period_s)
        old_disks = [dict(tower.disk.files) for tower in towers]
        await model.wait_periods(1, 7)
    with model.power_off([current]):
        with model.power_off([damaged, *towers]):
            model.replace_files(damaged)
            for tower, files in zip(towers, old_disks, strict=True):
                model.admit_damage(tower)
                tower.disk.restore_files(files)
        await asyncio.sleep(model.plan.period_s)


async def restore_core(model: FaultModel, node: VirtualNode) -> None:
    """Only some hubs hear from the core. Then every core disk is damaged, and those hubs are the ones cut off."""
    cores, operator = model.list_nodes(Role.CORE), model.operator
    advanced_hubs, other_hubs = _split_hubs(model)
    with model.block_traffic(cores, model.list_machines(other_hubs)):
        await _run_commands_for_periods(model, model.random.choice((0, 3)))
        if model.random.random() < 0.3:
            await operator.back_up_core()
    with model.block_traffic(cores, model.list_machines(advanced_hubs)), _unmount_archives(model):
        with model.power_off(cores):
            for core in cores:
                model.replace_files(core)
        await model.wait_periods(0, 2)
        if model.random.random() < STEP_PROBABILITY:
            await operator.exclude_hubs([hub.id for hub in advanced_hubs])
            await model.wait_periods(0, 2)
            if model.random.random() < STEP_PROBABILITY:
                await operator.restore_backup()


async def restore_core_images(model: FaultModel, node: VirtualNode) -> None:
    """Boot every core node from an image, while the most advanced hubs are cut off. Hubs may have been added since.

    An image has the persistent watermark and the fleet file.
    """
    cores, fleet = model.list_nodes(Role.CORE), model.network.fleet
    images = [(dict(core.disk.files), dict(core.watermark.files)) for core in cores]
    if model.random.random() < STEP_PROBABILITY**2:
        await add_hub(model, node)
    advanced_hubs, other_hubs = _split_hubs(model)
    with model.block_traffic(cores, model.list_machines(other_hubs)):
        await _run_commands_for_periods(model, model.random.uniform(0.5, 3))
    if not all(core.process.is_alive for core in cores) or not all(map(model.admit_damage, cores)):
        return
    with model.block_traffic(cores, model.list_machines(advanced_hubs)):
        with model.power_off(cores):
            for core, (files, watermark_files) in zip(cores, images, strict=True):
                core.disk.restore_files(files)
                core.watermark.restore_files(watermark_files if core.has_persistent_watermark else {})
        try:
            for core in cores:
                core.context.fleet = fleet
            await _run_commands_for_periods(model, model.random.uniform(0, 3))
        finally:
            for core in cores:
                core.reload_fleet()


async def lose_core_and_hub_site(model: FaultModel, node: VirtualNode) -> None:
    """Of the hubs that hear from the core, one returns empty and the others are cut off, and the core loses files."""
    cores = model.list_nodes(Role.CORE)
    (lost_hub, *advanced_hubs), other_hubs = _split_hubs(model)
    with model.block_traffic(cores, model.list_machines(other_hubs)):
        await _run_commands_for_periods(model, model.random.uniform(0.5, 2))
    with model.block_traffic(cores, model.list_machines(advanced_hubs)):
        with model.power_off(cores):
            if lost_hub in model.network.fleet.hubs and model.admit_destruction(lost_hub):
                for machine in model.list_machines([lost_hub]):
                    machine.install_replacement()
            for core in cores:
                model.replace_files(core)
        await model.wait_periods(0, 3)


async def destroy_hub_site(model: FaultModel, node: VirtualNode) -> None:
    """All machines of a hub lose their disks. The operator later installs new ones, or removes the hub."""
    hub = model.random.choice(model.network.fleet.hubs)
    if not model.admit_destruction(hub):
        return
    for machine in (machines := model.list_machines([hub])):
        machine.decommission()
    try:
        await model.wait_random_duration()
        if model.random.random() < 0.3:
            await discard_hub(model, hub)
    finally:
        for machine in machines if hub.id in model.network.fleet.hubs_by_id else ():
            machine.install_replacement()


async def restore_hub_images(model: FaultModel, node: VirtualNode) -> None:
    """All machines of a hub boot from images of one earlier instant. The operator empties their watermarks."""
    hub = model.random.choice(model.network.fleet.hubs)
    images = {machine: dict(machine.disk.files) for machine in model.list_machines([hub])}
    await _run_commands_for_periods(model, model.random.uniform(0.5, 4))
    with model.power_off(images):
        if hub in model.network.fleet.hubs and model.admit_hub_restore(hub):
            for machine, files in images.items():
                machine.power_off()
                machine.disk.restore_files(files)
                machine.watermark.restore_files({})
        await model.wait_periods(0, 1)


@contextlib.contextmanager
def _unmount_archives(model: FaultModel) -> Iterator[None]:
    """In the seeds whose branches leave the core, its archives are empty directories during the block."""
    cores = model.list_nodes(Role.CORE) if model.plan.fleet.release.retained_branches == 1 else []
    for core in cores:
        core.archive.is_mounted = False
    try:
        yield
    finally:
        for core in cores:
            core.archive.is_mounted = True


def _split_hubs(model: FaultModel) -> tuple[list[Hub], list[Hub]]:
    """Return one or more random hubs, up to a write quorum, and the others."""
    hubs = model.random.sample(model.network.fleet.hubs, len(model.network.fleet.hubs))
    quorum_size = (len(hubs) + 1) // 2
    count = model.random.choice((quorum_size, model.random.randint(1, quorum_size)))
    return hubs[:count], hubs[count:]


async def _run_commands_for_periods(model: FaultModel, period_count: float) -> None:
    """Wait for `period_count` periods. The operator may give a command meanwhile."""
    async with asyncio.TaskGroup() as tasks:
        if period_count and model.random.random() < STEP_PROBABILITY:
            tasks.create_task(model.operator.run_random_command())
        await asyncio.sleep(model.plan.period_s * period_count)
