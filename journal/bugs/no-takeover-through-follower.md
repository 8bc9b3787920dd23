# No machine took over submission in a hub that reached only the follower

Found by a model that tested deltas. The first machine had no uplink, and the other two never submitted the hub's
deltas.

**Cause.** Every failed route postponed the takeover, and the direct routes of such a hub fail in every attempt.

**Fix.** A failure postpones it only if that route worked last, or if none did.

**Cost.** None.

**Test.** `test_another_machine_takes_over_submission_through_the_follower`.
