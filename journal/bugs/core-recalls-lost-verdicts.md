# A rebuilt hub contradicted verdicts that the core recalled

Found by a model testing the hubs. Both cases need the loss of two or more disks of a hub, and a tower whose disk is from before the verdict.

- `delta show` reported a delta as `saved`. After the rebuild and one import, its tower discarded it as `expired`.
- A machine that had been down during an `outlier` refusal survived its peers, and accepted that delta.

## Cause

[The argument that no rule can keep such a delta](rebuilt-hub-contradicts-verdict.md) holds only if the hub never reached the core. A connected hub reports a saved delta within about 18 s, and submits it after 225 s,
so the core usually has the evidence. The rebuilt hub asked only for refusals. And a machine asked only if it had lost its own table, although its peers second its vote.

## Fix

A lookup also returns the deltas that the leading site recalls as saved, and the hub readmits those without judging them. A machine also counts the tables that both of its peers have lost.

## What stays open

The delta is still discarded if the hub never reported it, if that site has restarted, or if the hub no longer keeps the manifest of its base, which names its lineage.

## Test

`test_rebuilt_hub_readmits_a_stale_delta_that_the_core_knows_as_saved` and `test_surviving_machine_repeats_a_refusal_that_only_its_lost_peers_had`.
