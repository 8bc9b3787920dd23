# A hub with an unreadable release looked like a new fleet

Found by the simulation, as soon as it injected read errors. The core had lost its disk, and a hub restarted while its
reads failed. The core then issued generation 1 again, and the hub's deltas were lost.

**Cause.** The machines took the unreadable release for a missing one, and reported none.

**Fix.** Such a machine waits until it can read the release and its manifests, or until both peers have a release
and one is [current](unreadable-release-replaced-by-old-disk.md).
A manifest alone [needs only one source](unreadable-manifest-stops-hub-machine.md).

**Cost.** It serves nothing meanwhile.

**Test.** `tests/hub/generations/test_unreadable_release.py`.
