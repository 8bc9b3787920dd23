# A recovery made a generation of release 0.2 a tip, and learning stopped

Found by a model that tested the operator's tools. Hubs deleted no delta again, and `status` listed no problem.

**Cause.** Hubs must store each tip with its ledger, but release 0.2 kept only the newest ledger.

**Fix.** The core keeps such tips in its state and leaves them out of the release. The leader moves those that release
0.3 has already listed. Not making them tips would have let their deltas expire.

**Cost.** Only the core, its archive and backups keep them.

**Test.** `tests/core/recovery/test_duplicates.py`: `test_hubs_need_no_tip_of_an_earlier_release_whose_ledger_is_gone`.
