"""A hub machine keeps the files of its generations through read errors."""

import asyncio

import pytest

from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.messages import READ_BLOB, BlobRequest
from cellcascade.link.rpc import RetryLaterError
from tests.generation.sync_cluster import KEYRING, use_cluster


@use_cluster
async def test_unreadable_manifest_is_kept_and_read_again(cluster):
    disk = cluster.nodes["hub-a"].disk
    disk.unreadable_names.add("manifests/1")
    await (store := ManifestStore(disk, KEYRING)).load_manifests()
    assert 1 not in store.manifests
    disk.unreadable_names.clear()
    await store.prune_manifests(lambda number: True)
    assert 1 in store.manifests


@use_cluster
async def test_core_is_not_told_that_an_unreadable_blob_is_absent(cluster):
    await asyncio.sleep(5)
    request = BlobRequest(cluster.core.chain.manifests[1].hub.spec.sha256, 0, 1)
    cluster.nodes["hub-a"].disk.is_unreadable = True
    with pytest.raises(RetryLaterError, match="Input/output error"):
        await cluster.nodes["core"].call_method("hub-a", READ_BLOB, request)
