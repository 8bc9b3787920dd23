# A returning hub's final fold was taken for a void one

Known for a hub that boots from three old images. A model that tested the core also showed it after `exclude`, when a tower's number had raised the epoch.
The hub deleted the only copy of acknowledged deltas.

**Cause.** Once a read-back had ended, the core answered every unknown offer as known.

**Fix.** The core downloads the ledger of every offer that it does not know, and adopts the generation if that lists a delta which it has never folded. Adopting a void fold is
harmless while none of its deltas is folded again: the commit merges its ledger, and a round with one of those deltas is discarded. A tower of an unknown epoch also
makes the read-back wait for every hub. If removed hubs were a fold's only holders, the core reads it from the leader's archive.

**The simulation's limits stay.** Each of them was checked against this fix.

| No loss of the core's disks until | Why it stays |
| --- | --- |
| A hub from three old images has caught up | The folds now return. But until another hub does, the core serves without a confirmed command: it sees exactly what it sees after a power loss, and the checker rightly reports that. With one or two hubs, the restored one can also have been the only holder |
| A rebuilt hub stores the folds, with fewer than three hubs | The write quorum was that one hub, and the tower has released its delta. No copy exists |
| An emptied hub machine is refilled, or a second destroyed site is read back | A write counts with two machines of half of the hubs, so one more loss can take the last copy |

**Cost.** One manifest, ledger and receipt for each late offer. A hub keeps a generation for good if the core's ledger has forgotten its IDs, because nothing then shows that it is redundant.

**Test.** `tests/core/recovery/test_restored_hub.py`, and `test_only_copy_of_a_delta_of_a_destroyed_hub_returns` in `test_duplicates.py`.
