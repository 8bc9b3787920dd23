"""A hub whose core link is much slower than its budget, in virtual time."""

import asyncio

from tests.generation.sync_cluster import MACHINE_IDS, MODEL_BYTES, use_cluster


@use_cluster
async def test_models_cross_a_slow_core_link_about_once(cluster):
    link_lock = asyncio.Lock()
    for machine_id in MACHINE_IDS:
        transport = cluster.nodes[machine_id].view._relay._transport
        transport._lock, transport._bytes_per_s = link_lock, 600  # A chunk takes 1.7 s, as 208 kB do at 1 Mbps.
    await cluster.wait_for_machines(cluster.core.publish_import(), 600)
    assert sum(cluster.downloaded_bytes[machine_id] for machine_id in MACHINE_IDS) < 1.4 * 2 * MODEL_BYTES
