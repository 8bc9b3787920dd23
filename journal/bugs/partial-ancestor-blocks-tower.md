# An interrupted snapshot kept a tower from a generation that fitted on its disk

Found by a model that ran random faults against a small disk in virtual time. The disk had room for two models, but not three.
The tower restarted during the download of an import, which a learned generation had followed, and then reported `generation_install_failed` at each attempt.

**Cause.** The cheapest plan finishes the ancestor's snapshot and patches it, so it needs room for both models. The eviction kept that plan's inputs,
so the tower selected it again.

**Fix.** The eviction also deletes the base of the patches, unless it is retained for another reason. It keeps the patches, which a tower under a
quota would otherwise download at each retry.

**Cost.** After `ENOSPC`, a tower may download a snapshot where a patch would have sufficed once space was freed.

**Test.** `test_interrupted_snapshot_of_an_ancestor_is_discarded_if_only_the_target_fits` and `test_patch_is_downloaded_once_if_a_quota_refuses_its_result`
in `tests/tower/generations/test_full_disk.py`.
