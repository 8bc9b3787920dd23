from collections import Counter

import pytest

from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.errors import InputError


def build_fleet(hub_count, tower_count=300, **tower_fields):
    hubs = tuple(
        Hub(f"hub-{hub}", tuple(HubMachine(id=f"hub-{hub}-{index}", host="127.0.0.1") for index in range(3)))
        for hub in range(hub_count)
    )
    towers = tuple(Tower(id=f"tower-{index}", hub="hub-0", **tower_fields) for index in range(tower_count))
    return Fleet(format_version=1, cores=(CoreNode(id="core", host="127.0.0.1"),), hubs=hubs, towers=towers)


@pytest.mark.parametrize("hub_count", [2, 3, 4, 60])
def test_towers_are_spread_over_up_to_three_other_hubs(hub_count):
    fleet = build_fleet(hub_count)
    guest_counts = Counter(fleet.get_standby_hub(tower.id).id for tower in fleet.towers)
    assert set(guest_counts) == {f"hub-{index}" for index in range(1, min(hub_count, 4))}
    assert max(guest_counts.values()) < 1.25 * len(fleet.towers) / len(guest_counts)
    assert guest_counts == {hub_id: len(guests) for hub_id, guests in fleet.guests_by_hub_id.items() if guests}


def test_added_hub_takes_guests_but_moves_none_between_the_others():
    before, after = build_fleet(3).standby_hub_ids, build_fleet(4).standby_hub_ids
    assert {hub_id for tower_id, hub_id in after.items() if hub_id != before[tower_id]} == {"hub-3"}


@pytest.mark.parametrize(("hub_count", "standby_hub"), [(1, True), (3, False)])
def test_tower_without_standby(hub_count, standby_hub):
    assert build_fleet(hub_count, standby_hub=standby_hub).get_standby_hub("tower-0") is None


def test_named_standby_overrides_the_default():
    fleet = build_fleet(6, standby_hub="hub-5")
    assert fleet.is_guest_of_hub("tower-0", "hub-5")
    assert fleet.guests_by_hub_id["hub-5"] == list(fleet.towers)


@pytest.mark.parametrize(("standby_hub", "message"), [("hub-0", "its own hub"), ("hub-9", "is not in the fleet")])
def test_invalid_standby_is_refused(standby_hub, message):
    with pytest.raises(InputError, match=message):
        build_fleet(3, standby_hub=standby_hub)
