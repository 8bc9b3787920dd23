# `backup` wrote nothing while a running site lacked its manifest list or ledger

Found by a model that checked the other state blobs after [the lost samples](backup-needs-lost-samples.md). If a running single site lost one of
these two blobs, `backup` failed until the next generation, and blamed a concurrent commit. A restart then needed a recovery from the hubs.

**Cause.** The repair only asked other nodes, although the site had both contents in memory.

**Fix.** If a state blob cannot be fetched, the repair encodes the manifests and the ledger of its snapshot, and writes those whose hash matches.

**Cost.** None.

**Test.** `test_running_site_rewrites_a_lost_state_blob_for_the_backup` in `tests/core/store/test_incomplete_backup.py`.
