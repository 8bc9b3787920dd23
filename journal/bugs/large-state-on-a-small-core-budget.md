# A small budget between the sites stopped learning once the state had grown

Found by a model that read the core, and then shown on daemons. With `core_core_budget_mbps = 10` and 255 classes,
learning stopped at generation 11, with a state of 69 kB. The same fleet reached generation 60 at 1,000 Mbps.

**Cause.** A swap carries the old and the new state, and etcd gets 7% of the budget. Every request had a timeout of 2 s.

**Fix.** The timeouts include the time that the budget needs for a swap. At first only the swap's own did. That reached
generation 60 at 10 Mbps, but stopped at 37 kB on 3 Mbps, because reads wait behind a swap too.

**Second fix.** At 3 Mbps, swaps still failed once the state had 105 kB, because etcd ends a request after 8 s whatever the caller's timeout.
Nearly all of that size was counts by class, which the history keeps for up to 128 KiB. That limit is now at most what etcd's share carries in 0.5 s.
Trials read only the sums, which every record keeps.

That alone moved the fault: from 25 kB on, the heartbeat waited behind a swap for longer than `leader_timeout_s`, and the leadership lapsed at each commit.
That timeout now includes the time of a swap too.

Shortened records are then among the four whose metrics are exported. Their summed counts showed there, and on the dashboard, as the recall
of class 0. Only `generations` omitted them; now `summarize_scores` does.

On daemons, the fleet then passed generation 72 on 2.5 Mbps with a state of 35 kB and no takeover. A core that had stopped at 130 kB needed about
four minutes after its upgrade to commit a smaller state.

**Rejected.** A larger minimum budget would stop working fleets at their upgrade. Comparing revisions instead of values would halve a swap, but a
rebuilt cluster repeats revisions.

**Cost.** On a small budget, a site notices a lost quorum or a dead leader later: by up to 6 s at 3 Mbps. The default adds under 0.1 s.
Below 30 Mbps, fewer generations keep their recall by class
and a reason of over 160 characters: about three at 3 Mbps with 255 classes.

**Test.** `tests/core/store/test_slow_swaps.py`.

**Third fix.** A shortened record still takes about 400 bytes, mostly field names, so 256 retained generations needed about 7 Mbps. A state above 40 kB now stores its
history compressed, in `compressed_history`. The other fields stay plain, because a returning node of 0.5.0 compares checkpoints by their epoch. Backups stay uncompressed.
With random losses for two decision types, 256 records then take 23 kB instead of 113. This was measured in the test, not on daemons.
