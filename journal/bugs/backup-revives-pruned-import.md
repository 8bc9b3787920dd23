# A backup made a failed import healthy once its manifest was pruned

Found by a model that tested backups, on real daemons. An import passed its trial, a backup was taken, and the import failed its deferred validation.
After 34 more generations, a loss of the core's disk and `restore`, it was `healthy`, and a rollback to it named no failure.

**Cause.** The release [listed the failure](old-disk-forgets-rejection.md), but the core kept an entry only for a retained generation.
The recovery's own commit thus dropped it before `restore` could use it. The entry of a suspect import was dropped likewise, if every record was newer.

**Fix.** The state keeps the entries of the newest 32 failed and the newest 32 suspect imports, with or without weights, manifests and records.
A record that returns as `healthy` or `unverified` for a failed import becomes `unhealthy`. Folds find a failed import by their lineage if its manifest is gone.

An unvalidated import needed no change: a rollback to it resumes the validation that the backup lists.

**Cost.** The up to 64 pairs of numbers stay in the release until newer imports replace them. No format changes.

**Test.** The tests `*_without_its_manifest` in `tests/core/recovery/test_lost_rejection.py`.
