# A missing, empty or unmarked archive counted as read

Found by models that tested the core and the upgrade. A delta of an archived branch was folded again after a core loss: the volume was not mounted, only a replaced site
had marked the tip, or release 0.4.3 had archived it.

**Cause.** A recovery read the tips that were marked in `tips/`, and took an empty list for the whole truth.

**Fix.** The release names the last 32 archived tips with deltas, and a recovery waits for their ledgers from either site, unless its own ledger has them. Each site marks
the named tips. The last folds of each branch of 0.4.3 count as tips.

The first version still skipped the tips with another fleet token, and so waited for ever after an `exclude` of every hub and a `publish`, which draws a new one.
Simulation seed 1533 found that. A recovery now takes their IDs, and ignores only their horizons.

**Open.** Release 0.5.0 named no tip, so one of its tips is missed if its only mark is lost while another mark survives.

**Cost.** Up to 160 bytes in each release. If both archives and all backups are lost, hubs hold their older deltas until the operator sets `release.expire_branches`.

**Test.** `tests/core/recovery/test_archived_branches.py`. The simulation unmounts the archives in the seeds that end in 3.
