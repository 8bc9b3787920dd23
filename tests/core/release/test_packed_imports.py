"""The core stores an import in its served form, and its nodes exchange packages and patches instead of tensors."""

import asyncio
import dataclasses
from collections import Counter

import numpy as np
import pytest

from cellcascade.cli.transfer_report import report_transfer
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.records import Delta, DeltaId
from cellcascade.delta.sample import SampleOrigin
from cellcascade.generation.model_store import has_model
from cellcascade.link.rpc import RejectedError
from cellcascade.model.format.tensors import compute_spec_ref, replace_tensors
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.training.distillation import attach_fallback_models
from cellcascade.storage.blob_store import BlobStore
from tests.core.support import CORE_IDS, build_pair, build_rows, wait_until
from tests.core.virtual_core import run_on_core
from tests.model.reduced_models import create_reduced_model, tune_model

MODEL = create_reduced_model(widths=(4, 512, 512))


async def publish_tower(core, model):
    for node in core.nodes.values():
        node.chunk_bytes = 64 << 10
    pair = dataclasses.replace(build_pair(), tower=model)
    number = await core.client.publish_models(pair, skip_validation=True, skip_canary=True)
    return core.get_snapshot().manifests[number]


def count_core_traffic(core):
    """Return a counter of the bytes that each core node receives from the others."""
    received_bytes = Counter()

    def wrap_transport(node_id, send_request):
        async def send_counted_request(peer_id, name, body, *arguments):
            response = await send_request(peer_id, name, body, *arguments)
            if name.startswith("blob.") and peer_id in CORE_IDS:
                received_bytes.update({peer_id: len(body), node_id: len(response)})
            return response

        return send_counted_request

    for node_id in CORE_IDS:
        core.nodes[node_id].send_request = wrap_transport(node_id, core.nodes[node_id].send_request)
    return received_bytes


async def wait_for_copies(core, manifest):
    await wait_until(lambda: all(has_model(BlobStore(core.nodes[key].disk), manifest.tower.spec) for key in CORE_IDS))


@run_on_core()
async def test_an_import_is_rounded_once_and_serves_the_same_logits(core):
    manifest = await publish_tower(core, MODEL)
    exported, features = (await core.client.fetch_models()).tower, build_rows(100, 0).features
    assert manifest.tower.spec == compute_spec_ref(exported.spec) != compute_spec_ref(MODEL.spec)
    assert np.array_equal(compute_all_logits(exported, features), compute_all_logits(MODEL, features))
    assert [package.base for package in manifest.tower.packages] == [None] and not manifest.hub.packages
    for model in (exported, MODEL):
        repeated = await publish_tower(core, model)
        assert repeated.tower.spec == manifest.tower.spec and not repeated.tower.packages
        assert repeated.provenance.origins == manifest.provenance.origins
    tuned = await publish_tower(core, tune_model(MODEL))
    assert [package.base for package in tuned.tower.packages] == [None, manifest.tower.spec]
    repeated = await publish_tower(core, exported)
    assert repeated.tower.spec == manifest.tower.spec and repeated.tower.packages[0] == manifest.tower.packages[0]


@run_on_core()
async def test_publish_says_what_travels_and_what_export_returns(core):
    previous = await publish_tower(core, MODEL)
    manifest = await publish_tower(core, tuned := tune_model(MODEL))
    fields, text = await report_transfer(
        core.client, manifest.number, dataclasses.replace(build_pair(), tower=tuned), previous
    )
    size_bytes, difference_bytes = (package.blob.size_bytes for package in manifest.tower.packages)
    assert fields["transfer"] == {
        "tower": {"size_bytes": size_bytes, "difference_bytes": difference_bytes, "is_rounded": True},
        "hub": {"size_bytes": 0, "difference_bytes": None, "is_rounded": False},
    }
    tower_line, hub_line = text.splitlines()
    assert f"or {difference_bytes / 1e6:.2f} MB" in tower_line and "its int8 layers rounded" in tower_line
    assert hub_line == "Sites already hold the hub model. `export` will return its weights unchanged."


@pytest.mark.parametrize("is_site_down", [False, True])
@run_on_core()
async def test_core_nodes_exchange_the_package_and_the_patch(core, is_site_down):
    received_bytes = count_core_traffic(core)
    await wait_for_copies(core, imported := await publish_tower(core, MODEL))
    assert 0.2 * MODEL.spec.size_bytes < max(received_bytes.values()) < 0.55 * MODEL.spec.size_bytes
    await asyncio.sleep(5)
    received_bytes.clear()
    follower = core.nodes["east" if await core.get_leader_id() == "west" else "west"]
    if is_site_down:
        follower.lose_power()
    update = np.random.default_rng(0).standard_normal(MODEL.spec.parameter_count, np.float32) / 10**4
    for sequence in (1, 2):
        content = build_delta_content(
            imported.number, imported.lineage, update, 100, build_rows(10, 0), SampleOrigin("")
        )
        await core.fold_deltas(Delta(DeltaId("t0", "f" * 16, sequence), content))
    if is_site_down:
        follower.restart()
    learned = next(item for item in reversed(core.get_snapshot().manifests.values()) if item.kind == "learned")
    await wait_for_copies(core, learned)
    assert learned.tower.spec != imported.tower.spec
    assert max(received_bytes.values()) < 0.2 * MODEL.spec.size_bytes

    # Sites hold the learned tensors, which are not on the grid, so an import that repeats them leaves them unchanged.
    exported = (await core.client.fetch_models(learned.number)).tower
    changed = replace_tensors(exported, {"layer0.bias": exported.tensors["layer0.bias"] + 1})
    assert (await publish_tower(core, changed)).tower.spec == compute_spec_ref(changed.spec)
    await publish_tower(core, MODEL)
    assert (await publish_tower(core, exported)).tower.spec == learned.tower.spec


@run_on_core()
async def test_an_import_whose_rounded_copy_does_not_fit_is_refused(core):
    disk = core.nodes[await core.get_leader_id()].disk
    capacity_bytes = sum(map(len, disk.files.values())) + int(2.2 * MODEL.spec.size_bytes)
    disk.get_free_bytes = lambda: capacity_bytes - sum(map(len, disk.files.values()))
    with pytest.raises(RejectedError, match="cannot store the blobs: No space left"):
        await publish_tower(core, MODEL)


@run_on_core()
async def test_a_rounded_import_keeps_its_fallback_model_when_it_is_published_again(core):
    pair = attach_fallback_models(dataclasses.replace(build_pair(), tower=MODEL), build_rows(200, 0))
    pair = dataclasses.replace(pair, hub=create_reduced_model(precision="float32", widths=(4, 8)))
    first = await core.client.publish_models(pair, skip_validation=True, skip_canary=True)
    second = await core.client.publish_models(await core.client.fetch_models(), skip_validation=True, skip_canary=True)
    manifests = core.get_snapshot().manifests
    assert manifests[first].tower.spec != compute_spec_ref(MODEL.spec) and manifests[first].gates[0].fallback
    assert manifests[second].content_hash == manifests[first].content_hash
