"""Sends open-loop load to a tower's inference API, in the binary tensor format that tritonclient uses."""

import asyncio
import time
from collections import Counter

import aiohttp
import msgspec
import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.tower.api.inference_tensors import HEADER_LENGTH_NAME

_DISTINCT_REQUEST_COUNT = 4096


class HttpLoad(msgspec.Struct):
    decisions_per_s: int
    row_counts: dict[str, int]
    """By source, with `fallback_model` as a source of its own, or else by HTTP status. Status 0 is no response."""
    p50_p999_ms: list[float]


async def send_http_load(address: str, decisions_per_s: float, rows_per_request: int, duration_s: float) -> HttpLoad:
    features = RadioSimulator().draw_evaluation_rows(_DISTINCT_REQUEST_COUNT + rows_per_request, seed=0).features
    tensor = {"name": "features", "datatype": "FP32", "shape": features[:rows_per_request].shape}
    parameters = {"parameters": {"binary_data_size": features[:rows_per_request].nbytes}}
    header = msgspec.json.encode({"inputs": [tensor | parameters]})
    url, headers = f"http://{address}/v2/models/handoff/infer", {HEADER_LENGTH_NAME: str(len(header))}
    row_counts, latencies_s = Counter[str](), list[float]()

    async def send_request(index: int, scheduled_s: float) -> None:
        body = header + features[index % _DISTINCT_REQUEST_COUNT :][:rows_per_request].tobytes()
        try:
            async with session.post(url, data=body, headers=headers, raise_for_status=True) as response:
                outputs = {item["name"]: item["data"] for item in msgspec.json.decode(await response.read())["outputs"]}
        except aiohttp.ClientError as error:
            row_counts[str(getattr(error, "status", 0))] += rows_per_request
            return
        latencies_s.append(time.monotonic() - scheduled_s)
        row_counts.update(np.where(outputs["is_fallback_model"], "fallback_model", outputs["source"]).tolist())

    async with aiohttp.ClientSession() as session, asyncio.TaskGroup() as tasks:
        start_s = time.monotonic()
        for index in range(0, int(duration_s * decisions_per_s), rows_per_request):
            scheduled_s = start_s + index / decisions_per_s
            while (delay_s := scheduled_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            tasks.create_task(send_request(index, scheduled_s))
    rate = len(latencies_s) * rows_per_request / (time.monotonic() - start_s)
    return HttpLoad(round(rate), row_counts, (1000 * np.percentile(latencies_s or 0, [50, 99.9])).round(1).tolist())
