# A tower that returned from an outage moved to its standby

Found by a model that measured nearly idle towers. After a 50 s outage of their links, all 47 towers took their standby as their parent for 10 s,
although their home hub answered. Each fetched 32 kB of manifests, and a tenth had recorded the new generation after 10 s, against nine tenths with 0.4.3.

**Cause.** A machine counted as responsive only when its poll had ended, which included the download of the release's manifests. The probes of all
three home machines fetched the same ones at once, from the control budget. The standby's polls carry no release, so they ended first, and the tower
then fetched the manifests from the standby too.

**Fix.** A machine that was silent and answers with a new release counts as responsive at once. The next long poll adopts the release.
A machine whose release cannot be adopted still counts as unreachable.

**Cost.** One more round trip before a returning tower has the release.

**Test.** `test_tower_that_returns_from_an_outage_fetches_each_manifest_once_and_keeps_its_parent` in `tests/tower/generations/test_manifest_history.py`.
