"""What the fleet file and the packages of one hub say about standby hubs."""

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.admin.deployment import create_deployment, extract_hub_part, open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.link.budget.tower_budget import plan_access_link
from cellcascade.settings.encoding import decode_fleet, decode_settings, encode_fleet
from cellcascade.settings.revert import revert_fleet
from tests.telemetry.support import build_fleet


def name_standbys(fleet, standbys):
    towers = (replace(tower, standby_hub=standbys.get(tower.id, True)) for tower in fleet.towers)
    return replace(fleet, towers=tuple(towers))


@pytest.mark.parametrize("hub_count", [2, 3, 7, 8, 20])
def test_part_resolves_each_standby_as_the_whole_fleet_does(hub_count):
    standbys = {"tower-0-0": f"hub-{hub_count // 2}", "tower-0-1": False, f"tower-{hub_count // 2}-0": "hub-0"}
    fleet = name_standbys(build_fleet([12] * hub_count), standbys)
    for hub in fleet.hubs:
        part = extract_hub_part(fleet, hub)
        assert part.towers_by_hub_id[hub.id] == fleet.towers_by_hub_id[hub.id]
        assert part.guests_by_hub_id[hub.id] == fleet.guests_by_hub_id[hub.id]
        assert all(part.get_standby_hub(tower.id) == fleet.get_standby_hub(tower.id) for tower in part.towers)
        assert plan_access_link(part, hub) == plan_access_link(fleet, hub)
        assert len(part.hubs) <= 8


def test_part_with_default_standbys_has_no_key_that_earlier_releases_reject():
    fleet = build_fleet([3] * 9)
    towers = msgspec.json.decode(encode_fleet(extract_hub_part(fleet, fleet.hubs[0])))["towers"]
    assert len(towers) > 3 and not any("standby_hub" in tower for tower in towers)


def test_standby_forwards_the_package_of_a_guest_with_the_revocations_of_both_hubs(tmp_path):
    create_deployment(tmp_path, name_standbys(build_fleet([1] * 10), {"tower-0-0": "hub-5"}))
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        for machine in (deployment.fleet.hubs[index].machines[0] for index in (0, 5)):
            deployment.revoke_credentials(machine.id)
        packages = build_packages(deployment, deployment.fleet, 1, {})
    for hub_package in (packages[0], packages[5]):
        (package,) = [package for package in hub_package.forwarded if package.certificates.get("tower-0-0")]
        settings = decode_settings(package)
        assert (settings.scope, settings.revoked_certificates) == ("hub-0", deployment.fleet.revoked_certificates)
        assert decode_fleet(settings.fleet).get_standby_hub("tower-0-0").id == "hub-5"


def test_tower_can_move_away_from_the_hub_that_it_names_as_its_standby(tmp_path):
    create_deployment(tmp_path, name_standbys(build_fleet([1, 1]), {"tower-1-0": "hub-0"}))
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        package = build_packages(deployment, deployment.fleet, 1, {"tower-1-0": {"hub-0", "hub-1"}})[0]
    assert decode_fleet(decode_settings(package).fleet).is_tower_of_hub("tower-1-0", "hub-0")


def test_revert_replaces_a_named_standby_that_has_been_removed():
    previous = name_standbys(build_fleet([1, 1, 0]), {"tower-0-0": "hub-2"})
    assert revert_fleet(previous, build_fleet([1, 1]), ()).get_standby_hub("tower-0-0").id == "hub-1"
