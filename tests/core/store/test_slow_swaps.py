"""A swap waits for as long as the budget between the core nodes needs to carry it."""

import asyncio
import contextlib
import errno
import random
from functools import partial

import msgspec
import pytest
from aiohttp import web

from cellcascade.config.links import LinkSettings
from cellcascade.core.policy.state import RECENT_RECORD_COUNT
from cellcascade.core.store.etcd import member as member_module
from cellcascade.core.store.etcd.process import CLIENT_SOCKET_NAME, open_socket_directory
from cellcascade.core.store.etcd.tunnel import compute_swap_time_s
from cellcascade.core.store.interface import Record, StoreUnavailableError
from cellcascade.core.store.state_codec import MAX_DETAILED_HISTORY_BYTES, compute_max_detailed_bytes
from cellcascade.generation.history import SCORED_MODELS
from cellcascade.lab.simulation.store import VirtualMember
from cellcascade.link.budget.http_budget import MIN_SHARE_MBPS, compute_share_mbps
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.scores import HeadScore
from tests.core.support import CORE_IDS, build_fleet, build_pair, wait_until
from tests.core.virtual_core import run_on_core


async def test_timeouts_grow_with_the_state(tmp_path, monkeypatch):
    async def commit_slowly(request):
        await request.read()
        await asyncio.sleep(1)
        return web.json_response({"succeeded": True})

    monkeypatch.setattr(member_module, "REQUEST_TIMEOUT_S", 0.01)
    fleet = msgspec.structs.replace(build_fleet(), links=LinkSettings(core_core_budget_mbps=2.5))
    application = web.Application()
    application.router.add_post("/v3/kv/txn", commit_slowly)
    await (runner := web.AppRunner(application)).setup()
    with open_socket_directory(tmp_path / "sockets") as directory:
        await web.UnixSite(runner, f"{directory}/{CLIENT_SOCKET_NAME}").start()
        get_time_s = partial(compute_swap_time_s, fleet)
        member = member_module.EtcdMember("east", CORE_IDS, tmp_path / "log", directory, get_time_s)
        async with contextlib.aclosing(member):
            with pytest.raises(StoreUnavailableError, match="no quorum"):
                await member.put_record("leader", Record(1, b"a"), Record(2, b"b"))
            assert await member.put_record("state", Record(1, bytes(140_000)), Record(2, bytes(140_000)))
            assert await member.put_record("leader", Record(1, b"a"), Record(2, b"b"))
        await runner.cleanup()


async def commit_many_classes(core, budget_mbps, record_count=RECENT_RECORD_COUNT):
    """Commit a full history whose scores have 255 classes, and return the fleet and the committed snapshot."""
    fleet = msgspec.structs.replace(core.network.fleet, links=LinkSettings(core_core_budget_mbps=budget_mbps))
    for core_id in CORE_IDS:
        core.nodes[core_id].context.fleet = fleet
    replica = core.services[await core.get_leader_id()].replica
    base = await replica.read_snapshot()

    def build_record(generation):
        """Real losses and times do not compress. Only the oldest and the newest record have the same ones."""
        generator = random.Random(generation % (record_count - 1))
        scores = {
            f"{model}_scores": tuple(
                HeadScore(decision_type, generator.uniform(1, 1000), (100,) * 255, (50,) * 255)
                for decision_type in DecisionType
            )
            for model in SCORED_MODELS
        }
        time_s = generator.uniform(1e9, 2e9)
        return msgspec.structs.replace(base.state.history[0], generation=generation, timestamp_seconds=time_s, **scores)

    history = tuple(map(build_record, range(1, 1 + record_count)))
    await replica.commit_state(base, msgspec.structs.replace(base.state, history=history))
    return fleet, replica.snapshot


@pytest.mark.parametrize("record_count", [RECENT_RECORD_COUNT, 256])
@run_on_core()
async def test_least_budget_carries_a_state_with_many_classes_before_etcd_gives_up(core, record_count):
    fleet, snapshot = await commit_many_classes(core, 2.5, record_count)

    assert compute_share_mbps(fleet, "east") == MIN_SHARE_MBPS
    etcd_timeout_s = 5 + 2 * 1.5  # etcd adds two election timeouts to 5 s.
    assert compute_swap_time_s(fleet, len(snapshot.record.value)) < etcd_timeout_s
    oldest, *_, newest = (record.summarize_quality()["tower"] for record in snapshot.state.history)
    assert (oldest.row_count, oldest.log_loss, oldest.accuracy) == (newest.row_count, newest.log_loss, 0.5)
    assert oldest.recall == {} and newest.recall["handoff"] == [0.5] * 255


@run_on_core()
async def test_leader_stays_while_its_heartbeat_waits_behind_a_swap(core, monkeypatch):
    fleet, snapshot = await commit_many_classes(core, 2.5)
    await asyncio.sleep(5)
    swap_time_s, run_operation = compute_swap_time_s(fleet, len(snapshot.record.value)), VirtualMember._run_operation
    assert swap_time_s > fleet.release.leader_timeout_s
    end_s = asyncio.get_running_loop().time() + swap_time_s

    async def run_after_swap(member, operation):
        await asyncio.sleep(end_s - asyncio.get_running_loop().time())
        return await run_operation(member, operation)

    monkeypatch.setattr(VirtualMember, "_run_operation", run_after_swap)
    await asyncio.sleep(30)
    (event,) = core.list_events("leadership_acquired")

    core.nodes[event["node"]].process.kill()
    await asyncio.sleep(fleet.release.leader_timeout_s + swap_time_s + 2)
    assert len(core.list_events("leadership_acquired")) == 2


@run_on_core()
async def test_other_site_takes_over_after_a_resignation_on_the_least_budget(core):
    await core.client.publish_models(build_pair(1), True, True)
    fleet, snapshot = await commit_many_classes(core, 2.5)
    await asyncio.sleep(5)
    swap_time_s = compute_swap_time_s(fleet, len(snapshot.record.value))
    assert swap_time_s > fleet.release.leader_timeout_s
    leader_id = await core.get_leader_id()

    def refuse_change():
        raise OSError(errno.ENOSPC, "No space left on device")  # As without free inodes: the free space is unchanged.

    core.nodes[leader_id].disk.before_change = refuse_change
    rollback = asyncio.create_task(core.client.roll_back(1))
    await wait_until(lambda: core.list_events("leadership_resigned"))
    rollback.cancel()
    await asyncio.sleep(fleet.release.leader_timeout_s + swap_time_s + 2)

    assert core.list_events("leadership_acquired")[-1]["node"] != leader_id


@pytest.mark.parametrize(("core_ids", "budget_mbps"), [(CORE_IDS, 1000), (("east",), 2.5)])
def test_default_budget_and_single_site_keep_the_most_detail(core_ids, budget_mbps):
    fleet = msgspec.structs.replace(build_fleet(core_ids), links=LinkSettings(core_core_budget_mbps=budget_mbps))
    assert compute_max_detailed_bytes(fleet) == MAX_DETAILED_HISTORY_BYTES
