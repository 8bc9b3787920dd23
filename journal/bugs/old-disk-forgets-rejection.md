# An old core disk or a backup made a failed import healthy again

Found by a model that tested the recovery, by reading the code. An import passed its trial, the core's state was saved, and the import then
failed its deferred validation. After a restore, it was `healthy`, or became so at a rollback. If a later import had replaced it,
its fold became the default rollback target.

**Cause.** A release listed failed ancestors only for the generations that it used. The recovery also replaced the old state's
unvalidated imports with those of the release, so a missing entry counted as a passed validation.

**Fix.** A release lists the newest 32 failed imports, [retained or not](backup-revives-pruned-import.md), like the suspect ones. If the release says nothing
about an import that the old state had not validated, a rollback to that import resumes its validation.

**Cost.** Up to 32 more pairs of numbers in a release, in an existing field. An import that had passed may be validated again.

**Test.** `tests/core/recovery/test_lost_rejection.py`.
