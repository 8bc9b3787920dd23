import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import tomlkit
from msgspec.structs import replace

from cellcascade.admin.authority import KeyKind
from cellcascade.admin.deployment import create_deployment, migrate_fleet_file, open_deployment
from cellcascade.admin.inventory import EXAMPLE_INVENTORY_PATH, read_inventory
from cellcascade.cli.deployment import migrate_fleet
from cellcascade.cli.options import call_core
from cellcascade.config.fleet import Tower, load_fleet
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import format_group_serial, load_credentials
from tests.certificates import read_certificate
from tests.telemetry.support import build_fleet

FLEET = read_inventory(EXAMPLE_INVENTORY_PATH).fleet


@pytest.fixture
def fleet_path(tmp_path):
    create_deployment(tmp_path, FLEET)
    return tmp_path / "fleet.toml"


@pytest.fixture
def deployment(fleet_path):
    with open_deployment(fleet_path) as deployment:
        yield deployment


def read_serial(fleet_path, holder_id):
    return f"{read_certificate(fleet_path.parent / 'credentials' / holder_id).serial_number:x}"


def test_init_writes_the_fleet_and_private_credentials(fleet_path):
    assert load_fleet(fleet_path) == FLEET
    directories = list((fleet_path.parent / "credentials").iterdir())
    assert len(directories) == 7
    assert [directory.name for directory in directories if load_credentials(directory).keyring.signing_key] == [
        "core-1"
    ]
    assert all(directory.stat().st_mode & 0o077 == 0 for directory in [*directories, fleet_path.parent / "authority"])
    with pytest.raises(InputError, match="is not empty"):
        create_deployment(fleet_path.parent, FLEET)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_units(fleet_path):
    units = list((fleet_path.parent / "systemd").glob("*.service"))
    for unit in units:
        unit.write_text(unit.read_text().replace("/opt/cellcascade/bin/cellcascade", shutil.which("true")))
    result = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert len(units) == 3 and result.returncode == 0 and "cellcascade" not in result.stderr


def test_a_watermark_directory_in_the_inventory_reaches_the_unit_of_its_node(tmp_path):
    header, *rows = EXAMPLE_INVENTORY_PATH.read_text().splitlines()
    lines = [f"{header},watermark_directory", *(f"{row}," for row in rows[:-1]), f"{rows[-1]},/mnt/nvram/"]
    (tmp_path / "sites.csv").write_text("\n".join(lines))
    create_deployment(tmp_path / "output", read_inventory(tmp_path / "sites.csv").fleet)
    *defaults, drop_in = sorted(tmp_path.glob("output/systemd/*/*"))
    assert len(defaults) == 4 and all("directory=/var/cache/cellcascade\n" in path.read_text() for path in defaults)
    assert drop_in.parent.name == "cellcascade-tower@tower-2.service.d"
    assert "Environment=WATERMARK_OPTION=--watermark-directory=/mnt/nvram\n" in drop_in.read_text()
    assert " $WATERMARK_OPTION\n" in (tmp_path / "output/systemd/cellcascade-tower@.service").read_text()


def test_changes_keep_comments_and_settings(fleet_path, deployment):
    fleet_path.write_text(fleet_path.read_text() + "\n[links]\nmtu_bytes = 1400  # IPsec\n")
    deployment.remove_tower("tower-1")
    deployment.remove_tower("tower-2")
    deployment.add_tower("tower-3", "hub-1", budget_mbps=4.0, round_trip_ms=None)
    fleet = load_fleet(fleet_path)
    assert [(tower.id, tower.budget_mbps) for tower in fleet.towers] == [("tower-3", 4)]
    assert fleet.revoked_certificates == {
        serial
        for key in ("tower-1", "tower-2")
        for serial in (read_serial(fleet_path, key), format_group_serial(key, 0))
    }
    assert fleet.links.mtu_bytes == 1400 and "# IPsec" in fleet_path.read_text()


def test_rehoming_changes_only_the_files_of_both_hubs(tmp_path):
    fleet = build_fleet([2, 1, 1], links=LinkSettings(mtu_bytes=1400), revoked_certificates=frozenset("abcdef"))
    fleet = replace(fleet, towers=tuple(replace(tower, standby_hub=False) for tower in fleet.towers))
    create_deployment(tmp_path, fleet)
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        deployment.rehome_tower("tower-0-1", "hub-2")
    assert [path.name for path in deployment.changed_paths] == ["fleet.toml", "hub-0.toml", "hub-2.toml"]
    part = load_fleet(tmp_path / "hubs" / "hub-2.toml")
    assert list(part.towers_by_id) == ["tower-0-1", "tower-2-0"]
    assert (part.cores, part.links, part.revoked_certificates) == (fleet.cores, fleet.links, fleet.revoked_certificates)


