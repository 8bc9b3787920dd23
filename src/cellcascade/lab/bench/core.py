"""Measures a commit of the production core: two sites and a witness on etcd, as local processes.

All hubs upload their batches at once, over mutual TLS and without their link budgets, which is the worst case for
the core's memory and backlog. Releases are paused until the last batch is accepted, so that one round holds them all.
"""

import asyncio
import itertools
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np
import psutil
from msgspec.structs import replace

from cellcascade.admin.core_client import CoreClient, connect_core
from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine
from cellcascade.config.learning import LearningSettings
from cellcascade.config.release import ReleaseSettings
from cellcascade.core.store.etcd.process import find_etcd
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.fold import fold_sum
from cellcascade.delta.merge import BatchBuilder, BatchSum
from cellcascade.delta.messages import SUBMIT_BATCH, BatchHeader
from cellcascade.delta.records import Batch, Delta, DeltaId, Receipt
from cellcascade.lab.bench.core_processes import CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.link.http.transport import OPERATOR_CHUNK_BYTES, HttpTransport
from cellcascade.link.upload import UploadChunk
from cellcascade.model.spec import ModelPair, ModelSpec
from cellcascade.model.training.pair import train_model_pair
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk

_DISTINCT_UPDATE_COUNT = 16
_DISTINCT_SUM_COUNT = 3
_TIMEOUT_S = 300.0


class RoundResult(msgspec.Struct):
    upload_seconds: float
    commit_seconds: float
    """From sending the last chunk of the last batch to the commit, including replication within the link budget."""
    leader_cpu_seconds: float


class CoreResult(msgspec.Struct):
    hub_count: int
    delta_count: int
    parameter_count: int
    batch_mb: float
    commit_seconds: float
    """Of the slowest round."""
    peak_resident_mb: int
    """The leading site's daemon and its etcd member."""
    rounds: list[RoundResult]


def measure_core(
    hub_count: int, towers_per_hub: int, hidden_width: int, round_count: int, report: Callable[[str], None]
) -> CoreResult:
    """Fold `round_count` rounds into a dense tower model with two layers of `hidden_width`, and verify each."""
    find_etcd()
    report("building the models and the batches")
    workload = RadioSimulator()
    rows, widths = workload.draw_training_rows(1000, seed=0), (hidden_width, hidden_width)
    pair = train_model_pair(rows, workload.heads, workload.tower_feature_count, tower_widths=widths, step_count=0)
    templates = _build_batch_templates(pair.tower.spec, workload, towers_per_hub)
    with reserve_address_block() as block, tempfile.TemporaryDirectory(prefix="cellcascade-") as directory:
        core = CoreProcesses(Path(directory), build_fleet(hub_count, block))
        try:
            core.start_nodes(*core.fleet.cores_by_id)
            return asyncio.run(_measure_rounds(core, pair, templates, round_count, report))
        finally:
            core.kill_nodes(*core.processes)


def build_fleet(hub_count: int, address_block: int) -> Fleet:
    cores = tuple(
        CoreNode(id=core_id, host=f"127.{address_block}.0.{index}", http_port=0, witness=core_id == "witness")
        for index, core_id in enumerate(("core-a", "core-b", "witness"), 1)
    )

    def build_machine(hub_index: int, index: int) -> HubMachine:
        row, column = divmod(3 * hub_index + index, 250)
        return HubMachine(id=f"hub-{hub_index}-{'abc'[index]}", host=f"127.{address_block}.{row + 1}.{column + 1}")

    hubs = tuple(Hub(f"hub-{key}", tuple(build_machine(key, index) for index in range(3))) for key in range(hub_count))
    return Fleet(format_version=1, cores=cores, hubs=hubs, release=ReleaseSettings(generation_period_s=1))


def _build_batch_templates(spec: ModelSpec, workload: RadioSimulator, delta_count: int) -> list[Batch]:
    settings, generator, contents, templates = LearningSettings(), np.random.default_rng(0), [], []
    for seed in range(_DISTINCT_UPDATE_COUNT):
        update = generator.standard_normal(spec.parameter_count, np.float32)
        update /= np.linalg.norm(update)
        sample = workload.draw_evaluation_rows(settings.sample_rows, seed)
        contents.append(build_delta_content(1, 1, update, settings.max_outcome_rows, sample))
    for _ in range(_DISTINCT_SUM_COUNT):
        builder = BatchBuilder(1, "hub", settings)
        for index in generator.integers(len(contents), size=delta_count):
            delta = Delta(DeltaId("tower", "0" * 16, 0), contents[index])
            builder.add_delta(msgspec.msgpack.encode(delta), (), staleness=int(generator.integers(2)))
        templates.append(builder.build_batch())
    return templates


def _assign_batch(template: Batch, hub: Hub, sequence: int) -> Batch:
    machine_ids = tuple(machine.id for machine in hub.machines[:2])
    entries = [
        replace(
            entry, id=DeltaId(f"{hub.id}-tower-{index}", "0" * 16, sequence), hub_id=hub.id, machine_ids=machine_ids
        )
        for index, entry in enumerate(template.entries)
    ]
    return replace(template, entries=entries)


