"""An acknowledgement of a revoked key exempts a delta from refusals only if it precedes the revocation."""

import asyncio

import pytest

from cellcascade.lab.simulation.signer import SIMULATED_SERIAL
from cellcascade.node.key_cutoff import KeyCutoff
from tests.core.support import wait_until
from tests.core.virtual_core import PERIOD_S
from tests.tower.deltas.test_resubmission import (
    advance_head,
    count_folds,
    destroy_hub,
    move_tower,
    run_on_two_hubs,
    seal_delta,
)


@pytest.mark.parametrize(
    ("head", "delay_s", "fast_ids", "expected_fold_count"),
    [(1, 30, (), 1), (1, 30, ("m0", "m1", "m2"), 1), (1, 30, ("t0",), 1), (1, -30, (), 0), (0, 30, (), 0)],
)
@run_on_two_hubs
async def test_stale_delta_is_folded_only_if_it_was_acknowledged_before_the_revocation(
    core, head, delay_s, fast_ids, expected_fold_count
):
    """The revocation is `delay_s` after the acknowledgement, and with `head` 0 before its base generation."""
    await seal_delta(core, "t0")
    for node_id in fast_ids:
        core.nodes[node_id].clock_error_s = 86400
    delta_id = await seal_delta(core, "t0", seed=9)
    base = core.nodes["t0"].sender._outbox.entries[-1].header.base_generation
    cutoff = KeyCutoff(base + head - 1, core.nodes["admin"].get_unix_time_s() + delay_s)
    destroy_hub(core)
    core.nodes["t0"].power_off()
    await advance_head(core, 5)
    for node in core.nodes.values():
        node.context.key_cutoffs = {SIMULATED_SERIAL: cutoff}

    core.nodes["t0"].restart()
    move_tower(core)

    await wait_until(lambda: not core.nodes["t0"].disk.files, timeout_s=20 * PERIOD_S)
    await asyncio.sleep(3 * PERIOD_S)
    assert count_folds(core, delta_id) == expected_fold_count
