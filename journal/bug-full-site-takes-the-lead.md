# A site with a full disk took the lead from one that could write

Found by a model that reran a fault test. The hub reached only the follower, whose disk was full. The follower took over,
and could store no import.

**Cause.** The rule that replaces a leader that hears from too few towers compared only the tower counts.

**Fix.** Before such a takeover, the site checks that its disk has 1 MiB free and accepts a write. A site still takes a
vacant leadership without that check.

**Cost.** One small write and one more quorum read for each takeover. The isolated leader stays while the other disk is full.
A site with more than 1 MiB free, but too little for the next generation, can still take over. A model that tested
this fix showed that with 4 MB free. No fix for it was tried, and its test case is marked `xfail`.

**Test.** `test_site_that_cannot_write_does_not_replace_an_isolated_leader` in `tests/core/recovery/test_recovery.py`.
