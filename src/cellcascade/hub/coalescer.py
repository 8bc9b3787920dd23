"""Group commit: concurrent callers share one execution of an expensive operation."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class Coalescer(Generic[ItemT, ResultT]):
    """Runs `process_items` for one group at a time. A cancelled caller does not interrupt it."""

    def __init__(self, process_items: Callable[[list[ItemT]], Awaitable[ResultT]]) -> None:
        self._process_items = process_items
        self._waiters: list[tuple[ItemT, asyncio.Future[ResultT]]] = []
        self._item_submitted = asyncio.Event()

    async def run(self) -> None:
        while True:
            await self._item_submitted.wait()
            self._item_submitted.clear()
            waiters, self._waiters = self._waiters, []
            result = await self._process_items([item for item, _ in waiters])
            for _, future in waiters:
                if not future.done():
                    future.set_result(result)

    async def submit_item(self, item: ItemT) -> ResultT:
        """Return the result of an execution that starts after this call and includes `item`."""
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._waiters.append((item, future))
        self._item_submitted.set()
        return await future