def test_revocation_covers_certificates_from_before_a_renewal(fleet_path, deployment):
    first_serial = read_serial(fleet_path, "operator")
    deployment.renew_credentials(["operator"])
    assert not load_fleet(fleet_path).revoked_certificates
    deployment.revoke_credentials("operator")
    assert (
        load_fleet(fleet_path).revoked_certificates
        == {first_serial, read_serial(fleet_path, "operator"), format_group_serial("operator", 0)}
        != {first_serial, format_group_serial("operator", 0)}
    )


def test_routine_renewal_skips_revoked_holders(deployment):
    deployment.renew_credentials(["tower-1", "tower-2"], validity_days=10)
    deployment.revoke_credentials("tower-2")
    assert (deployment.find_expiring_ids(9), deployment.find_expiring_ids(11)) == ([], ["tower-1"])


def test_replaced_machine_gets_a_new_host_and_only_its_old_certificate_is_revoked(fleet_path, deployment):
    old_serial = read_serial(fleet_path, "hub-1-b")
    deployment.replace_machine("hub-1-b", "127.0.0.9")
    fleet = load_fleet(fleet_path)
    assert (fleet.machines_by_id["hub-1-b"].host, fleet.revoked_certificates) == (
        "127.0.0.9",
        {old_serial, format_group_serial("hub-1-b", 0)},
    )
    assert read_serial(fleet_path, "hub-1-b") != old_serial


@pytest.mark.parametrize(
    ("method_name", "arguments", "message"),
    [
        ("add_tower", ("operator", "hub-1"), "already in use"),
        ("add_tower", ("hub-1", "hub-1"), "is used 2 times"),
        ("add_tower", ("../x", "hub-1"), "lower-case letters"),
        ("add_operator", ("core-1",), "already in use"),
        ("rehome_tower", ("tower-1", "hub-2"), "names hub 'hub-2'"),
        ("remove_tower", ("core-1",), "has no tower"),
        ("replace_machine", ("hub-1-a", "127.0.0.3"), "both need"),
        ("revoke_credentials", ("tower-9",), "no certificate"),
        ("renew_credentials", (["tower-1", "tower-9"],), "neither a node"),
    ],
)
def test_invalid_change_modifies_no_file(fleet_path, deployment, method_name, arguments, message):
    def read_files():
        return {path: path.read_bytes() for path in fleet_path.parent.rglob("*") if path.is_file()}

    original_files = read_files()
    with pytest.raises(InputError, match=message):
        getattr(deployment, method_name)(*arguments)
    assert read_files() == original_files


def test_concurrent_changes_are_all_kept(fleet_path):
    def add_tower(index):
        with open_deployment(fleet_path) as deployment:
            deployment.add_tower(f"added-{index}", "hub-1")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(add_tower, range(8)))
    assert len(load_fleet(fleet_path).towers) == 10


@pytest.mark.parametrize("removed_id", ["tower-1", "tower-2"])
@pytest.mark.parametrize("routes", ["", '[towers.routes]\nhub-1-a = "127.0.0.9"\n'])
def test_removing_a_tower_keeps_the_comments_around_its_entry(fleet_path, removed_id, routes):
    head, first, second = fleet_path.read_text().split("[[towers]]")
    second, _, tail = second.partition("\n\n")
    fleet_path.write_text(
        f'revoked_certificates = [\n  "ab",  # stolen\n]\n{head}# first\n[[towers]]{first}{routes}# second\n'
        f"[[towers]]{second}\n{routes}\n# tunnel\n[links]\nmtu_bytes = 1400\n\n{tail}"
    )
    with open_deployment(fleet_path) as deployment:
        deployment.remove_tower(removed_id)
    text, (tower,) = fleet_path.read_text(), load_fleet(fleet_path).towers
    assert all(comment in text for comment in ("# stolen", "# first", "# second", "# tunnel\n[links]"))
    assert tower.id != removed_id and len(tower.routes) == bool(routes)
    assert f'[[towers]]\nid = "{tower.id}"' in text.partition("# first" if tower.id == "tower-1" else "# second")[2]


