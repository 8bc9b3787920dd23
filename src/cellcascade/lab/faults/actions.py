"""The lab as an operator: it publishes the first generation and performs a scenario's actions."""

import asyncio
import time
from contextlib import AbstractAsyncContextManager

from cellcascade.admin.core_client import CoreClient, connect_core
from cellcascade.errors import InputError
from cellcascade.lab.cluster.host import Host
from cellcascade.lab.faults.effects import sleep_until
from cellcascade.lab.faults.specs import Publish, Rollback
from cellcascade.lab.scenario.plan import OPERATOR_ID
from cellcascade.lab.workload.models import load_pair
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import CallError


async def publish_first_generation(host: Host) -> None:
    pair = await asyncio.to_thread(load_pair, host.paths.plan, host.plan.first_pair)
    async with _connect_operator(host) as client:
        await client.publish_models(pair, skip_validation=True, skip_canary=True)


async def perform_actions(host: Host, start_s: float) -> None:
    """Perform each action at its time after the monotonic time `start_s`."""
    async with asyncio.TaskGroup() as tasks:
        for index, action in enumerate(host.plan.scenario.actions):
            tasks.create_task(_perform_action(host, index, action, start_s))


async def _perform_action(host: Host, index: int, action: Publish | Rollback, start_s: float) -> None:
    kind = str(action.__struct_config__.tag)
    if isinstance(action, Publish):
        pair = await asyncio.to_thread(load_pair, host.paths.plan, host.plan.published_pairs[index])
    await sleep_until(start_s + action.at_s)
    start_ns = time.monotonic_ns()
    try:
        async with _connect_operator(host) as client:
            if isinstance(action, Publish):
                generation = await client.publish_models(pair, action.skip_validation, action.skip_canary)
            else:
                generation = await client.roll_back(action.to)
    except (CallError, InputError) as error:
        host.errors.append(f"the {kind} action at {action.at_s} s failed: {error}")
    else:
        host.record_fault(kind, [], start_ns, f"generation {generation}")


def _connect_operator(host: Host) -> AbstractAsyncContextManager[CoreClient]:
    credentials = load_credentials(host.paths.plan / "credentials" / OPERATOR_ID)
    return connect_core(host.plan.fleet, credentials, host.plan.scenario.ready_timeout_s)
