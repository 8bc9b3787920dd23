# An avalanche rolled back a healthy import on towers without earlier requests

Found by a model that recorded clients. An import was published into an idle fleet without canaries. The first requests were an
avalanche, and the import was rejected.

## Cause

The towers had no rows to replay, and without a replay a rise that is complete in the first report counts.

## Fix

A tower keeps the previous model in its background process, and runs it on new requests until it has compared 256 rows. The core
gives it one report interval to do so. No threshold changed.

## Cost

An idle tower holds the previous model until requests arrive. Restarts and changed inputs
[followed later](avalanche-after-restart-rejects-import.md).

## Test

`test_tower_without_earlier_requests_runs_the_previous_generation_on_new_ones`.
