"""Waits for an etcd member to elect a leader."""

import asyncio
import contextlib

from cellcascade.core.store.interface import StoreUnavailableError


async def retry_until_available(operation, argument):
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                return await operation(argument)
            await asyncio.sleep(0.02)
