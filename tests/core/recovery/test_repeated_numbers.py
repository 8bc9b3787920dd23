"""The core and every hub are lost, `publish` repeats generation 1, and a tower of the earlier one returns."""

import asyncio
import copy
from collections import Counter
from unittest import mock

import pytest

from cellcascade.lab.simulation import daemons
from cellcascade.lab.simulation.daemons import SimulatedTower, run_simulated_hub
from cellcascade.protocol.client import FallbackReason, Source
from tests.core.recovery.support import destroy_core_and_hub, destroy_machines, disconnect_machines
from tests.core.support import MACHINE_IDS, build_delta, build_pair, build_rows, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


async def run_tower(node):
    node.link = daemons.VirtualEscalationLink(node)
    with mock.patch.object(daemons, "VirtualEscalationLink", return_value=node.link):
        node.tower = SimulatedTower(node, mock.Mock(), 0)
    await node.tower.run()


async def start_tower(core):
    node = core.network.add_node("t0", run_tower)
    await wait_until(lambda: core.list_events("generation_activated"))
    return node


async def count_sources(node):
    """Return the decisions on 1,000 rows by generation, source and reason."""
    counts = Counter()
    for seed in range(20):
        rows = build_rows(50, seed)
        records = await node.tower._service.request_decisions(rows.decision_types, rows.features)
        counts.update(zip(*(records[name].tolist() for name in ("generation", "source", "reason")), strict=True))
        await asyncio.sleep(0.1)
    return counts


async def repeat_first_generation(core):
    """Leave the hub without the core, so that no new block of numbers ends the repetition."""
    core.network.blocked_pairs.update(link for key in MACHINE_IDS for link in (("t0", key), (key, "t0")))
    await destroy_core_and_hub(core)
    assert await core.client.publish_models(build_pair(4), True, True) == 1
    await asyncio.sleep(10)
    disconnect_machines(core, MACHINE_IDS)


@pytest.mark.parametrize("is_restarted", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_late_tower_gets_no_answer_of_other_models_with_its_number(core, is_restarted):
    node = await start_tower(core)
    assert (await count_sources(node))[1, Source.ESCALATED, FallbackReason.NONE]

    await repeat_first_generation(core)
    if is_restarted:
        node.process.kill()
        node.restart()
        await wait_until(lambda: len(core.list_events("generation_activated")) == 2)
    for machine in node.link.scheduler.machines.values():  # A new hub process knows no earlier session.
        machine.session = copy.copy(machine.session)

    counts = await count_sources(node)
    assert not counts[1, Source.ESCALATED, FallbackReason.NONE]
    assert counts[1, Source.LOCAL_FALLBACK, FallbackReason.GENERATION_UNAVAILABLE]
    disconnect_machines(core, [])
    await wait_until(lambda: core.list_events("generation_activated")[-1]["generation"] > 1)
    assert (await count_sources(node))[core.get_snapshot().released.number, Source.ESCALATED, FallbackReason.NONE]


@pytest.mark.parametrize("is_acknowledged", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_delta_of_a_late_tower_is_not_folded_into_other_weights_with_its_lineage(core, is_acknowledged):
    node = await start_tower(core)
    await core.client.set_paused(True)
    await asyncio.sleep(10)
    if not is_acknowledged:
        destroy_machines(core, MACHINE_IDS, is_replaced=False)
    await node.tower._sender.seal_delta(build_delta(0).content, core.get_snapshot().head.provenance.fleet_token)
    await asyncio.sleep(10)
    assert len(core.list_events("delta_acknowledged")) == is_acknowledged

    await repeat_first_generation(core)
    await asyncio.sleep(PERIOD_S)
    disconnect_machines(core, [])
    await asyncio.sleep(10 * PERIOD_S)

    assert core.list_events("generation_activated")[-1]["generation"] > 1
    assert not [item for item in core.get_snapshot().manifests.values() if item.kind == "learned"]
    assert len(node.disk.list_files("outbox")) == is_acknowledged
    assert [event["reason"] for event in core.list_events("delta_refused")] == ["replaced"] * (not is_acknowledged)
