"""Faults that move towers between their home and standby hubs."""

import asyncio

from cellcascade.config.fleet import Role
from cellcascade.lab.simulation.fault_model import FaultModel
from cellcascade.lab.simulation.network import VirtualNode


async def flap_home_hub(model: FaultModel, node: VirtualNode) -> None:
    """A hub repeatedly loses and regains its towers, and perhaps the core, in one direction or both."""
    machines = model.list_machines([model.random.choice(model.network.fleet.hubs)])
    peers = model.list_nodes(Role.TOWER) + model.list_nodes(Role.CORE) * model.random.randint(0, 1)
    max_period_count = model.random.choice((0.05, 0.3, 1))
    for _ in range(model.random.randint(3, 8)):
        with model.block_traffic(machines, peers):
            await model.wait_periods(0, max_period_count)
        await model.wait_periods(0, max_period_count)


async def restore_tower_after_failover(model: FaultModel, node: VirtualNode) -> None:
    """A tower gets releases through one of its hubs. It then boots from an earlier image, and reaches the other."""
    fleet, cores = model.network.fleet, model.list_nodes(Role.CORE)
    tower = model.random.choice(model.list_nodes(Role.TOWER))
    if (standby := fleet.get_standby_hub(tower.context.node_id)) is None:
        return
    hubs = [fleet.get_hub(tower.context.node_id), standby]
    if model.random.random() < 0.25:
        hubs.reverse()
    outdated, advanced = (model.list_machines([hub]) for hub in hubs)
    image = dict(tower.disk.files)
    with model.block_traffic(outdated, cores * model.random.randint(0, 1)):
        with model.block_traffic(outdated, [tower]):
            await asyncio.gather(model.operator.run_random_command(), model.wait_periods(1, 3))
        with model.block_traffic(advanced, [tower, *cores * model.random.randint(0, 1)]):
            with model.power_off([tower]):
                model.admit_damage(tower)
                tower.disk.restore_files(image)
                tower.watermark.restore_files({})
            await model.wait_periods(0.5, 2)
