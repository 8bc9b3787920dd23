# A region's wrong clock lost an acknowledged delta

Found by a model testing the fleet's commands, on real daemons with libfaketime. A hub and its tower were an hour ahead. The hub acknowledged a delta and was destroyed,
and `retire-hub --destroyed` revoked it. The tower returned four generations later, and discarded the delta as `expired`.

**Cause.** [The key's cutoff](revoked-keys-still-work.md) compared the revocation's time with the earlier of the machine's and the tower's clock, as if the two failed independently.
A hub and its towers usually share a time source, so one fault made the acknowledgement seem later than the revocation.

**Fix.** The core refuses a revoked key, so a machine that had contact with it in the last 5 s states no time at all. Otherwise it also bounds the time by the core's clock at its last poll, plus
the monotonic time since. A machine that has never read that clock states none. Sending the acknowledgement's age instead was rejected, because a correction of the tower's clock makes it seem younger.

**Cost.** One field in the core's response to a poll. A revoked machine that restarts while it is cut off, or whose core runs 0.5.0, is bound only by the cutoff's head.
A loss still follows if the hub was cut off from the core, and either all three clocks were ahead, or those of the core and the operator have since stepped back.

**Test.** `tests/tower/deltas/test_revoked_hub.py`.
