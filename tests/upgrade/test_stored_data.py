"""Today's daemons open everything that earlier releases stored. tools/record_stored_data.py made the fixtures."""

import asyncio
import itertools
import json
import shutil
import tarfile
from pathlib import Path

import pytest

from cellcascade.cli.options import call_core
from cellcascade.client import Source
from cellcascade.delta.records import parse_delta_id
from tests.local_fleet import LocalFleet, format_host
from tests.waiting import block_until

pytestmark = pytest.mark.cluster


def check_decisions(fleet, expected, source):
    for _, decision_type, features, probabilities in (row for row in expected["decisions"] if row[0] == source.name):

        def request_decision(decision_type=decision_type, features=features):
            (decision,) = fleet.request_decisions("tower", [decision_type], [features])
            return decision.source is source and decision

        decision = block_until(request_decision)
        assert decision.generation == expected["generations"][0]["number"]
        assert decision.probabilities == pytest.approx(probabilities, abs=1e-4)


async def check_core(client, expected):
    generations = await client.list_generations()
    # A recovery after the machine's reboot may repeat the released generation.
    if generations[0].manifest.restores == expected["generations"][0]["number"]:
        assert generations.pop(0).manifest.content_hash == expected["generations"][0]["content_hash"]
    for actual, stored in zip(generations, expected["generations"], strict=True):
        assert all(getattr(actual.manifest, key) == stored[key] for key in ("number", "kind", "content_hash"))
    await client.set_paused(False)
    async with asyncio.timeout(60):
        for delta_id in (*expected["folded"], *expected["unfolded"]):
            while (await client.look_up_delta(parse_delta_id(delta_id))).state != "folded":
                await asyncio.sleep(0.1)
    await client.roll_back(to=4)


@pytest.mark.parametrize(
    ("version", "store"),
    [
        ("0.1.0", "sqlite"),
        ("0.1.0", "etcd"),
        *itertools.product(["0.2.0", "0.3.0", "0.4.3", "0.5.0"], ["single", "etcd"]),
    ],
)
def test_a_fleet_continues_from_the_data_of_an_earlier_release(tmp_path, version, store):
    if store == "etcd" and not shutil.which("etcd"):
        pytest.skip("etcd is not installed")
    with tarfile.open(Path(__file__).with_name(f"{version}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    for path in tmp_path.rglob("*.origin"):  # It reveals that the watermark is a copy, which an upgrade does not make.
        path.unlink()
    expected = json.loads((tmp_path / store / "expected.json").read_text())
    with LocalFleet(tmp_path / store) as fleet:
        with fleet.edit_fleet_file() as document:
            for index, node in enumerate([*document["cores"], *document["hubs"][0]["machines"]], start=1):
                node["host"] = format_host(index)
        fleet.run_command("fleet", "migrate")
        fleet.start_nodes("tower")
        check_decisions(fleet, expected, Source.LOCAL)
        fleet.start_nodes("hub")
        check_decisions(fleet, expected, Source.ESCALATED)
        fleet.start_nodes("core")
        # The start of the processes must not count toward the timeout of the first call.
        block_until(lambda: len(fleet.read_events("node_started")) == len(fleet.processes))
        call_core(fleet.directory / "fleet.toml", None, lambda client: check_core(client, expected))
        if store != "etcd":
            files = ["--tower=models/tower.safetensors", "--hub=models/hub.onnx"]
            if version == "0.5.0":  # Its exports name their generation, which an import has since replaced.
                files.append("--allow-stale-export")
            fleet.run_command("publish", *files, "--skip-validation", "--skip-canary")
        assert not fleet.read_events("node_failed") and not fleet.read_events("core_state_lost")
