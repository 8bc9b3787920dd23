# A trial without traffic held every fold

Found by a run of `fleet_1000`, which ended with 2,940 acknowledged deltas and none folded. The operator's import took from 15 to 93 s, and the load ended at 90 s. Its canaries ran it from 98 s, and had no
decisions until the run ended at 211 s.

**Cause.** An import's trial holds all rounds, including those of the lineage that the other towers serve, and waits for decisions until its timeout, as the docs say. The import was slow probably because the lab runs the core at idle
priority, on a machine that was up to 79% busy; that was not profiled. No round was committed during the import either, and two were discarded after it.

**Open.** The slow import remains, and has no test. The run does not show a loss, because it ended during the hold.
