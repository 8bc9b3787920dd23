"""Records everything that a released version stores, as a fixture for tests/upgrade.

    python -m tools.record_stored_data OLD/bin/python tests/upgrade/VERSION.tar.xz

The fleets stop with acknowledged deltas that are not folded yet, and with a delta in the tower's outbox. Their keys
protect nothing, and their certificates are valid for 1,000 years.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.client import Source
from tests.local_fleet import LocalFleet
from tests.waiting import block_until

CORE_IDS = {"single": ["north"], "etcd": ["north", "south", "witness"]}
MACHINE_IDS = ["hub-a", "hub-b", "hub-c"]
SETTINGS = {"learning": {"delta_period_s": 1.0}, "release": {"generation_period_s": 1.0}}
LAUNCHER = """
from cellcascade.admin import authority
authority.CA_VALIDITY_DAYS = authority.DEFAULT_VALIDITY_DAYS = 365_000
from cellcascade.cli.main import main
main()
"""


def record_fleet(fleet: LocalFleet, core_ids: list[str]) -> None:
    rows = RadioSimulator().draw_evaluation_rows(64, seed=0)

    def send_delta(awaited_event: str) -> str:
        with fleet.connect_tower("tower") as client:
            client.report_outcomes(rows.decision_types, rows.features, rows.labels)
        return fleet.wait_for_event(awaited_event, "tower")["delta_id"]

    def wait_for_generation(number: int) -> None:
        block_until(lambda: number in (event["generation"] for event in fleet.read_events("generation_activated")))

    fleet.initialize(core_ids, {"hub": ["tower"]}, SETTINGS)
    fleet.run_command("fleet", "add-operator", "revoked")
    fleet.run_command("fleet", "revoke", "revoked")
    fleet.start_nodes("core", "hub", "tower")
    options = ["--steps=300", "--tower-widths=8", "--hub-widths=16", "--escalation-share=0.15", "--output=models"]
    models = fleet.run_command("train", "--simulated", *options)
    fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
    wait_for_generation(1)
    folded_ids = [send_delta("delta_acknowledged")]
    wait_for_generation(2)
    models = fleet.run_command("export", "--output=models")
    fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"], "--skip-validation")
    wait_for_generation(3)
    folded_ids.append(send_delta("delta_acknowledged"))
    wait_for_generation(4)
    wait_for_generation(fleet.run_command("rollback", f"--to={2 if len(core_ids) == 1 else 3}")["generation"])
    fleet.run_command("pause")
    unfolded_ids = [send_delta("delta_acknowledged") for _ in range(2)]
    decisions = []
    for decision_type, features in zip(rows.decision_types.tolist(), rows.features.tolist(), strict=True):
        (decision,) = fleet.request_decisions("tower", [decision_type], [features])
        if decision.source is not Source.LOCAL_FALLBACK:
            decisions.append([decision.source.name, decision_type, features, decision.probabilities])
    assert {source for source, *_ in decisions} == {"LOCAL", "ESCALATED"}
    generations = fleet.run_command("generations")
    fleet.stop_nodes(*core_ids, *MACHINE_IDS)
    unfolded_ids.append(send_delta("delta_sealed"))
    fleet.stop_nodes("tower")
    expected = {"generations": generations, "folded": folded_ids, "unfolded": unfolded_ids, "decisions": decisions}
    (fleet.directory / "expected.json").write_text(json.dumps(expected))


def main(python_path: str, output_path: str) -> None:
    with tempfile.TemporaryDirectory() as directory, tarfile.open(output_path, "w:xz") as archive:
        for name, core_ids in CORE_IDS.items():
            with LocalFleet(Path(directory, name), (python_path, "-c", LAUNCHER)) as fleet:
                record_fleet(fleet, core_ids)
            for subdirectory in ("archive", "nodes"):
                shutil.rmtree(fleet.directory / subdirectory)
            for path in (fleet.directory / "log.jsonl", *fleet.directory.rglob("wal/*.tmp")):
                path.unlink()
            for path in fleet.directory.rglob("*.wal"):  # etcd preallocates 64 MB of zeros.
                path.write_bytes(path.read_bytes().rstrip(b"\0") + bytes(4096))
            archive.add(fleet.directory, name)


if __name__ == "__main__":
    main(*sys.argv[1:])
