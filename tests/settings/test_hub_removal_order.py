"""The confirmation of a removal changes the core's set of hubs, so it follows the checks that can refuse the push."""

from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.admin.core_client import CoreClient
from cellcascade.errors import InputError
from tests.settings import settings_fleet
from tests.settings.settings_fleet import run_fleet

HUB_IDS = ("east", "north", "west")


@pytest.fixture
def confirm_removal(monkeypatch):
    monkeypatch.setattr(settings_fleet, "RELEASE", replace(settings_fleet.RELEASE, hub_sets=(HUB_IDS,)))
    monkeypatch.setattr(CoreClient, "confirm_removal", method := mock.AsyncMock())
    return method


def remove_hub(fleet, hub_id):
    for name in "abc":
        fleet.contexts[f"{hub_id}-{name}"].has_unfolded_deltas = lambda: False
    with fleet.edit_fleet_file() as document:
        del document["hubs"][HUB_IDS.index(hub_id)]


async def test_refused_push_keeps_the_set_of_hubs(tmp_path, confirm_removal):
    async with run_fleet(tmp_path, hub_ids=HUB_IDS, standby_hub=False) as fleet:
        remove_hub(fleet, "north")
        with fleet.edit_fleet_file() as document:
            del document["towers"][1]

        with pytest.raises(InputError, match=r"nothing was sent: fleet\.toml lacks fixed"):
            await fleet.push()

    confirm_removal.assert_not_called()


async def test_removal_of_a_standby_needs_only_a_quorum_of_the_remaining_hubs(tmp_path, confirm_removal):
    async with run_fleet(tmp_path, hub_ids=HUB_IDS) as fleet:
        standby_id = fleet.contexts["a"].fleet.standby_hub_ids["fixed"]
        (stopped_id,) = set(HUB_IDS) - {"east", standby_id}
        for name in "abc":
            await fleet.stop_node(f"{stopped_id}-{name}")
        await fleet.wait_for_reports()
        remove_hub(fleet, standby_id)

        await fleet.push()

    confirm_removal.assert_awaited_once_with([standby_id])
