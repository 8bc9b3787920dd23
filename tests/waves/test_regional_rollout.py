import asyncio
import contextlib

import pytest

from tests.core.dashboard.browser import HAS_CHROMIUM, open_page
from tests.local_fleet import format_host
from tests.telemetry.support import find_free_port
from tests.waves.operator_view import check_dashboard, run_operator_commands
from tests.waves.regional_rollout import RegionalFleet, run_rollouts

pytestmark = pytest.mark.cluster


async def test_import_is_shadowed_held_and_promoted_and_one_that_is_weak_in_a_region_is_stopped(tmp_path):
    """With Chromium, one page follows all steps without a reload."""
    numbers, page = {}, None

    def run_steps():
        yield from run_rollouts(fleet)
        yield "rolled_back", run_operator_commands(fleet, numbers["promoted"], numbers["rejected"])

    async with contextlib.AsyncExitStack() as stack:
        fleet = stack.enter_context(RegionalFleet(tmp_path / "fleet"))
        fleet.start_fleet(port := find_free_port())
        steps = run_steps()
        while step := await asyncio.to_thread(next, steps, None):
            numbers.update([step])
            if HAS_CHROMIUM:
                page = page or await stack.enter_async_context(open_page(f"http://{format_host(1)}:{port}"))
                await check_dashboard(page, *step)
        assert list(numbers) == ["shadow", "held", "promoted", "rejected", "rolled_back"]
        fleet.check_promises()
