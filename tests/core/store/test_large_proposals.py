"""The blobs of a proposal reach a second core node although their list exceeds one call."""

import asyncio

import msgspec
import pytest

from cellcascade.admin.backup import INDEX_NAME, restore_backup, write_backup
from cellcascade.core.store.replicated_blobs import MIN_REFS_PER_CALL, Proposal
from cellcascade.generation.recovery_messages import BackupIndex
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.budget.http_budget import MIN_CHUNK_BYTES
from cellcascade.link.rpc import RejectedError, RetryLaterError
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.record_file import read_record, write_record
from tests.core.recovery.support import restore_disks
from tests.core.support import CORE_IDS, wait_until
from tests.core.virtual_core import run_on_core

BLOB_COUNT = 3 * MIN_REFS_PER_CALL


def write_blobs(store):
    return [store.write_blob(b"%d" % index) for index in range(BLOB_COUNT)]


def limit_call_size(node):
    """Apply the limit of the smallest core link budget, with a chunk's half for headers and a handshake."""
    send_request = node.send_request

    async def send_limited_request(peer_id, name, body, priority, timeout_s):
        response = await send_request(peer_id, name, body, priority, timeout_s)
        if len(body) + len(response) > 5.5 * MIN_CHUNK_BYTES:
            raise RejectedError(f"{name} exceeds the link budget for one call")
        return response

    node.send_request = send_limited_request


@run_on_core(run_simulated_hub)
async def test_backup_with_many_blobs_is_restored_over_the_smallest_budget(core):
    await write_backup(core.client, backup := VirtualDisk())
    index = read_record(backup, INDEX_NAME, BackupIndex)
    write_record(backup, INDEX_NAME, msgspec.structs.replace(index, blobs=index.blobs + write_blobs(BlobStore(backup))))
    restore_disks(core)
    for core_id in CORE_IDS:
        limit_call_size(core.nodes[core_id])

    assert await restore_backup(core.client, backup) == [1]


@pytest.mark.parametrize("part_count", [2, 4, 6])
@run_on_core()
async def test_peer_that_restarts_between_parts_holds_and_pins_all_blobs(core, part_count):
    await wait_until(lambda: core.services["east"].replica.snapshot.state.release.stored_lineages)  # The last commit.
    sender, peer, replica = core.nodes["east"], core.nodes["west"], core.services["east"].replica
    proposal = Proposal(replica.snapshot.record.version, frozenset(refs := write_blobs(replica.blobs.local)))
    await replica.blobs.pin_proposal(proposal)
    send_request, names = sender.send_request, []

    async def send_after_restart(peer_id, name, body, priority, timeout_s):
        if name == "core.pin_part.v1":
            if peer_id != "west":
                raise RejectedError("only west has space")
            names.append(name)
            if len(names) == part_count + 1:
                peer.restart()
                await asyncio.sleep(20)
        return await send_request(peer_id, name, body, priority, timeout_s)

    sender.send_request = send_after_restart
    try:
        await replica.blobs.replicate_proposal(proposal)
    except RetryLaterError:
        await replica.blobs.replicate_proposal(proposal)

    blobs = core.services["west"].replica.blobs
    assert await blobs.collect_garbage(proposal.base_version, [], [])
    assert len(names) > part_count and not await blobs.list_missing(refs)
    assert await blobs.collect_garbage(proposal.base_version + 1, [], [])
    assert len(await blobs.list_missing(refs)) == BLOB_COUNT
