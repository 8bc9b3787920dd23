"""The scheduling of a tower's steps."""

import asyncio
import math
from unittest import mock

from cellcascade.tower.decisions.step_loop import StepLoop


async def test_response_that_arrives_after_an_activation_does_not_postpone_its_step():
    link, decider = mock.Mock(), mock.Mock(queued_row_count=0)
    link.scheduler.transfer_due_s = -math.inf
    with mock.patch("cellcascade.tower.decisions.step_loop.HubRouter") as create_escalator:
        steps = StepLoop(mock.Mock(), link, decider, mock.Mock(), lambda: 0)
    escalator, handle_response = steps.escalator, create_escalator.call_args.args[-1]
    escalator.rows, escalator.get_next_step_s.return_value, escalator.get_deadline_s.return_value = [], 1000, 1000
    steps.set_model(mock.Mock())
    handle_response()
    assert steps.is_step_pending()
    await asyncio.sleep(0.001)
    steps.stop()
    escalator.run_step.assert_called_once()
