"""An operator's calls to every core node. Settings need no leader."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from cellcascade.config.fleet import Fleet
from cellcascade.link.rpc import CallError, UnreachableError

ResultT = TypeVar("ResultT")


async def call_nodes(
    node_ids: Iterable[str], operation: Callable[[str], Awaitable[ResultT]]
) -> tuple[list[ResultT], dict[str, CallError]]:
    """Return the results, and the error of each node that failed."""
    results, errors = [], {}

    async def call_node(node_id: str) -> None:
        try:
            results.append(await operation(node_id))
        except CallError as error:
            errors[node_id] = error

    await asyncio.gather(*map(call_node, node_ids))
    return results, errors


async def call_majority(
    fleet: Fleet, operation: Callable[[str], Awaitable[ResultT]]
) -> tuple[list[ResultT], dict[str, CallError]]:
    """Like `call_nodes` for all core nodes, but raise UnreachableError unless most of them succeed."""
    results, errors = await call_nodes(fleet.cores_by_id, operation)
    if len(results) <= len(errors):
        raise UnreachableError(f"the command needs a majority of the core nodes: {format_errors(errors)}")
    return results, errors


def format_errors(errors: dict[str, CallError]) -> str:
    return "; ".join(f"{node_id}: {error}" for node_id, error in errors.items())
