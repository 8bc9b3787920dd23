"""`fleet apply` and `fleet move-hub`, up to the change of the deployment directory."""

import json
from collections import Counter

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from cellcascade.admin.deployment import Deployment, create_deployment, open_deployment
from cellcascade.admin.tower_changes import plan_hub_move
from cellcascade.cli.deployment import fleet_app
from cellcascade.config.fleet import Tower, load_fleet
from cellcascade.errors import InputError
from tests.telemetry.support import build_fleet

TOWERS = (
    Tower(id="kept", hub="hub-0", budget_mbps=3.0, routes={"hub-0-a": "10.0.0.1"}),
    Tower(id="moved", hub="hub-0", standby_hub="hub-1"),
    Tower(id="removed", hub="hub-1"),
    Tower(id="tuned", hub="hub-1", round_trip_ms=20.0),
)
FLEET = replace(build_fleet([0, 0, 0]), towers=TOWERS)
INVENTORY = "id,hub,round_trip_ms\nkept,hub-0,\nmoved,HUB-1,\ntuned,hub-1,\nadded,hub-2,7.5\n"


@pytest.fixture
def directory(tmp_path):
    create_deployment(tmp_path / "deployment", FLEET)
    return tmp_path / "deployment"


def run_command(directory, *arguments, answer=""):
    arguments = [*map(str, arguments), "--fleet", str(directory / "fleet.toml")]
    return CliRunner().invoke(fleet_app, arguments, input=answer, catch_exceptions=False)


def apply_inventory(directory, text, *options, answer=""):
    (path := directory.with_name("sites.csv")).write_text(text)
    return run_command(directory, "apply", path, *options, answer=answer)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_apply_shows_the_changes_and_then_makes_them(directory):
    path = directory / "fleet.toml"
    path.write_text(path.read_text().replace('id = "moved"', 'id = "moved"  # on the hill'))

    output = apply_inventory(directory, INVENTORY, answer="y\n").stdout

    assert [" ".join(line.split()) for line in output.splitlines()[1:7]] == [
        "remove removed from hub hub-1, and revoke its certificates",
        "move moved hub hub-0 -> hub-1, standby_hub hub-1 -> default",
        "change tuned round_trip_ms 20 -> default",
        "add added hub hub-2, round_trip_ms 7.5",
        "",
        "Towers: remove 1, move 1, change 1, add 1.",
    ]
    assert load_fleet(path).towers == (
        TOWERS[0],
        Tower(id="moved", hub="hub-1", rehome_count=1),
        Tower(id="tuned", hub="hub-1"),
        Tower(id="added", hub="hub-2", round_trip_ms=7.5),
    )
    assert "# on the hill" in path.read_text() and "credentials/added" in output
    with open_deployment(path) as deployment:
        assert list(deployment.read_certificates(["removed", "added"])) == ["added"]
    files = read_files(directory)
    assert "The towers match" in apply_inventory(directory, INVENTORY).stdout and read_files(directory) == files


def test_nothing_changes_without_a_confirmation(directory):
    files = read_files(directory)
    rows = json.loads(apply_inventory(directory, INVENTORY, "--dry-run", "--json").stdout)["towers"]
    assert [row["action"] for row in rows] == ["remove", "move", "change", "add"]
    for answer in ("", "n\n"):
        with pytest.raises(InputError, match="nothing was changed"):
            apply_inventory(directory, INVENTORY, answer=answer)
    assert read_files(directory) == files


def test_the_inventory_names_a_standby_or_none(directory):
    apply_inventory(directory, "ID;Hub;Standby hub\nkept;hub-0;None\nmoved;hub-0;\nremoved;hub-1;Hub-0\n", "--yes")
    fleet = load_fleet(directory / "fleet.toml")
    assert [(tower.standby_hub, tower.rehome_count) for tower in fleet.towers] == [(False, 0), (True, 0), ("hub-0", 0)]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("id,hub\nkept,hub-0\nKEPT,hub-1", "line 3: id 'kept' is used twice"),
        ("id,hub\nkept,hub-9", "names hub 'hub-9'"),
        ("id,hub\nkept,", "line 2: hub is ''"),
        ("id,hub\noperator,hub-0", "already in use"),
        ("id,hub\nhub-0-a,hub-0", "already in use"),
        ("id,hub\n", "has no rows"),
        ("id\nkept", "lacks the columns hub"),
        ("id,hub,standby_hub\nkept,hub-0,hub-0", "names its own hub"),
        ("id,hub,standby_hub\nkept,hub-0,n/a", "line 2: standby_hub is 'n/a'"),
        ("id,hub,budget_mbps\nkept,hub-0,0.001", "too small"),
    ],
)
def test_an_invalid_inventory_changes_nothing(directory, text, message):
    files = read_files(directory)
    for option in ("--dry-run", "--yes"):
        with pytest.raises(InputError, match=message):
            apply_inventory(directory, text, option)
    assert read_files(directory) == files


