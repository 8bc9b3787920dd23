"""A fleet starts at generation 1 only if the deployment directory and every tower show that it is new."""

from unittest import mock

import pytest

from cellcascade.lab.simulation.daemons import SimulatedTower, run_simulated_hub
from tests.core.support import build_pair
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize(("is_unpublished", "tower_count"), [(True, 2), (True, 1), (False, 2)])
@run_on_core(run_simulated_hub, is_published=False, core_ids=("east",), tower_count=2)
async def test_first_number_is_drawn_unless_all_show_a_new_fleet(core, is_unpublished, tower_count):
    for index in range(tower_count):
        core.network.add_node(f"t{index}", lambda node: SimulatedTower(node, mock.Mock(), 0).run())

    await core.client.skip_lost_numbers(is_unpublished=is_unpublished)

    assert (await core.client.publish_models(build_pair()) == 1) == (is_unpublished and tower_count == 2)
