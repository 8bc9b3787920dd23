import asyncio

import pytest

from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.node.intervals import sleep_interval


@pytest.mark.parametrize(("old_s", "new_s", "expected_s"), [(1000, 1000, 500), (10**6, 100, 60), (100, 1000, 410)])
def test_new_length_scales_the_remainder_of_an_interval(old_s, new_s, expected_s):
    loop = VirtualLoop(0)

    async def measure_sleep():
        start_s = asyncio.get_running_loop().time()
        await sleep_interval(lambda: old_s if loop.time() < start_s + 9 else new_s, share=0.5)
        assert loop.time() - start_s == pytest.approx(expected_s, abs=0.1)

    loop.run_coroutine(measure_sleep())
