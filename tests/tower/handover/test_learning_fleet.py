"""Handovers in a fleet that escalates and releases a generation every few seconds."""

import os
import signal

import pytest

from cellcascade.client import Source
from tests.admin.running_fleet import RunningFleet
from tests.local_fleet import COMMAND, LocalFleet
from tests.tower.handover.support import build_command
from tests.waiting import block_until

pytestmark = pytest.mark.cluster


def test_successor_follows_the_generations_that_are_activated_while_it_prepares(tmp_path):
    with RunningFleet(tmp_path / "fleet") as fleet:
        fleet.start_fleet()
        fleet.publish_models()
        fleet.wait_for_decision("fixed", lambda decision: decision.source is Source.ESCALATED)
        predecessor = fleet.processes["fixed"]
        fleet.command = build_command(f'signal_before("tower.daemon", "trim_heap", {signal.SIGSTOP})')
        LocalFleet.start_node(fleet, "fixed", "--take-over")
        fleet.command, successor = COMMAND, fleet.processes["fixed"]
        assert os.WIFSTOPPED(os.waitpid(successor.pid, os.WUNTRACED)[1])  # It has loaded its first generation.

        generation = fleet.wait_for_event("generation_activated", "fixed")["generation"]
        fleet.wait_for_decision("fixed", lambda decision: decision.generation >= generation)
        successor.send_signal(signal.SIGCONT)

        assert predecessor.wait(90) == 0 and successor.poll() is None
        fleet.wait_for_decision("fixed", lambda decision: decision.source is Source.ESCALATED)
        delta_id = fleet.wait_for_event("delta_acknowledged", "fixed")["delta_id"]
        block_until(lambda: delta_id in fleet.count_folds())
        fleet.check_promises()
        assert not fleet.read_events("handover_failed")
