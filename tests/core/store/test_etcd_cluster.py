import asyncio
import contextlib
import functools
import os
import random
import shutil
import signal

import psutil
import pytest

from cellcascade.core.store.etcd.member import EtcdMember
from cellcascade.core.store.interface import Record
from cellcascade.generation.messages import POLL_CORE, CorePoll
from cellcascade.lab.bench.core import measure_core
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import format_server_name
from cellcascade.link.rpc import RetryLaterError
from tests.core.process_core import run_process_core
from tests.core.store.etcd_member import retry_until_available
from tests.core.support import CORE_IDS, build_pair, wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.skipif(shutil.which("etcd") is None, reason="etcd is not installed")]

FAULT_COUNT = int(os.environ.get("CELLCASCADE_CORE_FAULT_COUNT", 2))


@pytest.fixture
async def core(tmp_path):
    async with run_process_core(tmp_path, CORE_IDS) as core:
        assert await core.client.publish_models(build_pair(0)) == 1
        yield core


async def test_other_site_publishes_after_the_leader_loses_its_disk(core):
    leader_id = (await core.client.get_status()).leader_id
    core.kill_nodes(leader_id)
    core.damage_disk(leader_id, "empty")

    assert await core.client.publish_models(build_pair(1)) == 2
    core.kill_nodes("witness")
    core.start_nodes("witness")
    assert await core.client.roll_back() == 3
    successor_id = (await core.client.get_status()).leader_id
    core.start_nodes(leader_id)
    await core.wait_for_recovery()
    core.kill_nodes(successor_id)

    assert (await core.client.fetch_models(2)).tower.spec == build_pair(1).tower.spec


async def test_paused_leader_is_replaced_and_returns_as_follower(core):
    leader_id = (await core.client.get_status()).leader_id
    core.signal_node(leader_id, signal.SIGSTOP)
    assert await core.client.publish_models(build_pair(1)) == 2
    core.signal_node(leader_id, signal.SIGCONT)
    core.kill_nodes("witness")

    assert await core.client.roll_back() == 3


@pytest.mark.parametrize("damage", ["none", "old", "empty", "corrupt"])
async def test_commit_survives_a_crash_of_all_nodes_and_one_bad_disk(core, damage):
    old_disk = core.copy_disk("east") if damage == "old" else None
    core.kill_nodes("west")
    await core.client.publish_models(build_pair(1))
    core.kill_nodes("east", "witness")
    core.damage_disk("east", damage, old_disk)

    core.start_nodes("east", "west")
    if damage != "none":
        await wait_until(lambda: all(core.list_events(site_id, "node_started") for site_id in core.processes))
        await asyncio.sleep(3)
        assert not core.list_events("east", "etcd_started") + core.list_events("west", "etcd_started")
        core.start_nodes("witness")
    await core.wait_for_recovery()

    assert (await core.client.fetch_models()).tower.spec == build_pair(1).tower.spec
    assert await core.client.roll_back() == 3


@pytest.mark.timeout(60 + 60 * FAULT_COUNT)
async def test_acknowledged_commits_survive_random_faults(core):
    generator, numbers = random.Random(FAULT_COUNT), [await core.client.publish_models(build_pair(1))]

    async def commit_continuously():
        while True:
            numbers.append(await core.client.roll_back(to=numbers[-1] - 1))
            assert numbers[-1] == numbers[-2] + 1

    async def inject_fault():
        damaged_id, *other_ids = generator.sample(CORE_IDS, 3)
        damage = generator.choice(["none", "old", "empty", "corrupt"])
        old_disk = core.copy_disk(damaged_id) if damage == "old" else None
        await asyncio.sleep(generator.uniform(0, 2))
        faults = {core_id: generator.choice(["none", "pause", "kill"]) for core_id in other_ids}
        print(f"{damaged_id}: kill with damage {damage}; {faults}")
        faults[damaged_id] = "kill"
        for core_id in [core_id for core_id, fault in faults.items() if fault == "pause"]:
            core.signal_node(core_id, signal.SIGSTOP)
        core.kill_nodes(*(core_id for core_id, fault in faults.items() if fault == "kill"))
        await asyncio.sleep(0.2)
        core.damage_disk(damaged_id, damage, old_disk)
        for core_id in generator.sample(CORE_IDS, 3):
            await asyncio.sleep(generator.uniform(0, 2))
            core.signal_node(core_id, signal.SIGCONT) if core_id in core.processes else core.start_nodes(core_id)
        await core.wait_for_recovery()
        commit_count = len(numbers)
        await wait_until(lambda: len(numbers) > commit_count + 1)

    async with asyncio.TaskGroup() as tasks:
        writer = tasks.create_task(commit_continuously())
        for _ in range(FAULT_COUNT):
            await inject_fault()
        writer.cancel()
    print(f"{len(numbers)} commits")


