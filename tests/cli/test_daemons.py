import argparse
import os
import shutil

import pytest

from cellcascade.admin.deployment import create_deployment
from cellcascade.admin.inventory import EXAMPLE_INVENTORY_PATH, read_inventory
from cellcascade.cli.daemons import _create_node
from cellcascade.config.fleet import Role
from cellcascade.errors import InputError
from cellcascade.node.process import FleetFile


def create_tower(directory, deployment_name, data_name="data"):
    create_deployment(deployment := directory / deployment_name, read_inventory(EXAMPLE_INVENTORY_PATH).fleet)
    options = argparse.Namespace(
        credentials=deployment / "credentials",
        data=directory / data_name,
        archive=directory / "archive",
        run_directory=directory / "run",
        watermark_directory=None,
    )
    _create_node(Role.TOWER, "tower-1", FleetFile(deployment / "fleet.toml", lambda fleet: None), options)


def test_the_group_of_the_clients_cannot_change_a_towers_files(tmp_path):
    previous_umask = os.umask(0o007)  # As in the systemd unit.
    try:
        create_tower(tmp_path, "first")
    finally:
        os.umask(previous_umask)
    modes = [(tmp_path / name).stat().st_mode & 0o777 for name in ("run/tower-1", "data/tower-1", "archive", "run")]
    assert modes == [0o700, 0o700, 0o700, 0o750]


def test_a_node_refuses_the_directories_of_another_deployment(tmp_path):
    create_tower(tmp_path, "first")
    shutil.copytree(tmp_path / "data", tmp_path / "old-data")  # This process has locked `data`.
    with pytest.raises(InputError, match="old-data/tower-1 holds files of another deployment"):
        create_tower(tmp_path, "second", "old-data")
    with pytest.raises(InputError, match="run/tower-1 holds files of another deployment"):
        create_tower(tmp_path, "third", "new-data")
