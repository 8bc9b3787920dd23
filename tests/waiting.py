"""Polls a condition."""

import asyncio
import time


async def wait_until(condition, timeout_s=20.0, interval_s=0.01):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(interval_s)


def block_until(condition, timeout_s=60.0):
    """Return the first true result of `condition`."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, f"the condition is false after {timeout_s} s"
        time.sleep(0.2)
    return result
