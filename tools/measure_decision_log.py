"""Times `cellcascade decisions` on real daemons.

    python -m tools.measure_decision_log avalanche DIR [KEY=VALUE ...]
    python -m tools.measure_decision_log full DIR [--store-inputs]

`avalanche` queries a tower throughout scenarios/decision_query.toml, whose checker judges the link budget.
Unless DIR exists, `full` first writes three days at 2,000 decisions/s under the default limits, which takes 4 GB.
"""

import dataclasses
import json
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np

from cellcascade.admin.decision_records import decode_records
from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.background.jobs import run_to_completion
from cellcascade.config.decision_log import DecisionLogSettings
from cellcascade.lab.scenario.file import load_scenario
from cellcascade.protocol.client import Source, get_decision_dtype
from cellcascade.storage.file_disk import FileDisk
from cellcascade.telemetry.decision_messages import DecisionQuery
from cellcascade.tower.decisions.history import Block
from cellcascade.tower.log.batches import create_action_counts, encode_batches
from cellcascade.tower.log.search import search_log
from cellcascade.tower.log.store import LogStore
from cellcascade.tower.log.writer import FLUSH_INTERVAL_S
from tests.local_fleet import COMMAND, LocalFleet
from tests.waiting import block_until

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "decision_query.toml"
BATCH_ROWS = int(2000 * FLUSH_INTERVAL_S)
FIRST_ID = 1 << 40


@dataclasses.dataclass
class Timing:
    duration_s: float
    output: str
    notes: str


def time_command(directory: Path, *arguments: str) -> Timing:
    start_s = time.monotonic()
    result = subprocess.run([*COMMAND, *arguments], cwd=directory, capture_output=True, text=True)
    return Timing(round(time.monotonic() - start_s, 2), result.stdout, result.stderr)


def query_during_avalanche(directory: Path, overrides: list[str]) -> tuple[list[float], dict]:
    """Return the duration of each query for 1,000 records with their inputs, and the lab's report."""
    options = [f"--set={item}" for item in overrides]
    durations_s, plan_directory = [], directory / "plan"
    with subprocess.Popen([*COMMAND, "lab", "run", SCENARIO_PATH, "--output", directory, *options]) as lab:
        block_until(lambda: lab.poll() is not None or any(directory.glob("data/tower-0-0/decisions/*.index")), 200)
        end_s = time.monotonic() + load_scenario(SCENARIO_PATH, overrides).duration_s - 10
        while time.monotonic() < end_s:
            timing = time_command(
                plan_directory, "decisions", "tower-0-0", "--credentials=credentials/lab-operator", "--json"
            )
            if timing.output and len([item for item in json.loads(timing.output) if item["inputs"]]) == 1000:
                durations_s.append(timing.duration_s)
            else:
                print(timing.notes, file=sys.stderr)
    return durations_s, json.loads((directory / "report.json").read_text())


def fill_log(disk: FileDisk, settings: DecisionLogSettings, end_s: float) -> None:
    """Replace the log with one that repeats its records, under new times and IDs."""
    query = DecisionQuery(0, "tower", limit=BATCH_ROWS, includes_inputs=True)
    records = decode_records(run_to_completion(search_log(disk, query, [])))
    schema, width, blocks = records[0].schema, max(len(record.probabilities) for record in records), []
    for is_final in (False, True):
        indices = [index for index, item in enumerate(records) if (item.source is not Source.LOCAL) == is_final]
        block, rows = Block(schema, width, is_final), np.zeros(len(indices), get_decision_dtype(width))
        both = np.zeros((len(indices), 2, width), np.float32)
        for position, item in enumerate(records[index] for index in indices):
            count = len(item.probabilities)
            fields = item.generation, item.tower_confidence, 0, item.source, item.reason, item.action, count, item.flags
            rows[position] = 0, *fields, 0, item.probabilities + [0] * (width - count)
            both[position, :, :count] = item.tower_probabilities, item.hub_probabilities or [np.nan] * count
            block.decision_types.append(item.decision_type)
            block.features += item.features.tobytes() if settings.store_inputs else b""
        block.records, block.model_probabilities = bytearray(rows), bytearray(both)
        blocks.append((block, np.array(indices)))
    for name in disk.list_files("decisions"):
        disk.delete_file(f"decisions/{name}")
    start_s, action_counts, written_bytes = end_s - 3 * 86400, create_action_counts(), 0.0
    store = LogStore(disk, start_s)
    for batch_index, time_s in enumerate(np.arange(start_s, end_s, FLUSH_INTERVAL_S)):
        for block, indices in blocks:
            block.get_records()["request_id"] = FIRST_ID + batch_index * BATCH_ROWS + indices
            block.times_ms = bytearray(int(1000 * time_s) + indices // 10 * 5)
        batches, action_counts = encode_batches([block for block, _ in blocks], action_counts)
        store.apply_settings(settings, time_s)
        for batch in batches:
            written_bytes -= store.debt_bytes
            store.append_batch(batch, store.select_parts(batch))
            written_bytes += store.debt_bytes
    print(
        f"wrote {written_bytes / 1e6:.0f} MB, holds {store.size_bytes / 1e6:.0f} MB; a batch: {batch.decisions.counts}"
    )
    print({name: len(data) for name, data in batch.parts.items()}, flush=True)


def create_full_log(directory: Path, settings: DecisionLogSettings) -> None:
    with LocalFleet(directory) as fleet:
        fleet.initialize(["core"], {"hub": ["tower"]}, {"decision_log": {"store_inputs": True}})
        fleet.start_nodes("core", "hub", "tower")
        models = fleet.run_command("train", "--simulated", "--output=models")
        fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
        rows = RadioSimulator().draw_evaluation_rows(BATCH_ROWS, 0)
        for start in range(0, BATCH_ROWS, 10):
            fleet.request_decisions("tower", rows.decision_types[start : start + 10], rows.features[start : start + 10])
        fleet.stop_nodes("tower")
    fill_log(FileDisk(directory / "data" / "tower"), settings, time.time())


def query_full_log(directory: Path) -> None:
    start = datetime.now(UTC) - timedelta(hours=30)
    since, until = f"--since={start.isoformat()}", f"--until={(start + timedelta(minutes=1)).isoformat()}"
    with LocalFleet(directory) as fleet:
        fleet.start_nodes("core", "hub", "tower")
        output = block_until(lambda: time_command(directory, "decisions", "tower", since, "--json").output)
        commands = [(since, until, *options) for options in ((), ("--csv",), ("--json",))]
        commands += [(since, "--limit=20000", "--replay")]
        commands += [(since, "--limit=20000", "--json"), (f"--id={json.loads(output)[0]['request_id']}",), ("--id=5",)]
        for arguments in [*commands, (since, "--action=absent")]:
            timings = [time_command(directory, "decisions", "tower", *arguments) for _ in range(3)]
            print(arguments, [item.duration_s for item in timings], len(timings[0].output.splitlines()), "lines")
            print(timings[0].notes, flush=True)


if __name__ == "__main__":
    mode, output_directory = sys.argv[1], Path(sys.argv[2])
    if mode == "avalanche":
        print("query durations in s:", query_during_avalanche(output_directory, sys.argv[3:])[0])
    else:
        if not output_directory.exists():
            create_full_log(output_directory, DecisionLogSettings(store_inputs="--store-inputs" in sys.argv))
        query_full_log(output_directory)
