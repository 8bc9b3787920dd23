"""Keeps one slow or dead hub machine from delaying a step of a rollback (journal/rollback-latency.md)."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable

from cellcascade.generation.waiting import cancel_tasks


async def call_hedged(
    machine_ids: Iterable[str], call_machine: Callable[[str], Coroutine[None, None, bool]], delay_s: float | None
) -> bool:
    """Return True as soon as `call_machine` does for one of `machine_ids`, and cancel the other calls.

    The next machine is called when a call returns False, or after `delay_s` without a result unless that is None.
    """
    remaining_ids, pending = list(machine_ids), set[asyncio.Task[bool]]()
    try:
        while remaining_ids or pending:
            if remaining_ids:
                pending.add(asyncio.create_task(call_machine(remaining_ids.pop(0))))
            timeout_s = delay_s if remaining_ids else None
            done, pending = await asyncio.wait(pending, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if True in [task.result() for task in done]:
                return True
        return False
    finally:
        await cancel_tasks(list(pending))
