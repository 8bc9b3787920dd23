# JSON and metrics gave 0 for unknown figures

Found by a model that tested the operator's tools. The link use and the unsent deltas of a hub in an outage were 0, and a
recovering core showed no release and no queued deltas.

## Cause

Only the text form and the dashboard applied the rule for unknown figures.

## Fix

The JSON documents give `null` and the metrics NaN. The messages between the core and the command are unchanged, because earlier
releases decode these fields as numbers.

## Cost

Programs that read these fields must accept `null`.

## Test

`test_figures_of_a_hub_in_an_outage_and_of_unread_state_are_unknown`.
