import pytest

from cellcascade.admin.inventory import read_inventory
from cellcascade.errors import InputError

INVENTORY = """\
id,role,hub,host,worker_count,budget_mbps,access_budget_mbps,notes
north,core,,10.0.0.1,,,,
south,core,,10.0.0.2,,,,
third,witness,,10.0.0.3,,,,
cork-a,hub,cork,10.1.0.1,2,,150,
cork-b,hub,cork,10.1.0.2,2,,,
cork-c,hub,cork,10.1.0.3,2,,150,
t-1,tower,cork,,,1.5,,"mast, 30 m"
t-2,tower,cork,10.2.0.2,,,,
"""


def parse_text(tmp_path, text):
    (tmp_path / "sites.csv").write_text(text, newline="")
    return read_inventory(tmp_path / "sites.csv")


def test_rows_become_the_fleet(tmp_path):
    inventory = parse_text(tmp_path, INVENTORY)
    fleet = inventory.fleet
    assert [core.witness for core in fleet.cores] == [False, False, True]
    assert fleet.get_address("t-1", "cork-b") == ("10.1.0.2", 7400)
    assert (fleet.machines_by_id["cork-a"].worker_count, fleet.get_access_budget_mbps("cork")) == (2, 150)
    assert [fleet.get_tower_budget_mbps(tower.id) for tower in fleet.towers] == [1.5, 2]
    assert inventory.ignored_columns == ["notes"]


def test_spreadsheet_export_gives_the_same_fleet(tmp_path):
    exported = "\ufeffSites\r\n\r\n" + INVENTORY.upper().replace("_", " ").replace(",", "; ").replace("\n", "\r\n")
    assert parse_text(tmp_path, exported + ";;;\r\n").fleet == parse_text(tmp_path, INVENTORY).fleet


def test_a_decimal_comma_gives_the_same_fleet(tmp_path):
    exported = INVENTORY.replace(",", ";").replace("1.5", "1,5")
    assert parse_text(tmp_path, exported).fleet == parse_text(tmp_path, INVENTORY).fleet


def test_hosts_may_be_ipv6_addresses_in_any_spelling(tmp_path):
    text = INVENTORY.replace("10.1.0.1", "[fd00::a]").replace("10.0.0.1", "north-1.example.net")
    assert parse_text(tmp_path, text).fleet.get_address("t-1", "cork-a") == ("fd00::a", 7400)
    with pytest.raises(InputError, match="cork-a and cork-b both need"):
        parse_text(tmp_path, text.replace("10.1.0.2", "FD00:0::0A"))


@pytest.mark.parametrize(
    ("original", "replacement", "message"),
    [
        ("id,role", "id,kind", "lacks the columns role"),
        ("notes", "host", "line 1: repeated columns: host"),
        ("t-2,tower", "t-2,mast", "line 9: role is 'mast'"),
        ("t-2,", "../t,", "line 9: id is '../t'"),
        ("t-2,", "t-1,", "id 't-1' is used 2 times"),
        ("t-2,tower,cork", "t-2,tower,kerry", "names hub 'kerry'"),
        ("1.5", "fast", "line 8: budget_mbps of t-1 is 'fast'"),
        ("1.5", "nan", "line 8: budget_mbps of t-1 is 'nan'"),
        ("10.1.0.2", "10.1.0.2:7400", "line 6: host of cork-b is"),
        ("10.1.0.2", "10.1.010.001", "line 6: host of cork-b is '10.1.010.001'.*Leading zeros"),
        ("10.1.0.2", "10.1.9.300", "line 6: host of cork-b is '10.1.9.300'.*> 255"),
        ("10.1.0.2", "10.1.9", "line 6: host of cork-b is '10.1.9'.*4 octets"),
        ("10.1.0.2", "0xa010002", "not a valid IP address"),
        ("10.1.0.2", "10.1.0.2a", "not a valid IP address"),
        ("10.1.0.2", "fd00:::2", "not a valid IP address"),
        ("10.1.0.2", "cork..example", "expected a DNS name"),
        ("1.5", '"1,500"', "ambiguous; write 1500 or 1.500"),
        ("150", "1.500", "access_budget_mbps of cork is '1.500', which is ambiguous"),
        ("10.1.0.2", "", "line 6: cork-b: .*host"),
        ("10.1.0.2", "10.1.0.1", "cork-a and cork-b both need 10.1.0.1:7400"),
        ("cork-c,hub", "cork-c,tower", "hub 'cork' has 2 rows"),
        ("third,witness", "third,core", "two sites and one witness"),
    ],
)
def test_invalid_inventory_is_rejected_with_its_cause(tmp_path, original, replacement, message):
    with pytest.raises(InputError, match=message):
        parse_text(tmp_path, INVENTORY.replace(original, replacement))
