"""The main job on real daemons. `make test-lowest` also runs it with the lowest library versions that are admitted."""

import json
import subprocess
import urllib.request

import pytest

from cellcascade.cli.app import create_app
from cellcascade.client import Source
from tests.admin.running_fleet import SETTINGS, RunningFleet
from tests.local_fleet import COMMAND, format_host
from tests.waiting import block_until

pytestmark = pytest.mark.cluster

HTTP_HOST, HTTP_PORT = format_host(100), 18000
WITHOUT_MEMFD_CREATE = 'import os\nif vars(os).pop("memfd_create", None): os.__all__.remove("memfd_create")'
"""As in conda-forge's Python."""


def request_page(path, body=None):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{HTTP_HOST}:{HTTP_PORT}{path}", body and json.dumps(body).encode(), 60) as response:
        return response.read().decode()


def test_every_command_has_a_help_page():
    result = subprocess.run([*COMMAND, "--help"], capture_output=True, text=True, check=True)
    assert all(command.name in result.stdout for command in create_app({}).registered_commands)
    for command in ("publish", "fleet push", "bench hub"):
        subprocess.run([*COMMAND, *command.split(), "--help"], capture_output=True, check=True)


def test_fleet_decides_escalates_learns_and_exports(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(WITHOUT_MEMFD_CREATE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    settings = SETTINGS | {"release": SETTINGS["release"] | {"retained_generations": 2}}
    with RunningFleet(tmp_path / "fleet") as fleet:
        fleet.initialize(["core"], {"hub": ["tower"]}, settings)
        with fleet.edit_fleet_file() as document:
            document["towers"][0].update(http_host=HTTP_HOST, http_port=HTTP_PORT)
        fleet.run_command("fleet", "split")
        fleet.start_nodes("core", "hub", "tower")
        models = fleet.run_command("train", "--simulated", "--steps=300", "--hub-widths=32", "--output=models")
        fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
        fleet.wait_for_decision("tower", lambda decision: decision.source is Source.ESCALATED)

        delta_id = fleet.wait_for_event("delta_acknowledged", "tower")["delta_id"]
        block_until(lambda: fleet.run_command("delta", "show", delta_id)["state"] == "folded")
        fleet.wait_for_decision("tower", lambda decision: decision.generation > 1)
        block_until(lambda: not fleet.run_command("generations", "--limit=256")[-1]["retained"], 120)
        exported = fleet.run_command("export", "1", "--format=onnx", "--output=exported")
        arguments = "--tower", exported["tower"], "--hub", exported["hub"], "--skip-canary", "--skip-validation"
        number = fleet.run_command("publish", *arguments)["generation"]
        fleet.wait_for_decision("tower", lambda decision: decision.generation >= number)

        inputs = [
            {**item, "shape": [1, item["shape"][1]], "data": [0] * item["shape"][1]}
            for item in json.loads(request_page("/v2/models/handoff"))["inputs"]
        ]
        assert json.loads(request_page("/v2/models/handoff/infer", {"inputs": inputs}))["outputs"]
        assert "cellcascade_tower_decisions_total" in request_page("/metrics")
        subprocess.run([*COMMAND, "status"], cwd=fleet.directory, capture_output=True, check=True)
        assert not [result for result in fleet.results["tower"] if isinstance(result, Exception)]
        assert not fleet.read_events("node_failed") and not fleet.read_events("worker_exited")
