# A step of the core's clock lost an acknowledged delta

Left open by [the previous fix](cutoff-trusts-regional-clocks.md), from a model testing the fleet's commands. A hub that was cut off from the core acknowledged a delta, and was destroyed and revoked.
If the core's clock had stepped back since the hub's last poll, the acknowledgement seemed later than the revocation, and the stale delta was discarded.

**Cause.** The two moments were compared as Unix times. Taking the earliest of three wall clocks only made the fault rarer.

**Fix.** No wall clock takes part. A poll returns the monotonic clock of the site's process, with an ID. The hub adds 80% of its own elapsed time, and the push 125% of its own, which covers a slew of 10% on either machine.
Readings with different IDs are unordered, and the delta is then kept. A high-water mark of the wall clock on the core's disk was rejected, because it misses the time for which the site was down.

**Cost.** A revoked machine that is cut off is bound only by the cutoff's head if its site has restarted since its last poll, or is down during the push. Otherwise its acknowledgements count for a further quarter of the time from its last poll to the revocation.

**Test.** `tests/tower/deltas/test_revoked_hub.py`.