def test_a_tower_is_removed_from_an_array_of_inline_tables(fleet_path):
    towers = '{ id = "tower-1", hub = "hub-1" },\n  # microwave\n  { id = "tower-2", hub = "hub-1" },'
    fleet_path.write_text(f"towers = [\n  {towers}\n]\n{fleet_path.read_text().partition('[[towers]]')[0]}")
    with open_deployment(fleet_path) as deployment:
        deployment.remove_tower("tower-1")
    assert list(load_fleet(fleet_path).towers_by_id) == ["tower-2"] and "# microwave" in fleet_path.read_text()


def test_revocation_covers_a_certificate_that_an_earlier_release_did_not_record(fleet_path, deployment):
    serial = deployment.authority.issue_node_credentials(FLEET, "tower-1", fleet_path.parent / "credentials")
    deployment.revoke_credentials("tower-1")
    assert serial in load_fleet(fleet_path).revoked_certificates


def test_migration_gives_cores_and_hub_machines_a_watermark_directory(fleet_path):
    lines = fleet_path.read_text().splitlines(keepends=True)
    fleet_path.write_text("".join(line for line in lines if not line.startswith("watermark_directory")))
    assert "for 4 core nodes and hub machines" in migrate_fleet_file(fleet_path)[0]
    assert load_fleet(fleet_path) == FLEET and not migrate_fleet_file(fleet_path)


def test_migration_writes_the_new_alert_rules_and_keeps_the_replaced_ones(fleet_path):
    rules = (path := fleet_path.parent / "prometheus" / "alerts.yml").read_text()
    path.write_text("groups: []")
    for _ in range(2):
        migrate_fleet(fleet_path)
    assert path.read_text() == rules
    assert [item.read_text() for item in path.parent.glob("alerts.yml.*")] == ["groups: []"]


def test_migration_names_a_budget_with_which_the_daemons_would_exit(fleet_path):
    fleet_path.write_text(f"{fleet_path.read_text()}\n[links]\ntower_budget_mbps = 0.1\n")
    with pytest.raises(InputError, match=r"would refuse .*fleet.toml: .*minutes"):
        migrate_fleet(fleet_path)


def test_an_operator_learns_at_once_that_its_certificate_is_retired(fleet_path, deployment):
    old = shutil.copytree(fleet_path.parent / "credentials" / "operator", fleet_path.parent / "old")
    deployment.add_key(KeyKind.CA)
    deployment.activate_new_keys()
    deployment.retire_old_keys(0, 0)
    with pytest.raises(InputError, match="retired authority 'cellcascade CA'; get these credentials again"):
        call_core(fleet_path, old, lambda client: client.get_status())


@pytest.mark.parametrize("last_lines", ["", '\n[towers.routes]\nhub-1-a = "127.0.0.9"  # NAT'])
def test_a_tower_is_added_to_a_file_without_a_final_newline(fleet_path, last_lines):
    head, _, last_entry = fleet_path.read_text().rpartition("[[towers]]")
    fleet_path.write_text(f"{head}[[towers]]" + last_entry.partition("\n\n")[0].rstrip() + last_lines)
    towers = load_fleet(fleet_path).towers
    with open_deployment(fleet_path) as deployment:
        deployment.add_tower("added", "hub-1")
    assert load_fleet(fleet_path).towers == (*towers, Tower(id="added", hub="hub-1"))


def test_scrape_targets_follow_the_fleet_file_unless_the_configuration_is_edited(fleet_path):
    path = fleet_path.parent / "prometheus" / "prometheus.yml"
    for host in ("127.0.0.77", "127.0.0.78"):
        with open_deployment(fleet_path) as deployment:
            deployment.replace_fleet(replace(FLEET, cores=(replace(FLEET.cores[0], http_host=host),)))
        assert "127.0.0.77:9500" in path.read_text()
        path.write_text(path.read_text() + "alerting: {}\n")


@pytest.mark.parametrize("is_own_address", [False, True])
def test_replaced_machine_serves_metrics_on_its_new_address(fleet_path, deployment, is_own_address):
    http_host = deployment.fleet.machines_by_id["hub-1-b"].host if is_own_address else "0.0.0.0"
    document = tomlkit.parse(fleet_path.read_text())
    document["hubs"][0]["machines"][1]["http_host"] = http_host
    fleet_path.write_text(tomlkit.dumps(document))
    deployment.replace_machine("hub-1-b", "127.0.0.9")
    assert deployment.fleet.machines_by_id["hub-1-b"].http_host == ("127.0.0.9" if is_own_address else "0.0.0.0")
