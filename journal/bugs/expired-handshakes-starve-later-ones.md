# A saturated site admitted no handshake once some had timed out

Found by a model testing the core.

**How it showed.** A site with a quarter of a CPU got a backlog of reports and 40 handshakes a second from mock hub machines.
In the last 5 s of three runs of 30 s, it completed 0, 0 and 0 handshakes; with the fix 105, 100 and 74, and without reports about 190.
A hub machine without a connection would then get none, and so no release, until the backlog of reports ended.

**Cause.** Each arrival advances its class's virtual finish time, also if it later times out. That time grew faster than the queue's own, so each later handshake timed out too.

**Fix.** Handshakes wait, with their timeout, for one of four slots before the queue. None is cancelled inside it.

A first attempt returned a cancelled caller's cost. Later arrivals then shared one finish time, and were admitted in bursts that would delay a rollback's calls.

**Cost.** Reports again yield the handshakes' share. A handshake can exceed its timeout by its own turn and those of three others.

**Test.** `test_handshakes_that_time_out_do_not_use_up_the_share_of_later_ones` in `tests/core/test_saturation.py`.
