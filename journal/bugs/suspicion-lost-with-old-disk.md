# After an old core disk or a `restore`, a suspect import was healthy

Found by a model that tested the fix of [suspect imports](suspect-import-called-healthy.md). The core started from a disk that preceded the suspicion.
The import became `healthy` and the rollback target, and `rollback` released it. After `restore`, a backup's suspect generations were `healthy` too.

**Cause.** The suspicion was extended once, when it arose, and then only to each new generation. A recovery copied the up to three entries of the release, and `restore`
copied none. A recovery also only added entries, so an old disk brought back a refuted suspicion, which nothing ended.

**Fix.** Each commit derives the suspect generations from the known ones and the manifests, as it does for failures, and corrects the rollback target. A release
lists the newest 32 suspect imports, also those that it does not use. The suspicions of an old disk or a backup are adopted, unless the newer release uses
that import and lists it as neither suspect nor unvalidated.

**Cost.** Up to 32 more entries in an existing field of the release. A [refuted suspicion can return](refuted-suspicion-returns.md) if the core has lost the refutation.

**Test.** `tests/core/recovery/test_lost_suspicion.py`.
