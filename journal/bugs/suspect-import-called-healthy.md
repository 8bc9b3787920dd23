# A bad hub model was healthy while only one tower contradicted it

Found by a model that fixed [the rollback by one tower](one-tower-decides-validation.md). An import with an untrained hub model was wrong on 68% of one
tower's outcomes, and its tower model on 19%. It and its descendants stayed `healthy`, and `rollback` restored one of them.

**Cause.** The deferred validation had only two results. Its doubt was a condition in the leader's memory, which no verdict reflected.

**Fix.** The core commits the suspicion (`suspect_ancestors`), and extends it to copies and descendants. Operators see them as `unverified`, and the default
rollback skips them. The records keep the trials' verdicts, so the trials of descendants are unaffected, and a refutation restores `healthy`. Only a result
ends the suspicion, not the expiry of the rows.

**Open.** The import stays released until a further tower reports or the operator acts. A tower chooses both the features and the labels of its rows, so
it can make a healthy import look exactly like this one. Any rule that rolls back here lets a stolen tower key roll back the fleet. The core receives the same bytes if the hub model is wrong and the tower honest,
and if the hub model is right and the tower reports other labels. A second tower that disagrees adds nothing, because either can be the faulty one.

The baseline's hub model was tried as a second witness, which needs no labels. Of 20,000 rows, the models of a healthy import (98.4% accuracy) differed on 2,786,
and the baseline's hub model (98.3%) sided with the tower model on 158 of them. A tower that reports those has a unanimous witness and more than the 100
rows that a failure needs. `test_hub_model_that_fails_on_the_only_tower_with_outcomes_is_rolled_back` shows the open case.

**Cost.** A state field. One tower with wrong labels can make a healthy import `unverified` until two others have reported, and can so move the default
target of `rollback` to the generation before the import.

**After a core loss.** Hubs stored only the trials' verdicts, so a core that lost its disks called the import `healthy` again. The release now
carries the suspicion of the released generation, its rollback target and its baseline. Old disks and backups [followed later](suspicion-lost-with-old-disk.md).

**Tests.** `tests/core/release/test_suspect_imports.py` and `tests/core/recovery/test_lost_suspicion.py`.
