"""A recovering core reads manifests within the headroom of a hub's uplink."""

import asyncio

import msgspec

from cellcascade.config.links import LinkSettings
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.store.hub_source import BUDGET_SHARE
from cellcascade.generation.messages import READ_MANIFESTS, ManifestList
from cellcascade.lab.simulation.daemons import KEYRING
from tests.core.virtual_core import run_on_core, run_register


@run_on_core(run_register, core_ids=("east",))
async def test_manifest_reads_keep_their_share_of_the_hub_budget(core):
    node, loop = core.nodes["east"], asyncio.get_running_loop()
    response = ManifestList(64 * [core.get_snapshot().signed_manifests[1]])

    async def read_manifests(peer, request):
        return response

    core.nodes["m0"].router.add_handler(READ_MANIFESTS, read_manifests)
    node.context.set_fleet(msgspec.structs.replace(node.context.fleet, links=LinkSettings(hub_core_budget_mbps=1)))
    fetcher = GenerationFetcher(node.context, core.services["east"].replica, KEYRING, ["m0"])
    start_s = loop.time()
    for _ in range(10):
        assert len(await fetcher.fetch_manifests(["m0"], 1, 64)) == 1
    assert 10 * len(msgspec.msgpack.encode(response)) * 8 / (loop.time() - start_s) <= BUDGET_SHARE * 1e6
