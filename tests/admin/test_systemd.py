import json
import shlex

from typer.testing import CliRunner

from cellcascade.cli.deployment import fleet_app, initialize_deployment


def test_migrate_gives_the_core_unit_a_writable_archive_outside_its_data(tmp_path, capsys):
    initialize_deployment(output=(directory := tmp_path / "deployment"))
    assert "--archive archive" in capsys.readouterr().out
    path = directory / "systemd/cellcascade-core@.service"
    unit = path.read_text()
    path.write_text("[Service]\n")

    result = CliRunner().invoke(fleet_app, ["migrate", "--fleet", str(directory / "fleet.toml"), "--json"])

    assert json.loads(result.stdout)["changes"] == [f"Updated {path}."] and path.read_text() == unit
    settings = [line.split("=", 1) for line in unit.replace("\\\n", "").splitlines() if "=" in line]
    assert "$ARCHIVE_OPTION" in shlex.split(dict(settings)["ExecStart"])
    assert ["Environment", "ARCHIVE_OPTION=--archive=/var/lib/cellcascade-archive/%i"] in settings
    assert ["StateDirectory", "cellcascade-archive"] in settings
    assert "archive" not in (directory / "systemd/cellcascade-tower@.service").read_text().lower()
