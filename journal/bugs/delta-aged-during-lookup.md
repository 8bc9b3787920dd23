# A delta became stale while its hub asked the core, and was admitted

Found in a simulation (seed 2018 with `--rollouts`). A rebuilt hub judged a delta on base 5 at head 5, waited 34 s for the core, and admitted it at head 14.

## Cause

The lookup for a lost verdict came between the judgement and the admission. The check of an acknowledgement with a revoked key also left the head out of date.

## Fix

The machine waits for both first, reads the head from its peers again, and then judges and admits without a further wait.

## Cost

One more call to the peers for such an offer.

## Test

`test_delta_that_becomes_stale_during_the_lookup_is_not_admitted`.