async def _measure_rounds(
    core: CoreProcesses, pair: ModelPair, templates: list[Batch], round_count: int, report: Callable[[str], None]
) -> CoreResult:
    hubs, rounds = core.fleet.hubs, []
    async with core.run_stub_hubs(), connect_core(core.fleet, core.load_credentials(), _TIMEOUT_S) as client:
        await client.publish_models(pair)
        leader_id = str((await client.get_status()).leader_id)
        for sequence in range(round_count):
            report(f"round {sequence + 1} of {round_count}")
            batches = [
                _assign_batch(templates[index % len(templates)], hub, sequence) for index, hub in enumerate(hubs)
            ]
            async with asyncio.timeout(_TIMEOUT_S):
                rounds.append(await _measure_round(core, client, leader_id, batches))
            await _verify_head(core, client, leader_id, pair.tower.spec, batches)
    daemon = psutil.Process(core.processes[leader_id].pid)
    return CoreResult(
        hub_count=len(hubs),
        delta_count=len(hubs) * len(templates[0].entries),
        parameter_count=pair.tower.spec.parameter_count,
        batch_mb=round(len(msgspec.msgpack.encode(templates[0])) / 1e6, 1),
        commit_seconds=max(result.commit_seconds for result in rounds),
        peak_resident_mb=sum(read_peak_bytes(process.pid) for process in (daemon, *daemon.children())) // 10**6,
        rounds=rounds,
    )


async def _measure_round(core: CoreProcesses, client: CoreClient, leader_id: str, batches: list[Batch]) -> RoundResult:
    chunk_lists = await asyncio.to_thread(_split_batches, batches)  # The stub hubs share this event loop.
    await client.set_paused(True)
    commit_count = len(core.list_events(leader_id, "generation_committed"))
    daemon = psutil.Process(core.processes[leader_id].pid)
    start_s, start_cpu_s = time.monotonic(), sum(daemon.cpu_times()[:4])
    uploads = [
        _upload_batch(core, hub.machines[0].id, leader_id, chunks)
        for hub, chunks in zip(core.fleet.hubs, chunk_lists, strict=True)
    ]
    last_chunk_s = max(await asyncio.gather(*uploads))
    await client.set_paused(False)
    while len(commits := core.list_events(leader_id, "generation_committed")) == commit_count:
        await asyncio.sleep(0.1)
    cpu_s = sum(daemon.cpu_times()[:4]) - start_cpu_s
    commit_s = commits[-1]["monotonic_ns"] / 1e9
    return RoundResult(round(last_chunk_s - start_s, 2), round(commit_s - last_chunk_s, 2), round(cpu_s, 2))


def _split_batches(batches: list[Batch]) -> list[list[UploadChunk[BatchHeader]]]:
    """Return the chunks of each batch. Batches of one template share the memory of all chunks after the entries."""
    chunk_lists, distinct_parts = [], dict[bytes, bytes]()
    for batch in batches:
        data = msgspec.msgpack.encode(batch)
        ref, ends = compute_blob_ref(data), reversed(range(len(data), 0, -OPERATOR_CHUNK_BYTES))
        parts = {start: data[start:end] for start, end in itertools.pairwise([0, *ends])}
        chunk_lists.append(
            [
                UploadChunk(BatchHeader(ref), start, distinct_parts.setdefault(part, part))
                for start, part in parts.items()
            ]
        )
    return chunk_lists


async def _upload_batch(
    core: CoreProcesses, machine_id: str, leader_id: str, chunks: list[UploadChunk[BatchHeader]]
) -> float:
    """Return the time at which the last chunk was sent."""
    async with HttpTransport.for_operator(core.fleet, core.load_credentials(machine_id)) as transport:
        for chunk in chunks:
            sent_s = time.monotonic()
            progress = await transport.call_method(leader_id, SUBMIT_BATCH, chunk, _TIMEOUT_S)
            assert progress.next_offset == (None if chunk is chunks[-1] else chunk.offset + len(chunk.data))
    return sent_s


async def _verify_head(
    core: CoreProcesses, client: CoreClient, leader_id: str, spec: ModelSpec, batches: list[Batch]
) -> None:
    """The receipt must list every delta once, and the patch must equal the one from a sum in another order."""
    head = (await client.list_generations(1))[0].manifest
    blobs = BlobStore(FileDisk(core.directory / "data" / leader_id))
    receipt, expected = msgspec.msgpack.decode(blobs.read_blob(head.receipt), type=Receipt), BatchSum(spec, 1)
    for batch in reversed(batches):
        await asyncio.to_thread(expected.add_batch, batch)
    assert sorted(entry.id for entry in receipt.entries) == sorted(entry.id for entry in expected.entries)
    assert head.tower.patch and blobs.read_blob(head.tower.patch) == fold_sum(expected.total, receipt.step)


def read_peak_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0])
