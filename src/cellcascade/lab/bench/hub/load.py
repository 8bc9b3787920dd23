"""A load process of the hub benchmark. It reads one LoadStep per line, and writes one StepResult per line.

Arguments: the system, the index of this process, the number of load processes, and the number of servers.
"""

import asyncio
import bisect
import gc
import os
import sys
import time
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from cellcascade.config.fleet import load_fleet
from cellcascade.lab.bench.hub.clients import (
    REQUEST_LIFETIME_S,
    Requests,
    SendCalls,
    connect_hub,
    connect_peer,
    create_link,
)
from cellcascade.lab.bench.hub.setup import PEER_PORT, WARMUP_S, LoadStep, Reference, StepResult, read_reference
from cellcascade.lab.bench.hub.traffic import draw_request_times
from cellcascade.lab.cluster.shard import write_message
from cellcascade.lab.scenario.plan import load_plan
from cellcascade.model.format.row_encoding import RowCodec
from cellcascade.model.spec import Floats

MAX_SENDS_BETWEEN_POLLS = 64

Connector = Callable[[Requests], AbstractAsyncContextManager[SendCalls]]


async def serve_steps(plan_directory: Path, system: str, index: int, process_count: int, server_count: int) -> None:
    fleet = load_fleet(plan_directory / "fleet.toml")
    reference = read_reference(plan_directory)
    tolerance = 1e-2 if load_plan(plan_directory).scenario.model.hub_precision == "float16" else 1e-3
    tower_ids = list(fleet.towers_by_id)[index::process_count]
    links = [create_link(plan_directory, fleet, tower_id) for tower_id in tower_ids if system == "cellcascade"]
    server_indices = [(index + offset) % server_count for offset in range(len(tower_ids))]
    addresses = [(fleet.cores[0].host, PEER_PORT + server_index) for server_index in server_indices]
    machine_ids = [list(fleet.machines_by_id)[server_index] for server_index in server_indices if links]
    connect: Connector = partial(connect_hub, links, machine_ids) if links else partial(connect_peer, system, addresses)
    random = np.random.default_rng(index)
    async with asyncio.TaskGroup() as tasks:
        link_tasks = [tasks.create_task(link.run()) for link in links]
        while any(len(link.list_live_machines()) < len(fleet.machines_by_id) for link in links):
            await asyncio.sleep(0.1)
        write_message("ready")
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            step = msgspec.json.decode(line, type=LoadStep)
            bodies, expected = _encode_bodies(reference, step.rows_per_request, is_escalation=bool(links))
            requests = _draw_requests(random, step, bodies, len(tower_ids))
            async with connect(requests) as calls:
                await _send_requests(requests.times_s, calls)
            result = _check_responses(requests, expected, tolerance, step.start_s + WARMUP_S)
            await asyncio.to_thread(write_message, result)
        for task in link_tasks:
            task.cancel()


def _encode_bodies(reference: Reference, rows_per_request: int, is_escalation: bool) -> tuple[list[bytes], Floats]:
    """Return the distinct request bodies, and their answers by generation and body."""
    features, codec = reference.features, RowCodec([], reference.features.shape[1])
    parts = [slice(start, start + rows_per_request) for start in range(0, len(features), rows_per_request)]
    if is_escalation:
        rows = codec.encode_exact_rows(reference.decision_types, features)
        bodies, expected = [codec.join_rows(rows[part], is_compact=False) for part in parts], reference.probabilities
    else:
        bodies, expected = [features[part].tobytes() for part in parts], reference.logits
    return bodies, expected.reshape(len(expected), len(bodies), -1)


def _draw_requests(random: np.random.Generator, step: LoadStep, bodies: list[bytes], connection_count: int) -> Requests:
    duration_s = WARMUP_S + step.duration_s
    times_s, indices = draw_request_times(random, connection_count, step.requests_per_s, duration_s)
    activation_times_s = duration_s - step.activation_s * random.random(connection_count)
    return Requests(
        (step.start_s + times_s).tolist(),
        indices.tolist(),
        np.where((times_s > activation_times_s[indices]) & (step.activation_s > 0), 2, 1).tolist(),
        [bodies[request_id % len(bodies)] for request_id in range(len(times_s))],
        step.rows_per_request,
    )


async def _send_requests(times_s: list[float], calls: SendCalls) -> None:
    """Never sleep: on loopback, the cost of waking this process would be charged to the server."""
    sent_count = 0
    while (now_s := time.monotonic()) < times_s[-1] + 3 * REQUEST_LIFETIME_S:
        stop = min(bisect.bisect(times_s, now_s, sent_count), sent_count + MAX_SENDS_BETWEEN_POLLS)
        for send_request in calls[sent_count:stop]:
            send_request()
        sent_count = stop
        await asyncio.sleep(0)


def _check_responses(requests: Requests, expected: Floats, tolerance: float, measured_from_s: float) -> StepResult:
    answer_bytes = expected[0, 0].nbytes
    answers = {key: response for key, response in requests.responses.items() if len(response[1]) == answer_bytes}
    request_ids, times_s = np.fromiter(answers, np.intp), np.array(requests.times_s)
    values = np.frombuffer(b"".join(body for _, body in answers.values()), np.float32).reshape(-1, expected.shape[2])
    generations = np.array(requests.generations)[request_ids]
    is_correct = (np.abs(values - expected[generations - 1, request_ids % expected.shape[1]]) < tolerance).all(axis=1)
    latencies_s = np.full(len(times_s), np.inf, np.float32)
    latencies_s[request_ids] = [received_s for received_s, _ in answers.values()] - times_s[request_ids]
    return StepResult((1e3 * latencies_s[times_s >= measured_from_s]).tobytes(), int((~is_correct).sum()))


if __name__ == "__main__":
    gc.disable()
    uvloop.run(serve_steps(Path(os.environ["PLAN_DIRECTORY"]), sys.argv[1], *map(int, sys.argv[2:])))
