# `backup` wrote nothing while the core lacked its samples

Found by a model that tested the operator's tools. After the operator had moved the unreadable blob of recent samples out of a paused core, `backup` retried for 30 s
and blamed a concurrent commit. Only a new generation would have replaced the blob.

**Cause.** The index listed the samples without checking that the site has them.

**Fix.** The index omits missing samples. The backup still counts as complete, because `restore` does not use them.

**Cost.** None.

**Test.** `test_backup_omits_lost_samples` in `tests/core/store/test_incomplete_backup.py`.
