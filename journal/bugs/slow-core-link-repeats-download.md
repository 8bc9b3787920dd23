# On a core link far below its budget, a hub's download stopped advancing

Found by a model that tested links. At 1 Mbps with the default budget, 34 MB crossed the link in 271 s, and a 6 MB model
had not arrived.

**Cause.** Nine chunks were in flight at any rate. They outlasted the call to their owner, so each machine also fetched
them itself. Slow polls made owners seem to have lost the core, and one stalled read discarded the chunks read ahead.

**Fix.** A read that takes over 3 s halves a machine's window of reads. Each step below adds to the earlier ones, and
is one run on daemons:

| Step | Seconds | MB sent |
| --- | --- | --- |
| The window | 157 | 19.5 |
| While it is reduced, an owner keeps its chunks for 10 s after a slow poll | 111 | 13.7 |
| It widens at most every 2 s, because chunks that a peer holds arrive at once | 106 | 12.1 |
| A fetch after the owner's failure waits for the window again | 98 | 12.2 |
| While it is reduced, a stalled read is repeated once | 92 | 11.4 |

**Cost.** The first burst still wastes about 5 MB, after which the link carries each chunk once. After a stall or an
outage of over 3 s, a download needs up to 16 s to regain its full pipeline. An owner whose reads hang while it answers
polls slows a download about three times as much as before.

**Test.** `tests/hub/generations/test_slow_core_link.py` has a test for each step, which fails without that step.
