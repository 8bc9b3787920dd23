"""Scripted faults for the rules of the hubs' quorum that random faults hardly reach. They need a single core site."""

import asyncio
import contextlib
import copy
import itertools
from unittest import mock

from cellcascade.config.fleet import Role
from cellcascade.hub.generations import register, release_tracker
from cellcascade.lab.simulation.command_checker import PAUSE


async def replace_running_core(model, node):
    """A new machine takes the core's address. The operator's next command still goes to the old one."""
    network, operator = model.network, model.operator
    (old,) = model.list_nodes(Role.CORE)
    old_nodes, core_id = dict(network.nodes), old.context.node_id
    old.network = copy.copy(network)
    old.network.log_sink = lambda event: None  # No hub polls it, so no node can serve what it commits.
    try:
        network.add_node(core_id, old._run_daemon).archive = old.archive
        assert model.admit_damage(network.nodes[core_id])
        while not (release := await operator.read_release()):
            await asyncio.sleep(0.1)

        async def command_old_core(client):
            client.transport.peers = old_nodes
            await client.set_paused(not release.paused)

        await operator.run_command(PAUSE, not release.paused, command_old_core)
    finally:
        old.power_off()


async def lose_register_during_write(model, node):
    """A machine stores a command, loses it and copies its peers, all before the second machine has stored it."""
    (core,), (first, second, third) = model.list_nodes(Role.CORE), model.list_nodes(Role.HUB)
    if not (release := await model.operator.read_release()):
        return
    image, lan = dict(core.disk.files), list(itertools.combinations((first, second, third), 2))
    async with asyncio.TaskGroup() as tasks:
        with delay_messages(model, core, second), cut_links(model, (core, third)):
            with cut_links(model, *lan):
                command = tasks.create_task(model.operator.set_paused(not release.paused))
                await asyncio.sleep(1.5)
            with cut_links(model, (core, first)):
                with model.power_off([first]):
                    for name in (register.FILE_NAME, release_tracker.RELEASE_FILE):
                        first.disk.delete_file(name)
                await asyncio.sleep(0.5)
        with cut_links(model, *lan):
            with cut_links(model, (core, first), (core, third)):
                await command
            with cut_links(model, (core, second)):
                with model.power_off([core]):
                    core.disk.restore_files(image)
                await model.wait_periods(1, 2)


@contextlib.contextmanager
def cut_links(model, *links):
    pairs = [pair for link in links for pair in itertools.permutations(node.context.node_id for node in link)]
    model.network.blocked_pairs.update(pairs)
    try:
        yield
    finally:
        model.network.blocked_pairs.subtract(pairs)


@contextlib.contextmanager
def delay_messages(model, source, destination):
    """Deliver the messages from `source` to `destination` when the block ends."""
    delayed, send_message = [], model.network.send_message

    def delay_or_send(*message):
        is_delayed = message[:2] == (source.context.node_id, destination.context.node_id)
        delayed.append(message) if is_delayed else send_message(*message)

    with mock.patch.object(model.network, "send_message", delay_or_send):
        yield
    for message in delayed:
        send_message(*message)
