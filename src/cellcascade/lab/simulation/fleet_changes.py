"""The operator's changes to the fleet file. The nodes read each new file at different times."""

import asyncio
from collections.abc import Iterable

from msgspec.structs import replace

from cellcascade.config.fleet import Hub, Role, Tower
from cellcascade.generation.messages import ACTIVATION_QUORUM
from cellcascade.generation.quorum import has_write_quorum
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.fault_model import FaultModel
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.lab.simulation.plan import MAX_HUB_COUNT, build_hub


async def rehome_tower(model: FaultModel, node: VirtualNode) -> None:
    """Move a tower to a random hub, and perhaps reboot it."""
    tower = model.random.choice(model.network.fleet.towers)
    _move_towers(model, [tower], list(model.network.fleet.hubs))
    await _distribute_fleet(model)
    with model.power_off([model.network.nodes[tower.id]] * model.random.randint(0, 1)):
        await asyncio.sleep(model.plan.poll_interval_s)


async def restore_tower_after_move(model: FaultModel, node: VirtualNode) -> None:
    """A tower moves once one former hub has recorded that. It then boots from an image with its former fleet file.

    The other machines of its former hubs miss the push, and may lose the core.
    """
    network, random, nodes = model.network, model.random, model.list_nodes()
    fleet, entry = network.fleet, random.choice(network.fleet.towers)
    if len(fleet.hubs) == 1 or any(other.pinned_fleet or other.context.fleet is not fleet for other in nodes):
        return
    tower, hubs = network.nodes[entry.id], [*filter(None, (fleet.get_hub(entry.id), fleet.get_standby_hub(entry.id)))]
    recorders = random.sample(model.list_machines([random.choice(hubs)]), ACTIVATION_QUORUM)
    outdated = [machine for machine in model.list_machines(hubs) if machine not in recorders]
    image, new_hubs = dict(tower.disk.files), [hub for hub in fleet.hubs if hub not in hubs]
    try:
        for other in (tower, *outdated):
            other.pinned_fleet = fleet
        _move_towers(model, [entry], new_hubs or hubs[1:])
        await _distribute_fleet(model)
        while not all(machine.process.is_alive for machine in recorders):
            await asyncio.sleep(model.plan.poll_interval_s)
        with model.block_traffic(outdated, model.list_nodes(Role.CORE) * random.randint(0, 1)):
            tower.pinned_fleet = None
            tower.reload_fleet()
            await asyncio.gather(model.operator.run_random_command(), model.wait_periods(1, 3))
            with model.power_off([tower]):
                model.admit_damage(tower)
                tower.pinned_fleet = fleet
                tower.disk.restore_files(image)
                tower.watermark.restore_files({})
            await model.wait_periods(0.5, 2)
    finally:
        for other in (tower, *outdated):
            other.pinned_fleet = None
            other.reload_fleet()


async def add_hub(model: FaultModel, node: VirtualNode) -> None:
    """Start a hub with empty disks, and perhaps move a tower to it."""
    network = model.network
    if not await model.operator.can_push() or len(network.fleet.hubs) == MAX_HUB_COUNT:
        return
    hub = build_hub(sum(other.identity.role is Role.HUB for other in network.nodes.values()) // 3)
    network.fleet = replace(network.fleet, hubs=(*network.fleet.hubs, hub))
    for machine in hub.machines:
        network.add_node(machine.id, run_simulated_hub)
    model.emit_event("hub_added", node, hub=hub.id)
    _move_towers(model, model.random.sample(network.fleet.towers, model.random.randint(0, 1)), [hub])
    await _distribute_fleet(model)


async def remove_hub(model: FaultModel, node: VirtualNode) -> None:
    """Move a hub's towers, and remove it once two of its machines report that every acknowledged delta is folded."""
    network = model.network
    hub = model.random.choice(network.fleet.hubs)
    if not (other_hubs := [other for other in network.fleet.hubs if other != hub]):
        return
    _move_towers(model, network.fleet.towers_by_hub_id[hub.id], other_hubs)
    await _distribute_fleet(model)
    machines = model.list_machines([hub])
    while not (sum(map(_is_drained, machines)) >= 2 and await _has_remaining_quorum(model, hub)):
        await asyncio.sleep(model.plan.poll_interval_s)
    if network.fleet.towers_by_hub_id.get(hub.id) == [] and sum(map(_is_drained, machines)) >= 2:
        model.operator.handle_hub_loss(hub.id)
        try:
            await _delete_hub_entry(model, hub)
            await model.wait_random_duration()
        finally:
            for machine in machines:
                machine.decommission()


async def discard_hub(model: FaultModel, hub: Hub) -> None:
    """Remove a destroyed hub, as `fleet push --discard-hub` does, unless it is the last one."""
    can_push, fleet = await model.operator.can_push(), model.network.fleet
    if can_push and hub in fleet.hubs and (other_hubs := [other for other in fleet.hubs if other != hub]):
        _move_towers(model, fleet.towers_by_hub_id[hub.id], other_hubs)
        await _delete_hub_entry(model, hub)


async def _has_remaining_quorum(model: FaultModel, hub: Hub) -> bool:
    """Make the checks of `fleet push`: without `hub`, the core must keep a write quorum that stores its generations."""
    release = await model.operator.read_release()
    remaining_ids = model.network.fleet.hubs_by_id.keys() - {hub.id}
    has_quorum = release is not None and all(has_write_quorum(hub_ids, remaining_ids) for hub_ids in release.hub_sets)
    return has_quorum and await model.operator.can_remove_hub(hub.id)


def _is_drained(machine: VirtualNode) -> bool:
    context = machine.context
    towers = context.fleet.towers_by_hub_id[context.fleet.get_hub(context.node_id).id]
    return machine.process.is_alive and not towers and not context.has_unfolded_deltas()


def _move_towers(model: FaultModel, towers: Iterable[Tower], hubs: list[Hub]) -> None:
    """Assign each of `towers` to a random one of `hubs` in the operator's fleet file."""
    fleet = model.network.fleet
    moved = {
        tower.id: replace(tower, hub=model.random.choice(hubs).id, rehome_count=tower.rehome_count + 1)
        for tower in towers
    }
    model.network.fleet = replace(fleet, towers=tuple((fleet.towers_by_id | moved).values()))


async def _delete_hub_entry(model: FaultModel, hub: Hub) -> None:
    network = model.network
    network.fleet = replace(network.fleet, hubs=tuple(other for other in network.fleet.hubs if other != hub))
    model.emit_event("hub_removed", network.nodes[hub.machines[0].id], hub=hub.id)
    await _distribute_fleet(model)


async def _distribute_fleet(model: FaultModel) -> None:
    nodes = model.list_nodes()
    try:
        for node in model.random.sample(nodes, len(nodes)):
            node.reload_fleet()
            await asyncio.sleep(model.random.uniform(0, model.plan.poll_interval_s / 2))
    finally:
        for node in nodes:
            node.reload_fleet()
