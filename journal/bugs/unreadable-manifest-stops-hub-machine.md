# One unreadable manifest kept a hub machine out of service

Found by a model that tested recent fixes. One machine was down, and a second restarted with a damaged inode in its newest
manifest. It loaded nothing until the first returned, so the hub acknowledged no delta and received no rollback.

**Cause.** The [fix for an unreadable release](unreadable-release-looks-like-new-fleet.md) waited for both peers
even if the release itself was readable. Manifests are signed, so any source will do.

**Fix.** The machine completes its stored release with the manifests of any peer or site, or adopts one peer's newer
release. It still never reports to the core that it has no release, or an older one.

**Cost.** Each unreachable source delays such a start by one call timeout. An unreadable `release` file still needs both peers.

**Test.** The tests of a single source and of a newer release in `tests/hub/generations/test_unreadable_release.py`.
The earlier test there now also removes the core's manifests, as the loss of its disk does.
