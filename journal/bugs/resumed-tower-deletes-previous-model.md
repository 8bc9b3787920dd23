# A restarted tower deleted its previous model

Suspected by a model that read the code, and reproduced in virtual time. A tower resumed generation 2 and began to download 3. A rollback to 1
then needed a download, which a full disk refused.

**Cause.** Only the process's own activations named the previous generation, so the first garbage collection deleted its model unless the release named it.

**Fix.** Until its second activation, a tower takes the newest older generation whose model it holds, and whose weights differ, as the previous one.
That needs no new file, which a full disk would refuse.

**Cost.** A restarted tower keeps as many models as any other. If it skipped a generation and later prefetched it, it keeps that one instead of the one that it ran.

**Test.** `test_resumed_tower_keeps_its_previous_model_during_the_next_download` in `tests/tower/generations/test_full_disk.py`.
