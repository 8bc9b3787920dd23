# `rollback --to` after a core loss skipped a validation

Found by a model that read the recovery code, and reproduced in virtual time. An import was rolled back before its deferred validation. After the loss of
the core's disks, a rollback to it or to one of its folds served its hub model, and never validated it.

**Cause.** Only the core's state listed such imports, and only while it retained them.

**Fix.** The release's recovery record lists the newest 32, with or without their weights. A recovery and `restore` merge the lists.

**Cost.** A trailing field in the release, which earlier releases ignore. An old disk or backup can cause a second validation of an import.

**Test.** `test_rollback_to_an_import_resumes_its_validation_after_a_loss_of_state` in `tests/core/recovery/test_command_survival.py`.
