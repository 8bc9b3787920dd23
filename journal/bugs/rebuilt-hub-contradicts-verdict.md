# A rebuilt hub refused an acknowledged delta, or accepted a refused one (partly open)

Found in a simulation, and shown on daemons by a model testing the hubs. Both cases need a destroyed hub and a tower whose disk is from before the verdict.

## Cause

The rebuilt hub judged the repeated offer as a first one, although it knew that it may have lost verdicts on that base.

## Fix

For such an offer, the hub asks the core first. It repeats a refusal that the core recalls. It refuses nothing else, and answers `expired`, which is no verdict.

## What stays open

The acknowledged delta is folded only if [the core recalls it](core-recalls-lost-verdicts.md). Consider two histories. In one, the hub acknowledged the delta while cut off from the core, and was destroyed. In the other, the hub was
destroyed before the first offer. With the tower's disk from before that offer, every surviving byte is the same in both. Four generations later, the first delta must be folded and the second must not,
so no rule keeps both promises. Accepting would fold stale deltas after any rebuild, which takes fewer faults. A copy of the acknowledgement on the tower's watermark volume would
narrow the case for towers that have one, and was not built.

A refusal is recalled only by the memory of the site that led. An `outlier` can still be accepted if that site has restarted too, or never heard of it. Discarding every such offer
would lose acknowledged deltas that are folded today.

## Cost

After the loss of two or more tables, a repeated offer waits for the core, and a stale one is logged as `delta_discarded` instead of `delta_refused`.

## Test

`test_rebuilt_hub_refuses_no_delta_that_it_may_have_acknowledged`, which replaces a test that expected the refusal, and `test_rebuilt_hub_repeats_a_refusal_that_the_core_knows`.
An expected failure follows each. The core's recovery tests sent first offers without incarnations, as only a restarted tower does, and now ask for them first.
