import json
import re
import shlex
import subprocess
from functools import partial

from typer.testing import CliRunner

from cellcascade.admin.systemd import render_units
from cellcascade.cli.deployment import fleet_app, initialize_deployment
from tests.telemetry.support import build_fleet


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


def test_tower_unit_outweighs_other_units_and_raises_no_background_work():
    lines = render_units(build_fleet())["cellcascade-tower@.service"].splitlines()
    assert {"CPUWeight=10000", "Slice=system.slice", "LimitNICE=-10"} <= set(lines)
    assert not any(line.startswith("Nice=") for line in lines)


def test_hub_unit_creates_the_gpu_device_files_as_root_only_where_the_driver_is_installed(tmp_path):
    unit = render_units(build_fleet())["cellcascade-hub@.service"].replace("\\\n", "")
    (command,) = re.findall(r"^ExecStartPre=-\+(.*)", unit, re.MULTILINE)
    run_command = partial(subprocess.run, shlex.split(command), env={"PATH": tmp_path}, capture_output=True, text=True)
    assert (result := run_command()).returncode == 0 and not result.stdout + result.stderr
    for name in ("nvidia-modprobe", "nvidia-smi"):
        (tmp_path / name).write_text(f'#!/bin/sh\necho {name} "$@"')
        (tmp_path / name).chmod(0o755)
    assert run_command().stdout.splitlines()[1:] == ["nvidia-modprobe -u -c 0", "nvidia-smi -L"]


def test_tower_unit_reloads_with_the_command_that_starts_it():
    unit = render_units(build_fleet())["cellcascade-tower@.service"].replace("\\\n", "")
    settings = dict(line.split("=", 1) for line in unit.splitlines() if "=" in line and not line.startswith("#"))
    assert settings["ExecReload"].split() == [*settings["ExecStart"].split(), "--detach"]
    assert [settings[name] for name in ("NotifyAccess", "FileDescriptorStoreMax", "RestartSec")] == ["all", "1", "0"]


def test_tower_unit_closes_the_stored_sockets_only_after_a_failure(tmp_path):
    (command,) = re.findall(r"^ExecStopPost=-(.*)", render_units(build_fleet())["cellcascade-tower@.service"], re.M)
    (tmp_path / "systemd-notify").write_text('#!/bin/sh\necho "$@"')
    (tmp_path / "systemd-notify").chmod(0o755)
    arguments = shlex.split(command.replace("$$", "$"))
    outputs = [
        subprocess.check_output(arguments, env={"PATH": tmp_path, "SERVICE_RESULT": result}, text=True)
        for result in ("success", "exit-code")
    ]
    assert outputs == ["", "FDSTOREREMOVE=1 FDNAME=handover\n"]


def test_reload_creates_the_directory_of_a_watermark_drop_in(tmp_path):
    unit = render_units(build_fleet())["cellcascade-tower@.service"].replace("\\\n", "")
    command = re.findall(r"^ExecReload=(.*)", unit, re.M)[0].removeprefix("+")
    (tmp_path / "install").write_text('#!/bin/sh\necho "$@"')
    (tmp_path / "install").chmod(0o755)
    arguments = shlex.split(command.replace("$$", "$"))
    outputs = [
        subprocess.check_output(arguments, env={"PATH": tmp_path, "WATERMARK_OPTION": option}, text=True)
        for option in ("", "--watermark-directory=/mnt/a")
    ]
    assert outputs == ["", "-d -o cellcascade -m 700 /mnt/a/%i\n"]
