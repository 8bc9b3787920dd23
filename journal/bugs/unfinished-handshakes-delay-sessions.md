# One host's unfinished handshakes delayed all new sessions

Found by a model that reviewed the links. It was a documented limit.

**Cause.** Any address could take every handshake slot for 5 s.

**Fix.** An address gets a slot only while it holds fewer than are free. One takes at most half, and seven are needed
for all 64.

**Cost.** Towers behind one address share 32 slots, and the others retry. A flood of connections still needs a firewall.

**Test.** `test_unfinished_handshakes_of_one_host_leave_slots_for_the_others`.
