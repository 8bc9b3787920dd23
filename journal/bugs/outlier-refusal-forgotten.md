# A rebuilt hub accepted a delta that it had refused as an outlier

[Left open earlier](rebuilt-hub-contradicts-verdict.md), after a model testing the hubs had shown it. It needs a destroyed hub, and a tower whose disk is from before the refusal.

**Cause.** Screening cannot be repeated, and the only other record was in the memory of the leading site, if the hub had reached it at all.

**Fix.** A hub answers `outlier` only after the leading site has written the refusal to its file `outlier-refusals`. That site copies it to the other one. A field in the core's state was rejected, because a faulty tower would then cause commits.

**Open.** The refusal is lost with the disks of both sites, or if the site that has stored it fails before the other one has the copy.

**Cost.** A call and a write for each outlier, of up to 40,000 IDs. While a hub has no leading site, an outlier stays first in its tower's outbox, and delays that tower's later deltas.

**Test.** `test_rebuilt_hub_contradicts_no_refusal_of_an_outlier` in `tests/hub/deltas/test_lost_deltas.py`, and `tests/core/folding/test_outlier_refusals.py`.
