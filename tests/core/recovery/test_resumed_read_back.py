"""A failed read from the hubs resumes, whatever the core has read in between."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.store.replicated_blobs import IMPORT_IDLE_TIMEOUT_S
from cellcascade.generation.manifest import ModelRef
from cellcascade.generation.messages import READ_BLOB, BlobChunk
from cellcascade.generation.model_store import save_model
from cellcascade.lab.simulation.daemons import KEYRING
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import CallError, RetryLaterError
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.storage.blob_store import BlobStore
from tests.core.support import MACHINE_IDS, build_pair
from tests.core.virtual_core import run_on_core, run_register


@pytest.mark.parametrize("is_other_adopted", [False, True])
@run_on_core(run_register, core_ids=("east",))
async def test_failed_download_outlasts_the_attempt_for_another_offer(core, is_other_adopted):
    node, replica, hub_model = core.nodes["east"], core.services["east"].replica, build_pair(1).hub
    save_model(source := BlobStore(VirtualDisk()), hub_model)
    *downloaded, failing = sorted(set(hub_model.spec.list_blobs()), key=lambda ref: ref.sha256)

    async def read_blob(peer, request):
        if request.sha256 == failing.sha256:
            raise RetryLaterError("the link is down")
        return BlobChunk(source.read_range(request.sha256, request.offset, request.length))

    def create_fetcher():
        return GenerationFetcher(node.context, replica, KEYRING, MACHINE_IDS)

    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].router.add_handler(READ_BLOB, read_blob)
    other = replica.snapshot.head
    with pytest.raises(CallError):
        await create_fetcher().fetch_generation(replace(other, hub=ModelRef(compute_spec_ref(hub_model.spec))))
    fetcher = create_fetcher()
    assert await fetcher.fetch_generation(other)
    if is_other_adopted:
        fetcher.unpin_blobs()

    await asyncio.sleep(60)
    assert downloaded and not await replica.blobs.list_missing(downloaded)
    await asyncio.sleep(2 * IMPORT_IDLE_TIMEOUT_S)
    assert await replica.blobs.list_missing(downloaded)
