# A tower with a round trip above 750 ms got no generation

Found by a model that tested links. At 800 ms, the tower had sessions and looked connected, but learned no release.

**Cause.** A poll's timeout of 0.75 s included the round trip, so each response came too late. Frames also expired after
at most 1 s.

**Fix.** Every call on a tower link adds the round trip of its machine's latest heartbeat to its timeout, and a frame's
lifetime follows it too. The link model's minimum is not used, because after a route change it rises only once three pings agree.

**Cost.** A tower notices a dead machine one round trip later. The key exchange still limits the round trip to about 1.5 s.

**Test.** `test_round_trip_does_not_count_against_the_timeout_of_a_call`.
