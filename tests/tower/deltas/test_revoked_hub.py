"""An acknowledgement of a revoked key exempts a delta from refusals only if it precedes the revocation."""

import asyncio
from unittest import mock

import pytest

from cellcascade.hub.deltas.admission import DeltaAdmission
from cellcascade.lab.simulation.signer import SIMULATED_SERIAL
from cellcascade.node.key_cutoff import KeyCutoff
from tests.core.support import CORE_IDS, MACHINE_IDS, wait_until
from tests.core.virtual_core import PERIOD_S
from tests.tower.deltas.test_resubmission import (
    advance_head,
    count_folds,
    destroy_hub,
    move_tower,
    run_on_two_hubs,
    seal_delta,
    set_uplink,
)

REGION_IDS = (*MACHINE_IDS, "t0")


async def count_folds_after_revocation(core, head, delay_s, fast_ids=(), has_core=False, restarted_ids=()):
    """The revocation is `delay_s` after the acknowledgement, and with `head` 0 before its base generation."""
    await seal_delta(core, "t0")
    for node_id in fast_ids:
        core.nodes[node_id].clock_error_s = 86400
    await asyncio.sleep(2)  # The hub polls the core.
    set_uplink(core, is_connected=has_core)
    await asyncio.sleep(10)
    delta_id = await seal_delta(core, "t0", seed=9)
    base = core.nodes["t0"].sender._outbox.entries[-1].header.base_generation
    for node in core.nodes.values():
        node.clock_error_s = 0
    for node_id in restarted_ids:
        core.nodes[node_id].process.kill()
        core.nodes[node_id].restart()
    readings = (core.nodes[key].context.read_clock() for key in core.network.fleet.site_ids)
    cutoff = KeyCutoff(base + head - 1, tuple(reading.advance_time(delay_s) for reading in readings))
    destroy_hub(core)
    core.nodes["t0"].power_off()
    await advance_head(core, 5)
    for node in core.nodes.values():
        node.context.key_cutoffs = {SIMULATED_SERIAL: cutoff}

    core.nodes["t0"].restart()
    move_tower(core)

    await wait_until(lambda: not core.nodes["t0"].disk.files, timeout_s=20 * PERIOD_S)
    await asyncio.sleep(3 * PERIOD_S)
    return count_folds(core, delta_id)


@pytest.mark.parametrize(
    ("fast_ids", "has_core"),
    [
        ((), False),
        (MACHINE_IDS, False),
        (("t0",), False),
        (REGION_IDS, False),
        ((*REGION_IDS, *CORE_IDS), True),
        ((*REGION_IDS, *CORE_IDS), False),
    ],
)
@run_on_two_hubs
async def test_stale_delta_that_was_acknowledged_before_the_revocation_is_folded(core, fast_ids, has_core):
    assert await count_folds_after_revocation(core, 1, 1, fast_ids, has_core) == 1


@run_on_two_hubs
async def test_clock_of_a_restarted_site_does_not_order_an_acknowledgement(core):
    """A monotonic clock restarts at a boot, so the revocation has the lower reading although it is later."""
    assert await count_folds_after_revocation(core, 1, -1000, restarted_ids=CORE_IDS) == 1


@pytest.mark.parametrize(("head", "delay_s", "has_core"), [(1, -8, False), (0, 30, False), (0, 30, True)])
@run_on_two_hubs
async def test_stale_delta_that_was_acknowledged_after_the_revocation_is_discarded(core, head, delay_s, has_core):
    assert await count_folds_after_revocation(core, head, delay_s, has_core=has_core) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the holder of the key states when it signed")
@run_on_two_hubs
async def test_revoked_key_cannot_backdate_an_acknowledgement(core):
    with mock.patch.object(DeltaAdmission, "_estimate_core_time", return_value=None):
        assert await count_folds_after_revocation(core, 1, -8) == 0
