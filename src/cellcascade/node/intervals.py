"""Waits for an interval whose length is a setting."""

import asyncio
from collections.abc import Callable

SETTING_CHECK_INTERVAL_S = 2.0


async def sleep_interval(get_interval_s: Callable[[], float], share: float = 1.0) -> None:
    """Sleep for `share` of an interval. A new length scales the remainder, so that nodes keep their phases."""
    loop = asyncio.get_running_loop()
    while share * (interval_s := get_interval_s()) > SETTING_CHECK_INTERVAL_S:
        start_s = loop.time()
        await asyncio.sleep(SETTING_CHECK_INTERVAL_S)
        share -= (loop.time() - start_s) / interval_s
    await asyncio.sleep(share * interval_s)
