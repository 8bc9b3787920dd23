import asyncio
from unittest import mock

from cellcascade.core.store.etcd.store import EtcdStore
from cellcascade.generation.messages import POLL_CORE, CorePoll
from tests.core.support import SITE_IDS, build_pair
from tests.core.virtual_core import run_on_core


@run_on_core()
async def test_frequent_polls_share_quorum_reads(core):
    with mock.patch.object(EtcdStore, "read_record", autospec=True, side_effect=EtcdStore.read_record) as spy:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(200):
                tasks.create_task(core.nodes["m0"].call_method(SITE_IDS[0], POLL_CORE, CorePoll(None)))
                await asyncio.sleep(0.005)
    assert 0 < spy.call_count <= 25


@run_on_core()
async def test_poll_within_the_read_interval_returns_a_commit_of_the_other_site(core):
    await core.client.publish_models(build_pair(1))
    leader_id = await core.get_leader_id()
    (follower_id,), leader = set(SITE_IDS) - {leader_id}, core.services[leader_id].replica
    await core.nodes["m0"].call_method(follower_id, POLL_CORE, CorePoll(None))
    await leader.commit_state(leader.snapshot, leader.snapshot.state.update_release())
    response = await core.nodes["m0"].call_method(follower_id, POLL_CORE, CorePoll(None))
    assert response.release == leader.snapshot.signed_release
