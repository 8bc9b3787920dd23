import shutil
from pathlib import Path

import pytest

from cellcascade.admin.deployment import migrate_fleet_file
from cellcascade.config.fleet import load_fleet
from cellcascade.errors import InputError


def test_every_setting_of_the_previous_release_is_kept_or_migrated(tmp_path):
    path = shutil.copy(Path(__file__).with_name("fleet-0.1.0.toml"), tmp_path / "fleet.toml")
    path.write_text(path.read_text().replace("canary_enabled = true", "canary_enabled = false"))
    with pytest.raises(InputError, match=r"release\.canary_enabled.*cellcascade fleet migrate"):
        load_fleet(path)
    assert migrate_fleet_file(path) and not migrate_fleet_file(path)
    assert load_fleet(path).release.canary_share == 0
    assert path.read_text().startswith("# Every setting")
