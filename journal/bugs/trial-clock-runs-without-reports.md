# An outage or a pause ended a trial

Found by models that tested the core and recorded clients. A paused import that had passed on its canary was rejected by an outage
of 15 s. During a longer outage, the core took the fleet for idle and replaced an import that had no verdict.

## Cause

The timeouts used the time since the stage began, and each evaluation used only the connected towers.

## Fix

The trial's clock stops while no hub reports, and while a canary is paused. Towers behind a silent hub are not idle. A site saves
that the `canary` stage has passed. A fleet that has never reported to a site still counts as idle, so that an import into a fleet
without nodes ends.

## Cost

Learned generations and further imports wait for as long as all hubs are cut off.

## Test

`tests/core/release/test_trial_limits.py`.
