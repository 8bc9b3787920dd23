# After an old core disk, a rejection restored an old baseline

Found by a model that tested the core. It restored generation 1, although towers had served generation 3.

**Cause.** The recovery took the release from the hubs, but `trial_baseline` from the old disk.

**Fix.** The baseline travels in the release, and comes from the same one as the models.

**Cost.** None.

**Test.** `tests/core/recovery/test_command_survival.py`:
`test_rejection_after_an_old_disk_restores_what_the_towers_served`.