def test_a_warning_names_the_rows_of_other_nodes_that_differ(directory):
    text = "id,role,hub,host\nhub-0-a,hub,hub-0,hub-0-a.invalid\nhub-0-b,hub,hub-0,10.0.0.9\nkept,tower,hub-0,"
    assert apply_inventory(directory, text, "--dry-run").stderr.endswith("core nodes hub-0-b\n")


def test_a_repeated_apply_issues_missing_credentials_but_reinstates_no_revoked_tower(directory, monkeypatch):
    run_command(directory, "revoke", "kept")
    with monkeypatch.context() as patch:
        patch.setattr(Deployment, "renew_credentials", lambda *arguments: None)
        apply_inventory(directory, INVENTORY, "--yes")
    apply_inventory(directory, INVENTORY)
    with open_deployment(directory / "fleet.toml") as deployment:
        assert list(deployment.read_certificates(["kept", "added"])) == ["added"]


def test_towers_move_to_their_standbys_or_evenly_to_the_named_hubs():
    fleet = build_fleet([150, 10, 10, 10, 30, 0])
    assert {key: item["hub"] for key, item in plan_hub_move(fleet, "hub-0").items()} == {
        tower.id: fleet.standby_hub_ids[tower.id] for tower in fleet.towers_by_hub_id["hub-0"]
    }
    counts = Counter(item["hub"] for item in plan_hub_move(fleet, "hub-0", ["hub-4", "hub-5"]).values())
    assert counts == {"hub-4": 60, "hub-5": 90}


@pytest.mark.parametrize(
    ("words", "message"),
    [
        ("hub-9", "no hub 'hub-9'"),
        ("hub-0 --to hub-9", "no hub 'hub-9'"),
        ("hub-0 --to hub-0", "which is the hub that the towers leave"),
        ("hub-0 --host 10.0.0.1", "--host 3 times"),
        ("hub-0 --host 10.0.0.1 --host 10.0.0.1 --host 10.0.0.2", "both need"),
    ],
)
def test_an_invalid_move_changes_nothing(directory, words, message):
    files = read_files(directory)
    with pytest.raises(InputError, match=message):
        run_command(directory, "move-hub", *words.split())
    assert read_files(directory) == files


def test_a_tower_without_a_standby_needs_a_named_hub():
    fleet = replace(FLEET, towers=(replace(TOWERS[0], standby_hub=False),))
    with pytest.raises(InputError, match="'kept' has no standby hub"):
        plan_hub_move(fleet, "hub-0")


def test_removing_a_hub_keeps_the_comments_and_resets_the_standbys_that_name_it(directory):
    path = directory / "fleet.toml"
    path.write_text(path.read_text().replace('[[hubs]]\nid = "hub-2"', '# north\n[[hubs]]\nid = "hub-2"'))
    run_command(directory, "move-hub", "hub-1", "--to", "hub-2")
    with open_deployment(path) as deployment:
        deployment.remove_hub("hub-1")
    fleet = load_fleet(path)
    assert fleet.hubs == (FLEET.hubs[0], FLEET.hubs[2]) and '# north\n[[hubs]]\nid = "hub-2"' in path.read_text()
    assert fleet.standby_hub_ids == {"kept": "hub-2", "moved": "hub-2", "removed": "hub-0", "tuned": "hub-0"}


def test_further_columns_become_labels_that_hubs_and_towers_do_not_get(directory):
    rows = "kept,hub-0,West,gold\nmoved,hub-0,east,\nremoved,hub-1,,\ntuned,hub-1,east,\n"
    result = apply_inventory(directory, f"id,hub,Region,tier\n{rows}", "--yes")
    assert (
        "the columns region, tier are not settings" in result.stderr and "labels none -> region=east" in result.stdout
    )

    rows = 'kept,hub-1,north,"mast, 30 m"\nmoved,hub-0,,\nadded,hub-1,west,\n'
    assert "ignored the columns notes" in apply_inventory(directory, f"id,hub,region,notes\n{rows}", "--yes").stderr

    assert {tower.id: (tower.hub, tower.labels) for tower in load_fleet(directory / "fleet.toml").towers} == {
        "kept": ("hub-1", {"region": "north", "tier": "gold"}),
        "moved": ("hub-0", {}),
        "added": ("hub-1", {"region": "west"}),
    }
    assert "labels" not in (directory / "hubs/hub-1.toml").read_text()
