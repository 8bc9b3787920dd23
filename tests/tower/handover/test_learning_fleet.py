"""Handovers in a fleet that escalates and releases a generation every few seconds."""

import signal

import pytest

from cellcascade.client import Source
from tests.admin.running_fleet import RunningFleet
from tests.local_fleet import LocalFleet
from tests.waiting import block_until

pytestmark = pytest.mark.cluster


def test_successor_follows_the_generations_that_are_activated_while_it_prepares(tmp_path):
    with RunningFleet(tmp_path / "fleet") as fleet:
        fleet.start_fleet()
        fleet.publish_models()
        for is_delayed in (False, True):
            fleet.wait_for_decision("fixed", lambda decision: decision.source is Source.ESCALATED)
            predecessor, count = fleet.processes["fixed"], len(fleet.read_events("session_established", "fixed"))
            LocalFleet.start_node(fleet, "fixed", "--take-over")
            if is_delayed:
                block_until(lambda count=count: len(fleet.read_events("session_established", "fixed")) > count)
                fleet.processes["fixed"].send_signal(signal.SIGSTOP)
                fleet.run_command("rollback")
                generation = fleet.results["fixed"][-1].generation
                fleet.wait_for_decision("fixed", lambda decision, last=generation: decision.generation > last)
                fleet.processes["fixed"].send_signal(signal.SIGCONT)
            assert predecessor.wait(90) == 0
            delta_id = fleet.wait_for_event("delta_acknowledged", "fixed")["delta_id"]
            block_until(lambda delta_id=delta_id: delta_id in fleet.count_folds())
        fleet.check_promises()
        assert not fleet.read_events("handover_failed")
