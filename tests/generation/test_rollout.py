import msgspec
import pytest

from cellcascade.generation.rollout import TowerSet, build_tower_set


@pytest.mark.parametrize(("fleet_size", "member_count"), [(1, 1), (30, 10), (30_000, 3), (30_000, 22_000)])
def test_tower_set_is_exact_and_small(fleet_size, member_count):
    fleet_ids = [f"tower-{index}" for index in range(fleet_size)]
    member_ids = set(fleet_ids[:member_count])

    data = msgspec.msgpack.encode(build_tower_set(member_ids, fleet_ids))

    towers = msgspec.msgpack.decode(data, type=TowerSet)
    assert {tower_id for tower_id in fleet_ids if tower_id in towers} == member_ids
    assert len(data) <= min(80 + 4 * member_count, 22_000)
