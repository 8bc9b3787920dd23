"""The real register and client under disk losses at chosen points of a write."""

import asyncio
import functools
import itertools
from random import Random

import pytest
from msgspec.structs import replace

from cellcascade.core.policy.state import CoreState
from cellcascade.core.quorum.client import QuorumClient
from cellcascade.generation import commands
from cellcascade.generation.quorum import STORE_RECORDS, Promise, Records, StoreRequest, decode_release, merge_records
from cellcascade.generation.signing import sign_record
from cellcascade.hub.generations.register import FILE_NAME
from cellcascade.lab.simulation.daemons import KEYRING
from cellcascade.link.rpc import RetryLaterError, Router
from cellcascade.storage.watermarked_file import Freshness
from tests.core.recovery.support import commit_unconfirmed, destroy_machines, disconnect_machines
from tests.core.support import MACHINE_IDS, wait_until
from tests.core.virtual_core import run_on_core

HIGH_PROMISE = Promise(100, 1)


async def read_answer(core, machine_id):
    return await core.nodes["east"].call_method(machine_id, STORE_RECORDS, StoreRequest())


def create_client(core):
    """Return a second client on the site's transport. The site's own process stops, so nothing else writes."""
    node = core.nodes["east"]
    node.process.kill()
    client = QuorumClient(node.context, node, Router(), is_leader=lambda: True)
    return client, asyncio.create_task(client.run())


@run_on_core(core_ids=("east",))
async def test_write_does_not_count_a_machine_that_lost_it_before_the_second_one_stored_it(core, monkeypatch):
    client, task = create_client(core)
    await asyncio.sleep(2)
    send_request = core.nodes["east"].send_request
    is_disk_replaced = asyncio.Event()

    async def send_in_order(peer_id, *arguments):
        if peer_id == "m2" or (peer_id == "m0" and is_disk_replaced.is_set() and drops_m0):
            raise RetryLaterError("lost")
        if peer_id == "m1":
            await is_disk_replaced.wait()
        response = await send_request(peer_id, *arguments)
        if peer_id == "m0" and not is_disk_replaced.is_set():
            destroy_machines(core, ["m0"])
            await asyncio.sleep(1)  # It copies its peers, which lack the write.
            is_disk_replaced.set()
        return response

    monkeypatch.setattr(core.nodes["east"], "send_request", send_in_order)
    for drops_m0 in (True, False):
        is_disk_replaced.clear()
        request = StoreRequest(Records(Promise(100 + (not drops_m0), 1)))
        with pytest.raises(RetryLaterError, match="too few hubs"):
            await client.store_records(request, lambda coverage: coverage.can_recover((("hub",),)), {})
    task.cancel()


@run_on_core(core_ids=("east",))
async def test_machine_refuses_a_lower_promise_and_remembers_that_across_a_lost_disk(core):
    core.nodes["east"].process.kill()
    for machine_id in MACHINE_IDS[:2]:
        await core.nodes["east"].call_method(machine_id, STORE_RECORDS, StoreRequest(Records(HIGH_PROMISE, 7)))
    destroy_machines(core, ["m0"])
    await asyncio.sleep(2)

    answer = await core.nodes["east"].call_method("m0", STORE_RECORDS, StoreRequest(Records(Promise(99, 2), 9)))

    assert (answer.records.promise, answer.records.epoch, answer.freshness) == (HIGH_PROMISE, 7, Freshness.CURRENT)


@pytest.mark.parametrize(
    ("damage", "expected"),
    [
        ("restart", Freshness.CURRENT),
        ("reboot", Freshness.UNKNOWN),
        ("old file", Freshness.OUTDATED),
        ("corrupt file", Freshness.OUTDATED),
        ("empty disk and reboot", Freshness.OUTDATED),
    ],
)
@run_on_core(core_ids=("east",))
async def test_freshness_while_a_peer_and_the_core_are_down(core, damage, expected):
    node = core.nodes["m0"]
    old_files = dict(node.disk.files)
    await core.client.set_paused(True)
    await asyncio.sleep(1)
    for node_id in ("east", "m2", "m0"):
        core.nodes[node_id].process.kill()
    if damage == "reboot":
        node.power_off()
    elif damage == "old file":
        node.disk.restore_files(old_files)
    elif damage == "corrupt file":
        node.disk.corrupt_file(FILE_NAME, core.network.loop.random)
    elif damage != "restart":  # A write between the loss and the reboot must not hide the loss.
        destroy_machines(core, ["m0"])
        await core.nodes["east"].call_method("m0", STORE_RECORDS, StoreRequest(Records(HIGH_PROMISE)))
        node.power_off()
    node.restart()
    await asyncio.sleep(5)

    assert (await read_answer(core, "m0")).freshness is expected

    core.nodes["m2"].restart()
    await asyncio.sleep(5)
    answer = await read_answer(core, "m0")
    assert answer.freshness is Freshness.CURRENT and decode_release(answer.records.releases[0]).paused


@run_on_core(core_ids=("east",))
async def test_peers_replace_an_unreadable_file(core):
    await core.client.set_paused(True)
    core.nodes["m0"].disk.unreadable_names.add(FILE_NAME)
    core.nodes["m0"].restart()
    await asyncio.sleep(5)

    assert decode_release((await read_answer(core, "m0")).records.releases[0]).paused


@run_on_core(core_ids=("east",))
async def test_running_core_confirms_commands_with_one_machine_down_and_the_others_rebooted(core):
    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].power_off()
    for machine_id in MACHINE_IDS[:2]:
        core.nodes[machine_id].restart()

    await core.client.set_paused(True)

    await asyncio.sleep(5)
    assert (await read_answer(core, "m0")).freshness is Freshness.CURRENT


@run_on_core(core_ids=("east",), hub_ids=("hub", "other"))
async def test_fenced_core_confirms_nothing_until_it_has_recovered(core):
    disconnect_machines(core, ["m3", "m4", "m5"])
    for machine_id in MACHINE_IDS[:2]:
        await core.nodes["east"].call_method(machine_id, STORE_RECORDS, StoreRequest(Records(HIGH_PROMISE)))

    await commit_unconfirmed(core.client.set_paused(True))

    disconnect_machines(core, [])
    await wait_until(lambda: core.get_snapshot().state.promise > HIGH_PROMISE)
    await core.client.set_paused(False)


@pytest.mark.parametrize("seed", range(20))
def test_merge_keeps_the_newest_command_on_each_subject_in_any_order(seed):
    random, items = Random(seed), []
    for epoch in random.sample(range(1, 1000), 4):
        state = replace(CoreState(), min_generation=epoch).update_release()
        state = replace(state, release=replace(state.release, sequence=1000 * epoch))
        for index in range(random.randrange(3)):
            subject = random.choice((commands.PAUSE, commands.MODELS))
            state = replace(state, paused=state.paused ^ (subject == commands.PAUSE)).add_request(str(index), subject)
        items.append(Records(Promise(random.randrange(3), epoch), epoch, (sign_record(state.release, KEYRING),)))

    def summarize(records):
        releases = [decode_release(signed) for signed in records.releases]
        merged = commands.merge_commands(releases[0], releases[1:])
        models = commands.get_command_sequence(merged, commands.MODELS)
        return records.promise, records.epoch, merged.sequence, merged.paused, models

    releases = sorted((item.releases[0] for item in items), key=lambda signed: -decode_release(signed).sequence)
    expected = summarize(Records(max(item.promise for item in items), max(item.epoch for item in items), releases))
    for order in itertools.permutations(items):
        merged = functools.reduce(merge_records, order)
        assert summarize(merged) == expected and merge_records(merged, *items) == merged