async def test_site_without_a_quorum_serves_no_release_until_its_peers_return(core):
    core.kill_nodes("west", "witness")
    credentials = core.load_credentials("m0")
    async with HttpTransport.for_operator(core.fleet, credentials) as transport:
        with pytest.raises(RetryLaterError):
            await transport.call_method("east", POLL_CORE, CorePoll(None), timeout_s=30)

    core.start_nodes("west", "witness")
    await core.wait_for_recovery()
    core.kill_nodes("west")

    assert await core.client.publish_models(build_pair(1)) == 2


async def test_node_rejoins_from_a_snapshot_after_the_log_is_compacted(core):
    descriptor = os.open(core.get_data_directory("east") / "etcd" / "sockets", os.O_RDONLY)
    member = EtcdMember("east", CORE_IDS, None, f"/proc/self/fd/{descriptor}", lambda size_bytes: 0)
    async with contextlib.aclosing(member):
        put_state = functools.partial(member.put_record, "state", Record())
        for _ in range(150):  # etcd keeps 5,000 entries behind its last snapshot.
            await asyncio.gather(*(retry_until_available(put_state, Record(1)) for _ in range(50)))
    os.close(descriptor)

    for core_id in ("witness", "west", "witness"):
        core.kill_nodes(core_id)
        core.start_nodes(core_id)
        await core.wait_for_recovery()
        assert list(core.get_data_directory(core_id).glob("etcd/data/member/snap/*.snap"))
    core.kill_nodes("east")

    assert await core.client.publish_models(build_pair(1)) == 2


async def test_only_the_raft_leader_moves_its_leadership(core):
    async with contextlib.AsyncExitStack() as stack:
        members = {}
        for core_id in CORE_IDS:
            descriptor = os.open(core.get_data_directory(core_id) / "etcd" / "sockets", os.O_RDONLY)
            stack.callback(os.close, descriptor)
            members[core_id] = EtcdMember(core_id, CORE_IDS, None, f"/proc/self/fd/{descriptor}", lambda size_bytes: 5)
            stack.push_async_callback(members[core_id].aclose)
        await asyncio.gather(*(member.move_leader("witness") for member in members.values()), return_exceptions=True)

        with pytest.raises(RetryLaterError, match="not leader"):
            await members["east"].move_leader("west")
        await members["witness"].move_leader("east")
        await members["east"].move_leader("west")


async def test_daemons_replace_their_crashed_members(core):
    for crashed_ids in (["east"], CORE_IDS):
        for core_id in crashed_ids:
            for etcd in psutil.Process(core.processes[core_id].pid).children():
                etcd.kill()
        await wait_until(lambda: len(core.list_events("east", "etcd_started")) >= 2)

    assert await core.client.publish_models(build_pair(1)) == 2


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
async def test_etcd_exits_with_its_daemon(core, signal_number):
    (etcd,) = psutil.Process(core.processes["east"].pid).children()

    def has_exited():
        with contextlib.suppress(psutil.NoSuchProcess):
            return etcd.status() == psutil.STATUS_ZOMBIE
        return True

    core.processes["east"].send_signal(signal_number)

    await wait_until(has_exited)
    assert core.processes["east"].wait(30) == (0 if signal_number == signal.SIGTERM else -signal.SIGKILL)


async def test_only_a_core_certificate_reaches_the_etcd_peer_port(core):
    async def request_members(node_id):
        context = core.load_credentials(node_id).get_client_context()
        host, port = core.fleet.get_address(None, "east")
        reader, writer = await asyncio.open_connection(
            host, port + 1, ssl=context, server_hostname=format_server_name("east")
        )
        with contextlib.closing(writer), contextlib.suppress(OSError):
            writer.write(b"GET /members HTTP/1.0\r\n\r\n")
            return await reader.read(4096)
        return b""

    assert b"200 OK" in await request_members("west")
    assert [await request_members(node_id) for node_id in ("t0", "m0", "admin")] == [b""] * 3


def test_benchmark_folds_and_verifies_concurrent_batches():
    result = measure_core(hub_count=3, towers_per_hub=20, hidden_width=16, round_count=2, report=print)

    assert (result.delta_count, len(result.rounds)) == (60, 2)
