# An old disk and a lagging peer replaced a newer, unreadable release

Suspected by a model that read the code, and reproduced in virtual time and on daemons. Machines A and B stored a release while C was cut off. Then B returned with an old
disk, A restarted while it could not read the release or its newest manifest, and the hub lost contact with the core. A overwrote the hub's only copy of that
release. When the core then lost its disks, a confirmed `pause` was lost.

**Cause.** A took the [peers' release](unreadable-release-looks-like-new-fleet.md) whenever both had one, however old.

**Fix.** One of the peers must also have heard from the core since A started. Their statuses already carry that age.

**Cost.** While its hub has no contact with the core, a machine with an unreadable release serves nothing. Its two peers do.

**Test.** `test_unreadable_release_is_not_replaced_by_those_of_an_old_disk_and_a_lagging_peer` in `tests/hub/generations/test_unreadable_release.py`.
