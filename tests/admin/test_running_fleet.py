"""The operator's commands against real daemons. The tests share one fleet; each leaves it healthy."""

import msgspec
import pytest

from cellcascade.client import FallbackReason, Source
from tests.admin.running_fleet import RunningFleet
from tests.certificates import read_certificate
from tests.local_fleet import format_host
from tests.waiting import block_until

pytestmark = pytest.mark.cluster


def is_escalated(decision):
    return decision.source is Source.ESCALATED


@pytest.fixture(scope="module")
def shared_fleet(tmp_path_factory):
    with RunningFleet(tmp_path_factory.mktemp("fleet")) as fleet:
        fleet.start_fleet()
        fleet.publish_models()
        for tower_id in ("mobile", "fixed"):
            fleet.wait_for_event("delta_acknowledged", tower_id)
        yield fleet


@pytest.fixture
def fleet(shared_fleet):
    yield shared_fleet
    shared_fleet.check_promises()


def test_status_and_delta_show_describe_the_fleet(fleet):
    delta = fleet.wait_for_event("delta_acknowledged", "fixed")
    block_until(lambda: delta["delta_id"] in fleet.count_folds())
    report = fleet.run_command("delta", "show", delta["delta_id"])
    assert (report["state"], report["sha256"]) == ("folded", delta["sha256"]) and len(report["saved_on"]) >= 2
    status = fleet.run_command("status")
    assert status["core"]["release"]["head"] >= report["generation"] > 1
    assert [hub["id"] for hub in status["fleet"]["hubs"]] == ["east", "west"]
    block_until(lambda: fleet.run_command("status", "fixed")["towers"][0]["traffic"]["decisions_per_s"])


def test_rollback_reaches_the_towers_while_releases_are_paused(fleet):
    block_until(lambda: fleet.count_folds())
    fleet.run_command("pause")
    number = fleet.run_command("rollback", "--to=1")["generation"]
    fleet.wait_for_decision("fixed", lambda decision: decision.generation == number)
    for _ in range(4):
        fleet.wait_for_event("delta_acknowledged", "fixed")
    fleet.run_command("pin", "1")
    generations = fleet.run_command("generations", "--limit=256")
    assert generations[-1]["pinned"] and generations[-1]["cause"].startswith("publish")
    (released,) = (generation for generation in generations if generation["stage"] == "released")
    assert (released["number"], released["content_hash"]) == (number, generations[-1]["content_hash"])
    fleet.run_command("resume")
    fleet.wait_for_decision("fixed", lambda decision: decision.generation > number)


def test_only_unrevoked_operators_may_command(fleet):
    publish = ["publish", "--tower=models/tower.safetensors", "--hub=models/hub.safetensors"]
    for node_id, command in (("fixed", ["rollback"]), ("fixed", publish), ("east-a", ["pause"])):
        with pytest.raises(RuntimeError, match=f"{node_id} has role"):
            fleet.run_command(*command, f"--credentials=credentials/{node_id}")
    fleet.run_command("fleet", "add-operator", "second")
    fleet.run_command("status", "--credentials=credentials/second")
    assert fleet.run_command("fleet", "revoke", "second", "--push")["confirmed_count"] == 9
    with pytest.raises(RuntimeError, match="is revoked"):
        fleet.run_command("status", "--credentials=credentials/second")


def test_tower_is_added_revoked_reinstated_and_removed(fleet):
    def is_disconnected(decision):
        return decision.reason is FallbackReason.HUB_UNREACHABLE

    fleet.run_command("fleet", "add-tower", "added", "--hub=west", "--http-port=0")
    fleet.start_node("added")
    fleet.wait_for_decision("added", is_escalated)
    fleet.run_command("fleet", "revoke", "added")
    fleet.wait_for_decision("added", is_disconnected)
    fleet.run_command("fleet", "renew", "added")
    fleet.wait_for_decision("added", is_escalated)
    fleet.run_command("pause")  # The next acknowledged delta is still unfolded when its tower is removed.
    fleet.wait_for_event("delta_acknowledged", "added")
    fleet.run_command("fleet", "remove-tower", "added")
    fleet.wait_for_decision("added", is_disconnected)
    fleet.run_command("resume")


def test_rehomed_tower_escalates_and_learns_through_its_new_hub(fleet):
    fleet.run_command("fleet", "rehome-tower", "mobile", "--hub=west")
    block_until(
        lambda: any(
            event["node"].startswith("west") and event["delta_id"].startswith("mobile")
            for event in fleet.read_events("delta_saved")
        )
    )
    fleet.wait_for_decision("mobile", is_escalated)


def test_replacement_machine_recovers_and_forms_a_quorum(fleet):
    fleet.processes["east-a"].kill()
    fleet.run_command("fleet", "replace-machine", "east-a", "--host", format_host(99))
    fleet.start_node("east-a", "--data=replacement", "--run-directory=replacement-run")
    fleet.wait_for_event("recovery_finished", "east-a")
    fleet.processes["east-b"].terminate()
    assert fleet.processes["east-b"].wait() == 0
    sealed_count = len(fleet.read_events("delta_sealed", "fixed"))

    def find_new_folded_ids():
        return {event["delta_id"] for event in fleet.read_events("delta_sealed", "fixed")[sealed_count:]} & set(
            fleet.count_folds()
        )

    delta_id = min(block_until(find_new_folded_ids))
    assert {event["node"] for event in fleet.read_events("delta_stored") if event["delta_id"] == delta_id} == {
        "east-a",
        "east-c",
    }
    fleet.start_node("east-b")
    fleet.wait_for_event("recovery_finished", "east-b")


def test_renewed_certificates_are_used_without_a_restart(fleet):
    holder_ids = ["core", "east-a", "east-b", "east-c", "fixed", "operator"]
    serials = [f"{read_certificate(fleet.directory / 'credentials' / name).serial_number:x}" for name in holder_ids]
    fleet.run_command("fleet", "renew", *holder_ids)
    fleet_path = fleet.directory / "fleet.toml"
    document = msgspec.toml.decode(fleet_path.read_bytes())
    document.setdefault("revoked_certificates", []).extend(serials)
    fleet_path.write_bytes(msgspec.toml.encode(document))
    fleet.run_command("fleet", "split")
    for _ in range(3):
        fleet.wait_for_event("generation_activated", "fixed")
    fleet.wait_for_decision("fixed", is_escalated)
    assert fleet.run_command("status")["core"]["leader_id"] == "core"
