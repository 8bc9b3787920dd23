# A rebooted full tower activated a rolled-back generation that it had never run

Found by a model that tested [the fallback](full-tower-misses-rollback.md) on daemons; no release has the bug. One hub machine recorded
generation 4, which the tower therefore did not activate. The tower lost power with a full disk, and a rollback that did not fit withdrew 4.
After its boot, the tower activated 4 and kept serving it.

**Cause.** The tower took its lower bound for a generation that it had run, and did not check that candidate for a rollback.

**Fix.** Every fallback candidate needs all manifests up to the release, and they must show that no rollback has discarded it.
A check of the held manifests alone does not suffice: the rollback's own manifest may be missing.

**Cost.** A rebooted full tower whose recorded generation is rolled back stays `not_ready` until its disk has room, as in 0.4.2.

**Still open.** So does one that is more than `retained_patch_count` generations behind, because it does not fetch the older manifests.
The case with 40 generations of `test_reboot_resumes_a_rollback_whose_successor_does_not_fit` is an expected failure.

**Test.** `test_reboot_does_not_activate_a_recorded_generation_that_is_rolled_back` in `tests/tower/generations/test_full_disk.py`.
