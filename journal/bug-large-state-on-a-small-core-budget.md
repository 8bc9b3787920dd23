# A small budget between the sites stopped learning once the state had grown

Found by a model that read the core, and then shown on daemons. With `core_core_budget_mbps = 10` and 255 classes,
learning stopped at generation 11, with a state of 69 kB. The same fleet reached generation 60 at 1,000 Mbps.

**Cause.** A swap carries the old and the new state, and etcd gets 7% of the budget. Every request had a timeout of 2 s.

**Fix.** The timeout of a swap includes the time that the budget needs for it. The same fleet then reached generation
60, with 141 kB.

**Cost.** On a small budget, a site notices a lost quorum later during a commit. The default adds under 0.1 s for such a
state.

**Test.** `tests/core/store/test_slow_swaps.py`.
