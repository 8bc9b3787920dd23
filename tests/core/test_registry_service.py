import asyncio
from unittest import mock

from msgspec.structs import replace

from cellcascade.core import registry_service
from cellcascade.core.store.replica import ConflictError, Replica
from cellcascade.generation.messages import Activation
from cellcascade.generation.registry_messages import READ_REGISTRY, REGISTER_ACTIVATIONS, Placement, Registration
from tests.core.virtual_core import run_on_core

PLACEMENTS = dict.fromkeys(("t0", "t1", "t2"), Placement(0, "other"))


async def call_leader(core, machine_id, method, request):
    return await core.nodes[machine_id].call_method(await core.get_leader_id(), method, request)


@run_on_core(hub_ids=("hub", "other"))
async def test_concurrent_guests_share_one_commit_that_survives_a_failover(core):
    assert (await call_leader(core, "m0", READ_REGISTRY, PLACEMENTS)).guest_generation == 0
    await asyncio.sleep(60)
    version = core.get_snapshot().record.version
    requests = [Registration({key: Activation(1, 0, "other")}, frozenset([key])) for key in PLACEMENTS]

    await asyncio.gather(*(call_leader(core, "m3", REGISTER_ACTIVATIONS, request) for request in requests))

    assert core.get_snapshot().record.version == version + 1
    core.nodes[await core.get_leader_id()].power_off()
    status = await call_leader(core, "m0", READ_REGISTRY, PLACEMENTS)
    assert (status.guest_generation, status.placements) == (1, {})


@run_on_core(hub_ids=("hub", "other"))
async def test_only_the_standby_of_the_settings_registers_a_guest(core):
    for machine_id, tower_id, rehome_count in [("m0", "t0", 0), ("m3", "absent", 0), ("m3", "t0", 1)]:
        request = Registration({tower_id: Activation(1, rehome_count)}, frozenset([tower_id]))
        assert (await call_leader(core, machine_id, REGISTER_ACTIVATIONS, request)).refused_ids == [tower_id]
    assert (await call_leader(core, "m0", READ_REGISTRY, PLACEMENTS)).guest_generation == 0


@run_on_core(hub_ids=("hub", "other"))
async def test_full_registry_takes_only_the_moves_that_the_settings_lack(core, monkeypatch):
    monkeypatch.setattr(registry_service, "MAX_LISTED_MOVE_COUNT", 1)
    *moved, last = core.network.fleet.towers
    towers = (*(replace(tower, hub="other", rehome_count=1) for tower in moved), last)
    core.network.fleet = replace(core.network.fleet, towers=towers)
    for node in core.nodes.values():
        node.reload_fleet()

    await call_leader(core, "m3", REGISTER_ACTIVATIONS, Registration(dict.fromkeys(PLACEMENTS, Activation(1, ~1))))

    assert core.get_snapshot().state.tower_registry.rehome_counts == {"t0": 1, "t2": 1}
    status = await call_leader(core, "m0", READ_REGISTRY, PLACEMENTS)
    assert [status.placements[key].rehome_count for key in PLACEMENTS] == [1, 1, 1]


@run_on_core(hub_ids=("hub", "other"))
async def test_repeated_read_is_compared_again_only_after_a_change_of_the_registry_or_the_settings(core):
    async def list_differences():
        return list((await call_leader(core, "m0", READ_REGISTRY, PLACEMENTS)).placements)

    compare = registry_service._compare_placements
    with mock.patch.object(registry_service, "_compare_placements", side_effect=compare) as comparison:
        assert [await list_differences() for _ in range(3)] == [[]] * 3 and comparison.call_count <= 1
    await call_leader(core, "m0", REGISTER_ACTIVATIONS, Registration({"t0": Activation(1, 1)}))
    assert await list_differences() == ["t0"]
    *others, last = core.network.fleet.towers
    core.network.fleet = replace(core.network.fleet, towers=(*others, replace(last, rehome_count=1)))
    core.nodes[await core.get_leader_id()].reload_fleet()
    assert await list_differences() == ["t0", "t2"]


@run_on_core(hub_ids=("hub", "other"))
async def test_a_registration_is_repeated_after_a_conflicting_commit(core, monkeypatch):
    commit_state, conflicts = Replica.commit_state, [ConflictError("another commit")]

    async def conflict_once(replica, base, state):
        if conflicts and state.tower_registry != base.state.tower_registry:
            raise conflicts.pop()
        await commit_state(replica, base, state)

    await call_leader(core, "m0", READ_REGISTRY, PLACEMENTS)
    monkeypatch.setattr(Replica, "commit_state", conflict_once)
    request = Registration({"t0": Activation(1, 0, "other")}, frozenset(["t0"]))

    assert not (await call_leader(core, "m3", REGISTER_ACTIVATIONS, request)).refused_ids
    assert not conflicts and core.get_snapshot().state.tower_registry.guest_generations == {"hub": 1}
