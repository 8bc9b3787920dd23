# A full tower did not store the model that a rollback had restored from memory

Suspected by a model that read the code, and reproduced in virtual time and on daemons. The disk had room for one model, and kept the rolled-back one,
so the tower was `not_ready` after a restart. While a download failed, the tower also wrote the model up to `ENOSPC` once per poll.

**Cause.** Only a failed download evicted the previous model. The write-back did not check the free space, and each collection deleted the
tensors of the last attempt, because their spec is written last.

**Fix.** The write-back checks the free space first. If the model is still not stored after the activation, the tower evicts as it does for a download.

**Cost.** The replaced model is then only in memory.

**Open.** Under a quota that the free space does not show, the attempts still repeat: 54 in 60 s of virtual time. Only a write reveals that the quota has been raised, so
a backoff would prolong the time in which a restart leaves the tower `not_ready`. It was not tried. An expected failure in `tests/tower/generations/test_full_disk_limits.py` shows the repeats.

**Test.** `test_rollback_to_an_evicted_model_evicts_the_replaced_one_and_survives_a_restart` and
`test_active_model_that_does_not_fit_is_not_written_until_it_does` in `tests/tower/generations/test_full_disk.py`.
