import msgspec
import pytest
import tomlkit
from msgspec.structs import replace

from cellcascade.config.fleet import Tower, load_fleet_without_towers
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from tests.telemetry.support import build_fleet

FLEET = replace(
    build_fleet(), towers=(), revoked_certificates=frozenset({"ab"}), links=LinkSettings(tower_budget_mbps=3)
)
ROUTES = {f"hub-0-{name}": f"127.0.0.{index}" for index, name in enumerate("abc", start=1)}


def encode_as_tables(fleet):
    return tomlkit.dumps(msgspec.json.decode(msgspec.json.encode(fleet))).replace("[links]", "  [links]").encode()


@pytest.mark.parametrize("routes", [{}, ROUTES])
@pytest.mark.parametrize("encode_fleet", [msgspec.toml.encode, encode_as_tables])
def test_operator_commands_parse_everything_but_the_towers(tmp_path, encode_fleet, routes):
    towers = tuple(Tower(id=f"t{index}", hub="hub-0", routes=routes) for index in range(3))
    (path := tmp_path / "fleet.toml").write_bytes(encode_fleet(replace(FLEET, towers=towers)))
    assert load_fleet_without_towers(path) == FLEET


def test_error_after_the_towers_names_its_line_in_the_file(tmp_path):
    data = encode_as_tables(replace(FLEET, towers=(Tower(id="t0", hub="hub-0"),))) + b"[invalid\n"
    (path := tmp_path / "fleet.toml").write_bytes(data)
    with pytest.raises(InputError, match=f"line {len(data.splitlines())},"):
        load_fleet_without_towers(path)
