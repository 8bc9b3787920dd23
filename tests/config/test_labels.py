import pytest

from cellcascade.config.fleet import Tower
from cellcascade.config.labels import select_towers
from cellcascade.errors import InputError

TOWERS = [
    Tower(id="a-1", hub="cork", labels={"region": "West", "tier": "gold"}),
    Tower(id="a-2", hub="cork", labels={"region": "west"}),
    Tower(id="b-1", hub="sligo", labels={"region": "north east", "tier": "[?]"}),
    Tower(id="b-2", hub="sligo"),
]


@pytest.mark.parametrize(
    ("selector", "expected_ids"),
    [
        ("region=west", ["a-1", "a-2"]),
        (" Region = WEST ", ["a-1", "a-2"]),
        ("region=west,north east", ["a-1", "a-2", "b-1"]),
        ("region!=west", ["b-1", "b-2"]),
        ("region=west,tier!=gold", ["a-2"]),
        ("hub=sligo,region=*", ["b-1"]),
        ("id=*-2,a-1", ["a-1", "a-2", "b-2"]),
        ("tier=[?]*", ["b-1"]),
        ("hub=sligo,region=west", []),
    ],
)
def test_selector_matches_towers(selector, expected_ids):
    assert [tower.id for tower in select_towers(TOWERS, selector)] == expected_ids


@pytest.mark.parametrize(
    ("selector", "message"),
    [
        *((text, "expected LABEL=VALUE") for text in ("", "west", "region=", "=west", "region==west", "region=west,")),
        ("regoin=west", "no tower has the label 'regoin'; the labels are hub, id, region, tier"),
        ("region!=wset", "no tower has region=wset; the values are north east, west"),
        ("id=" + "a" * 600, "the limit is 512"),
    ],
)
def test_invalid_selector_names_the_cause(selector, message):
    with pytest.raises(InputError, match=message):
        select_towers(TOWERS, selector)


def test_value_that_no_tower_has_matches_nothing_unless_strict():
    assert select_towers(TOWERS, "region=south", is_strict=False) == []
