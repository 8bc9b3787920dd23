# A small budget between the sites stopped learning once the state had grown

Found by a model that read the core, and then shown on daemons. With `core_core_budget_mbps = 10` and 255 classes,
learning stopped at generation 11, with a state of 69 kB. The same fleet reached generation 60 at 1,000 Mbps.

**Cause.** A swap carries the old and the new state, and etcd gets 7% of the budget. Every request had a timeout of 2 s.

**Fix.** The timeouts include the time that the budget needs for a swap. At first only the swap's own did. That reached
generation 60 at 10 Mbps, but stopped at 37 kB on 3 Mbps, because reads wait behind a swap too.

**Cost.** On a small budget, a site notices a lost quorum later. The default adds under 0.1 s.

**Test.** `tests/core/store/test_slow_swaps.py`.

**Open.** At 3 Mbps, commits now stop at 130 kB, probably because etcd ends a request after 8 s. Only scores of very many classes
reach that size. A larger minimum budget would stop working fleets at their upgrade, and dropping scores would remove a
trial's baseline. The file's second test is expected to fail.
