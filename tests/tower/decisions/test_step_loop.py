"""The scheduling of a tower's steps."""

import asyncio
import math
from unittest import mock

import pytest

from cellcascade.link.datagram.schedule import Schedule
from cellcascade.tower.decisions.step_loop import StepLoop


async def test_response_that_arrives_after_an_activation_does_not_postpone_its_step():
    link, decider = mock.Mock(), mock.Mock(queue=mock.Mock(row_count=0), call_time_s=0)
    link.scheduler.transfer_due_s = -math.inf
    with mock.patch("cellcascade.tower.decisions.step_loop.HubRouter") as create_escalator:
        steps = StepLoop(mock.Mock(), link, decider, mock.Mock(), lambda: 0)
    escalator, handle_response = steps.escalator, create_escalator.call_args.args[-1]
    escalator.primary.rows = []
    escalator.get_next_step_s.return_value = escalator.get_deadline_s.return_value = 1000
    steps.set_model(mock.Mock())
    handle_response()
    assert steps.is_step_pending()
    await asyncio.sleep(0.001)
    steps.stop()
    escalator.run_step.assert_called_once()


@pytest.mark.parametrize(
    ("tick_ms", "call_ms", "escalation_share", "clients", "expected_ms"),
    [
        (7, 0.05, 0.05, ["native"], 4),
        (7, 0.05, 0.4, ["native"], 6.95),
        (7, 0.05, 0.05, ["http"], 6),
        (7, 0.05, 0.05, ["native", "http"], 4),
        (7, 2, 0.05, ["native"], 5),
        (7, 5, 0.05, ["http"], 4),
        (2, 0.05, 0.4, ["http"], 2),
    ],
)
async def test_only_costly_work_lengthens_the_wait_for_a_poll(tick_ms, call_ms, escalation_share, clients, expected_ms):
    link, decider = mock.Mock(), mock.Mock(queue=mock.Mock(row_count=0), call_time_s=call_ms / 1000)
    decider.get_uncertain_share.return_value = escalation_share
    link.scheduler.transfer_due_s = -math.inf
    with mock.patch("cellcascade.tower.decisions.step_loop.HubRouter"):
        steps = StepLoop(mock.Mock(), link, decider, mock.Mock(), lambda: 0)
    escalator, steps.escalator.primary.schedule = steps.escalator, Schedule(tick_s=tick_ms / 1000)
    escalator.primary.rows = []
    escalator.get_next_step_s.return_value = escalator.get_deadline_s.return_value = 1000
    for client in clients:
        (steps.schedule_poll if client == "http" else steps.polls.append)(mock.Mock())
    steps.run_step()
    steps.stop()
    next_send_ms = expected_ms + call_ms  # The next tick sends only after its model call.
    escalator.run_step.assert_called_once_with(0, pytest.approx(next_send_ms / 1000))
