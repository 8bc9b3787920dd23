# A saturated site admitted no handshake once some had timed out

Found by a model reading the core's admission queue, and shown only in a test of that queue, not on a running site.

**How it showed.** While reports kept the queue occupied and handshakes arrived faster than their share, the site admitted 0 of an expected 100.
A hub machine without a connection would then get none, and so no release, until the backlog of reports ended.

**Cause.** Each arrival advances its class's virtual finish time, also if it later times out. That time grew faster than the queue's own, so each later handshake timed out too.

**Fix.** Handshakes wait, with their timeout, for one of four slots before the queue. None is cancelled inside it.

A first attempt returned a cancelled caller's cost. Later arrivals then shared one finish time, and were admitted in bursts that would delay a rollback's calls.

**Cost.** A handshake can exceed its timeout by the turns of three others.

**Test.** `test_handshakes_that_time_out_do_not_use_up_the_share_of_later_ones` in `tests/core/test_saturation.py`.
