# A hub that reached only the follower blocked a recovery

Found by a model testing the core. The recovery waited for that hub for good, although a quorum reached the leader directly.

**Cause.** The survey called machines through the other site, but manifests and blobs were read only directly. A generation counts as lost only after two
answers of each surveyed hub.

**Fix.** Every read from a hub uses `HubTransport`, which falls back to the other site. Manifests are read one chunk at a time, because a forwarded response is limited.
An excluded hub that answers the survey is still awaited: ignoring it would declare its generations lost in a recovery that is not forced.

**Cost.** Forwarded reads use the budget between the sites. A read from a dead machine times out twice.

**Test.** `test_recovery_reads_the_only_copy_through_the_follower` and the hub links in `tests/core/recovery/test_cut_links.py`.
