"""Runs blocking functions in the background process. A node without one, or a simulated node, uses threads.

A job is an annotated module-level function, or a method of a BlobStore. Its arguments and its result are copied, except
for the arrays of `allocate_buffers` and for a BackgroundObject. Cancellation does not stop it. If the process dies, or
the job raises an unexpected exception, the caller gets ChildProcessError.
"""

import asyncio
from collections.abc import Awaitable, Callable, Generator

from cellcascade.background.channel import describe_call
from cellcascade.background.objects import Arguments, ValueT
from cellcascade.background.process import current_process


def run_job(
    function: Callable[Arguments, ValueT], *args: Arguments.args, **kwargs: Arguments.kwargs
) -> Awaitable[ValueT]:
    if process := current_process.get():
        return process.submit_job(describe_call(function, args, kwargs), 1)
    return asyncio.to_thread(function, *args, **kwargs)


def run_long_job(
    cpu_share: float,
    function: Callable[Arguments, Generator[None, None, ValueT]],
    *args: Arguments.args,
    **kwargs: Arguments.kwargs,
) -> Awaitable[ValueT]:
    """Run a generator, within `cpu_share` of one core in the background process. Other jobs run when it yields."""
    if process := current_process.get():
        return process.submit_job(describe_call(function, args, kwargs), cpu_share)
    return asyncio.to_thread(run_to_completion, function(*args, **kwargs))


def run_to_completion(work: Generator[None, None, ValueT]) -> ValueT:
    """Run `work` without pauses and return its result."""
    while True:
        try:
            next(work)
        except StopIteration as stop:
            result: ValueT = stop.value
            return result
