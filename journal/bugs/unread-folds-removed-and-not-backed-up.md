# `retire-hub` and `backup` ignored the folds that were not read back

Found by models that tested the core. During `reading_generations`, `retire-hub` removed the only holder of a final fold, and `backup` exited with 0 without it.

**Cause.** Both looked only at the generations that the core had.

**Fix.** The core confirms no removal while a read-back is open or an offer is unexamined. `backup` waits 20 s for the read-back, and then names it as missing.

**Cost.** While an excluded hub is absent and still listed, no running hub can be retired, and each `backup` exits with 2. It is still restorable.

**Test.** `tests/core/recovery/test_unread_state.py`.
